"""Whoever holds a rival plan, and wherever a command is killed, either folder can then revoke a robot.

A command is killed after each thing that it changes: a station's ballots or plan, or a file of its folder.
"""

import re
import shutil
from contextlib import contextmanager
from itertools import count
from unittest.mock import patch

import pytest

from skerry.admin import site_folder
from skerry.admin.site_folder import SiteFolder
from skerry.model.node_names import id_of
from skerry.site_plan.transfer import RequestVote
from tests.admin.test_commands import Site, Station, wire_up
from tests.admin.test_unsettled_plans import dying_after_the_vote

JOIN = ("plan", "apply", "--yes", "--accept=rival-plans")
REVOKE = ("keys", "revoke", "robot-0", "--yes", "--patience=4")
LAST = id_of("induct-2")


@contextmanager
def killed_after(site, steps):
    """Gives a function that says whether the command got so far."""
    hear, write_file, written = Station.hear, site_folder.write_file, []

    def state():
        return tuple((one.signed.digest, *one.acceptor._disk.ballots) for one in site.stations.values())

    states = {state()}

    def is_dead():
        return len(states) + len(written) > steps

    def unless_dead(act, note):
        def run(*arguments, **more):
            if is_dead():
                raise KeyboardInterrupt
            act(*arguments, **more)
            note()

        return run

    with (
        patch.object(Station, "hear", unless_dead(hear, lambda: states.add(state()))),
        patch.object(site_folder, "write_file", unless_dead(write_file, lambda: written.append(1))),
    ):
        yield is_dead


def change_apart(site, copy, changes):
    with patch.object(site, "members", {}):
        for _ in range(changes):
            assert site.run("keys", "rotate", "--accept=site-stopped", folder=copy)[0] == 0


def start_on(site, node, folder):
    """With an empty disk."""
    site.stations[node] = Station(SiteFolder(folder), node, site.stations)
    site.stations[node].exchange.step(0.0, [])


def revoke(site, folder):
    """As an operator who does what the command says. Returns the risks that it asked to have accepted."""
    risks = set()
    for _ in range(4):
        status, said = site.run(*REVOKE, *(f"--accept={risk}" for risk in risks), folder=folder)
        has_robot = {station.signed.plan.has(0) for station in site.stations.values()}
        assert (status, has_robot) in ((0, {False}), (1, {True})), said
        if status == 0:
            (running,) = {station.signed.digest for station in site.stations.values()}
            assert (SiteFolder(folder).plan().digest == running) == ("site.plan" in said)
            return risks
        risks |= {*re.findall(r"`--accept (\S+)`", said)}
    raise AssertionError(said)


def a_folder_that_is_ahead(site, copy):
    change_apart(site, copy, 2)
    site.run("plan", "close", "eject-0", folder=copy)


def a_folder_s_rival(site, copy):
    change_apart(site, copy, 3)
    assert site.revoke()[0] == site.run("plan", "remove", "robot-1", folder=copy)[0] == 0


def a_station_s_rival(site, copy):
    a_folder_s_rival(site, copy)
    start_on(site, LAST, copy)


def a_station_s_rival_that_is_then_erased(site, copy):
    a_station_s_rival(site, copy)
    return lambda: start_on(site, LAST, site.folder.path)


@pytest.mark.parametrize("next_folder", ["site", "copy"])
@pytest.mark.parametrize(
    ("prepare", "risks"),
    [
        (a_folder_that_is_ahead, set()),
        (a_folder_s_rival, set()),
        (a_station_s_rival, {"rival-plans"}),
        (a_station_s_rival_that_is_then_erased, {"lost-plan"}),
    ],
)
def test_a_robot_can_be_revoked_wherever_a_command_was_killed(
    tmp_path, monkeypatch, prepare, risks, next_folder
):
    for steps in count(1):
        site = wire_up(Site(tmp_path / f"{steps}/site"), monkeypatch)
        copy = shutil.copytree(site.folder.path, tmp_path / f"{steps}/copy")
        afterwards = prepare(site, copy)
        with killed_after(site, steps) as is_dead:
            status, said = site.run(*JOIN, folder=copy)
        assert status == (3 if is_dead() else 0), said
        if afterwards:
            afterwards()
        assert revoke(site, copy.with_name(next_folder)) <= risks, steps
        if not is_dead():
            break
    assert steps > 12


def test_a_plan_that_was_abandoned_on_one_rival_does_not_block_their_join(tmp_path, monkeypatch):
    """Bug 1663."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, 1)
    assert site.run("keys", "rotate", "--now")[0] == 0
    start_on(site, LAST, copy)
    with patch.object(site, "members", {LAST: site.members[LAST]}), killed_after(site, 2):
        assert (
            site.run("keys", "rotate", "--accept=off:induct-0", "--accept=off:induct-1", folder=copy)[0] == 3
        )
    assert revoke(site, copy) == {"rival-plans"}


def test_a_revocation_keeps_the_station_and_the_tokens_that_only_one_rival_has(tmp_path, monkeypatch):
    """Bug 1668. That rival's growth has replaced the tokens."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    site.run("plan", "add", "induct", "--at", "1", "1", folder=copy)
    with patch.object(site, "members", {}):
        site.run(*JOIN, "--accept=site-stopped", "--accept=no-witnesses", folder=copy)
    assert site.revoke()[0] == site.run("keys", "rotate")[0] == 0
    start_on(site, id_of("eject-0"), copy)
    with patch("skerry.cli.plan_change.SiteChange._retire") as retire:
        status, said = site.run(*REVOKE, "--accept=rival-plans")
    assert (status, site.versions()) == (3, {4}) and "may work until induct-3" in said
    joined = site.folder.plan().plan
    assert joined.has(LAST + 1) and not (joined.has(0) or joined.has(1)) and not retire.called
    assert joined.tokens == SiteFolder(copy).plan().plan.tokens
    assert site.folder.token_file.read_text() == SiteFolder(copy).token_file.read_text()
    site.members[LAST + 1] = joined.nodes[LAST + 1]
    start_on(site, LAST + 1, copy)
    assert revoke(site, site.folder.path) == set()


@pytest.mark.parametrize("command", [JOIN, (*REVOKE, "--accept=rival-plans")])
@pytest.mark.parametrize("holder", ["eject-0", "induct-2"])
@pytest.mark.parametrize("rival_s_changes", [1, 2, 4])
def test_a_join_first_completes_a_plan_that_was_chosen_on_one_rival(
    tmp_path, monkeypatch, rival_s_changes, holder, command
):
    """Bug 1669. The rival's version is lower than the site's, the same, or higher."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    assert site.run("token", "add", "wms", "--role=submit")[0] == site.run(*JOIN)[0] == 0
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, rival_s_changes)
    assert site.run("keys", "rotate", "--now")[0] == site.run("keys", "rotate")[0] == 0
    second = shutil.copytree(site.folder.path, tmp_path / "second")
    site.edit("site.toml", re.search(r"\[tokens\.wms\][^[]*", site.folder.draft_file.read_text())[0], "")
    with dying_after_the_vote():
        site.run(*JOIN)
    start_on(site, id_of(holder), copy)

    status, said = site.run(*command, folder=second)
    assert status == 1 and "came first, with version 5 (revoke the API token wms)" in said
    assert revoke(site, second) == {"rival-plans"}
    assert "wms" not in SiteFolder(second).plan().plan.tokens


def test_a_join_waits_for_the_only_station_that_accepted_a_plan(tmp_path, monkeypatch):
    """Bug 1669. The others were said to be off, so that one has chosen it."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, 1)
    assert site.run("keys", "rotate", "--now")[0] == 0
    start_on(site, LAST, copy)
    with patch.object(site, "members", {LAST: site.members[LAST]}), dying_after_the_vote():
        site.run(
            "keys", "revoke", "robot-1", "--yes", *(f"--accept=off:induct-{n}" for n in "01"), folder=copy
        )
    acceptor, requests = site.stations[LAST].acceptor, count()

    def late(message, running, answer=acceptor.answer):
        return None if isinstance(message, RequestVote) and next(requests) < 4 else answer(message, running)

    with patch.object(acceptor, "answer", late):
        assert revoke(site, site.folder.path) == {"rival-plans"}
    assert not site.folder.plan().plan.has(1)


def test_a_plan_that_was_signed_apart_does_not_overtake_a_chosen_one(tmp_path, monkeypatch):
    """Bug 1782."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, 1)
    with dying_after_the_vote():
        site.run(*REVOKE)
    start_on(site, id_of("eject-0"), copy)
    status, said = site.run("keys", "rotate", folder=copy)
    assert status == 1 and "remove robot-0" in said
    assert "an unfinished change holds a rival plan" in site.run(*JOIN, folder=copy)[1]
    assert site.run("keys", "rotate", "--accept=rival-plans", folder=copy)[0] == 0
    assert not SiteFolder(copy).plan().plan.has(0) and site.versions() == {3}
    assert site.run("keys", "rotate", folder=copy)[0] == 0 and site.versions() == {4}

"""`plan apply` finds and settles the plans that no station runs: a robot's rival, and an abandoned change."""

import re
import shutil
from collections import deque
from random import Random
from unittest.mock import patch

import httpx
import pytest
from msgspec.structs import replace

from skerry.admin.site_folder import SiteFolder
from skerry.api_schema import Station
from skerry.cli.plan_change import SiteChange
from skerry.client.site_problems import problems_of
from skerry.model.formats import FORMAT
from skerry.model.node_names import Kind
from skerry.site_plan import SignedPlan, successor
from skerry.site_plan.rollout import Rollout
from tests.admin.test_commands import site
from tests.admin.test_true_exit_status import FIND_TASK, answers
from tests.site_plan import test_exchange
from tests.site_plan.sites import FIRST, signed
from tests.site_plan.test_exchange import SECOND, Node, nodes, on_the_air

__all__ = ["answers", "site"]

APPLY = ("plan", "apply", "--yes")


@pytest.fixture(autouse=True)
def _seeded_radios(monkeypatch):
    monkeypatch.setattr(test_exchange, "_random", Random(0))
    monkeypatch.setattr(test_exchange.Radio, "send", lambda radio, frame: radio.frames.append(frame))


def side_by_side(station, robot, seconds):
    on_the_air([station, robot], lambda place: [1 - place], seconds)


@pytest.mark.parametrize(("robot_s_changes", "site_s_changes"), [(1, 1), (1, 3), (3, 1)])
def test_a_rival_plan_that_only_a_robot_holds_is_joined(site, tmp_path, robot_s_changes, site_s_changes):
    """Bug 1522."""
    copy = SiteFolder(shutil.copytree(site.folder.path, tmp_path / "copy"))
    for _ in range(robot_s_changes):
        site.run("plan", "add", "robot", "--at", "1", "1", folder=copy.path)
        with patch.object(site, "members", {}):
            assert site.run(*APPLY, "--accept=site-stopped", folder=copy.path)[0] == 0
    for number in range(site_s_changes):
        site.run("token", "add", f"reader-{number}", "--role=read")
        assert site.run(*APPLY)[0] == 0
    robot, radio = Node("robot-0", copy.plan(), deque()), Node("induct-0", site.folder.plan(), deque())
    radio.exchange = site.stations[Kind.INDUCT].exchange
    radio.exchange.use_radio(test_exchange.Radio(radio.frames))
    side_by_side(radio, robot, 120)
    assert radio.exchange.hears_rival

    status, said = site.run(*APPLY)
    assert status == 1 and "--accept rival-plans" in said
    assert "revoke the API token reader-0" not in site.run("keys", "rotate")[1]  # it builds on the site's
    side_by_side(radio, robot, 120)  # a station with a new plan looks for rivals anew
    assert site.run(*APPLY, "--accept=rival-plans")[0] == 0
    side_by_side(radio, robot, 60)
    assert robot.plan == site.folder.plan() and not radio.exchange.hears_rival


def hear_a_rival(site, tmp_path, *commands):
    """They are run in a copy of the folder, whose plan only a robot gets."""
    copy = SiteFolder(shutil.copytree(site.folder.path, tmp_path / "copy"))
    with patch.object(site, "members", {}):
        for command in commands:
            site.run(*command.split(), "--accept=site-stopped", folder=copy.path)
    assert copy.plan().version == site.folder.plan().version + len(commands)
    return hear(site, copy.plan())


def hear(site, rival):
    assert site.run("token", "add", "reader", "--role=read")[0] == site.run(*APPLY)[0] == 0
    robot, radio = Node("robot-0", rival, deque()), Node("induct-0", site.folder.plan(), deque())
    radio.exchange = site.stations[Kind.INDUCT].exchange
    radio.exchange.use_radio(test_exchange.Radio(radio.frames))
    side_by_side(radio, robot, 120)
    assert radio.exchange.hears_rival
    return radio


@pytest.mark.parametrize("flags", ["", "--accept=rival-plans"])
@pytest.mark.parametrize("command", ["keys revoke robot-0 --yes", "keys rotate --now", "plan apply --yes"])
def test_a_robot_s_rival_holds_up_no_revocation(site, tmp_path, command, flags):
    """Bug 1592."""
    hear_a_rival(site, tmp_path, "keys revoke robot-1 --yes --accept=stranded:robot-1")
    assert "a robot holds a rival plan" in site.run(*APPLY)[1]
    draft = site.folder.draft_file
    draft.write_text(re.sub(r"\[tokens\.reader\][^[]*", "", draft.read_text()))
    status, said = site.run(*command.split(), *flags.split())
    assert (status, site.versions()) == (0, {3}) and "rival plan" in said
    assert "at once" in said or "revoke the API token reader" in said


def dying_after_the_vote():
    agree = Rollout.agree

    def agree_and_die(*arguments):
        yield from agree(*arguments)
        raise KeyboardInterrupt

    return patch.object(Rollout, "agree", agree_and_die)


def test_a_join_that_is_broken_off_blocks_no_later_change(site, tmp_path):
    """Bug 1591."""
    radio = hear_a_rival(site, tmp_path, *["keys rotate"] * 3)
    with dying_after_the_vote():
        assert site.run(*APPLY, "--accept=rival-plans")[0] != 0
    on_the_air([radio], lambda _place: [], 310)
    assert "another command came first" in site.run("keys", "rotate", "--now")[1]
    assert site.run("keys", "rotate", "--now")[0] == 0


def test_a_rival_is_forgotten_once_its_robot_has_the_site_s_plan():
    """Bug 1594."""
    station, robot = nodes(("induct-0", SECOND), ("robot-0", signed(FIRST, robot_2=None)))
    side_by_side(station, robot, 60)
    for name, is_listed in (("robot-1", True), ("robot-0", False)):
        side_by_side(station, *nodes((name, SECOND)), 20)
        assert station.exchange.hears_rival == is_listed


def test_a_rival_is_listed_until_it_has_long_been_unheard():
    station, robot = nodes(("induct-0", SECOND), ("robot-0", signed(FIRST, robot_2=None)))
    for seconds, neighbours, listed in ((60, [0, 1], ["rival_plan"]), (310, [], [])):
        on_the_air([station, robot], lambda place, near=neighbours: {*near} - {place}, seconds)
        told = Station(name="a", ready=True, phase="serving", hears_rival_plan=station.exchange.hears_rival)
        assert [problem.kind for problem in problems_of([told], [], [])] == listed


def test_a_station_that_only_a_robot_s_rival_has_need_not_be_retired(site, tmp_path):
    """Bug 1665."""
    files = {path: path.read_bytes() for path in (site.folder.draft_file, site.folder.path / "floor.map")}
    site.run("plan", "add", "induct", "--at", "1", "1")
    rival = site.folder.sign(site.folder.next_plan([site.folder.plan()]), None)
    for path, data in files.items():
        path.write_bytes(data)
    hear(site, rival)
    with patch.object(SiteChange, "_retire") as retire:
        status, said = site.run(*APPLY, "--accept=rival-plans")
    assert (status, retire.called, site.versions()) == (0, False, {3}) and "remove induct-3" in said


def test_a_revoked_robot_s_rival_is_not_listed(site, tmp_path):
    """Bug 1662."""
    radio = hear_a_rival(site, tmp_path, *["keys rotate"] * 3)
    assert site.run("keys", "revoke", "robot-0", "--yes")[0] == 0
    for name, is_listed in (("robot-0", False), ("robot-1", True)):
        side_by_side(radio, Node(name, SiteFolder(tmp_path / "copy").plan(), deque()), 120)
        assert radio.exchange.hears_rival == is_listed


def test_a_robot_s_rival_does_not_keep_a_growth_from_being_done(site, tmp_path, monkeypatch):
    """Bug 1661."""
    radio = hear_a_rival(site, tmp_path, "keys revoke robot-1 --yes --accept=stranded:robot-1")
    monkeypatch.setattr(SiteChange, "_stations", lambda _: [])
    site.stations[Kind.INDUCT].send = lambda *_: None  # the new station is not on this wire
    site.run("plan", "add", "induct", "--at", "1", "1")
    assert site.run(*APPLY)[0] == 3
    side_by_side(radio, Node("robot-0", SiteFolder(tmp_path / "copy").plan(), deque()), 120)
    monkeypatch.setattr("skerry.admin.growth.unmoved_ledgers", lambda *_, **__: {})
    status, said = site.run(*APPLY)
    assert status == 0 and "The growth is done" in said and "rival plan" in said
    assert "a robot holds a rival plan" in site.run(*APPLY)[1]


def test_a_robot_that_is_only_slow_to_get_the_plan_holds_no_rival():
    station, robot = nodes(("induct-0", SECOND), ("robot-0", FIRST))
    robot.exchange._add = lambda _piece: None
    with patch.object(SignedPlan, "read", wraps=SignedPlan.read) as read:
        side_by_side(station, robot, 120)
    assert read.call_count == 1 and not station.exchange.hears_rival


def abandon_a_change(site):
    """The command dies once the stations have accepted its plan."""
    site.run("plan", "close", "eject-0")
    with dying_after_the_vote():
        site.run(*APPLY)
    assert site.versions() == {1}


def test_no_change_is_not_said_while_an_abandoned_one_could_still_act(site):
    unedited = site.folder.draft_file.read_text()
    abandon_a_change(site)
    site.folder.draft_file.write_text(unedited)
    status, said = site.run(*APPLY)
    assert (status, "close eject-0" in said, site.versions()) == (1, True, {2})
    site.run("plan", "pull")
    assert "No change" in site.run(*APPLY)[1]


def test_an_upgrade_is_not_done_by_completing_the_last_release_s_change(site):
    with patch("skerry.admin.plan_review.successor", lambda *given: replace(successor(*given), format=3)):
        abandon_a_change(site)
    assert site.run(*APPLY)[0] == 1
    assert site.run(*APPLY)[0] == 0 and site.folder.plan().plan.format == FORMAT


@pytest.mark.parametrize("edit", ["remove robot-1", "capability heavy robot-1 --undo"])
def test_a_waiting_parcel_loses_its_only_robot_only_if_that_is_accepted(site, answers, monkeypatch, edit):
    def waiting(request):
        tasks = [] if "robot" in request.url.params else [{"id": "P", "state": "waiting", "requires": needs}]
        return httpx.Response(200, json={"tasks": tasks, "next": None})

    monkeypatch.setattr(SiteChange, "_find_task", FIND_TASK)
    answers["127.0.0.1"] = waiting
    site.run("plan", "capability", "heavy", "robot-0", "robot-1")
    site.run("plan", "capability", "wide", "robot-1")
    assert site.run(*APPLY)[0] == 0
    site.run("plan", *edit.split())
    needs = ["heavy"]
    assert site.run("plan", "diff", "--patience=1")[0] == 0
    needs = ["heavy", "wide"]
    status, said = site.run(*APPLY)
    assert status == 1 and "P of induct-0" in said
    assert site.run(*APPLY, "--accept=no-robot")[0] == 0


def test_a_change_of_keys_accepts_no_risk_for_an_abandoned_plan(site, monkeypatch):
    """Bug 1660."""
    site.run("plan", "capability", "wide", "robot-1")
    assert site.run(*APPLY)[0] == site.run("plan", "capability", "wide", "robot-1", "--undo")[0] == 0
    with dying_after_the_vote():
        site.run(*APPLY)
    monkeypatch.setattr(SiteChange, "_find_task", lambda *_: "P of induct-0")
    status, said = site.run("keys", "rotate")
    assert (status, "--accept no-robot" in said, site.versions()) == (1, True, {2})
    assert [site.run("keys", "rotate", "--accept=no-robot")[0] for _ in range(2)] == [1, 0]


@pytest.mark.parametrize("disks_are_elsewhere", [False, True])
def test_nor_is_a_capability_taken_from_a_stopped_site_unasked(site, monkeypatch, disks_are_elsewhere):
    """Bug 1664."""
    monkeypatch.setattr("skerry.cli.plan_change.looks_new", lambda _: disks_are_elsewhere)
    site.run("plan", "capability", "wide", "robot-1")
    with patch.object(site, "members", {}):
        assert site.run(*APPLY, "--accept=site-stopped")[0] == 0
        site.run("plan", "capability", "wide", "robot-1", "--undo")
        status, said = site.run(*APPLY, "--accept=site-stopped")
        assert status == 1 and "--accept no-robot" in said
        assert site.run(*APPLY, "--accept=site-stopped", "--accept=no-robot")[0] == 0


def test_a_robot_with_a_capability_of_its_own_is_revoked_without_the_api(site, answers, monkeypatch):
    """Bug 1595."""
    site.run("plan", "capability", "wide", "robot-1")
    assert site.run(*APPLY)[0] == 0
    monkeypatch.setattr(SiteChange, "_find_task", FIND_TASK)
    answers["127.0.0.1"] = lambda _request: httpx.Response(401, json={})
    assert site.run("keys", "revoke", "robot-1", "--yes", "--accept=stranded:robot-1")[0] == 0

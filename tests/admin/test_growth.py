"""A site grows from one or two computers, or shrinks to a single copy, by the operator's own commands."""

import json
import os
import shutil
from unittest.mock import Mock, patch

import pytest

from skerry.admin.growth import unmoved_ledgers
from skerry.admin.site_folder import SiteFolder
from skerry.api_schema import Ledger, Station
from skerry.model.api_tokens import token_hash
from skerry.model.node_names import id_of
from skerry.model.requests import Protection
from tests.admin.test_commands import site  # noqa: F401  (three induct stations on one computer)
from tests.runtime.bench import MAP, bench, eventually, skerry
from tests.runtime.test_changes import plan

APPLY = ("plan", "apply", "--yes")


@pytest.fixture
def growing(site, monkeypatch):  # noqa: F811
    """It has a second token, and a fourth induct station in its `site.toml`, which never starts."""
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange._stations", lambda _: [])
    site.reader = site.run("token", "add", "reader", "--role", "read")[1].split()[0]
    assert site.run(*APPLY)[0] == site.run("plan", "add", "induct", "--at", "1", "1")[0] == 0
    return site


def as_in_a_snapshot(source, target):
    """A link keeps the identity of the file by which a station would notice the restore."""
    (os.link if "-mark-" in os.fspath(source) else shutil.copy2)(source, target)


def secrets_in(folder):
    endpoints = json.loads(folder.endpoints_file.read_text())
    new = json.loads(folder.new_tokens_file.read_text()) if folder.new_tokens_file.exists() else {}
    own = {"operator": folder.token_file.read_text().strip(), "clients": endpoints["token"]}
    assert not new or own.items() <= new.items()
    return own | new


def assert_has_the_stations_tokens(folder, site):  # noqa: F811
    tokens = site.stations[id_of("induct-0")].signed.plan.tokens
    hashes = {name: token_hash(secret.encode()) for name, secret in secrets_in(folder).items()}
    assert hashes == {name: token.sha256 for name, token in tokens.items()}
    assert [token.role for token in tokens.values()] == ["operate", "submit", "read"]
    assert "No change" in site.run("plan", "diff", folder=folder.path)[1]


def test_a_growth_replaces_every_token_once_and_is_not_done_before_its_station_has_started(growing):
    old = {growing.reader, *secrets_in(growing.folder).values()}
    assert "change the API token reader" in growing.run("plan", "diff")[1]
    for _ in range(2):
        status, said = growing.run(*APPLY)
        assert (status, "Start induct-3, and run" in said, growing.versions()) == (3, True, {3})
        assert_has_the_stations_tokens(growing.folder, growing)
    assert old.isdisjoint(secrets_in(growing.folder).values())
    assert growing.folder.new_tokens_file.stat().st_mode & 0o077 == 0


def test_the_tokens_stay_if_that_is_accepted(growing):
    before = growing.folder.plan().plan.tokens
    growing.run(*APPLY, "--accept", "old-tokens")
    assert (growing.versions(), growing.folder.plan().plan.tokens) == ({3}, before)
    assert not growing.folder.new_tokens_file.exists()


def test_a_growth_is_refused_while_its_witnesses_are_silent(growing):
    growing.stations[id_of("eject-0")].hear = lambda *_: None
    restarts = [f"--accept=stop:induct-{number}" for number in range(3)]
    status, said = growing.run(*APPLY, *restarts)
    assert (status, "start, or remove, eject-0" in said, growing.versions()) == (1, True, {2})
    growing.run(*APPLY, *restarts, "--accept=no-witnesses")
    assert growing.folder.plan().version == 3


def test_no_token_is_lost_if_the_command_dies_after_the_vote(growing, monkeypatch):
    with monkeypatch.context() as dying:
        dying.setattr(SiteFolder, "save", Mock(side_effect=KeyboardInterrupt))
        assert growing.run(*APPLY)[0] == 3
    assert "These API tokens have been replaced: clients, operator, reader" in growing.run(*APPLY)[1]
    assert_has_the_stations_tokens(growing.folder, growing)


@pytest.mark.parametrize("command", [("plan", "pull"), APPLY])
def test_another_copy_of_the_folder_comes_to_the_same_tokens(growing, tmp_path, command):
    other = SiteFolder(shutil.copytree(growing.folder.path, tmp_path / "other"))
    growing.run(*APPLY)
    growing.run(*command, folder=other.path)
    assert growing.versions() == {3}
    assert_has_the_stations_tokens(other, growing)


def test_so_does_one_that_has_missed_two_growths(growing, tmp_path):
    other = SiteFolder(shutil.copytree(growing.folder.path, tmp_path / "other"))
    growing.run(*APPLY)
    growing.run("plan", "add", "induct", "--at", "2", "1")
    growing.run(*APPLY, "--accept=off:induct-3", *(f"--accept=stop:induct-{number}" for number in range(3)))
    assert (growing.versions(), growing.run("plan", "pull", folder=other.path)[0]) == ({4}, 0)
    assert_has_the_stations_tokens(other, growing)


def test_only_the_growth_itself_needs_proof_that_a_ledger_has_moved(growing):
    growing.run(*APPLY)
    growth = growing.folder.plan().plan
    assert growing.run("keys", "rotate", "--accept=off:induct-3")[0] == 0
    later, names = growing.folder.plan().plan, [f"induct-{number}" for number in range(4)]

    def stations(first_replicas, protection=Protection.REDUCED):
        ledgers = [Ledger(induct=names[0], replicas=tuple(first_replicas), protection=protection)]
        ledgers += [
            Ledger(induct=name, replicas=(name, *{*names} - {name}), protection=Protection.REDUCED)
            for name in names[1:]
        ]
        return [Station(name=one.induct, phase="serving", ledgers=(one,)) for one in ledgers]

    for seen, of_the_growth, of_a_later_plan in (
        (stations(names), [], []),
        (stations(names)[1:], names[:1], []),
        (stations(names, Protection.DEGRADED), names[:1], []),
        (stations(names[:3]), names[:1], []),
        (stations(names[:2]), names[:1], names[:1]),
    ):
        assert [list(unmoved_ledgers(one, seen, was_done=True)) for one in (growth, later)] == [
            of_the_growth,
            of_a_later_plan,
        ]


def test_a_single_copy_is_made_only_on_request(tmp_path):
    refused = skerry("init", MAP, "--out", tmp_path / "one", "--inducts", 1)
    assert (refused.returncode, "--accept single-copy" in refused.stderr) == (2, True)
    assert not (tmp_path / "one").exists()
    with bench(tmp_path, inducts=2) as two:
        plan(two, "remove", "induct-1")
        shrink = ("apply", "--yes", "--accept", "never-started")
        assert "(or `--accept single-copy`)" in plan(two, *shrink, status=1)
        plan(two, *shrink, "--accept", "single-copy")
        plan(two, "close", "--aisle", 3, 1, 5, 1)
        plan(two, *shrink)  # one that exists needs no flag


def test_a_site_that_has_never_run_grows_with_its_tokens(tmp_path):
    with bench(tmp_path, inducts=1) as new:
        plan(new, "add", "induct", "--at", 1, 1)
        assert "token" not in plan(new, "apply", "--yes")


def test_a_growth_that_is_done_bears_a_lost_disk_and_a_site_restored_to_before_it_answers_401(tmp_path):
    """Bugs 442 and 71."""
    with bench(tmp_path, inducts=1) as real:
        first, added, backup = ("induct-0", "eject-0"), ("induct-1", "induct-2"), tmp_path / "backup"
        real.start(*first)
        real.await_ready()
        real.kill(*first)
        shutil.copytree(real.folder, backup, copy_function=as_in_a_snapshot)
        real.start(*first)
        assert real.submit("BEFORE").status_code == 201
        for x in (1, 2):
            plan(real, "add", "induct", "--at", x, 1)
        assert "Start induct-1, induct-2" in plan(real, "apply", "--yes", status=3)
        assert real.insist("GET", "/v1/tasks/BEFORE").status_code == 401
        real.read_endpoints()
        real.start(*added)
        eventually(lambda: "The growth is done" in skerry(*APPLY, "--site", real.folder).stdout)

        real.kill("induct-0")
        for path in real.folder.glob("state/induct-0.db*"):
            path.unlink()
        real.start("induct-0")
        assert real.insist("GET", "/v1/tasks/BEFORE").json()["state"] == "waiting"

        real.kill(*first, *added)
        shutil.rmtree(real.folder / "state")
        shutil.copytree(backup, real.folder, copy_function=as_in_a_snapshot, dirs_exist_ok=True)
        real.start(*first)
        real.await_ready()
        assert real.insist("GET", "/v1/tasks/BEFORE").status_code == real.submit("BEFORE").status_code == 401


@pytest.mark.parametrize("sign", ["the operator calls it stopped", "a bundle", "a station's answer", "none"])
def test_a_stopped_site_whose_disks_are_elsewhere_gets_new_tokens_as_it_grows(site, tmp_path, sign):  # noqa: F811
    """Bug 4043."""
    shutil.rmtree(site.folder.path / "state")
    token = site.folder.token_file.read_text()
    if sign == "a bundle":
        assert site.run("bundle", "--all", "--out", str(tmp_path))[0] == 0
    elif sign == "a station's answer":
        assert site.run("plan", "diff")[0] == 0
    site.run("plan", "add", "mirror", "--host", "127.4.0.1")
    with patch.object(site, "members", {}), patch("skerry.admin.new_site.bind_udp"):
        if sign != "the operator calls it stopped":
            assert site.run(*APPLY)[0] == (sign != "none")
        if sign != "none":
            assert site.run(*APPLY, "--accept=site-stopped", "--accept=no-witnesses")[0] == 3
    assert (site.folder.token_file.read_text() == token) == (sign == "none")

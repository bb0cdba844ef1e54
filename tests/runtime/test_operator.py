"""An operator who is cut off, out of date or not alone, on a site of real processes."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from skerry.admin.plan_draft import read_draft
from skerry.admin.site_folder import SiteFolder
from skerry.site_plan.succession import id_of_draft
from tests.runtime.bench import ENV, SKERRY, bench, eventually


def run(folder, *arguments, typed=""):
    command = [*SKERRY, *map(str, arguments), "--site", str(folder)]
    done = subprocess.run(command, env=ENV, input=typed, capture_output=True, text=True, check=False)
    assert "Traceback" not in done.stderr, done.stderr
    return done.returncode, done.stdout + done.stderr


def apply(folder, *more):
    return run(folder, "plan", "apply", "--yes", *more)


def files(folder):
    return {name: (folder / name).read_bytes() for name in ("site.toml", "site.plan", "endpoints.json")}


def copy_of(site, name):
    return shutil.copytree(site.folder, site.folder.parent / name, ignore=shutil.ignore_patterns("state"))


def start_stations(site):
    site.start(*site.urls, "eject-0")
    site.await_ready()
    eventually(lambda: "started" in site.log("eject-0"))


@contextmanager
def out_of_reach(site, *names):
    for name in names:
        site.running[name].send_signal(signal.SIGSTOP)
    yield
    for name in names:
        site.running[name].send_signal(signal.SIGCONT)


def test_a_revocation_asks_first_and_fails_if_no_station_hears_it(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        start_stations(site)
        before, elsewhere = files(site.folder), copy_of(site, "elsewhere")
        status, said = run(site.folder, "keys", "revoke", "robot-1", typed="n\n")
        assert (status, "can't be undone" in said, files(site.folder)) == (1, True, before)
        with out_of_reach(site, "induct-0", "eject-0"):
            assert run(site.folder, "plan", "status")[0] == 1
            assert (run(site.folder, "keys", "rotate")[0], files(site.folder)) == (1, before)
            for folder in (site.folder, elsewhere):
                status, said = run(folder, "keys", "revoke", "robot-1", "--yes")
                assert (status, "no station answers" in said, files(folder)) == (1, True, before)
        assert run(site.folder, "keys", "revoke", "robot-1", typed="y\n")[0] == 0
        assert "No change" in apply(site.folder)[1]


def test_an_operator_who_reaches_a_minority_removes_nobody_and_changes_no_key(tmp_path):
    with bench(tmp_path, inducts=3) as site:
        start_stations(site)
        assert site.submit("P", at="induct-1").status_code == 201
        with out_of_reach(site, "induct-1", "induct-2"):
            assert run(site.folder, "keys", "rotate")[0] == 1
            for name in ("induct-1", "induct-2"):
                run(site.folder, "plan", "remove", name)
            before = files(site.folder)
            stranded = ("--accept", "stranded:induct-1", "--accept", "stranded:induct-2")
            status, said = apply(site.folder, "--patience", 0.1, *stranded)
            assert (status, "--accept off:induct-1" in said, files(site.folder)) == (1, True, before)
        site.start("robot-0")
        site.await_state("P", "delivered", at="induct-1")


def test_keys_can_be_changed_while_most_stations_are_dead_once_each_is_said_to_be_off(tmp_path):
    with bench(tmp_path, inducts=3) as site:
        start_stations(site)
        site.kill("induct-1", "induct-2")
        assert run(site.folder, "keys", "rotate", "--accept", "off:induct-1")[0] == 1
        status, said = run(site.folder, "keys", "rotate", "--accept=off:induct-1", "--accept=off:induct-2")
        assert (status, "an older plan and its keys: induct-1, induct-2" in said) == (0, True)


def test_an_old_folder_revives_no_token_and_gives_no_name_away_until_it_is_brought_up_to_date(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        draft = site.folder / "site.toml"
        without_token = draft.read_text()
        run(site.folder, "token", "add", "wms", "--role", "operate")
        table = "[tokens.wms]" + draft.read_text().partition("[tokens.wms]")[2].partition("[")[0]
        assert table not in without_token and apply(site.folder)[0] == 0
        start_stations(site)
        old = copy_of(site, "old")
        with site.editing("site") as config:
            del config["tokens"]["wms"]
        run(site.folder, "plan", "add", "robot", "--at", 1, 1)
        run(site.folder, "plan", "close", "--aisle", 3, 1, 5, 1)
        assert apply(site.folder)[0] == 0

        assert "Added robot-1" in run(old, "plan", "add", "robot", "--at", 5, 0)[1]
        assert run(old, "keys", "rotate")[0] == 0  # which brings it the newest site.plan, but no new draft
        status, said = apply(old)
        assert (status, "skerry plan pull" in said) == (1, True)

        assert run(old, "plan", "pull")[0] == 0
        assert id_of_draft(read_draft(old / "site.toml")) == SiteFolder(site.folder).plan().plan.draft_id
        assert "Added robot-2" in run(old, "plan", "add", "robot", "--at", 5, 0)[1]
        assert run(old, "plan", "reopen", "--aisle", 3, 1, 5, 1)[0] == apply(old)[0] == 0
        (old / "site.toml").write_text(f"{(old / 'site.toml').read_text()}\n{table}")
        status, said = apply(old)
        assert (status, "tokens.wms: it was revoked" in said) == (2, True)


@pytest.mark.full
def test_of_two_applies_at_once_one_is_made_and_the_other_is_told_so(tmp_path):
    with bench(tmp_path, inducts=3) as site, ThreadPoolExecutor(2) as threads:
        start_stations(site)
        folders = [site.folder, copy_of(site, "other")]
        for turn in range(4):
            for number, folder in enumerate(folders):
                run(folder, "token", "add", f"t-{turn}-{number}", "--role", "read")
            statuses = [status for status, _ in threads.map(apply, folders)]
            assert sorted(statuses) == [0, 1]
            assert "another" not in run(folders[statuses.index(0)], "plan", "status")[1]
            assert run(folders[statuses.index(1)], "plan", "pull")[0] == 0

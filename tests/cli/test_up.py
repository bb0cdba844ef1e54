"""A site from an inventory, run by `skerry up` and called by its labels."""

import json
import re
import shutil
import signal
import subprocess

import httpx
import psutil
import pytest

from skerry.admin.examples import EXAMPLES
from skerry.client import Client, Refused, SortPlan, Submission
from tests.admin.test_mirrors_and_zones import run
from tests.cli.site_up import own_inventory, running
from tests.runtime.bench import ENV, SKERRY, eventually, skerry


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SKERRY_SITE", "site")
    port = own_inventory(EXAMPLES / "bench.csv", tmp_path / "nodes.csv")
    assert "Wrote 10" in run("init", "bench.map", "--inventory", "nodes.csv", "--port", port)
    return tmp_path / "site"


def up(site, until, *options):
    return running([*SKERRY, "up", site, "--port", "0", *options], site.parent / "up.log", until, env=ENV)


def children(process):
    return {child.name(): child for child in psutil.Process(process.pid).children()}


def test_labels_work_wherever_names_do_and_answers_keep_the_names(site, tmp_path):
    with up(site, "Ready.", "--no-console"), Client(site) as hub:
        endpoints = json.loads((site / "endpoints.json").read_text())
        headers = {"Authorization": f"Bearer {endpoints['token']}", "Skerry-Station": "DOCK-A"}
        api = httpx.Client(
            base_url=endpoints["inducts"]["induct-0"], headers=headers, trust_env=False, timeout=30
        )
        for robot in ("AMR-01", "amr-02"):
            hub.drain(robot)

        task = api.post(
            "/v1/tasks", json={"id": "P", "eject": "CH-LEEDS-01", "overflow": "ch-york-01"}
        ).json()
        assert (task["induct"], task["eject"], task["overflow"]) == ("induct-0", "eject-0", "eject-1")
        assert hub.submit("P", "DOCK-A", "eject-0", overflow="eject-1").uid == task["uid"]
        assert api.get("/v1/tasks?induct=DOCK-A&eject=CH-LEEDS-01").json()["tasks"][0]["id"] == "P"
        assert api.get("/v1/floor").json()["labels"]["robot-0"] == "AMR-01"
        assert api.get("/v1/station", headers={"Skerry-Station": "DOCK-B"}).status_code == 421
        for wrong in ("CH-HULL-01", "AMR-01", ["eject-0", "CH-LEEDS-01"]):
            assert api.post("/v1/tasks", json={"id": "Q", "eject": wrong}).status_code == 422

        (tmp_path / "wave.csv").write_text("destination,chute\nYORK,CH-YORK-01\n")
        wave = SortPlan("wave.csv", hub.labels)
        assert hub.redirect("P", "DOCK-A", destination="YORK", sort_plan=wave).eject == "eject-1"
        assert hub.submit_many([Submission("B", "DOCK-B", "CH-YORK-01")])[0].induct == "induct-1"
        assert [one.id for one in hub.tasks("DOCK-B", eject="CH-YORK-01")] == ["B"]
        with pytest.raises(Refused, match=r"DOCK-B \(induct-1\)"):
            hub.evacuate("DOCK-B")

        assert "can serve all" in run("sort-plan", "wave.csv")
        (tmp_path / "off.csv").write_text("barcode,induct\nB,DOCK-B\n")
        assert "B (DOCK-B to CH-YORK-01): cancelled" in run("batch", "cancel", "off.csv")
        said = run("submit", "robot-0", "--induct", "dock-c", "--eject", "CH-LEEDS-01")
        assert said.startswith("robot-0 (DOCK-C to CH-LEEDS-01)")
        assert "DOCK-A (induct-0): serving" in run("status", "--induct", "DOCK-A")
        assert "DOCK-B (induct-1): " in run("upgrade", "DOCK-A", "DOCK-B").partition("have to wait")[2]
        assert "Did you mean AMR-0" in run("drain", "AMR-1")
        assert "eject-0 is no longer full" in run("full", "CH-LEEDS-01", "--undo")

        run("plan", "label", "CH-LEEDS-01", "CH-HULL-01")
        run("plan", "add", "robot", "--at", 1, 1, "--label", "AMR-03")
        assert "give CH-LEEDS-01 (eject-0) the label CH-HULL-01" in run("plan", "apply", "--yes")
        for label in ("CH-LEEDS-01", "CH-HULL-01"):  # this client's endpoints.json is now old
            assert hub.submit("robot-0", "DOCK-C", label).eject == "eject-0"
        assert hub.name_of("AMR-03") == "robot-2"
        eventually(lambda: hub.task("P", "DOCK-A").state == "delivered")
        assert "P (DOCK-A to CH-YORK-01, for YORK): delivered, AMR-03" in run("status", "P")
        assert "DOCK-A (induct-0): version 2" in run("plan", "status")
        said = run("keys", "revoke", "AMR-01", "--accept", "stranded:AMR-01", "--yes")
        assert "remove AMR-01 (robot-0), for good" in said and "Version 3 is in" in said


def test_up_runs_the_nodes_and_the_console_restarts_them_and_takes_them_along(site):
    with up(site, "Ready.") as process:
        url = re.search(r"Console: (\S+)", (site.parent / "up.log").read_text())[1]
        eventually(lambda: httpx.get(f"{url}api/floor", trust_env=False).is_success)
        second = skerry("up", site)
        assert second.returncode == 2 and "another copy of this node" in second.stderr

        eventually(lambda: '"ev": "started"' in (site / "logs" / "robot-0.log").read_text())
        first = children(process)
        assert len(first) == 11
        first["robot-1"].terminate()
        eventually(lambda: "(robot-1) was stopped" in (site.parent / "up.log").read_text())
        first["robot-0"].kill()
        eventually(lambda: (site / "logs" / "robot-0.log").read_text().count('"ev": "started"') == 2)
        last = children(process)
        assert first.keys() - last.keys() == {"robot-1"}
        process.send_signal(signal.SIGINT)
        assert process.wait(60) == 0
        assert not any(child.is_running() for child in last.values())


def test_a_node_is_started_again_after_somebody_has_cleared_the_logs_away(site):
    log = site / "logs" / "robot-0.log"
    with up(site, "Started", "--host", "AMR-01", "--no-console") as process:
        for _ in range(2):
            eventually(lambda: log.exists() and '"ev": "started"' in log.read_text())
            shutil.rmtree(log.parent)
            children(process)["robot-0"].kill()


def test_ctrl_c_does_not_wait_until_a_large_site_s_last_node_has_been_started(site):
    program = """
import os, skerry.cli, skerry.runtime.supervisor as supervisor
fork = supervisor.fork_tied
def interrupted(*arguments):
    print("forks", flush=True)
    os.kill(os.getpid(), 2)
    return fork(*arguments)
supervisor.fork_tied = interrupted
skerry.cli.main()
"""
    said = subprocess.check_output([SKERRY[0], "-c", program, "up", site, "--no-console"], env=ENV, text=True)
    assert said == "forks\n"


def test_up_says_why_a_station_does_not_get_ready(site):
    with up(site, "DOCK-A (induct-0) is not ready yet: ", "--host", "DOCK-A", "--no-console"):
        assert "Ready." not in (site.parent / "up.log").read_text()


def test_a_bundle_has_all_that_its_nodes_need(site, tmp_path):
    run("bundle", "CH-LEEDS-01")
    subprocess.run(["tar", "xf", *tmp_path.glob("*.tar.gz")], check=True)
    site.rename(tmp_path / "elsewhere")
    (folder,) = tmp_path.glob("skerry-*/site")
    with up(folder, "There is no console"):
        for log in (folder / "logs" / f"{name}.log" for name in ("eject-0", "mirror-0")):
            eventually(lambda log=log: log.exists() and '"ev": "started"' in log.read_text())


def test_a_node_that_refuses_is_named_and_not_started_again(site):
    (site / "robot-0.key").write_text("0" * 64)
    done = skerry("up", site, "--host", "AMR-01", "--no-console")
    assert done.returncode == 2 and done.stdout.count("AMR-01 (robot-0) refuses to run: ") == 1


def test_what_is_neither_a_site_nor_a_whole_scenario_s_command_is_refused(tmp_path):
    assert "or a scenario and --out DIR" in run("up", tmp_path)
    assert "--strategy" in run("up", "small", "--out", tmp_path, "--help")

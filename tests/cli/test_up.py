"""A site from an inventory, run by `skerry up`."""

import re
import shutil
import signal
import subprocess
import sys
import time

import psutil
import pytest

from skerry.admin.examples import EXAMPLES
from tests.admin.test_mirrors_and_zones import run
from tests.cli.site_up import own_inventory, running
from tests.console.test_site_server import viewer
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


@pytest.mark.main_job
def test_up_runs_the_nodes_and_the_console_restarts_them_and_takes_them_along(site):
    with up(site, "Ready.") as process:
        console = viewer(re.search(r"Console: (\S+)", (site.parent / "up.log").read_text())[1])
        eventually(lambda: console.get("floor").is_success)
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


def test_a_suspension_that_outlasts_a_wait_does_not_end_the_site(tmp_path):
    """Bug 4073. The child is stopped once it sleeps, which it does only in its wait."""
    code = (
        "import sys; from skerry.runtime.supervisor import Supervisor\n"
        "with Supervisor(sys.argv[1], print, 1.0) as it: print(flush=True); print(it.wait(1.0))"
    )
    with subprocess.Popen([sys.executable, "-c", code, tmp_path], env=ENV, stdout=subprocess.PIPE) as child:
        child.stdout.readline()
        eventually(lambda: psutil.Process(child.pid).status() != psutil.STATUS_RUNNING)
        child.send_signal(signal.SIGSTOP)
        time.sleep(1.2)
        child.send_signal(signal.SIGCONT)
        assert child.stdout.read().strip() == b"True"

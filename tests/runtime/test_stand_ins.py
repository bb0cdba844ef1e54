"""Stand-ins and real hardware on one site of real processes (bugs 2001 and 2002)."""

import json
import shutil
import tomllib

import pytest

from tests.drivers.hall import install_plugins
from tests.runtime.bench import bench, eventually, skerry

REFUSED = "robot-1 is a stand-in on a site with real hardware: give it a real `[vehicle]`"


@pytest.fixture
def site(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    with bench(tmp_path, inducts=1, robots=2) as site:
        yield site


def make_real(site, robot):
    with site.editing(robot) as file:
        file |= {"vehicle": {"kind": "cart"}, "trust_lifts": True}


def picked(site, robot):
    lines = (json.loads(line) for line in site.log(robot).splitlines() if line.startswith("{"))
    return "".join(line["task"][0] for line in lines if line["ev"] == "pick")


def test_a_trial_heeds_priorities_and_cancels(site):
    site.start("induct-0", "eject-0")
    for task in "ABC":
        site.submit(task, priority=int(task == "C"))
    assert site.insist_stamped("POST", "/v1/tasks/A/cancel").is_success
    site.start("robot-0")
    site.await_state("B", "delivered")
    assert picked(site, "robot-0") == "CB"


def test_a_real_vehicle_takes_the_head_of_a_default_belt_and_no_stand_in_follows_it(site):
    make_real(site, "robot-0")
    site.start("induct-0", "eject-0")
    for task in "AB":
        site.submit(task, priority=int(task == "B"))
    site.start("robot-0")
    site.await_state("B", "delivered")
    assert picked(site, "robot-0") == "AB"

    site.kill("robot-0", "induct-0")
    (site.folder / "robot-0.toml").unlink()  # only the ledger knows of it now
    site.start("induct-0", "robot-1")
    site.submit("C")
    eventually(lambda: REFUSED in skerry("status", "--site", site.folder).stdout)
    assert "stand_in_refused" in site.log("robot-1") and not picked(site, "robot-1")


def test_the_head_of_a_default_belt_does_not_wait_long_for_a_full_chute(site):
    """Bug 4053."""
    make_real(site, "robot-0")
    with site.editing("site") as file:
        file["induct"]["blocked_head_s"] = 0.5
    site.start("induct-0", "eject-0", "robot-0")
    eventually(lambda: "site_is_real" in site.log("induct-0") and "started" in site.log("eject-0"))
    (site.folder / "state" / "eject-0.full").write_text("1")
    eventually(lambda: '"full": true' in site.log("eject-0"))
    site.submit("A")
    assert site.await_state("A", "delivered", "undeliverable")["reason"] == "chute_full"
    eventually(lambda: "needs a person at its stand" in skerry("status", "--site", site.folder).stdout)


def test_a_stand_from_which_a_stand_in_has_picked_stops_when_the_site_becomes_real(site):
    site.start("induct-0", "eject-0", "robot-1")
    site.submit("A")
    site.await_state("A", "delivered")
    make_real(site, "robot-0")
    assert skerry("plan", "apply", "--yes", "--site", site.folder).returncode == 0
    eventually(lambda: "stand_stopped" in site.log("induct-0"))


@pytest.mark.parametrize("witness", ["the plan", "a file beside it", "a chute"])
def test_a_stand_in_that_comes_first_is_refused(site, witness):
    if witness == "a chute":
        with site.editing("eject-0") as file:
            file["chute"] = {"kind": "light-barrier", "count": "count", "covered": "covered"}
        for name in ("count", "covered"):
            (site.folder / name).write_text("0\n")
        site.start("induct-0", "eject-0")
        eventually(lambda: "site_is_real" in site.log("induct-0"))
        (site.folder / "eject-0.toml").unlink()
    else:
        make_real(site, "robot-0")
        refused = skerry("up", site.folder, "--no-console")
        assert refused.returncode == 2 and "that the plan doesn't declare" in refused.stderr
        if witness == "the plan":
            applied = skerry("plan", "apply", "--yes", "--site", site.folder)
            assert "set equipment.real from its default to vehicles" in applied.stdout, applied.stderr
            shutil.move(site.folder / "robot-0.toml", site.folder.parent)
        else:  # bug 4265
            site.declare_vehicles = lambda: None
        site.start("induct-0", "eject-0")
    site.submit("A")
    site.start("robot-1")
    eventually(lambda: "stand_in_refused" in site.log("robot-1"))
    assert not picked(site, "robot-1") and "edits_not_applied" not in site.log("robot-1")


def test_a_node_that_is_added_to_a_real_site_gets_no_stand_in(site):
    def add(kind, *at):
        said = skerry("plan", "add", kind, "--at", *at, "--site", site.folder).stdout
        return said, tomllib.loads((site.folder / f"{said.split()[1]}toml").read_text())

    said, file = add("robot", 1, 1)
    assert file["vehicle"]["kind"] == "bench" and "is a stand-in" in said
    with site.editing("eject-0") as file:
        file["chute"] = {"kind": "modbus", "controller": "127.0.0.1:502"}
    said, file = add("eject", 2, 1)
    assert file["chute"] == {"kind": "modbus"} and "fill in the [chute]" in said
    assert add("robot", 1, 1)[1]["vehicle"] == {"kind": "vda5050"}
    assert "belt" not in add("induct", 3, 1)[1]
    refused = skerry("robot", site.folder / "robot-3.toml")
    assert refused.returncode == 2 and "vehicle: missing required field `broker`" in refused.stderr

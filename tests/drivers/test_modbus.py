"""A real site whose belt and chutes are behind pymodbus's server."""

import signal
import time
from functools import partial

import pytest

from skerry.client import Client
from skerry.model.ports import LIFT_PATIENCE_S
from skerry.transfer.interlock import HOLD_S
from tests.drivers.hall import Controller, install_plugins
from tests.runtime.bench import bench, eventually, skerry

HOME = "induct-0"


@pytest.fixture
def site(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    with bench(tmp_path, inducts=1, ejects=2) as site:
        with site.editing("robot-0") as robot:
            robot["vehicle"] = {"kind": "cart"}
        yield site


def controller(site, belt="any"):
    with site.editing("site") as config:
        config["equipment"] = {"belt": belt}
        stations = {name: node["at"] for name, node in config["nodes"].items() if "at" in node}
    plc = Controller(site, stations, ["robot-0"], head_scanner=belt == "fifo")
    plc.start()
    return plc


def let_the_counters_start():
    """They can tell of no parcel for this long, and the cart has no sensor of its own."""
    time.sleep(HOLD_S + LIFT_PATIENCE_S)


def faults(client):
    problems = client.status(wait=False).problems
    return {one.node: one.text for one in problems if one.kind == "hardware_fault"}


@pytest.mark.parametrize("belt", ["any", "fifo"])
def test_parcels_are_admitted_diverted_and_sorted_past_a_full_chute(site, belt):
    plc = controller(site, belt)
    (site.folder / "eject-0.covered").touch()
    site.start(HOME, "eject-0", "eject-1")
    client, longest = Client(site.folder, patience_s=90), "#@/ ~" * 12 + "long"
    eventually(lambda: [one.full for one in client.status(wait=False).ejects] == [True, False])
    let_the_counters_start()
    for barcode in ("P", "cancelled", longest):
        client.submit(barcode, HOME, ["eject-0", "eject-1"])
    client.cancel("cancelled", HOME)
    site.start("robot-0")
    eventually(lambda: {client.task(one, HOME).state for one in ("P", longest)} == {"delivered"})
    assert plc.places() == {"P": "eject-1", "cancelled": "diverted", longest: "eject-1"}


@pytest.mark.parametrize("fate", ["killed", "frozen", "stopped"])
def test_a_controller_that_fails_is_named_and_costs_only_time(site, fate):
    plc, stopped = controller(site), site.folder / "plc.stopped"
    site.start(*site.names)
    site.await_ready()
    let_the_counters_start()
    strike, mend = {
        "killed": (lambda: site.kill("plc"), plc.start),
        "frozen": [partial(site.running["plc"].send_signal, one) for one in (signal.SIGSTOP, signal.SIGCONT)],
        "stopped": (stopped.touch, stopped.unlink),
    }[fate]
    strike()
    client, cause = Client(site.folder, patience_s=90), "heartbeat" if fate == "stopped" else "not answer"
    eventually(lambda: [cause in text for text in faults(client).values()] == [True] * 3)
    site.submit("P")
    site.kill(HOME)  # with the order to admit the parcel
    site.start(HOME)
    site.await_state("P", "waiting", "claimed")
    assert '"picked"' not in site.log("robot-0")
    mend()
    site.await_state("P", "delivered")
    assert plc.places() == {"P": "eject-0"}
    eventually(lambda: not faults(client))


def test_the_check_passes_a_sound_belt_and_names_a_chute_with_anothers_registers(site):
    plc = controller(site, "fifo")
    done = skerry("driver", "check", site.folder / "induct-0.toml", "--move")
    assert (done.returncode, plc.places()) == (0, {"SKERRY-CHECK": "diverted"}), done
    for wrong, message in (
        ({"unit": 3}, "has [21301, 1] at register 1000, where eject-0 expects [21301, 0]"),
        ({"first_register": 0}, "refuses register 0 of unit 3"),
    ):
        with site.editing("eject-0") as node:
            node["chute"] |= wrong
        done = skerry("driver", "check", site.folder / "eject-0.toml")
        assert (done.returncode, message in done.stdout) == (1, True), done

"""The VDA 5050 adapter against a real Mosquitto and the virtual AGV of vda-5050-lib. See .ci/run."""

import json
import shutil
import socket
import time
from pathlib import Path

import pytest

from tests.drivers.hall import install_plugins
from tests.runtime.bench import MAP, bench, eventually, own_address

pytestmark = pytest.mark.full

AGV = Path(__file__).parent / "agv" / "agv.js"
STOPPED = ["cancel", "stands"]
INDUCT_XY, EJECT_XY, CHARGER_XY = (10, 20), (18, 16), (13, 19)


def start_broker(site, port, more="", name="broker"):
    config = site.folder / f"{name}.conf"
    config.write_text(
        f"per_listener_settings true\nlistener {port} {site.host}\nallow_anonymous true\n{more}"
    )
    site.spawn(name, [shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", str(config)])

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex((site.host, port)) == 0

    eventually(listens)


def start_agv(site, version, **options):
    """Gives the port of its broker."""
    port = own_address()[1]
    with site.editing("site") as config:
        config["handling_s"] = 2.0
    with site.editing("robot-0") as robot:
        robot["vehicle"] = {
            "kind": "vda5050",
            "broker": f"{site.host}:{port}",
            "manufacturer": "virtual",
            "serial_number": "agv-1",
            "map_id": "hall",
            "version": version,
            "origin_m": INDUCT_XY,
            "speed_m_s": 2.0,
            "empty_percent": 1,
            "load_sensor": True,
            "action_parameters": {"duration": 1},
        }
    start_broker(site, port)
    site.spawn(
        "agv", ["node", str(AGV), f"mqtt://{site.host}:{port}", version, "12", "19", json.dumps(options)]
    )
    return port


def deeds(site, *kinds):
    lines = [json.loads(line) for line in site.log("agv").splitlines() if line.endswith("}")]
    return [(line["ev"], (line.get("x"), line.get("y"))) for line in lines if line["ev"] in kinds]


@pytest.mark.parametrize(
    ("version", "upset"), [("2.0.0", None), ("2.1.0", "broker restarts"), ("2.1.0", "robot crashes")]
)
def test_a_parcel_is_carried_by_a_third_partys_agv(tmp_path, version, upset):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        port = start_agv(site, version)
        site.start(*site.names)
        assert site.submit("P", "eject-1").status_code == 201
        eventually(lambda: [ev for ev, _ in deeds(site, "picked", "drives")][-2:] == ["picked", "drives"])

        if upset == "broker restarts":
            site.kill("broker")
            time.sleep(3)
            assert site.insist("GET", "/v1/tasks/P").json()["state"] == "picked_up"
            start_broker(site, port)
        elif upset == "robot crashes":
            site.kill("robot-0")
            eventually(lambda: [ev for ev, _ in deeds(site, "cancel", "drives", "stands")][-2:] == STOPPED)
            assert deeds(site, "stands")[-1][1] != EJECT_XY
            site.start("robot-0")

        assert site.await_state("P", "delivered", "undeliverable")["state"] == "delivered"
        eventually(lambda: deeds(site, "dropped"))
        assert deeds(site, "picked", "dropped") == [("picked", INDUCT_XY), ("dropped", EJECT_XY)]
        assert "validationError" not in site.log("agv")


@pytest.mark.parametrize("is_blind", [False, True])
def test_a_failed_pick_and_a_cancelled_drop_move_no_parcel_until_they_have_been_done_again(
    tmp_path, monkeypatch, is_blind
):
    install_plugins(tmp_path, monkeypatch)
    with bench(tmp_path, inducts=1, ejects=2) as site:
        with site.editing("induct-0") as induct:
            induct |= {} if is_blind else {"belt": {"kind": "presenting"}}
        start_agv(site, "2.1.0")
        with site.editing("robot-0") as robot:
            robot["vehicle"]["load_type"] = "one that this vehicle can't lift"
        site.start(*site.names)
        assert site.submit("P", "eject-0").status_code == 201
        eventually(lambda: len(deeds(site, "errors")) > 1)
        assert '"pick"' in site.log("robot-0") and not deeds(site, "picked")
        assert site.insist("GET", "/v1/tasks/P").json()["state"] == "waiting"

        site.kill("robot-0")
        with site.editing("robot-0") as robot:
            robot["vehicle"]["load_type"] = "EPAL"
        site.start("robot-0")
        if is_blind:
            # A belt with no driver is a blind stand, so a person has to ask for the pick again.
            stopped = eventually(lambda: site.insist("GET", "/v1/station").json()["stand_stop"])
            assert site.await_state("P", "undeliverable")["reason"] == "unconfirmed"
            assert not deeds(site, "picked")
            assert site.submit("P", "eject-0", attempt=2).status_code == 201
            word = {"stop": stopped["stop"], "head": "P"}
            assert site.insist_stamped("POST", "/v1/station/head", json=word).status_code == 200
        eventually(lambda: '"id":"drop-' in site.log("agv"))
        site.kill("robot-0")  # its last will cancels the drop, unless that is over
        time.sleep(3)
        assert site.insist("GET", "/v1/tasks/P").json()["state"] == "picked_up" or deeds(site, "dropped")

        site.start("robot-0")
        assert site.await_state("P", "delivered", "undeliverable")["state"] == "delivered"
        eventually(lambda: deeds(site, "dropped"))
        assert deeds(site, "picked", "dropped") == [("picked", INDUCT_XY), ("dropped", (10, 16))]


def test_an_agv_at_3_percent_charges_before_it_takes_a_parcel(tmp_path):
    """A full battery is good for 400 m, and it stops at 1%. So it has 8 m left, for a trip of 15."""
    rows = MAP.read_text().splitlines()
    rows[5] = "...C....."
    (floor := tmp_path / "charger.map").write_text("\n".join(rows))
    with bench(tmp_path, inducts=1, ejects=2, floor=floor) as site:
        with site.editing("site") as config:
            config["equipment"] = {"battery": {"run_s": 200, "idle_share": 0, "charge_s": 18, "plug_s": 1}}
        battery = {"initialBatteryCharge": 3, "batteryMaxReach": 400, "fullBatteryChargeTime": 18 / 3600}
        start_agv(site, "2.1.0", **battery)
        site.start(*(name for name in site.names if name != "robot-0"))
        assert site.submit("P", "eject-1").status_code == 201
        site.start("robot-0")

        assert site.await_state("P", "delivered", "undeliverable")["state"] == "delivered"
        eventually(lambda: deeds(site, "dropped"))
        story = deeds(site, "charges", "unplugged", "picked", "dropped")
        assert story[:2] == [("charges", CHARGER_XY), ("unplugged", CHARGER_XY)]
        assert deeds(site, "picked", "dropped") == [("picked", INDUCT_XY), ("dropped", EJECT_XY)]
        assert not deeds(site, "errors")

"""A site from an inventory, with another project's virtual vehicle and Modbus stations. No file is edited."""

import json

import pytest

from tests.admin.test_mirrors_and_zones import run
from tests.drivers.hall import Controller
from tests.runtime.bench import SKERRY, Bench, eventually, own_address, running
from tests.runtime.test_agv import AGV, start_broker

STATIONS = {"induct-0": (0, 0), "induct-1": (4, 0), "eject-0": (0, -4)}


class Commissioned(Bench):
    def __init__(self, folder):
        self.host, self.port = own_address()
        self.folder, self.running = folder, {}


@pytest.mark.full
def test_skerry_up_delivers_a_real_parcel(tmp_path):
    site = Commissioned(tmp_path)
    plc = Controller(site, {}, [])
    hall = {"address": plc.address, "stations": STATIONS, "vehicles": ["agv"]}
    (tmp_path / "hall.json").write_text(json.dumps(hall))
    modbus = "modbus,{}:{}".format(*plc.address)
    (inventory := tmp_path / "nodes.csv").write_text(
        "name,label,host,belt.kind,belt.controller,belt.unit,belt.first_register,"
        "chute.kind,chute.controller,chute.unit,chute.first_register,"
        "vehicle.kind,vehicle.broker,vehicle.manufacturer,vehicle.serial_number,vehicle.map_id,"
        "vehicle.load_sensor,vehicle.action_parameters\n"
        f"induct-0,DOCK-A,{site.host},{modbus},1,1000\n"
        f"induct-1,DOCK-B,{site.host},{modbus},2,1000\n"
        f"eject-0,CH-1,{site.host},,,,,{modbus},3,1000\n"
        f"robot-0,AMR-1,{site.host},,,,,,,,,vda5050,{site.host}:{site.port},virtual,agv-1,hall,TRUE,"
        "{duration = 1}\n"
    )
    run("init", "bench.map", "--inventory", inventory, "--out", tmp_path / "site", "--port", site.port + 1)
    site._open(tmp_path / "site")
    site.folder = tmp_path  # where the controller reads the vehicle's log
    with running(site):
        start_broker(site, site.port)
        site.spawn("agv", ["node", str(AGV), f"mqtt://{site.host}:{site.port}", "2.1.0", "2", "0", "{}"])
        plc.start()
        site.spawn("up", [*SKERRY, "up", str(tmp_path / "site"), "--no-console"])
        eventually(lambda: "Ready.\n" in site.log("up"))
        assert site.submit("P", "CH-1").status_code == 201
        assert site.await_state("P", "delivered", "undeliverable")["state"] == "delivered"
        assert plc.places() == {"P": "eject-0"}

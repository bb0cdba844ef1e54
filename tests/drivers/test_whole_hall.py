"""A LIF layout, another project's virtual vehicles, and Modbus belts and chutes, while processes are killed.

SKERRY_PARCELS sets how many parcels are sorted.
"""

import json
import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from random import Random

import pytest

from skerry.client import Client
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.drivers.hall import Controller
from tests.runtime.bench import bench, eventually, own_address
from tests.runtime.test_agv import AGV, start_broker
from tests.vehicles.test_peers import use_a_vehicle

PARCELS, ROBOTS = int(os.environ.get("SKERRY_PARCELS", 24)), 5
RING = {"induct-0": 0j, "eject-0": 4.3 + 0j, "eject-1": 7 + 2.5j, "induct-1": 4.3 + 5j, "eject-2": 0.4 + 5j}


def start_hall(site):
    with site.editing("site") as config:
        config["handling_s"], config["equipment"] = 2.0, {**config.get("equipment", {}), "steers_round": True}
        config["induct"] |= {"queue": PARCELS, "give_up_s": 60.0}
        at = {name: RING[node["at"]] for name, node in config["nodes"].items() if "at" in node}
    vehicles, first_port = [f"agv-{number}" for number in range(ROBOTS)], own_address()[1]
    for number, vehicle in enumerate(vehicles):
        start_broker(site, port := first_port + number, name=f"broker-{number}")
        settings = {"load_sensor": True, "speed_m_s": 4.0, "action_parameters": {"duration": 1}}
        use_a_vehicle(site, port, f"robot-{number}", **settings)
        arguments = f"mqtt://{site.host}:{port}", "2.1.0", "2", "0", json.dumps({"vehicleSpeed": 4})
        site.spawn(vehicle, ["node", str(AGV), *arguments])
    plc = Controller(site, {name: (xy.real, xy.imag) for name, xy in at.items()}, vehicles)
    plc.start()
    site.start(*site.names)
    return plc


@pytest.mark.full
def test_every_outcome_agrees_with_the_sensors(tmp_path):
    sketch, rng, kills = Sketch(), Random(48), Counter()
    sketch.track(*(sketch.node(at, name) for name, at in RING.items()), "induct-0")
    for name in RING:
        sketch.station(name, "pick" if name.startswith("induct") else "drop", name.upper())
    (tmp_path / "hall.lif").write_text(sketch.text())
    parcels = {f"P{n}": (f"induct-{n % 2}", f"eject-{rng.randrange(3)}") for n in range(PARCELS)}
    with bench(tmp_path, inducts=2, ejects=3, robots=ROBOTS, floor=tmp_path / "hall.lif") as site:
        plc, client = start_hall(site), Client(site.folder, patience_s=90)

        def sort():
            for barcode, way in parcels.items():
                client.submit(barcode, *way)
            return {barcode: outcome(barcode, induct) for barcode, (induct, _) in parcels.items()}

        def outcome(barcode, induct):
            return eventually(lambda: (task := client.task(barcode, induct)).ended and task, 300)

        victims = cycle(rng.sample([*site.names, "plc", "plc"], len(site.names) + 2))
        with ThreadPoolExecutor() as thread:
            sorting = thread.submit(sort)
            while not sorting.done():
                time.sleep(rng.uniform(1, 3))
                site.kill(victim := next(victims))
                kills[victim.partition("-")[0]] += 1
                time.sleep(rng.uniform(0, 1))
                plc.start() if victim == "plc" else site.start(victim)
        places = plc.places()
        outcomes = {barcode: task.reason or task.state.value for barcode, task in sorting.result().items()}
        print(f"Outcomes: {Counter(outcomes.values())}; kills: {kills}")
        for barcode, said in outcomes.items():
            true_place = {"delivered": parcels[barcode][1], "no_robot": "diverted", "carrier_lost": "reject"}
            assert places[barcode] == true_place.get(said), f"{barcode} is {said}"
        assert Counter(outcomes.values())["delivered"] >= 0.9 * PARCELS

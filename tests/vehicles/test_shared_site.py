"""Vehicles with bodies and scanners share a floor, through a real Mosquitto and real nodes."""

import time
from itertools import product

import pytest
from msgspec import to_builtins

from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text
from skerry.model.node_names import name_of
from skerry.model.scanner import ScannerSettings
from skerry.site_plan.rights import crossings_of
from tests.runtime.bench import bench, eventually, own_address, skerry
from tests.runtime.test_agv import start_broker
from tests.vehicles.solid_hall import Hall
from tests.vehicles.test_peers import use_a_vehicle, validator

pytestmark = pytest.mark.full

ROWS = ["....E.......", *["." * 12] * 4, "...@S..@S...", *["." * 12] * 3]
STARTS = [(0, 2), (11, 2), (0, 6), (11, 6), (2, 8), (9, 8)]
ENDED = "delivered", "undeliverable", "unconfirmed"
PATIENCE_S = 600.0  # for the next sign of progress; it only ends a test that has failed
DATA_SHEET = {"accel_m_s2": 2, "turn_s": 0.5, "scanner": to_builtins(ScannerSettings())}


def open_the_hall(site, request, rows, starts):
    start_broker(site, port := own_address()[1])
    with site.editing("site") as config:
        config["handling_s"] = 1.0
        config["equipment"] = DATA_SHEET | {"traffic": {}, "blind_stands": True}
        config["radio"].setdefault("eject_radios", False)
    for number in range(len(starts)):
        own = {"serial_number": f"agv-{number}", "speed_m_s": 1.5, "load_sensor": True}
        use_a_vehicle(site, port, f"robot-{number}", **own)
    applied = skerry("plan", "apply", "--site", site.folder, "--yes", "--accept", "site-stopped")
    assert applied.returncode == 0, applied.stderr
    (hall := Hall(site.host, port, rows, starts)).start()
    request.addfinalizer(hall.stop)
    return hall


def pause_for_a_while(site, hall):
    def progress():
        return sum(agv.body.driven_m for agv in hall.agvs.values()), len(hall.lifts)

    eventually(lambda: any(agv.aboard and agv.body.speed > 0.5 for agv in hall.agvs.values()), PATIENCE_S)
    assert skerry("pause", "--site", site.folder, "--wait", 60).returncode == 0
    eventually(lambda: f"robots: {len(STARTS)} paused" in skerry("status", "--site", site.folder).stdout)

    def has_stood_for_five_seconds():
        before = progress()
        time.sleep(5)
        return progress() == before

    eventually(has_stood_for_five_seconds)
    assert has_stood_for_five_seconds()
    assert skerry("resume", "--site", site.folder, "--wait", 60).returncode == 0


def test_six_vehicles_deliver_with_no_contact_through_a_kill_of_a_robot(tmp_path, request):
    (floor := tmp_path / "floor.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=1, ejects=2, robots=len(STARTS), floor=floor) as site:
        hall = open_the_hall(site, request, ROWS, STARTS)
        site.start(*site.names)
        tasks = {f"P{number}": f"eject-{number % 2}" for number in range(6)}
        for task, eject in tasks.items():
            assert site.submit(task, eject).status_code == 201
        loaded = eventually(lambda: [a for a in hall.agvs.values() if a.aboard and a.body.speed > 0.5])
        site.kill(robot := f"robot-{loaded[0].number}")
        site.start(robot)
        pause_for_a_while(site, hall)

        ended = [site.await_state(task, *ENDED) for task in tasks]
        hall.stop()
        assert [task["state"] for task in ended] == ["delivered"] * len(tasks)
        assert sorted(station for kind, station in hall.lifts if kind == "drop") == sorted(tasks.values())
        assert hall.contacts() == []
        for order in (order for agv in hall.agvs.values() for order in agv.orders):
            validator("2.1.0", "order").validate(order)


def test_fifty_vehicles_deliver_with_no_contact_while_robots_and_owners_are_killed(tmp_path, request):
    """Each fault waits for a number of picks, and no wait has to be short, so a slow machine only takes
    longer. A stand stops if its station dies in a loading, so the induct station that dies has no parcel."""
    chutes = "....@S......@S......@S....."
    rows = [".....E.......E.......E.....", *["." * 27] * 8, chutes, *["." * 27] * 9]
    starts = list(product(range(0, 27, 3), (3, 5, 7, 12, 14, 16)))[:50]
    (floor := tmp_path / "floor.map").write_text(map_text(rows))
    with bench(tmp_path, inducts=3, ejects=3, robots=len(starts), floor=floor) as site:
        with site.editing("site") as config:
            config["radio"]["eject_radios"] = True
            config["induct"] |= {"overdue_s": 900.0, "grace_s": 900.0, "give_up_s": 2700.0}
        hall = open_the_hall(site, request, rows, starts)
        plan = SiteFolder(site.folder).plan().plan
        owners = set(map(name_of, crossings_of(plan, plan.floor()).owners.values()))

        def await_(look):
            return eventually(lambda: site.check_alive() or look(), PATIENCE_S)

        site.start(*site.names)
        await_(lambda: all(agv.got for agv in hall.agvs.values()))
        tasks = {f"P{number}": (f"induct-{number % 2 * 2}", f"eject-{number % 3}") for number in range(24)}
        for task, (induct, eject) in tasks.items():
            hall.stands[induct].append(task)
            assert site.submit(task, eject, induct).status_code == 201

        def at_speed():
            return [agv for agv in hall.agvs.values() if agv.body.speed > 0.5 and agv.aboard]

        for picks, owner in ((4, "eject-1"), (9, "induct-1"), (14, "eject-0")):
            assert owner in owners
            await_(lambda n=picks: sum(kind == "pick" for kind, _ in hall.lifts) >= n)
            carrier = await_(at_speed)[0]
            empty = sorted((a for a in hall.agvs.values() if not a.aboard), key=lambda a: -a.body.speed)
            killed = [owner, *(f"robot-{agv.number}" for agv in (carrier, *empty[:3]))]
            site.kill(*killed)
            site.start(*killed)

        for count in range(1, len(tasks) + 1):
            await_(lambda count=count: len(hall.places) >= count)
        ended = [site.await_state(task, *ENDED, at=induct) for task, (induct, _) in tasks.items()]
        hall.stop()
        assert [task["state"] for task in ended] == ["delivered"] * len(tasks)
        assert hall.places == {task: eject for task, (_, eject) in tasks.items()}
        assert hall.contacts() == []


def test_a_running_trial_becomes_real_and_no_vehicle_moves_before_that(tmp_path, request):
    (floor := tmp_path / "floor.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=1, ejects=2, robots=2, floor=floor) as site:
        site.start(*(name for name in site.names if not name.startswith("robot")))
        eventually(lambda: all('"started"' in site.log(name) for name in site.running))
        start_broker(site, port := own_address()[1])
        for number in range(2):
            use_a_vehicle(site, port, f"robot-{number}", serial_number=f"agv-{number}", load_sensor=True)
        (hall := Hall(site.host, port, ROWS, STARTS[:2])).start()
        request.addfinalizer(hall.stop)
        assert skerry("robot", site.folder / "robot-0.toml").returncode == 2
        assert not any(agv.got for agv in hall.agvs.values())

        with site.editing("site") as config:
            config["equipment"], config["radio"]["eject_radios"] = DATA_SHEET | {"blind_stands": True}, False
        skerry("plan", "apply", "--site", site.folder, "--yes", "--patience", 5, "--accept", "blind-stand")
        eventually(lambda: "site_is_real" in site.log("induct-0"))
        site.start("robot-0", "robot-1")
        eventually(lambda: skerry("plan", "apply", "--site", site.folder, "--yes").returncode == 0)
        assert site.submit("P", "eject-0").status_code == 201
        assert site.await_state("P", *ENDED)["state"] == "delivered"

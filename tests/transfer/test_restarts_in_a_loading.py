"""Every row of the table of restarts in docs/hardware.md. Bugs 1142 and 1143."""

from math import inf

import pytest
from msgspec.structs import replace

from tests.induct.fakes import HOME
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingBelt, TrackingSite

PHASES = {"Held": "held", "before Go": "ordered", "Begun": "lifting", "lifted": "lifted"}
SENSORS = {
    "none": ((), False),
    "vehicle": ((), True),
    "belt": (EVERY_SENSOR, False),
    "both": (EVERY_SENSOR, True),
}
D, U, L = "delivered", "unconfirmed", "carrier_lost"
OUTCOMES = {  # by the sensors, in that order
    ("held", "restarts"): (D, D, D, D),
    ("held", "loses its files"): (D, D, D, D),
    ("held", "stays away"): (D, D, D, D),
    ("ordered", "restarts"): (U, D, D, D),
    ("ordered", "loses its files"): (U, U, D, D),
    ("ordered", "stays away"): (U, U, D, D),
    ("lifting", "restarts"): (D, D, D, D),
    ("lifting", "loses its files"): (U, U, D, D),
    ("lifting", "stays away"): (U, U, D, D),
    ("lifted", "restarts"): (D, D, D, D),
    ("lifted", "loses its files"): (U, U, L, L),
    ("lifted", "stays away"): (U, U, L, L),
}


def stop(site, node, memory, fate):
    if fate == "loses its files":
        site.at(site.now + 0.5, lambda: setattr(memory, "table", {}))
    if fate != "runs":
        site.kill(node, for_s=inf if fate == "stays away" else 2, disk="empty" if "files" in fate else "kept")


@pytest.mark.parametrize("sensors", SENSORS)
@pytest.mark.parametrize("station", ["runs", "restarts", "loses its files"])
@pytest.mark.parametrize("robot", ["runs", "restarts", "loses its files", "stays away"])
@pytest.mark.parametrize("moment", PHASES)
def test_the_outcome_after_each_kind_of_restart(monkeypatch, moment, robot, station, sensors):
    at_the_belt, load_sensor = SENSORS[sensors]
    site = TrackingSite(monkeypatch, at_the_belt, load_sensor=load_sensor, robots=2, give_up_s=90.0)

    def strike(site):
        site.silence(0.1)
        stops = [(site.robot, site.vehicles[site.robot].memory, robot), (HOME, site.belt_memory, station)]
        for one in sorted(stops, key=lambda one: one[0] == site._running):
            stop(site, *one)

    site.once(HOME, moment, strike)
    site.submit("P")
    outcome = D if robot == "runs" else OUTCOMES[PHASES[moment], robot][list(SENSORS).index(sensors)]
    outcome = U if outcome == L and station != "runs" else outcome
    site.run(300, until=lambda: site.has_ended("P"))
    assert site.follow("P", for_s=5) == [outcome]
    site.submit("Q")
    assert site.follow("Q") == [D]


def lose_a_robot_unheard(site, how, for_s):
    """It has begun its pick, and the station has not heard of that."""

    def strike(site):
        site.deafen(0.1)
        site.at(site.now + 1, lambda: site.start(1))
        if how == "kill":
            site.kill(0, for_s=for_s)
        else:
            site.at(site.now, lambda: site.pause(0))
            site.at(site.now + for_s, lambda: site.resume(0))

    site.once(HOME, "Begun", strike)
    site.submit("P")


@pytest.mark.parametrize("load_sensor", [False, True])
@pytest.mark.parametrize("how", ["kill", "pause"])
@pytest.mark.parametrize("away_s", [14 + step / 2 for step in range(12)])
def test_a_robot_that_returns_as_its_loading_is_withdrawn_takes_no_parcel(
    monkeypatch, away_s, how, load_sensor
):
    """These vehicles can share a berth, so only the robot's question keeps it from the parcel."""
    site = TrackingSite(monkeypatch, load_sensor=load_sensor, robots=2, late=[1])
    lose_a_robot_unheard(site, how, away_s)
    site.submit("Q")
    assert site.follow("P", "Q", for_s=60) == [D, D]


def test_a_parcel_that_is_picked_just_before_its_withdrawal_is_not_offered_again(monkeypatch):
    site = TrackingSite(monkeypatch, robots=2, late=[1], give_up_s=90.0)
    withdraw, vehicle = site.threads[HOME].withdraw, site.vehicles[0]
    site.list_picks(0)
    site.threads[HOME].withdraw = lambda task: (vehicle._lift(vehicle.driver._file.deck.lift), withdraw(task))
    lose_a_robot_unheard(site, "kill", 30)
    assert (site.follow("P"), site.counts["loading_withdrawn"], site.vehicles[1].lifted) == ([D], 0, set())


@pytest.mark.parametrize(("counts", "outcome"), [(True, D), (False, U)])
def test_nor_if_its_vehicle_keeps_no_list_of_picks(monkeypatch, counts, outcome):
    site = TrackingSite(monkeypatch, robots=2, late=[1], counts=counts, give_up_s=90.0)
    site.run(70 * counts)
    withdraw = site.threads[HOME].withdraw
    site.threads[HOME].withdraw = lambda task: (site.places.update(P=0), withdraw(task))
    lose_a_robot_unheard(site, "kill", 30)
    assert (site.follow("P"), site.places["P"]) == ([outcome], "eject-0")
    assert (site.counts["loading_withdrawn"], site.vehicles[1].lifted) == (0, set())


def test_a_belt_whose_driver_has_not_said_that_it_can_withdraws_no_loading(monkeypatch):
    monkeypatch.setattr(TrackingBelt, "withdraws", False)
    site = TrackingSite(monkeypatch, robots=2, late=[1])
    lose_a_robot_unheard(site, "kill", inf)
    assert (site.follow("P", for_s=60), site.lifts) == (["no_robot"], 0)


@pytest.mark.parametrize("sensors", [(), ("has_passed",), EVERY_SENSOR])
@pytest.mark.parametrize("how", ["kill", "pause", "halt"])
@pytest.mark.parametrize("counts", [False, True])
def test_a_pick_that_was_given_up_takes_no_parcel_from_the_other_berth(monkeypatch, how, sensors, counts):
    """Bug 1308. Only the chute can show which vehicle had the second parcel."""
    site = TrackingSite(
        monkeypatch, sensors, counts=counts, robots=2, late=[1], berths=2, standstill_max_s=10.0
    )
    site.run(70)  # a chute's counter can't tell at first
    vehicle = site.vehicles[0]

    def halt(robot):
        vehicle.pursue = lambda aim, now: replace(
            type(vehicle).pursue(vehicle, None, now), done=aim is None, halted=True
        )

    stop_it, let_it_go_on = {
        "kill": (site.crash, site.start),
        "pause": (site.pause, site.resume),
        "halt": (halt, lambda robot: delattr(vehicle, "pursue")),
    }[how]
    site.once(HOME, "Begun", lambda site: site.at(site.now + 1, lambda: stop_it(0)))
    site.submit("P")
    assert site.follow("P", for_s=50) == [U]

    def come_back(site):
        site.at(site.now, lambda: let_it_go_on(0))
        site.dock_delay_s = 0.2

    site.once(HOME, "before Go", come_back)
    site.submit("Q")
    site.start(1)
    outcome = U if sensors and not counts else D
    assert (site.follow("Q", for_s=60), site.places["Q"], site.when) == ([outcome], "eject-0", None)


@pytest.mark.parametrize("station", ["is down", "has given it up"])
def test_a_robot_whose_sensor_shows_the_pick_needs_no_leave_to_end_it(monkeypatch, station):
    site = TrackingSite(monkeypatch, (), load_sensor=True, inducts=6)

    def strike(site):
        if station == "is down":
            site.kill(HOME, for_s=inf)
        site.kill(0, for_s=40)

    site.once(HOME, "lifted", strike)
    site.submit("P")
    site.run(80)
    assert site.places["P"] == ("eject-0" if station == "is down" else "reject")

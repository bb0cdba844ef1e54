"""A failed pick is not ordered again at a stand that goes by order alone, since it may get another parcel."""

import pytest

from skerry.model.equipment import Equipment
from skerry.model.tasks import StatusCode
from tests.induct.fakes import HOME
from tests.induct.stand_attendant import stop_of
from tests.vehicles.habits import NoSensor, having
from tests.vehicles.test_habits_on_a_site import site_with


def after_a_fumble(monkeypatch, parcels, belt="fifo", falls=True, has_sensor=True, **more):
    """The first pick has just failed. Each later one gets the stand's head."""
    kind = having(settings={"load_sensor": True}) if has_sensor else having(NoSensor)
    settings = {"trust_lifts": not has_sensor}
    site = site_with(monkeypatch, kind, parcels, settings=settings, equipment=Equipment(belt=belt), **more)
    agv, end_lift, picks = site.agv, site.agv.end_lift, []

    def fumble_once(action):
        if action["actionType"] == "pick":
            picks.append(action)
            head = next((one for one in "PQRS" if site.places[one] == "stand"), None)
            site.vehicles[0].presented = head
            if len(picks) == 1:
                agv.lift, site.places["P"] = None, "floor" if falls else "stand"
                return agv.mark(action, "FAILED")
        return end_lift(action)

    agv.end_lift = fumble_once
    site.run(200, lambda: picks)
    return site


def kill_the_robot(site):
    site.kill_the_robot()


def kill_the_station(site):
    site.crash(HOME, "kept", 2)


def replace_the_stations_files(site):
    site.crash(HOME, "empty", 2)
    site.belt_memory.table = {}


def keep_the_station_down(site):
    site.crash(HOME, "kept", 30)


def put_the_stand_in_order(site):
    assert stop_of(site).after == ("P",)
    site.places["P"] = "taken away"
    assert site.ask(HOME, "name_head", stop_of(site).stop, "Q").code is StatusCode.OK


@pytest.mark.parametrize("has_sensor", [True, False])
@pytest.mark.parametrize("falls", [True, False])
def test_a_failed_pick_stops_a_bare_stand_until_a_person_has_named_its_head(monkeypatch, falls, has_sensor):
    """Bugs 1802, 1920 and 1927."""
    site = after_a_fumble(monkeypatch, "PQ", falls=falls, has_sensor=has_sensor)
    assert site.follow("P", "Q", for_s=60) == ["unconfirmed", "waiting"]
    site.run(330)  # no timeout may end the stop
    assert site.read("Q") == "waiting"
    assert [site.places[one] for one in "PQR"] == ["floor" if falls else "stand", "stand", "stand"]
    put_the_stand_in_order(site)
    assert (site.follow("Q"), site.places["Q"]) == (["delivered"], "eject-0")


@pytest.mark.parametrize(
    "fault", [kill_the_robot, kill_the_station, replace_the_stations_files, keep_the_station_down]
)
@pytest.mark.parametrize("after_s", [0, 1, 3.5, 6, 12])
def test_no_restart_lets_the_pick_be_repeated(monkeypatch, fault, after_s):
    site = after_a_fumble(monkeypatch, "PQ")
    site.run(after_s)
    fault(site)
    assert (site.follow("P", "Q", for_s=80), site.places["Q"]) == (["unconfirmed", "waiting"], "stand")
    put_the_stand_in_order(site)
    assert (site.follow("Q"), site.places["Q"]) == (["delivered"], "eject-0")


@pytest.mark.parametrize("vehicle_too", [False, True])
def test_a_pick_that_a_restart_has_cut_short_is_not_repeated(monkeypatch, vehicle_too):
    kind = having(settings={"load_sensor": True})
    site = site_with(monkeypatch, kind, equipment=Equipment(belt="fifo"))
    site.run(200, lambda: site.agv.lift and site.agv.lift[0]["actionType"] == "pick")
    site.places["P"], site.vehicles[0].presented = "floor", "Q"
    site.kill_the_robot()
    if vehicle_too:
        site.restart_the_vehicle()
    assert (site.follow("P", "Q", for_s=80), site.places["Q"]) == (["unconfirmed", "waiting"], "stand")


@pytest.mark.parametrize(("belt_sees", "outcome"), [(True, "delivered"), (False, "unconfirmed")])
def test_at_any_other_belt_it_is_repeated_only_if_that_sees_the_parcel(monkeypatch, belt_sees, outcome):
    """Bug 1129."""
    site = after_a_fumble(monkeypatch, "P", belt="any", falls=False, belt_sees=belt_sees)
    assert site.follow("P", for_s=300) == [outcome]
    assert site.agv.lifts == (
        [("pick", "induct-0"), ("drop", "eject-0")] if belt_sees else [("drop", "reject")]
    )

"""A pick that is ordered again may get another parcel, at a stand that goes by order alone."""

import pytest

from skerry.model.equipment import Equipment
from skerry.model.task_id import barcode_of
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with


def after_a_fumble(monkeypatch, parcels, belt="fifo", falls=True):
    """The first pick has just failed. Each later one gets the stand's head."""
    kind = having(settings={"load_sensor": True})
    site = site_with(monkeypatch, kind, parcels, settings={}, equipment=Equipment(belt=belt))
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


def test_a_parcel_that_a_failed_pick_knocks_off_a_bare_stand_is_not_delivered(monkeypatch):
    """Bug 1802. Nor is the next, whose pick gets the third."""
    site = after_a_fumble(monkeypatch, "PQ")
    assert site.follow("P", "Q", for_s=60) == ["unconfirmed"] * 2
    assert [site.places[one] for one in "PQR"] == ["floor", "eject-0", "eject-0"]


@pytest.mark.parametrize(
    "fault", [kill_the_robot, kill_the_station, replace_the_stations_files, keep_the_station_down]
)
@pytest.mark.parametrize("after_s", [0, 1, 3.5, 6, 12])
def test_nor_after_a_restart(monkeypatch, fault, after_s):
    site = after_a_fumble(monkeypatch, "PQ")
    site.run(after_s)
    fault(site)
    said = site.follow("P", "Q", for_s=80)
    assert site.places["Q"] != "stand" and not {"delivered", "picked_up", "carrier_lost"} & {*said}


def test_a_stand_that_has_run_empty_is_in_order_again(monkeypatch):
    site = after_a_fumble(monkeypatch, "PQ", falls=False)
    site.run(200, lambda: site.places["Q"] == 0)
    site.run(1)
    site.submit("R")
    assert site.follow("P", "Q", "R", for_s=60) == ["unconfirmed", "unconfirmed", "delivered"]


def test_a_stand_that_gives_any_parcel_leaves_no_doubt(monkeypatch):
    site = after_a_fumble(monkeypatch, "P", belt="any", falls=False)
    assert site.follow("P") == ["delivered"]


@known_issue(1920, "the stand gives the second pick its next parcel")
def test_the_next_parcel_is_not_carried_in_place_of_a_fallen_one(monkeypatch):
    site = after_a_fumble(monkeypatch, "PQ")
    site.run(60, lambda: site.places["Q"] != "stand")
    label = site.vehicles[0].driver._file.deck.label
    expect(site.places["Q"] == "stand" or barcode_of(label.task) == "Q", "it is bound for the other's chute")

"""No drop is inferred from a load's absence, and no later load passes for one that was lost."""

import pytest
from msgspec.structs import replace

from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.transfer.tracking_site import TrackingSite


def carrier_site(monkeypatch, reading=lambda site, pose: pose, **more):
    """Its one vehicle has a load sensor, and takes 16 s to its chute. `reading` changes what that says."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1, **more)
    vehicle = site.vehicles[0]
    vehicle.speed_m_s = 0.5
    vehicle.pursue = lambda aim, now: reading(site, type(vehicle).pursue(vehicle, aim, now))
    site.submit("P")
    return site


def until_carried(site):
    site.run(10, until=lambda: site.outcome("P") == "picked_up")
    site.run(2)


def silent_if_empty(site, pose):
    return replace(pose, loaded=pose.loaded or None, finished_picks=())


def test_a_parcel_that_is_taken_off_elsewhere_in_its_drop_is_not_reported_as_dropped(monkeypatch):
    """Bug 1641."""
    site = carrier_site(
        monkeypatch, lambda site, pose: replace(pose, handled_elsewhere=site.places["P"] == "off")
    )
    site.once(EJECT, "Begun", lambda site: site.at(site.now + 0.2, lambda: site.places.update(P="off")))
    assert site.follow("P", for_s=120) == ["unconfirmed"]


def test_a_load_that_was_shown_only_in_its_pick_is_missed(monkeypatch):
    """Bug 1643."""
    site = carrier_site(monkeypatch, silent_if_empty)

    def fumble(site):
        site.places["P"] = 0
        site.at(site.now + 0.3, lambda: site.places.update(P="floor"))

    site.once(HOME, "Begun", fumble)
    assert site.follow("P", for_s=120) == ["carrier_lost"]


def test_so_is_one_that_was_shown_late_before_its_robot_restarted(monkeypatch):
    """Bug 1643."""

    def lagging(site, pose):
        is_early = pose.cell == site.floor.cell_of(HOME)
        return silent_if_empty(site, replace(pose, loaded=None) if is_early else pose)

    until_carried(site := carrier_site(monkeypatch, lagging))
    site.run(4)
    site.places["P"] = "floor"
    site.restart(0)
    assert site.follow("P", for_s=120) == ["carrier_lost"]


def test_a_vehicle_that_has_lost_its_load_does_not_stand_at_the_chute(monkeypatch):
    """Bug 1644."""
    until_carried(site := carrier_site(monkeypatch, counts=True, give_up_s=270.0))
    site.places["P"] = "floor"
    site.submit("Q")
    assert site.follow("Q", for_s=80) == ["delivered"]


@pytest.mark.parametrize(
    ("reading", "gap_s"),
    [
        (lambda site, pose: replace(pose, load_id=""), 6),
        (silent_if_empty, 6),
        (lambda site, pose: replace(pose, unique_load_id=True), 0),
    ],
)
def test_another_box_does_not_pass_for_a_parcel_that_was_lost(monkeypatch, reading, gap_s):
    """Bug 1644."""
    until_carried(site := carrier_site(monkeypatch, reading, counts=True))
    site.places["P"] = "floor"
    site.at(site.now + gap_s, lambda: site.places.update(box=0))
    assert (site.follow("P", for_s=120), site.places["box"]) == (["carrier_lost"], "reject")


def test_nor_if_the_parcels_own_id_was_read_only_after_its_pick(monkeypatch):
    """Bug 1649."""

    def reading(site, pose):
        is_early = pose.cell == site.floor.cell_of(HOME)
        return replace(pose, unique_load_id=True, load_id="" if is_early else pose.load_id)

    until_carried(site := carrier_site(monkeypatch, reading))
    site.run(4)
    site.places.update(P="floor", box=0)
    assert (site.follow("P", for_s=120), site.places["box"]) == (["carrier_lost"], "reject")


@pytest.mark.parametrize(("place", "outcome"), [("floor", "carrier_lost"), (0, "delivered")])
def test_a_drop_waits_for_a_sensor_that_is_slower_than_the_trip(monkeypatch, place, outcome):
    """Bug 1649."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1, settings={})
    site.show_loads_late(0, 4.7)
    site.submit("P")
    site.run(10, until=lambda: site.places["P"] == 0)
    site.run(1)
    site.places["P"] = place
    assert site.follow("P", for_s=30 if place == 0 else 120) == [outcome]


@pytest.mark.parametrize(("place", "outcome"), [("floor", "carrier_lost"), (0, "delivered")])
def test_a_slow_sensor_delivers_no_parcel_that_fell_off_just_before_its_chute(monkeypatch, place, outcome):
    """Bug 1652."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1, settings={})
    site.show_loads_late(0, 2.5)
    site.submit("P")
    until_carried(site)
    site.run(1)
    assert site.places["P"] == 0
    site.places["P"] = place
    assert site.follow("P", for_s=120) == [outcome]


@pytest.mark.parametrize("has_unique_ids", [False, True])
def test_a_sensor_that_flickers_costs_no_parcel(monkeypatch, has_unique_ids):
    until_carried(
        site := carrier_site(monkeypatch, lambda _, pose: replace(pose, unique_load_id=has_unique_ids))
    )
    site.places["P"] = "unseen"
    site.at(site.now + 4, lambda: site.places.update(P=0))
    assert site.follow("P", for_s=40) == ["delivered"]


@pytest.mark.parametrize(
    ("counts", "place", "outcome"),
    [(True, 0, "delivered"), (True, "floor", "unconfirmed"), (False, 0, "carrier_lost")],
)
def test_only_a_chutes_sensor_delivers_a_load_of_which_its_vehicle_says_no_more(
    monkeypatch, counts, place, outcome
):
    """Bug 1602. The vehicle is trusted, and the counter can't tell at first."""
    changes = {}
    until_carried(site := carrier_site(monkeypatch, lambda _, pose: replace(pose, **changes), counts=counts))
    changes.update(loaded=None, load_id="", finished_picks=())
    site.places["P"] = place
    assert site.follow("P", for_s=200) == [outcome]


def test_a_slow_sensor_delivers_no_fallen_parcel_once_the_chutes_station_has_crashed(monkeypatch):
    """Bug 1655."""
    site = TrackingSite(monkeypatch, load_sensor=True, robots=1, counts=True, settings={})
    site.run(70)
    site.show_loads_late(0, 2.5)
    site.submit("P")
    until_carried(site)
    site.run(1)
    assert site.places["P"] == 0
    site.places["P"] = "floor"
    site.once(EJECT, "Begun", lambda site: site.kill(EJECT, for_s=1))
    site.run(60)
    assert site.outcome("P") != "delivered"

"""A task reads `picked_up` or `delivered` only on evidence, which outlasts every node's memory."""

from math import inf

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.eject.receipt_store import ReceiptEntry
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import Row
from skerry.model.ports import Label
from skerry.model.task_routes import Terms
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, FIRST
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingBelt, TrackingSite

PATHS = {
    "none": {"sensors": ()},
    "belt": {"sensors": EVERY_SENSOR},
    "presence": {"sensors": ("is_waiting",)},
    "vehicle": {"sensors": (), "load_sensor": True},
    "chute": {"sensors": (), "counts": True},
}


def fault_of(site):
    return site.nodes[HOME]._own.fault


def shows_a_pickup(site):
    return any(row.picked and not row.needs_a_sensor for row in site.nodes[HOME]._own.ledger.rows.values())


@pytest.mark.parametrize("trust_lifts", [False, True])
@pytest.mark.parametrize("path", PATHS)
def test_a_delivery_takes_a_sensor_at_the_drop_or_the_operators_trust(monkeypatch, path, trust_lifts):
    """Bug 1122."""
    site = TrackingSite(monkeypatch, **PATHS[path], settings={"trust_lifts": trust_lifts}, give_up_s=270.0)
    site.run(70)  # a chute's counter can't tell at first
    site.submit("P")
    site.run(4)
    is_shown = trust_lifts or path not in ("none", "chute")
    assert (site.places["P"], site.read("P")) == (0, "picked_up" if is_shown else "waiting")
    site.submit("Q")
    outcome = "delivered" if trust_lifts or path in ("vehicle", "chute") else "unconfirmed"
    assert (site.follow("P", "Q", for_s=25), site.places["Q"]) == ([outcome] * 2, "eject-0")
    assert ("set trust_lifts" in fault_of(site)) == (outcome == "unconfirmed")


def test_a_parcel_that_only_a_counter_can_show_waits_until_that_can_tell(monkeypatch):
    """Bug 1640."""
    site = TrackingSite(monkeypatch, (), counts=True, settings={})
    for parcel in "PQ":
        site.submit(parcel)
        assert site.follow(parcel, for_s=90) == ["delivered"]
        site.restart(EJECT)


def test_it_also_waits_while_the_counter_looks_for_a_parcel_that_has_fallen_off(monkeypatch):
    """Bug 1650."""
    site = TrackingSite(monkeypatch, counts=True, settings={}, give_up_s=270.0)
    site.run(70)
    site.submit("P")
    site.run(10, until=lambda: site.outcome("P") == "picked_up")
    site.places["P"] = "floor"
    site.submit("Q")
    site.submit("R")
    assert site.follow("Q", "R", for_s=120) == ["delivered"] * 2


@pytest.mark.parametrize("vehicle", [{"load_sensor": True, "settings": {}}, {}])
def test_no_other_parcel_waits_for_it(monkeypatch, vehicle):
    site = TrackingSite(monkeypatch, (), counts=True, **vehicle)
    site.submit("P")
    assert site.follow("P", for_s=15) == ["delivered"]


@pytest.mark.parametrize("load_sensor", [False, True])
def test_a_carrier_is_lost_only_with_a_parcel_that_was_seen(monkeypatch, load_sensor):
    site = TrackingSite(monkeypatch, (), load_sensor=load_sensor, settings={})
    site.once(HOME, "Ended", lambda site: site.at(site.now + 1, lambda: site.crash(0)))
    site.submit("P")
    assert site.follow("P", for_s=80) == ["carrier_lost" if load_sensor else "unconfirmed"]


def test_what_a_vehicle_has_seen_outlasts_both_of_its_stations(monkeypatch):
    site = TrackingSite(monkeypatch, load_sensor=True, inducts=6, settings={})

    def cut_the_power(site):
        site.once(EJECT, "lifted", lambda site: site.kill(EJECT, for_s=5))
        site.kill(HOME, for_s=inf)

    site.once(HOME, "Begun", cut_the_power)
    site.submit("P")
    assert (site.follow("P", for_s=40, at=FIRST), site.when) == (["delivered"], None)


def test_a_belt_still_shows_the_pick_if_its_station_returns_after_the_drop(monkeypatch):
    site = TrackingSite(monkeypatch, inducts=6)
    site.once(HOME, "Begun", lambda site: site.kill(HOME, for_s=40))
    site.submit("P")
    assert site.follow("P", for_s=60, at=FIRST) == ["delivered"]


def test_or_if_its_sensor_is_slower_than_the_trip(monkeypatch):
    """Bug 1493."""
    site = TrackingSite(monkeypatch, ("has_passed",))

    def lag(site):
        site.has_lost_track = True
        site.at(site.now + 9, lambda: setattr(site, "has_lost_track", False))

    site.once(HOME, "Begun", lag)
    site.submit("P")
    assert site.follow("P", for_s=30) == ["delivered"]


def test_a_scanner_on_the_deck_shows_a_pick_that_the_robot_has_forgotten(monkeypatch):
    """Bug 664."""
    site = TrackingSite(monkeypatch, (), load_sensor=True)
    vehicle = site.vehicles[0]

    def forget(site):
        label = vehicle.driver._file.deck.at(0).label
        vehicle.pursue = lambda aim, now: replace(type(vehicle).pursue(vehicle, None, now), label=label)
        site.swap(0, vehicle.memory, 0)

    site.once(HOME, "lifted", forget)
    site.submit("P")
    assert site.follow("P", for_s=10) == ["picked_up"]


def test_a_belt_that_cannot_tell_after_a_power_cut_in_a_pick_is_not_blind(monkeypatch):
    """Bug 1368."""
    site = TrackingSite(monkeypatch)

    def cut_the_power(site):
        site.opened = None
        for method in (*EVERY_SENSOR, "open"):
            monkeypatch.setattr(TrackingBelt, method, lambda *_: None)
        site.kill(HOME, for_s=1)

    site.once(HOME, "Begun", cut_the_power)
    site.submit("P")
    assert (site.follow("P", for_s=60), site.lifts) == (["unconfirmed"], 2)


@known_issue(1653, "what the sensor saw is only in memory until the loading ends")
def test_a_pick_that_the_belt_has_seen_outlasts_a_power_cut_while_its_robot_is_down(monkeypatch):
    site = TrackingSite(monkeypatch, robots=1)

    def cut_the_power():
        for method in (*EVERY_SENSOR, "open"):
            monkeypatch.setattr(TrackingBelt, method, lambda *_: None)
        site.crash(HOME, for_s=1)

    site.once(HOME, "lifted", lambda site: (site.at(site.now + 4, cut_the_power), site.kill(0, for_s=8)))
    site.submit("P")
    outcome = site.follow("P", for_s=60)
    assert site.places["P"] == "eject-0"
    expect(outcome == ["delivered"], outcome)


def test_an_absence_outlasts_a_restart_between_two_tries(monkeypatch):
    """Bug 1368."""
    site = TrackingSite(monkeypatch)
    site.submit_early("P", inf)
    site.run(10, until=lambda: site.counts["loading_called_off"])
    for sensor in EVERY_SENSOR:
        monkeypatch.setattr(TrackingBelt, sensor, lambda *_: None)
    site.restart(HOME)
    assert (site.follow("P", for_s=60), site.lifts) == (["no_robot"], 0)


@pytest.mark.parametrize("belt_file", ["kept", "lost"])
def test_a_belt_shows_no_pick_until_the_robot_that_died_in_one_is_back(monkeypatch, belt_file):
    """Bug 1356."""
    site = TrackingSite(monkeypatch, robots=2, late=[1], berths=2)
    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    assert site.follow("P", for_s=50) == ["unconfirmed"]
    if belt_file == "lost":
        site.belt_memory.table = {}
    site.restart(HOME)
    site.start(1)
    site.run(5)
    site.submit("Q")
    assert (site.follow("Q", for_s=30), site.places["Q"]) == (["unconfirmed"], "eject-0")
    assert "robot-0 may still be in a pick" in fault_of(site)
    site.start(0)
    site.run(3)
    site.crash(0)
    site.submit("R")
    assert site.follow("R", for_s=30) == ["delivered"]


def test_a_trusted_vehicle_stays_so_at_a_belt_with_no_sensor(monkeypatch):
    """Bug 1490."""
    site = TrackingSite(monkeypatch, (), robots=2, late=[1], berths=2)
    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    assert site.follow("P", for_s=50) == ["unconfirmed"]
    site.start(1)
    site.submit("Q")
    assert site.follow("Q", for_s=30) == ["delivered"]


def test_a_pickup_that_has_been_shown_is_not_put_in_doubt_again(monkeypatch):
    """Bug 1586. Such a row is like one from before an upgrade."""
    site = TrackingSite(monkeypatch, ())
    site.submit("P")
    site.run(10, until=lambda: site.outcome("P") == "picked_up")
    site.settings = {}
    site.restart(0)
    assert site.follow("P", for_s=30) == ["delivered"] and site.status("P").ended_at


@pytest.mark.parametrize("has_come", [False, True])
def test_a_restart_changes_nothing_about_a_pick_of_which_the_belt_could_not_tell(monkeypatch, has_come):
    """Bugs 1585 and 1589."""
    site = TrackingSite(monkeypatch, ("is_waiting",), settings={"trust_lifts": has_come})
    site.has_lost_track = True

    def restart(site):
        site.has_lost_track = has_come
        site.kill(HOME, for_s=1)

    site.once(HOME, "Begun", restart)
    site.submit_early("P", 0 if has_come else inf)
    assert site.follow("P", for_s=40) == ["delivered" if has_come else "unconfirmed"]
    assert shows_a_pickup(site) == has_come


def test_nor_does_the_loss_of_the_belts_file(monkeypatch):
    """Bug 1589."""
    site = TrackingSite(monkeypatch, ("is_waiting",), settings={})
    site.has_lost_track = True

    def replace_it(site):
        site.has_lost_track = False
        site.swap(HOME, site.belt_memory, 0)

    site.once(HOME, "Begun", replace_it)
    site.submit_early("P", inf)
    assert site.follow("P", for_s=40) == ["unconfirmed"] and not shows_a_pickup(site)


def test_a_planned_stop_waits_for_what_the_belts_sensor_shows(monkeypatch):
    """Bug 1588."""
    site, stops_at = TrackingSite(monkeypatch), []
    site.hardware[HOME].driver._end._defer_stop = lambda for_s: stops_at.append(site.now + for_s)
    site.submit("P")
    site.run(10, until=lambda: stops_at and site.now >= stops_at[-1])
    assert site.outcome("P") == "picked_up"


def test_and_for_what_the_chutes_shows(monkeypatch):
    """Bug 1651."""
    site, stops_at = TrackingSite(monkeypatch, counts=True, settings={}), []
    site.slide_s = 6.0
    site.run(70)
    site.hardware[EJECT].driver._end._defer_stop = lambda for_s: stops_at.append(site.now + for_s)
    site.submit("P")
    site.run(20, until=lambda: stops_at and site.now >= stops_at[-1])
    assert site.outcome("P") == "delivered"


def test_records_that_an_earlier_release_wrote_count_as_they_did():
    row = msgpack.decode(msgpack.encode(["P", Terms(EJECT), 1, b"salt"]), type=Row)
    receipt = msgpack.decode(msgpack.encode([Label("P", HOME, EJECT), 0]), type=ReceiptEntry)
    assert (row.needs_a_sensor, receipt.evidence) == (False, ParcelEvidence.SEEN)


@pytest.mark.parametrize(("moment", "code"), [("lifted", StatusCode.SAVED), ("before Go", StatusCode.FULL)])
def test_a_dead_robots_parcel_keeps_its_place_only_until_the_belt_has_seen_it_pass(monkeypatch, moment, code):
    """Bug 3203."""
    site = TrackingSite(monkeypatch, robots=1, queue=1)
    site.once(HOME, moment, lambda site: site.kill(0, for_s=60))
    site.submit("P")
    site.run(30, until=lambda: 0 not in site.nodes)
    site.run(4)
    assert site.read("P") in ("waiting", "claimed") and site.submit("Q") is code


def test_a_parcel_that_never_comes_ends_though_a_place_is_paused(monkeypatch):
    """Bug 3201."""
    site = TrackingSite(monkeypatch)
    orders = site.nodes[HOME]._context.orders
    orders.places = {"workshop": (site.floor.width - 1, 0) * 2}
    assert site.ask(HOME, "pause", "workshop", True).code is StatusCode.OK
    site.submit_early("P", inf)
    assert site.follow("P", for_s=90) == ["no_robot"] and orders.has_a_pause

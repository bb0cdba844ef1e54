"""A lift begins, and counts, only on what the sensors show."""

from math import inf

import pytest

from skerry.model.equipment import Equipment
from skerry.model.tasks import StatusCode
from tests.drivers.test_blind_hardware import BlindSite
from tests.drivers.test_sensors import SensingSite
from tests.induct.fake_site import EJECT, FIRST, OTHER_EJECT
from tests.induct.fakes import HOME
from tests.known_issues import expect
from tests.transfer.test_barred_chute import fill
from tests.transfer.test_sensors_overrule import lift_in_vain
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingSite


@pytest.mark.parametrize("load_sensor", [False, True])
@pytest.mark.parametrize("sensors", [EVERY_SENSOR, ("is_waiting",)])
@pytest.mark.parametrize("late_s", [2, 5, 20, 100])
def test_a_parcel_that_comes_late_is_lifted_once_it_is_there(monkeypatch, late_s, sensors, load_sensor):
    """Bug 1101."""
    site = TrackingSite(monkeypatch, sensors, load_sensor=load_sensor, give_up_s=270.0)
    site.submit_early("P", late_s)
    assert (site.follow("P", for_s=late_s + 25), site.lifts) == (["delivered"], 2)


def test_one_that_never_comes_holds_up_no_other_and_ends(monkeypatch):
    site = TrackingSite(monkeypatch)
    site.submit_early("P", inf)
    site.submit("Q")
    assert site.follow("Q", for_s=20) == ["delivered"]
    assert (site.follow("P", for_s=60), site.places["P"], site.lifts) == (["no_robot"], "diverted", 2)


def test_it_ends_in_the_same_way_if_its_station_restarts_and_cannot_withdraw_it(monkeypatch):
    site = TrackingSite(monkeypatch, equipment=Equipment(berths=2))
    site.submit_early("P", inf)
    site.run(2)
    site.restart(HOME)
    assert (site.follow("P", for_s=60), site.places["P"]) == (["no_robot"], "diverted")


def test_so_it_does_at_a_belt_that_only_sees_parcels_wait(monkeypatch):
    """Bug 1491."""
    site = TrackingSite(monkeypatch, ("is_waiting",))
    site.submit_early("P", inf)
    assert site.follow("P", for_s=60) == ["no_robot"]


def test_it_can_be_cancelled(monkeypatch):
    site = TrackingSite(monkeypatch)
    site.submit_early("P", inf)
    site.run(1)
    assert any(site.ask(HOME, "cancel", "P").code is StatusCode.OK for _ in range(3))


def test_an_old_absence_gives_no_parcel_up(monkeypatch):
    site = TrackingSite(monkeypatch)
    site.submit_early("P", 15)
    site.run(10)
    site.crash(0, for_s=100)
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("restarts", [False, True])
def test_no_lift_begins_for_a_parcel_that_was_taken_off_after_its_order(monkeypatch, restarts):
    site = TrackingSite(monkeypatch)

    def take_off(site):
        site.silence(2)
        site.places["P"] = "diverted"
        if restarts:
            site.kill(HOME, for_s=1)

    site.once(HOME, "before Go", take_off)
    site.submit("P")
    assert site.follow("P", for_s=100)[0] in ("no_robot", "unconfirmed") and site.lifts == 0


@pytest.mark.parametrize("station", ["runs", "dies"])
@pytest.mark.parametrize(
    ("picks", "witness", "outcome"),
    [
        (False, {}, "unconfirmed"),
        (True, {}, "unconfirmed"),
        (True, {"load_sensor": True}, "delivered"),
        (True, {"counts": True}, "delivered"),
    ],
)
def test_only_another_sensor_bears_out_a_pick_that_the_belts_has_not_seen(
    monkeypatch, picks, witness, outcome, station
):
    """Its controller restarts in the lift, and has either withdrawn the parcel or missed it."""
    site = TrackingSite(monkeypatch, inducts=6, **witness)
    site.run(70)  # a chute's counter can't tell at first

    def restart_the_controller(site):
        site.has_lost_track, site.opened = True, site.opened if picks else None
        if station == "dies":
            site.at(site.now + 4, lambda: site.crash(HOME, for_s=20))

    site.once(HOME, "Begun", restart_the_controller)
    site.submit("P")
    assert site.follow("P", for_s=120, at=FIRST) == [outcome]


def test_a_carrier_goes_on_if_its_chutes_driver_fails_just_before_the_order(monkeypatch):
    """Bug 1150."""
    site = SensingSite(monkeypatch)
    site.hardware[EJECT].is_full = site.threads[EJECT].is_full
    site.once(EJECT, "Held", lambda site: site.threads.pop(EJECT))
    site.submit("P", overflow=OTHER_EJECT)
    assert (site.follow("P", for_s=40), site.places["P"]) == (["delivered"], "eject-1")


def test_a_carrier_goes_on_if_its_chute_fills_while_the_order_is_lost(monkeypatch):
    """Bug 1314."""
    site = SensingSite(monkeypatch, give_up_s=100)
    site.once(EJECT, "before Go", lambda site: site.silence(1))
    site.submit("P", ejects=(EJECT, OTHER_EJECT))
    site.run(30, until=lambda: site.when is None)
    fill(site, EJECT)
    assert (site.follow("P", for_s=40), site.places["P"]) == (["delivered"], "eject-1")


def test_a_missed_pick_is_not_delivered_if_its_end_goes_unheard(monkeypatch):
    """Bug 1316."""
    lift_in_vain(monkeypatch, "pick")
    site = SensingSite(monkeypatch)
    site.threads[EJECT]._driver.has_passed = lambda task: None
    site.once(HOME, "Ended", lambda site: site.deafen(3.5))
    site.submit("P")
    site.run(120)
    assert site.read("P") in ("no_robot", "unconfirmed")


@pytest.mark.parametrize("speed_m_s", [2.5, 3.0, 3.5, 4.0, 8.0])
def test_nor_is_it_lost_with_a_carrier_whose_chute_is_near(monkeypatch, speed_m_s):
    """Bug 1316."""
    lift_in_vain(monkeypatch, "pick")
    site = SensingSite(monkeypatch)
    site.threads[EJECT]._driver.has_passed = lambda task: None
    site.vehicles[0].speed_m_s = speed_m_s
    site.submit("P")
    site.run(120)
    assert site.read("P") in ("no_robot", "unconfirmed")


def test_an_absence_stands_when_the_belt_can_no_longer_tell(monkeypatch):
    """Bug 1360."""
    site = TrackingSite(monkeypatch)
    site.submit_early("P", inf)
    site.run(2)
    driver = site.threads[HOME]._driver
    driver.is_waiting = driver.has_passed = lambda task: None
    assert (site.follow("P", for_s=60), site.lifts) == (["no_robot"], 0)


def test_a_belt_that_cannot_be_read_for_a_moment_is_not_blind(monkeypatch):
    """Bug 1361."""
    site = TrackingSite(monkeypatch, ("is_waiting",))

    def miss_the_pick(site):
        site.opened, site.hangs_until = None, site.now + 4

    site.once(HOME, "Begun", miss_the_pick)
    site.submit("P")
    assert (site.follow("P", for_s=60), site.places["P"]) == (["delivered"], "eject-0")
    assert site.counts["loading_withdrawn"] == 1


def test_absent_parcels_of_high_priority_keep_no_other_waiting(monkeypatch):
    """Bug 1362."""
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    for parcel in "ABCD":
        site.places[parcel] = "coming"
        site.submit(parcel, priority=1)
    site.submit("G")
    assert site.follow("G", for_s=40) == ["delivered"]


@pytest.mark.parametrize("open_s", [3.2, 8.0])
def test_a_chute_that_is_slow_to_open_takes_its_parcel(monkeypatch, open_s):
    """Bug 1363."""
    site = SensingSite(monkeypatch, give_up_s=270.0)
    gate, open_it = site.threads[EJECT], site.threads[EJECT].open
    site.hardware[EJECT].is_full = gate.is_full
    gate.open = lambda *order: (setattr(site, "hangs_until", site.now + open_s), open_it(*order))
    site.submit("P")
    assert site.follow("P", for_s=70) == ["delivered"]


@pytest.mark.parametrize("flaw", ["misses the berth", "lags"])
def test_a_scanner_alone_neither_forbids_nor_soon_refutes_a_pick(monkeypatch, flaw):
    """Bugs 1364 and 1365."""

    class Belt:
        def __init__(self, site, station):
            self.site, self.labels, self.left_at = site, [], inf
            self.admit = self.labels.append

        def open(self, task, robot, token):
            self.site.presented = "P"

        def has_passed(self, task):
            self.left_at = min(self.left_at, inf if self.site.places["P"] == "stand" else self.site.now)
            return self.site.now >= self.left_at + 3 * (flaw == "lags")

        def scan(self):
            is_hidden = flaw == "misses the berth" and self.site.presented
            return [] if is_hidden or self.has_passed("") else self.labels

    site = BlindSite(monkeypatch, Belt, counts=False)
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_missed_pick_is_not_delivered_if_its_station_dies_in_it(monkeypatch):
    site = TrackingSite(monkeypatch, inducts=6)

    def cut_the_power(site):
        site.opened = None
        site.kill(HOME, for_s=40)

    site.once(HOME, "Begun", cut_the_power)
    site.submit("P")
    site.run(120)
    assert site.places["P"] in ("stand", "diverted")
    expect(site.outcome("P") != "delivered", "it reads delivered")


def test_a_dead_robots_vehicle_takes_no_parcel_from_the_other_berth(monkeypatch):
    site = TrackingSite(monkeypatch, robots=2, late=[1], equipment=Equipment(berths=2))
    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    assert site.follow("P", for_s=50) == ["unconfirmed"]
    old = site.vehicles[0]
    site.once(HOME, "Begun", lambda site: old._lift(old.driver._file.deck.lift))
    site.submit("Q")
    site.start(1)
    site.run(120)
    expect(site.outcome("Q") != "delivered" or site.places["Q"] == "eject-0", site.places["Q"])


def test_a_parcel_that_comes_late_does_not_starve_behind_absent_urgent_ones(monkeypatch):
    """Bug 1366."""
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    site.submit_early("G", 10)
    site.run(1)
    for parcel in "ABCD":
        site.places[parcel] = "coming"
        site.submit(parcel, priority=1)
    assert site.follow("G", for_s=150) == ["delivered"]


def test_a_parcel_in_its_chute_does_not_read_waiting(monkeypatch):
    site = TrackingSite(monkeypatch, give_up_s=270.0)
    site.once(HOME, "Begun", lambda site: setattr(site, "has_lost_track", True))
    site.submit("P")
    site.run(60)
    assert site.places["P"] == "eject-0"
    expect(site.outcome("P") != "waiting", "it reads waiting")


def test_an_absence_stands_after_a_power_cut_of_belt_and_station(monkeypatch):
    site = TrackingSite(monkeypatch)
    site.submit_early("P", inf)
    site.run(2)
    for sensor in ("is_waiting", "has_passed"):
        monkeypatch.setattr(f"tests.transfer.tracking_site.TrackingBelt.{sensor}", lambda *_: None)
    site.restart(HOME)
    site.run(120)
    assert site.places["P"] in ("coming", "diverted")
    expect(site.outcome("P") != "delivered", "it reads delivered")


@pytest.mark.parametrize("open_s", [1.0, 4.0])
def test_a_chute_that_is_slow_to_open_never_counts_as_full(monkeypatch, open_s):
    site = SensingSite(monkeypatch, give_up_s=270.0)
    gate, open_it = site.threads[EJECT], site.threads[EJECT].open
    gate.open = lambda *order: (setattr(site, "hangs_until", site.now + open_s), open_it(*order))
    site.submit("P")
    site.run(1)
    for _ in range(200):
        site.run(0.2)
        expect(not gate.is_full(), "its parcels would go to their overflow")
    assert site.outcome("P") == "delivered"


def test_one_that_hangs_as_it_opens_does(monkeypatch):
    site = SensingSite(monkeypatch, give_up_s=270.0)
    site.once(EJECT, "Held", lambda site: setattr(site, "hangs_until", inf))
    site.submit("P")
    site.run(30)
    assert site.threads[EJECT].is_full()

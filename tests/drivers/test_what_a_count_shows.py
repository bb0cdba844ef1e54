"""A chute's count is weighed with what its vehicle says, and neither is thrown away before its time."""

from math import inf

import pytest
from msgspec.structs import replace

from skerry.transfer.hardware import Lift
from tests.drivers.test_blind_hardware import BlindSite
from tests.induct.fake_site import EJECT

PATIENT = {"overdue_s": 120.0, "grace_s": 60.0, "give_up_s": 270.0}


class CountingSite(BlindSite):
    """Its vehicles' bare word does not count, unless the settings say so."""

    def __init__(self, monkeypatch, *, load_sensor=False, **settings):
        self._has_load_sensor = load_sensor
        super().__init__(monkeypatch, robots=1, settings=settings, **PATIENT)

    def start(self, node):
        self.sensor = self._has_load_sensor
        super().start(node)

    def begin_a_drop(self, after_s=70):
        self.run(after_s)  # a counter can't tell just after its start
        self.submit("P")
        self.run(30, until=self.dropper)
        return self.dropper()

    def dropper(self):
        lifts = ((one, one.driver._file.deck.lift) for one in self.vehicles.values())
        return next((one for one, lift in lifts if lift and lift.delivers), None)

    def miss_the_chute(self, vehicle, place):
        """Its drop under way finishes, and leaves the parcel there."""
        vehicle.lifted.add(vehicle.driver._file.deck.lift.id)
        self.places["P"] = place


@pytest.mark.parametrize("trust_lifts", [False, True])
@pytest.mark.parametrize("also", ["nothing", "kill", "a dead chute", "level 1"])
def test_a_parcel_that_stays_on_a_blind_deck_goes_to_a_reject_lane_before_the_next_pick(
    monkeypatch, also, trust_lifts
):
    """Bugs 4003 and 4293. The vehicle asserts that it gets no second load."""
    site = CountingSite(monkeypatch, trust_lifts=trust_lifts)
    site.miss_the_chute(vehicle := site.begin_a_drop(), 0)
    if also == "level 1":
        vehicle.driver._context.plan_port.protocol_level = 1
    site.submit("Q")
    site.run(3)
    if also in ("kill", "a dead chute"):
        site.crash(0 if also == "kill" else EJECT, "kept", 5)
    site.run(120, until=lambda: site.places["Q"] != "stand")
    assert (site.places["P"], site.places["Q"]) == ("reject", 0)
    if not (trust_lifts and also == "a dead chute"):  # there no sensor can tell, so the vehicle's word counts
        assert site.read("P") != "delivered"


def test_so_does_one_on_a_trusted_deck_at_a_counter_that_has_just_started(monkeypatch):
    """Bug 4293."""
    site = CountingSite(monkeypatch, trust_lifts=True)
    site.miss_the_chute(site.begin_a_drop(after_s=0), 0)
    site.submit("Q")
    site.run(120, until=lambda: site.places["Q"] != "stand")
    assert (site.places["P"], site.places["Q"]) == ("reject", 0)


def test_one_whose_parcel_is_counted_goes_on_at_once(monkeypatch):
    site = CountingSite(monkeypatch)
    vehicle = site.begin_a_drop()
    site.run(10, until=lambda: site.places["P"] == "eject-0")
    site.run(site.slide_s + 0.4)
    assert (site.read("P"), vehicle.driver._file.deck.labels, len(vehicle.lifted)) == ("delivered", [], 2)


def hold_still(site, vehicle, for_s):
    until = site.now + for_s

    def pursue(aim, now):
        if site.now >= until or not isinstance(aim, Lift):
            return type(vehicle).pursue(vehicle, aim, now)
        return replace(type(vehicle).pursue(vehicle, None, now), done=False, halted=True)

    vehicle.pursue = pursue


@pytest.mark.parametrize("for_s", [85, 200])
def test_a_count_shows_a_drop_that_has_long_stood_still(monkeypatch, for_s):
    """Bug 4062."""
    site = CountingSite(monkeypatch)
    hold_still(site, site.begin_a_drop(), for_s)
    assert site.follow("P", for_s=for_s + 20) == ["delivered"]


@pytest.mark.parametrize("load_sensor", [False, True])
@pytest.mark.parametrize("stray_s", [0.2, 20, 58, 70])
def test_a_stray_count_delivers_no_parcel_that_is_wedged_on_its_vehicle(monkeypatch, load_sensor, stray_s):
    """Bug 4220."""
    site = CountingSite(monkeypatch, load_sensor=load_sensor)
    site.begin_a_drop().jammed = True
    site.counted_at.append(site.now + stray_s)
    assert site.follow("P", for_s=100) == ["picked_up"]


def test_the_next_parcels_count_delivers_none_that_has_missed_its_chute(monkeypatch):
    """Bug 4223. The vehicle's word of its drop's end comes only after the counter has lost track."""
    site = CountingSite(monkeypatch, load_sensor=True)
    vehicle = site.begin_a_drop()
    site.run(0.3)
    site.pause(0)
    site.miss_the_chute(vehicle, "floor")
    site.run(20)
    site.counted_at += [site.now] * 2
    site.run(2)
    site.resume(0)
    assert site.follow("P", for_s=60) == ["picked_up"]


def test_a_carrier_takes_no_report_elsewhere_that_its_chute_has_refuted(monkeypatch):
    """Bug 4221. The chute's wire is cut."""
    site = CountingSite(monkeypatch, load_sensor=True)
    site.miss_the_chute(site.begin_a_drop(), "floor")
    site.cut.add(EJECT)
    assert site.follow("P", for_s=90) == ["picked_up"]


@pytest.mark.parametrize("is_unread", [False, True])
def test_a_carrier_keeps_its_report_while_the_count_may_yet_come(monkeypatch, is_unread):
    """Bug 4061."""
    site = CountingSite(monkeypatch, load_sensor=True)
    site.slide_s = 8.0
    site.begin_a_drop()
    site.hangs_until = inf if is_unread else 0.0
    site.run(10, until=lambda: site.places["P"] == "eject-0")
    site.run(25 if is_unread else 7)
    site.crash(EJECT, "kept", 1)
    site.hangs_until = 0.0
    site.submit("Q")
    assert site.follow("P", for_s=60) == ["delivered"]

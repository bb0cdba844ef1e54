"""A site on virtual time whose belt and chute have drivers with sensors. Each read is checked for truth."""

from math import inf

import pytest

from skerry.drivers import Label, ParcelCounter, Place
from skerry.model.task_id import barcode_of
from skerry.runtime.drivers.threaded import ThreadedHardware
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.runtime.transfer_site import MOMENTS, ONLY_IN_A_LOADING, Site
from tests.transfer.scripted_vehicles import Vehicles
from tests.transfer.test_sensors_overrule import lift_in_vain

EVERY_MOMENT = [(HOME, one) for one in MOMENTS]
EVERY_MOMENT += [(EJECT, one) for one in MOMENTS if one not in ONLY_IN_A_LOADING]


class Sensors:
    def __init__(self, site, station):
        self.site, self.station = site, station

    def place(self, task):
        self.is_clear()
        return str(self.site.places[barcode_of(task)])

    def is_clear(self):
        if self.site.now < self.site.fails_until:
            raise OSError("no answer")
        return True

    def has_passed(self, task):
        return self.place(task).startswith("eject") if self.station >= EJECT else self.place(task) != "stand"

    def is_waiting(self, task):
        return self.station < EJECT and self.place(task) == "stand"

    def divert(self, task):
        self.site.diverted.append((barcode_of(task), self.place(task)))


class SensingSite(Site):
    fails_until = hangs_until = 0.0

    def __init__(self, monkeypatch, robots=1, **more):
        self.threads, self.diverted = {}, []
        super().__init__(monkeypatch, sensor=False, robots=robots, **more)
        self.take_turns()

    def stand(self, station):
        return self.thread_for(station, Sensors(self, station))

    def thread_for(self, station, driver):
        def wake():
            if self.running(station):
                self.call(station, lambda node, now: station in self.inducts and node.on_belt(None, now))

        self.threads[station] = ThreadedHardware(
            driver, "belt", lambda: self.at(self.now, wake), lambda: self.now
        )
        return self.threads[station]

    def take_turns(self):
        self.at(self.now + 0.05, self.take_turns)
        for hardware in self.threads.values() if self.now >= self.hangs_until else ():
            hardware.take_a_turn()


@pytest.mark.parametrize("moment", ["Confirmed", "before Go"])
@pytest.mark.parametrize("away_s", [0.3, 4, 20])
def test_a_robot_that_is_killed_just_as_it_is_told_to_pick_still_delivers(monkeypatch, moment, away_s):
    """Bug 382. Without the belt's sensor it ends `unconfirmed`."""
    outcomes = []
    for site in (Site(monkeypatch, sensor=False, robots=1), SensingSite(monkeypatch)):
        site.once(HOME, moment, lambda site: site.kill(site.robot, for_s=away_s))
        site.submit("P")
        outcomes += site.follow("P", for_s=60)
    assert outcomes == ["unconfirmed", "delivered"]


@pytest.mark.parametrize("inducts", [1, 6])
def test_one_that_stays_away_leaves_no_doubt(monkeypatch, inducts):
    """Bug 417."""
    site = SensingSite(monkeypatch, inducts=inducts)
    site.once(HOME, "before Go", lambda site: site.kill(site.robot, for_s=inf))
    site.submit("P")
    assert (site.follow("P", for_s=60), site.diverted) == (["no_robot"], [("P", "stand")])


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("away_s", [26 + step / 2 for step in range(12)])
def test_one_that_returns_as_its_parcel_is_given_up_changes_no_outcome(monkeypatch, away_s, restarts):
    site = SensingSite(monkeypatch, inducts=6)
    site.once(HOME, "before Go", lambda site: site.kill(site.robot, for_s=away_s))
    site.submit("P")
    said = [site.follow("P", for_s=0.5)[0] for _ in range(int(2 * away_s))]
    if restarts:
        site.restart(HOME)
    said += [site.follow("P", for_s=0.5)[0] for _ in range(200)]
    assert len(outcomes := set(said) - {None, "waiting", "claimed", "picked_up"}) == 1
    assert outcomes <= {"delivered", "no_robot", "carrier_lost"}


def test_a_pick_of_nothing_is_not_delivered_though_the_chute_cannot_tell(monkeypatch):
    lift_in_vain(monkeypatch, "pick")
    site = SensingSite(monkeypatch, inducts=6)
    site.threads[EJECT]._driver.has_passed = lambda task: None
    site.submit("P")
    assert (site.follow("P", for_s=30), site.diverted) == (["no_robot"], [("P", "stand")])


def test_a_drop_counts_though_its_robot_never_speaks_again(monkeypatch):
    """Bug 511."""
    site = SensingSite(monkeypatch)
    site.once(EJECT, "lifted", lambda site: site.kill(site.robot, for_s=inf))
    site.submit("P")
    assert site.follow("P", for_s=30) == ["delivered"]


@pytest.mark.parametrize("how", ["fails_until", "hangs_until"])
@pytest.mark.parametrize(("station", "moment"), EVERY_MOMENT)
def test_a_driver_that_fails_or_hangs_in_a_transfer_costs_only_time(monkeypatch, station, moment, how):
    site = SensingSite(monkeypatch)
    site.once(station, moment, lambda site: setattr(site, how, site.now + 10))
    site.submit("P")
    assert (site.follow("P"), site.when) == (["delivered"], None)


@pytest.mark.parametrize("how", ["fails_until", "hangs_until"])
def test_a_vehicles_word_does_not_stand_in_for_a_sensor_that_cannot_be_read(monkeypatch, how):
    lift_in_vain(monkeypatch, "drop")
    site = SensingSite(monkeypatch)
    site.once(EJECT, "Begun", lambda site: setattr(site, how, site.now + 20))
    site.submit("P")
    assert site.follow("P") == ["unconfirmed"]


def test_a_dock_link_that_is_too_slow_is_named_until_it_is_mended(monkeypatch):
    for delay_s in (0.8, 1.1, 3.0):
        site = Site(monkeypatch, robots=1)
        site.dock_delay_s = delay_s
        for parcel in "PQRS":
            site.submit(parcel)
        site.run(100, until=lambda site=site: site.get(HOME, "health").fault)
        assert f"takes {2 * delay_s:.1f} s to robot-0 and back" in site.get(HOME, "health").fault
        site.dock_delay_s = 0.0
        assert (site.follow(*"PQRS"), site.get(HOME, "health").fault) == (["delivered"] * 4, "")


class SlowBelt:
    def __init__(self):
        self.parcels, self.fails = [], False
        self.scan, self.scan_head = lambda: self.parcels, lambda: self.parcels[:1]

    def admit(self, label):
        if self.fails:
            raise SystemExit("Stau über\nallem")
        self.parcels.append(label)

    def divert(self, task):
        self.parcels = [label for label in self.parcels if label.task != task]


def test_orders_keep_their_turn_through_a_failure_and_scans_allow_for_them():
    belt, now = SlowBelt(), 0.0
    hardware, (p, q) = ThreadedHardware(belt, "belt", clock=lambda: now), (Label(one, 1, 2) for one in "PQ")
    hardware.admit(p)
    hardware.take_a_turn()
    belt.fails = True
    hardware.admit(q)
    hardware.divert("P")
    hardware.take_a_turn()
    assert (belt.parcels, hardware.scan(), hardware.scan_head(), hardware.backlog()) == ([p], [q], (), 1)
    now = 3.0
    assert (hardware.is_clear(), hardware.fault()) == (False, r"its belt's driver fails: Stau \xfcber\nallem")
    belt.fails = False
    hardware.take_a_turn()
    assert (belt.parcels, hardware.scan_head(), hardware.backlog(), hardware.fault()) == ([q], (q,), 0, "")


@pytest.mark.parametrize(
    ("story", "has_passed"),
    [
        ("late open-P count", True),
        ("late count open-P", False),
        ("open-P count", None),  # it may be of a drop that the last incarnation ordered
        ("late open-Q open-P count count", None),
        ("late open-Q count close-Q open-P count", True),
        ("late open-P reset", None),
        ("late open-P reset count", True),
        ("late open-Q reset close-Q open-P count", None),  # Q may still have been sliding
        ("late open-R reset close-R open-Q count late close-Q open-P count", None),  # and so may R and Q
        ("open-P hang", None),  # nobody knows when in that time the count came
        ("late open-P late count", None),  # a person's, long after its robot has died
        ("late open-P twice", None),
        ("late open-Q late open-P count", None),  # bug 1583: Q's vehicle may have been paused
        ("late open-P late open-Q count", None),
        ("late count open-P zero", None),
    ],
)
def test_a_count_is_credited_only_to_the_one_parcel_that_can_have_caused_it(story, has_passed):
    now = count = run = 0
    counter = ParcelCounter(Place(Vehicles().context(EJECT), 1), lambda: now)
    counter.read(count, run)
    for word, _, task in (step.partition("-") for step in story.split()):
        now, run = now + 100 * (word in ("late", "hang")), run + (word == "reset")
        count += {"count": 1, "hang": 1, "twice": 2, "zero": -count}.get(word, 0)
        counter.read(count, run)
        if task:
            getattr(counter, word)(task)
    assert counter.has_passed("P") is has_passed

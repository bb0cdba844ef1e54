"""A site on virtual time whose hardware knows as little as a Modbus controller does.

Its belt gives whichever parcel it presents to whichever vehicle lifts, and its chute only counts. Its
vehicles have no load sensors. Each read is checked for truth.
"""

from math import inf
from random import Random
from unittest.mock import Mock

import pytest

from skerry.drivers import Label, ParcelCounter, Place
from skerry.model.equipment import Equipment
from skerry.model.task_id import barcode_of
from skerry.model.tasks import StatusCode
from skerry.runtime.drivers.bare_stand import BareStand
from tests.drivers.test_sensors import SensingSite, Sensors
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.runtime import transfer_site
from tests.runtime.transfer_site import MOMENTS
from tests.transfer.scripted_vehicles import Vehicles


class Belt(Sensors):
    def __init__(self, site, station):
        super().__init__(site, station)
        self.opened = set()

    def is_clear(self):
        return super().is_clear() and not self.opened

    def open(self, task, robot, token):
        self.opened.add(task)
        if self.place(task) == "stand":
            self.site.presented = barcode_of(task)

    def close(self, task):
        if self.place(task) and self.site.presented == barcode_of(task):
            self.site.presented = None
        self.opened.discard(task)


class ScanningBelt(Belt):
    def admit(self, label):
        self.site.labels[label.task] = label

    def scan(self):
        self.is_clear()
        return [label for task, label in self.site.labels.items() if self.place(task) == "stand"]


class Chute:
    def __init__(self, site):
        self.site, self.counter = site, ParcelCounter(Place(site.context(EJECT), 1), lambda: site.now)
        self.close, self.can_tell = self.counter.close, self.counter.can_tell

    def open(self, task, robot, token):
        self.has_passed(task)
        self.counter.open(task)

    def has_passed(self, task):
        self.counter.read(sum(at <= self.site.now for at in self.site.counted_at))
        return self.counter.has_passed(task)


class Vehicle(transfer_site.Vehicle):
    def _lift(self, lift):
        site = self.site
        self.lifted.add(lift.id)
        if lift.action == "pick" and site.presented:
            assert self.load is None, "a second load"
            site.places[site.presented], site.presented = self.robot, None
        elif lift.action == "drop" and self.load:
            site.places[self.load] = lift.station
            site.counted_at += [site.now + site.slide_s] * lift.delivers
        site.moment(HOME if lift.action == "pick" else EJECT, "lifted", self.robot, self.robot)


class BlindSite(SensingSite):
    presented, slide_s = None, 0.3

    def __init__(self, monkeypatch, belt=Belt, counts=True, **more):
        self.belt, self.has_counter, self.counted_at, self.labels = belt, counts, [], {}
        monkeypatch.setattr(transfer_site, "Vehicle", Vehicle)
        super().__init__(monkeypatch, **more)

    def stand(self, station):
        if station != HOME and not (station == EJECT and self.has_counter):
            return BareStand()
        driver = self.belt(self, station) if station == HOME else Chute(self)
        return self.thread_for(station, driver)


@pytest.mark.parametrize("robots", [1, 2])
def test_a_parcel_that_fell_off_is_not_delivered_by_the_count_of_the_next(monkeypatch, robots):
    site = BlindSite(monkeypatch, robots=robots)
    site.submit("P")
    site.submit("Q")
    site.run(10, until=lambda: site.places["P"] != "stand")
    site.places["P"] = "floor"
    assert site.follow("P", "Q") == ["unconfirmed", "delivered"]


@pytest.mark.parametrize("fallen", "PQ")
def test_the_next_drop_waits_for_one_that_takes_longer_than_planned(monkeypatch, fallen):
    """Bug 1534."""
    site = BlindSite(monkeypatch, robots=2, give_up_s=90.0)
    site.run(70)  # a chute's counter can't tell at first
    site.fate = lambda point: 0.4 if point.to == EJECT and point.node in (0, 1) else 0.0
    site.slide_s = 1.5
    site.pause(EJECT)
    site.at(site.now + 15, lambda: site.resume(EJECT))
    site.submit("P")
    site.submit("Q")
    site.run(10, until=lambda: site.places[fallen] != "stand")
    site.places[fallen] = "floor"
    assert site.follow(*"PQ", for_s=300) == ["unconfirmed" if one == fallen else "delivered" for one in "PQ"]


def test_nor_is_one_on_a_dead_robot_by_what_a_person_puts_down_the_chute_later(monkeypatch):
    site = BlindSite(monkeypatch)
    site.once(EJECT, "Begun", lambda site: site.kill(site.robot, for_s=inf))
    site.submit("P")
    site.counted_at.append(150)
    assert site.follow("P") == ["unconfirmed"]


@pytest.mark.parametrize("how", ["pause", "kill"])
def test_a_pick_that_ends_after_its_parcel_was_taken_back_delivers_nothing(monkeypatch, how):
    def pause(site):
        site.at(site.now, lambda: site.pause(0))
        site.at(site.now + 40, lambda: site.resume(0))

    site = BlindSite(monkeypatch, counts=False, inducts=6)
    site.once(HOME, "Begun", pause if how == "pause" else lambda site: site.kill(0, for_s=40))
    site.submit("P")
    assert site.follow("P", for_s=100) == ["unconfirmed"]
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


def test_a_vehicle_that_agrees_late_is_shown_no_parcel_while_another_is_presented():
    link, conveyor = Vehicles(), Mock(wraps=BareStand())
    conveyor.is_clear = lambda: not conveyor.open.called
    belt = link.belt(transfer_site.Memory(), conveyor)
    belt._context.equipment = Equipment(berths=2)
    for task in "PQ":
        belt.admit(Label(task, HOME, EJECT))
    assert not belt.hand_over("Q", 1, "token")
    assert link.hand_over(belt, "P", 0)
    assert not belt.hand_over("Q", 1, "token")


def test_an_old_belt_file_brings_back_no_parcel_while_the_scanner_cannot_be_read(monkeypatch):
    site = BlindSite(monkeypatch, ScanningBelt, inducts=6, retention_s=30.0)
    site.submit("P")
    assert site.follow("P") == ["delivered"]
    site.run(200)
    site.crash(HOME, for_s=1)
    site.belt_memory.table, site.fails_until = next(filter(None, site.belt_memory.earlier)), site.now + 20
    site.run(10)
    assert "driver fails" in site.get(HOME, "health").fault
    assert site.ask(HOME, "cancel", "P").code is not StatusCode.OK
    site.run(15)
    assert site.ask(HOME, "cancel", "P").code is StatusCode.GONE


def story(monkeypatch, seed):
    """Six faults, each at a moment of a transfer."""
    random = Random(seed)
    site = BlindSite(monkeypatch, random.choice([Belt, ScanningBelt]), random.random() < 0.5, inducts=6)
    site.slide_s = random.choice([0.3, 3, 8])
    faults = (
        lambda for_s: site.kill(site.robot, for_s=for_s),
        lambda for_s: site.kill(site.station, for_s=for_s, disk=random.choice(["kept", "empty"])),
        lambda for_s: site.kill(site.station, site.robot, for_s=for_s),
        lambda for_s: site.swap(HOME, site.belt_memory, random.randrange(4)),
        lambda for_s: setattr(site, "fails_until", site.now + for_s),
        lambda for_s: setattr(site, "hangs_until", site.now + for_s),
        site.silence,
        site.deafen,
        site.cut_off,
    )

    def strike(site):
        for fault in random.sample(faults, random.choice([1, 2])):
            fault(random.choice([1, 5, 20, 45]))

    for number, parcel in enumerate("PQRSTU", 1):
        site.once(random.choice([HOME, EJECT]), random.choice(MOMENTS), strike)
        site.submit(parcel)
        site.follow(*"PQRSTU"[:number], for_s=random.choice([10, 60]))
    site.follow(*"PQRSTU", for_s=100)


@pytest.mark.parametrize("seed", range(10))
def test_no_mix_of_faults_gives_a_wrong_answer(monkeypatch, seed):
    story(monkeypatch, seed)

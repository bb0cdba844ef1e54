"""A vehicle with several load positions, and a chute that only counts, on explicit time."""

from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from skerry.floors.floor import parse_floor
from skerry.model.equipment import Equipment
from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import Kind
from skerry.model.ports import UNKNOWN_PARCEL, Label, Transfer
from skerry.runtime.drivers.bench_chassis import BenchChassis
from skerry.transfer import ChassisVehicle, InterlockedChute
from skerry.transfer.hardware import Lift, Sensed
from skerry.transfer.interlock import Ask, Begun, Go, Resume, Ticket
from skerry.transfer.withdrawal import PAUSE_S
from tests.contexts import context_of
from tests.runtime.transfer_site import Memory

FLOOR = parse_floor("type octile\nheight 1\nwidth 5\nmap\nE.S.E")
ROBOT, HOME, OTHER_BELT, EJECT = 0, Kind.INDUCT + 0, Kind.INDUCT + 1, Kind.EJECT + 0
HANDLING_S = 1.0


def label(task, induct=HOME):
    return Label(task, induct, EJECT)


class Body(BenchChassis):
    """The vehicle itself, which outlasts its robot's process."""

    def __init__(self, positions):
        self.reads_labels = False
        super().__init__(FLOOR, FLOOR.cell_of(HOME), 2.0, HANDLING_S)
        self.on, self.in_the_chute, self.rejected = [None] * positions, [], []
        self.made, self.wrong_position, self.blind, self.names_positions = set(), None, (), True

    def pursue(self, aim, now):
        pose = super().pursue(aim, now)
        if isinstance(aim, Lift) and pose.done:
            self.make(aim)
        if not self.names_positions:
            return replace(pose, loaded=any(self.on))
        labels = [label(one) if one and self.reads_labels else None for one in self.on]
        sensed = (
            Sensed(None if n in self.blind else bool(one), "", labels[n]) for n, one in enumerate(self.on)
        )
        return replace(pose, positions=tuple(sensed))

    def make(self, lift):
        if lift.id not in self.made:
            self.made.add(lift.id)
            position = lift.position if self.wrong_position is None else self.wrong_position
            if lift.action == "drop" and self.on[position]:
                (self.in_the_chute if lift.delivers else self.rejected).append(self.on[position])
            self.on[position] = lift.task if lift.action == "pick" else None

    def push_to(self, cell):
        self._cell, self._aim = cell, None


class Counter:
    """A chute whose sensor credits whatever comes down to the parcel that it awaits."""

    def __init__(self, body):
        self._body, self._before = body, {}

    def is_clear(self):
        return True

    def open(self, task, robot, token):
        self._before[task] = len(self._body.in_the_chute)

    def has_passed(self, task):
        return task in self._before and len(self._body.in_the_chute) > self._before[task]


class Rig:
    def __init__(self, positions=2, planned=None):
        self.now, self.body, self.memory, self._random = 0.0, Body(positions), Memory(), Random(0)
        self.planned, self._on_the_way = {ROBOT: planned or positions}, []
        dock = SimpleNamespace(send=lambda _, signal: self._on_the_way.append((ROBOT, signal)))
        self.chute = InterlockedChute(self._context(EJECT), Counter(self.body), dock)
        self.start()

    def _context(self, node):
        site = {"load_positions": self.planned, "equipment": Equipment(berths=2)}
        return context_of(node, FLOOR, HANDLING_S, b"key", self._random, float, Mock(), **site)

    def start(self):
        dock = SimpleNamespace(send=lambda to, signal: self._on_the_way.append((to, signal)))
        self.vehicle = ChassisVehicle(self._context(ROBOT), self.body, dock, self.memory)
        self.run(0.3)

    def run(self, seconds):
        for _ in range(round(seconds * 10)):
            self.now += 0.1
            self.chute.advance(self.now)
            while self._on_the_way:
                to, signal = self._on_the_way.pop(0)
                if port := {ROBOT: self.vehicle, EJECT: self.chute}.get(to):
                    port.on_signal(signal, self.now)
            for self.state in self.vehicle.step(self.now) if self.vehicle else ():  # noqa: B020
                pass

    @property
    def aboard(self):
        return {one.position: one.label.task for one in self.state.loads}

    def begin_pick(self, task, station=HOME, **go):
        """Whether the vehicle agrees, and begins."""
        end, ask = self.vehicle.end, Ask(task.encode(), station, ROBOT, task, loading=True)
        if isinstance(said := end.answer(station, ask), Ticket):
            said = end.answer(station, replace(ask, ticket=said.ticket))
        order = said.hold and Go(b"go", said.hold, label(task, station), task, **go)
        return bool(order) and isinstance(end.answer(station, order), Begun)

    def pick(self, *tasks, **go):
        for task in tasks:
            assert self.begin_pick(task, **go)
            self.run(HANDLING_S + 0.3)
        return self

    def drive_to(self, station):
        self.vehicle.drive(FLOOR.cell_of(station))
        self.run(3)
        return self

    def begin_drop(self, task):
        for _ in range(20):
            if self.chute.take(task, ROBOT):
                return self.run(0.3) or True
            self.run(0.1)
        return False

    def is_delivered(self, task, within_s=100):
        for _ in range(within_s * 10):
            if self.chute.result(task) is Transfer.MOVED:
                return True
            self.run(0.1)
        return False

    def finish_unwatched(self):
        """The robot crashes, and its vehicle finishes the lift alone."""
        lift, self.vehicle = self.vehicle._file.deck.lift, None
        self.body.make(lift)


def test_each_pick_takes_a_free_position_and_each_drop_the_one_of_its_task():
    rig = Rig(3)
    assert rig.state.room == 3
    rig.pick("A", loading=2).pick("B", "C")
    assert (rig.body.on, rig.state.room, rig.begin_pick("D")) == (["A", "B", "C"], 0, False)
    assert [(one.loading, one.evidence) for one in rig.state.loads[:2]] == [
        (2, ParcelEvidence.SEEN),
        (0, ParcelEvidence.SEEN),
    ]
    rig.drive_to(EJECT)
    for task in "BCA":
        assert rig.begin_drop(task)
        assert [one.label.task for one in rig.state.loads if one.is_lifted] == [task]
        assert rig.is_delivered(task)
    assert (rig.body.in_the_chute, rig.state.loads, rig.state.room) == (["B", "C", "A"], (), 3)


def test_it_makes_one_lift_at_a_time():
    rig = Rig()
    assert rig.begin_pick("A") and not rig.begin_pick("B")


def test_it_takes_parcels_of_one_belt_only_and_none_twice():
    rig = Rig().pick("A")
    assert not rig.begin_pick("A")
    assert not rig.drive_to(OTHER_BELT).begin_pick("B", OTHER_BELT)


def test_it_takes_no_parcel_once_a_chute_may_have_been_told_that_no_others_are_aboard():
    rig = Rig().pick("A").drive_to(EJECT).drive_to(HOME)
    assert (rig.state.room, rig.begin_pick("B")) == (0, False)


@pytest.mark.parametrize("why", ["the plan", "its driver", "a position with no sensor", "a blind stand"])
def test_what_gives_a_vehicle_one_position(why):
    rig = Rig(2, planned=1 if why == "the plan" else 2)
    rig.body.names_positions = why != "its driver"
    rig.body.blind = [1] if why == "a position with no sensor" else []
    rig.pick("A", goes_by_order=why == "a blind stand")
    assert (rig.aboard, rig.state.room, rig.begin_pick("B")) == ({0: "A"}, 0, False)
    assert rig.drive_to(EJECT).begin_drop("A") and rig.is_delivered("A")


def test_no_pick_follows_one_that_no_sensor_has_shown():
    rig = Rig()
    rig.body.blind = [0]
    rig.pick("A")
    rig.body.blind, rig.body.on[0] = [], None
    rig.run(0.2)
    assert (rig.state.room, rig.begin_pick("B")) == (0, False)


def test_a_restart_keeps_every_parcel_on_its_position():
    rig = Rig().pick("A", "B")
    rig.start()
    assert rig.aboard == {0: "A", 1: "B"}


def test_a_pick_that_is_left_in_doubt_costs_no_other_parcel():
    rig = Rig().pick("A")
    assert rig.begin_pick("B")
    rig.run(0.2)
    rig.finish_unwatched()
    rig.body.push_to(1)
    rig.start()
    assert rig.aboard == {0: "A", 1: UNKNOWN_PARCEL.task}
    rig.drive_to(EJECT).vehicle.reject(UNKNOWN_PARCEL.task)
    rig.run(2)
    assert (rig.body.rejected, rig.state.rejected) == (["B"], None)
    assert rig.begin_drop("A") and rig.is_delivered("A")


@pytest.mark.parametrize(("has_left", "aboard"), [(False, ["A", ""]), (True, [""])])
def test_a_late_pick_costs_the_others_only_if_its_parcel_may_lie_on_them(has_left, aboard):
    """Its belt has several berths, and either withdraws the loading, or has seen a parcel leave."""
    rig = Rig().pick("A")
    assert rig.begin_pick("B", may_withdraw=True)
    rig.run(0.2)
    rig.body.make(rig.vehicle._file.deck.lift)
    rig.body.on[1] = None if has_left else "B"
    rig.now += PAUSE_S
    rig.run(0.2)
    end = rig.vehicle.end
    end.answer(HOME, Resume(end.recheck.nonce, is_ordered=has_left, has_left=has_left))
    rig.run(3)
    assert list(rig.aboard.values()) == aboard


def test_a_rejected_parcel_is_reported_with_its_own_loading():
    rig = Rig().pick("A", loading=1).pick("B", loading=2).drive_to(EJECT)
    rig.vehicle.reject("A")
    rig.run(2)
    assert (rig.state.rejected, rig.state.rejected_loading, rig.aboard) == (label("A"), 1, {1: "B"})


@pytest.mark.parametrize(
    "change",
    [
        pytest.param(lambda body: body.on.__setitem__(1, None), id="one is taken off"),
        pytest.param(lambda body: body.on.__setitem__(2, "X"), id="one is put on"),
        pytest.param(lambda body: setattr(body, "blind", [1]), id="a sensor fails"),
        pytest.param(lambda body: setattr(body, "names_positions", False), id="the driver has one position"),
    ],
)
@pytest.mark.parametrize("restarts", [False, True])
def test_an_unexplained_change_puts_every_parcel_in_doubt(change, restarts):
    rig = Rig(3).pick("A", "B").drive_to(EJECT)
    change(rig.body)
    if restarts:
        rig.start()
    rig.run(0.2)
    assert not (rig.begin_drop("A") and rig.is_delivered("A", within_s=5))
    rig.run(6)
    assert set(rig.aboard.values()) == {UNKNOWN_PARCEL.task} and not rig.body.in_the_chute


def test_a_sensor_that_fails_on_the_way_puts_every_parcel_in_doubt():
    rig = Rig().pick("A", "B")
    rig.body.blind = [1]
    rig.run(6)
    assert set(rig.aboard.values()) == {UNKNOWN_PARCEL.task}


def test_a_driver_that_no_longer_has_a_parcels_position_does_not_deliver_it():
    rig = Rig().pick("A", "B").drive_to(EJECT)
    assert rig.begin_drop("A") and rig.is_delivered("A")
    rig.body.names_positions, rig.body.on[1] = False, None
    rig.run(0.2)
    assert not rig.begin_drop("B")


@pytest.mark.parametrize("shows", ["nothing of its own position", "both positions empty"])
def test_a_drop_counts_only_if_the_sensors_show_which_parcel_has_left(shows):
    rig = Rig().pick("A", "B").drive_to(EJECT)
    rig.body.wrong_position = 1
    assert rig.begin_drop("A")
    rig.body.make(rig.vehicle._file.deck.lift)
    if shows == "both positions empty":
        rig.body.on[0] = None
    else:
        rig.body.blind = [0]
    assert not rig.is_delivered("A")


def test_a_parcel_that_has_vanished_keeps_no_other_from_the_reject_lane():
    rig = Rig().pick("A", "B").drive_to(EJECT)
    rig.body.on[1] = None
    rig.run(6)
    for _ in "AB":
        rig.vehicle.reject(UNKNOWN_PARCEL.task)
        rig.run(2)
    assert (rig.body.rejected, rig.aboard, rig.state.room) == (["A"], {}, 2)


def test_a_sensor_may_flicker():
    rig = Rig().pick("A", "B").drive_to(EJECT)
    rig.body.on[1] = None
    rig.run(3)
    rig.body.on[1] = "B"
    assert rig.begin_drop("A") and rig.is_delivered("A") and rig.aboard == {1: "B"}


def test_an_old_file_names_no_parcel():
    rig = Rig().pick("A")
    old = rig.memory.table
    rig.pick("B")
    rig.memory.table = old
    rig.start()
    assert rig.aboard == {0: UNKNOWN_PARCEL.task, 1: UNKNOWN_PARCEL.task}


@pytest.mark.parametrize("robot", ["runs", "restarts", "is pushed clear and restarts", "stays down"])
def test_a_drop_from_the_wrong_position_delivers_nothing_though_the_chute_counts_a_parcel(robot):
    rig = Rig().pick("A", "B").drive_to(EJECT)
    rig.body.wrong_position = 1
    assert rig.begin_drop("A")
    if robot != "runs":
        rig.finish_unwatched()
        assert not rig.is_delivered("A", within_s=20)
        rig.body.push_to(1 if "pushed" in robot else FLOOR.cell_of(EJECT))
    if "restarts" in robot:
        rig.start()
    assert not rig.is_delivered("A") and rig.body.in_the_chute == ["B"]
    if robot != "stays down":  # its chute hears that B may be anywhere, and turns it away
        assert (rig.aboard, rig.state.dropped) == ({0: UNKNOWN_PARCEL.task, 1: "B"}, None)
        assert ParcelEvidence.MISTAKEN in rig.state.loads[1].evidence and not rig.begin_drop("B")


def test_a_scanner_saves_the_parcels_that_a_wrong_drop_has_not_touched():
    rig = Rig(3).pick("A", "B", "C").drive_to(EJECT)
    rig.body.wrong_position, rig.body.reads_labels = 1, True
    assert rig.begin_drop("A") and not rig.is_delivered("A", within_s=20)
    rig.body.wrong_position = None
    assert rig.aboard == {0: UNKNOWN_PARCEL.task, 1: "B", 2: "C"}
    assert rig.begin_drop("C") and rig.is_delivered("C")
    for task in ("B", UNKNOWN_PARCEL.task):
        rig.vehicle.reject(task)
        rig.run(2)
        assert rig.state.rejected is None
    assert (rig.body.in_the_chute, rig.body.rejected, rig.aboard) == (["B", "C"], ["A"], {})


@pytest.mark.parametrize("is_pushed_clear", [False, True])
def test_a_drop_that_ends_while_its_robot_is_down_counts_once_the_other_parcels_are_shown(is_pushed_clear):
    rig = Rig().pick("A", "B").drive_to(EJECT)
    assert rig.begin_drop("A")
    rig.finish_unwatched()
    assert not rig.is_delivered("A", within_s=20)
    rig.body.push_to(1 if is_pushed_clear else FLOOR.cell_of(EJECT))
    rig.start()
    assert rig.is_delivered("A", within_s=5) and rig.aboard[1] == "B"


def test_the_chutes_sensor_is_enough_for_the_last_parcel():
    rig = Rig().pick("A", "B").drive_to(EJECT)
    assert rig.begin_drop("A") and rig.is_delivered("A") and rig.begin_drop("B")
    rig.finish_unwatched()
    assert rig.is_delivered("B", within_s=5)

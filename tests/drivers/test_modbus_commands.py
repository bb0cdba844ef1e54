"""The Modbus drivers on explicit time, against a controller whose link loses, delays and repeats writes."""

import struct
from math import inf
from random import Random
from types import SimpleNamespace

import pytest

from skerry.drivers import UNKNOWN_PARCEL, Label, Place
from skerry.model.node_names import number_of
from skerry.runtime.drivers.modbus import belt, controller
from skerry.runtime.drivers.modbus.belt import Command, ScanningModbusBelt, Where
from skerry.runtime.drivers.modbus.chute import ModbusChute
from skerry.runtime.drivers.threaded import ThreadedHardware
from skerry.transfer.hardware import STALE_S
from tests.induct.fakes import HOME
from tests.transfer.readings import waits
from tests.transfer.scripted_vehicles import Vehicles


class Plc:
    """Stands in for pymodbus's client and for the clock, and keeps the rules of docs/drivers.md."""

    now, map_id, run, accept_s, frozen_at = 0.0, 21202, 1, 0.0, inf
    is_cut, fate = False, "done"  # of the next write

    def __init__(self, monkeypatch):
        self.answer, self.where, self.shown, self.latest = [65_533, 0], {}, None, None
        self.line, self.left, self.due, self.late, self.done = [], [], [], [], []
        monkeypatch.setattr(controller, "ModbusTcpClient", lambda *_, **__: self)
        for module in (belt, controller):
            monkeypatch.setattr(module, "node_clock", lambda: self.now)
            monkeypatch.setattr(module, "time", self, raising=False)

    def driver(self, kind=ScanningModbusBelt):
        return kind(belt.Settings(controller="127.0.0.1:502"), Place(Vehicles().context(HOME), 1))

    def hardware(self, kind=ScanningModbusBelt):
        return ThreadedHardware(self.driver(kind), "belt", clock=lambda: self.now)

    def turn(self, hardware, for_s):
        until = self.now + for_s
        while self.now < until:
            self.sleep(hardware.take_a_turn())

    def sleep(self, for_s):
        self.now += for_s
        while self.due and self.due[0][0] <= self.now:
            self.accept(self.due.pop(0)[1])

    def close(self):
        pass

    def read_holding_registers(self, address, device_id, count):
        self.sleep(0.001)
        if self.is_cut:
            raise OSError
        head = self.line[0] if self.line else ""
        status = [self.map_id, number_of(HOME), self.run, int(min(self.now, self.frozen_at) * 2), 1]
        status += [*self.answer, 0 if not head else 1 if head in self.where else 2]
        status += struct.unpack(">48H", head.encode().ljust(96, b"\0"))
        status += [self.head_count(), self.where.get(self.latest, 0)]
        return SimpleNamespace(registers=status[:count], isError=bool)

    def write_registers(self, address, device_id, values):
        fate = "done"
        if values[0] != Command.LOCATE:
            fate, self.fate = self.fate, "done"
        if fate == "late":
            self.late.append(values)
        else:
            self.due.append((self.now + self.accept_s, values))
        if fate != "done":
            raise OSError
        return SimpleNamespace(isError=bool)

    def head_count(self):
        return len(self.left) + bool(self.line)

    def accept(self, values):
        command, task = Command(values[0]), struct.pack(">48H", *values[1:49]).rstrip(b"\0").decode()
        if values[82:] != [self.run, (self.answer[0] + 1) % 65_536]:
            return
        self.done.append((command, task))
        if command is Command.ADMIT:
            self.where.setdefault(task, Where.ON_THE_BELT)
        elif command is Command.PRESENT:
            self.shown = self.latest = task
        elif command is Command.WITHDRAW and self.shown == task:
            self.shown = None
        elif command is Command.DIVERT and not task and self.line and values[81] == self.head_count():
            self.left.append(self.line.pop(0))
        self.answer = [values[-1], self.where.get(task, 0)]

    def restart(self):
        self.run, self.answer, self.shown, self.latest = self.run + 1, [65_533, 0], None, None


@pytest.fixture
def plc(monkeypatch):
    plc = Plc(monkeypatch)
    plc.where = dict.fromkeys("AB", Where.ON_THE_BELT)
    return plc


@pytest.mark.parametrize("restarts", ["nobody", "station", "controller"])
def test_a_write_that_comes_after_its_successor_does_nothing(plc, restarts):
    """Bug 1107."""
    hardware, plc.fate = plc.hardware(), "late"
    hardware.open("A", 0, "")
    hardware.take_a_turn()
    if restarts == "controller":
        plc.restart()
    hardware = plc.hardware() if restarts == "station" else hardware
    hardware.close("A")
    hardware.open("B", 0, "")
    plc.turn(hardware, 2)
    plc.accept(*plc.late)
    assert (plc.shown, hardware.age_s("B") < STALE_S) == ("B", True)


@pytest.mark.parametrize("restarts", [False, True])
def test_the_answer_to_a_late_write_is_not_taken_for_that_of_the_next(plc, restarts):
    driver, plc.fate = plc.driver(), "late"
    with pytest.raises(OSError, match="does not answer"):
        driver.open("A", 0, "")
    driver = plc.driver() if restarts else driver
    driver.status()
    plc.due, plc.accept_s = [(plc.now + 0.05, *plc.late)], 0.1
    driver.open("B", 0, "")
    assert plc.shown == "B"


@pytest.mark.parametrize("seed", range(20))
def test_orders_take_effect_in_their_order_whatever_becomes_of_the_writes(plc, seed):
    random, hardware, tasks = Random(seed), plc.hardware(), [f"P{number:02}" for number in range(30)]
    for task in tasks:
        hardware.admit(Label(task, HOME, 0))
        plc.fate, plc.accept_s = random.choice(["done", "late", "unanswered"]), random.choice([0, 0.3, 2])
        plc.due += [(plc.now + random.random(), one) for one in plc.late if random.random() < 0.3]
        if random.random() < 0.2:
            plc.restart()
        plc.turn(hardware, random.random())
    plc.accept_s = 0
    plc.turn(hardware, 10)
    done = [task for command, task in plc.done if command is Command.ADMIT]
    assert (done, set(done)) == (sorted(done), set(tasks))


@pytest.mark.parametrize("says", [Where.ON_THE_BELT, Where.UNKNOWN])
def test_after_a_restart_the_parcel_is_presented_again_and_only_a_pick_is_believed(plc, says):
    """Bug 1114."""
    driver = plc.driver()
    driver.open("A", 0, "")
    assert (driver.is_waiting("A"), driver.has_passed("A")) == (True, False)
    plc.restart()
    plc.where["A"] = says
    assert (driver.is_waiting("A"), driver.has_passed("A"), plc.shown) == (None, False, "A")
    plc.where["A"] = Where.PICKED
    assert (driver.is_waiting("A"), driver.has_passed("A")) == (False, True)
    driver.close("A")
    driver.open("B", 0, "")
    assert driver.is_waiting("B")


@pytest.mark.parametrize(("restarts", "is_waiting"), [(False, True), (True, None)])
def test_nor_does_its_memory_show_that_a_withdrawn_parcel_has_stayed(plc, restarts, is_waiting):
    hardware = plc.hardware()
    hardware.open("A", 0, "")
    plc.turn(hardware, 1)
    hardware.withdraw("A")
    assert waits(hardware, "A", is_withdrawn=True) is None
    if restarts:
        plc.restart()
    plc.turn(hardware, 1)
    assert (plc.shown, waits(hardware, "A", is_withdrawn=True)) == (None, is_waiting)


@pytest.mark.parametrize("fate", ["unanswered", "late", "cut", "stuck"])
def test_the_diversion_of_an_unknown_parcel_never_takes_the_next(plc, fate):
    """Bug 1115."""
    hardware, plc.line = plc.hardware(), ["stray", "next"]
    plc.turn(hardware, 1)
    hardware.divert("")
    plc.fate, plc.is_cut = fate if fate in ("unanswered", "late") else "done", fate == "cut"
    plc.sleep(5 if fate == "stuck" else hardware.take_a_turn())
    if fate != "unanswered":  # a person takes it off
        plc.left.append(plc.line.pop(0))
    plc.is_cut, plc.due = False, [(plc.now, one) for one in plc.late]
    plc.turn(hardware, 5)
    assert (plc.line, hardware.scan_head(), hardware.backlog()) == (["next"], (UNKNOWN_PARCEL,), 0)
    hardware.divert("")
    plc.turn(hardware, 1)
    assert not plc.line


def test_no_driver_is_told_twice_to_divert_an_unknown_parcel():
    def divert(task):
        calls.append(task)
        raise OSError

    calls, driver = [], SimpleNamespace(divert=divert, scan_head=lambda: [UNKNOWN_PARCEL])
    hardware = ThreadedHardware(driver, "belt", clock=lambda: 0.0)
    hardware.take_a_turn()
    hardware.divert("")
    for _ in range(3):
        hardware.take_a_turn()
    assert (calls, hardware.is_clear()) == ([""], True)


@pytest.mark.parametrize("admissions", [0, 10])
def test_a_belt_that_is_clear_is_ready_after_one_command_however_slow(plc, admissions):
    """Bug 1145."""
    hardware, plc.accept_s = plc.hardware(), 1.0
    for task in ("A", *map(str, range(admissions))):
        hardware.admit(Label(task, HOME, 0))
    while not hardware.is_clear():
        plc.sleep(hardware.take_a_turn())
        assert plc.now < 15
    hardware.open("A", 0, "")
    opened_at = plc.now
    hardware.take_a_turn()
    assert hardware.age_s("A") < STALE_S
    assert plc.now < opened_at + 1.1


@pytest.mark.parametrize(("kind", "map_id"), [(ModbusChute, 21301), (ScanningModbusBelt, 21202)])
@pytest.mark.parametrize("unseen_by", ["a restart", "a cut"])
def test_a_controller_that_froze_unseen_is_never_trusted(plc, kind, map_id, unseen_by):
    """Bug 1116."""
    hardware, plc.map_id, plc.frozen_at = plc.hardware(kind), map_id, 5.0
    plc.turn(hardware, 2)
    assert hardware.is_clear()
    plc.is_cut = True
    plc.turn(hardware, 10)
    hardware, plc.is_cut = plc.hardware(kind) if unseen_by == "a restart" else hardware, False
    for _ in range(5):
        plc.sleep(hardware.take_a_turn())
        assert not hardware.is_clear()
    assert "its heartbeat has stopped" in hardware.fault()
    plc.frozen_at = inf
    plc.turn(hardware, 1)
    assert hardware.is_clear()


def test_a_reading_from_before_a_failure_starts_no_lift(plc):
    hardware = plc.hardware()
    hardware.open("A", 0, "")
    plc.turn(hardware, 1)
    assert hardware.age_s("A") < STALE_S
    plc.is_cut = True
    hardware.take_a_turn()
    assert hardware.age_s("A") == inf and not waits(hardware, "A")


def test_a_controller_with_the_earlier_registers_is_named_and_gets_no_command(plc):
    hardware, plc.map_id, plc.accept_s = plc.hardware(), 21201, inf
    hardware.admit(Label("A", HOME, 0))
    plc.turn(hardware, 4)
    assert hardware.fault().endswith("has the old register map 21201: update it to 21202")
    assert not (plc.due or hardware.is_clear())


@pytest.mark.parametrize(
    ("answers", "at_first", "later"),
    [
        ({}, None, None),
        ({"is_waiting": True}, True, None),
        ({"is_waiting": False}, False, False),
        ({"is_waiting": True, "has_passed": True}, False, False),
        ({"is_waiting": None, "scan": []}, None, None),
        ({"scan": []}, None, None),
        ({"scan": [Label("A", HOME, 0)]}, None, None),
        ({"scan": [Label("A", HOME, 0)], "has_passed": False}, True, None),
    ],
)
def test_whether_a_parcel_waits_has_three_answers_and_a_yes_lapses(answers, at_first, later):
    now, driver = 0.0, SimpleNamespace(**{name: lambda *_, it=it: it for name, it in answers.items()})
    hardware = ThreadedHardware(driver, "belt", clock=lambda: now)
    hardware.open("A", 0, "")
    assert hardware.is_waiting("A") is None
    hardware.take_a_turn()
    assert waits(hardware, "A") is at_first
    now = 2.0
    assert waits(hardware, "A") is later

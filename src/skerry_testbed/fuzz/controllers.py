"""A belt's or a chute's controller, which takes time, falls silent and restarts.

Its station reaches it as on a site, through `ThreadedHardware`, whose turns are here taken on virtual time.
Like a Modbus controller, one that restarts keeps its parcels, but gives none to a vehicle meanwhile, and no
longer vouches for the transfers that were open.
"""

import logging
import math
from collections.abc import Callable, Sequence
from functools import partial
from types import SimpleNamespace
from typing import Any

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import TRANSFER_POLL_S, Label
from skerry.runtime.drivers.threaded import ThreadedHardware
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.emulated_hardware import EmulatedConveyor

logging.getLogger(ThreadedHardware.__module__).addHandler(logging.NullHandler())


class _Thread(ThreadedHardware):
    """The history has a transfer's beginning and end when the station decides on them, as in any run."""

    hardware: EmulatedConveyor

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self.hardware.open(task, robot, token)
        super().open(task, robot, token)

    def close(self, task: str) -> None:
        self.hardware.close(task)
        super().close(task)

    def withdraw(self, task: str) -> None:
        self.hardware.withdraw(task)
        super().withdraw(task)


class Controller:
    def __init__(self, simulation: Simulation, station: NodeId, lag_s: float, roll_s: float) -> None:
        """It answers after `lag_s`. On a first-in, first-out belt, a parcel takes `roll_s` to move up."""
        self._simulation = simulation
        self._station = station
        self._lag_s = lag_s
        self._roll_s = roll_s if simulation.fleet_setup.equipment.is_fifo else 0.0
        self._is_belt = kind_of(station) is Kind.INDUCT
        self._silent_until_s = self._rests_until_s = 0.0
        self._opened: set[str] = set()  # since it last started
        self._presented: set[str] = set()
        self._to_present: set[str] = set()  # again, once it is back
        simulation.physics.picks.presented[station] = self._presented
        simulation.writer.write(events.Note(station, "controller", {"lag_s": lag_s, "roll_s": self._roll_s}))
        self._head, self._head_at_s = "", -math.inf
        self._has_rung = False

    def restart(self, for_s: float) -> None:
        self._silent_until_s = max(self._silent_until_s, self._simulation.timeline.now + for_s)
        self._to_present |= self._presented
        self._presented.clear()
        self._opened.clear()

    def connect(self, hardware: EmulatedConveyor, *more: str) -> ThreadedHardware:
        """For a new incarnation of its station. `more` names further methods that its driver has."""
        self._hardware, sensors = hardware, self._simulation.fleet.hardware.world.sensors[self._station]
        names = ["is_clear", "open", *["has_passed"] * sensors.gate, *more]
        if self._is_belt:
            names += ["admit", "close", "divert", *["is_waiting"] * sensors.tracks]
            names += ["scan", "scan_head"] * sensors.scanner
        else:
            names += ["is_full"]
        calls = {name: partial(self._call, getattr(self, name, getattr(hardware, name))) for name in names}
        driver = SimpleNamespace(withdraws=sensors.tracks, **calls)
        noun, timeline = "belt" if self._is_belt else "chute", self._simulation.timeline
        self._thread = _Thread(driver, noun, self._ring, timeline.clock)
        self._thread.hardware = hardware
        timeline.after(1, partial(self._take_a_turn, self._thread))
        return self._thread

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._opened.add(task)
        self._presented.add(task)

    def close(self, task: str) -> None:
        self._presented.discard(task)
        self._to_present.discard(task)

    def has_passed(self, task: str) -> bool | None:
        is_known = task in self._opened or self._hardware.profile.withdraws
        return self._hardware.has_passed(task) if is_known else None

    def is_waiting(self, task: str) -> bool | None:
        return self._hardware.is_waiting(task) and (task in self._opened or None)

    def scan_head(self) -> Sequence[Label]:
        head, now = self._hardware.scan_head() or (), self._simulation.timeline.now
        if head and head[0].task != self._head:
            self._head, self._head_at_s = head[0].task, now + self._roll_s
        return head if now >= self._head_at_s else ()

    def _call(self, method: Callable[..., object], *arguments: Any) -> object:
        if self._simulation.timeline.now < self._silent_until_s:
            raise TimeoutError("its controller does not answer")
        self._presented |= self._to_present
        return method(*arguments)

    def _ring(self) -> None:
        self._has_rung = True

    def _take_a_turn(self, thread: ThreadedHardware) -> None:
        host, timeline = self._simulation.hosts[self._station], self._simulation.timeline

        def take(node: Any, now: float) -> None:
            self._has_rung = False
            self._rests_until_s = timeline.now + thread.take_a_turn() - TRANSFER_POLL_S / 2
            if self._has_rung and self._is_belt:
                node.on_belt(None, now)

        if thread is self._thread and host.node:
            has_work = timeline.now >= self._rests_until_s or not thread.is_clear()
            if has_work and not host.paused:
                host.call(take)
            timeline.after(ms_of(TRANSFER_POLL_S + self._lag_s), partial(self._take_a_turn, thread))

"""Each node's emulated hardware in a simulation, and the file in which it notes its transfers.

Each call that moves something, each write of those files and the end of each lift is a port at which the
failpoints can strike.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Label
from skerry.transfer import ChassisVehicle
from skerry.transfer.deck import read_deck
from skerry.transfer.hardware import Lift
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.sim.failpoints import Failpoints, Port
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world import hardware as calls
from skerry_testbed.world.emulated_hardware import (
    EmulatedChassis,
    EmulatedChute,
    EmulatedConveyor,
    chassis_of,
)
from skerry_testbed.world.hardware import Answer, Hardware, Pursue, Report, StationCall
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import DiskFate

_SENSING = (calls.Scan, calls.HasPassed, calls.IsWaiting, calls.IsClear)
_AT_THE_GATE = (calls.IsClear, calls.OpenGate, calls.CloseGate)


@dataclass(slots=True)
class _Cable:
    """Between one incarnation and its hardware. Without it parcels still come, but no vehicle is served."""

    attached: bool = True


class SimHardware:
    def __init__(
        self, physics: Physics, hosts: Mapping[NodeId, Host], timeline: Timeline, failpoints: Failpoints
    ) -> None:
        self._physics, self._hosts, self._timeline, self._failpoints = physics, hosts, timeline, failpoints
        setup, physics.lift_fails = physics.fleet_setup, failpoints.lift_fails
        self.world = Hardware(physics, {node: failpoints.sensors(node) for node in setup.nodes})
        self.files = {
            node: MemoryDisk(node, timeline, failpoints, "file") for node in (*setup.grouped, *setup.mirrors)
        }
        self._coming: dict[str, Label] = {}  # parcels that have been admitted, and are not on their belts yet
        self._cables: dict[NodeId, _Cable] = {}
        self._vehicles: dict[NodeId, tuple[ChassisVehicle, EmulatedChassis]] = {}

    def chassis(self, me: NodeId) -> EmulatedChassis:
        physics = self._physics
        lift = read_deck(self.files[me]).lift
        if lift and lift.cell != physics.state(me, self._timeline.now).cell:
            self._failpoints.on_moved_in_a_lift(me)
        cable = self._cables[me] = _Cable()
        return chassis_of(physics.fleet_setup, me, partial(self._pursue, me, cable))

    def report_to(self, robot: NodeId, vehicle: ChassisVehicle, chassis: EmulatedChassis) -> None:
        self._vehicles[robot] = vehicle, chassis

    def conveyor(self, induct: NodeId) -> EmulatedConveyor:
        cable = self._cables[induct] = _Cable()
        return EmulatedConveyor(
            partial(self._ask, induct, "belt", cable),
            tracks=self.world.sensors[induct].tracks,
            senses=self.world.sensors[induct].gate,
            diverts=induct not in self.world.stands,
        )

    def chute(self, eject: NodeId) -> EmulatedChute:
        cable = self._cables[eject] = _Cable()
        is_full = partial(self._physics.full_chutes.__contains__, eject)
        return EmulatedChute(partial(self._ask, eject, "chute", cable), is_full)

    def report(self, now: float) -> None:
        for robot, report in self.world.reports(now):
            if robot in self._vehicles:
                hear = partial(self._hear, robot, *self._vehicles[robot], report)
                if self._failpoints.report_lag_ms:
                    self._timeline.after(
                        self._failpoints.report_lag_ms, partial(self._hosts[robot].call, hear)
                    )
                else:
                    self._hosts[robot].call(hear)

    def suffer(self, node: NodeId, fate: DiskFate) -> None:
        """Called at a crash."""
        if kind_of(node) is Kind.INDUCT and self._failpoints.loses_belt_files:
            self.files[node].suffer(fate)
        if kind_of(node) is Kind.ROBOT and fate != "kept" and self._failpoints.loses_deck_file(node, fate):
            self.files[node].suffer(fate)

    def detach(self, node: NodeId) -> None:
        """The running incarnation loses its hardware, and the next gets a copy of its file."""
        if node in self._cables:  # a mirror has no hardware
            self._cables[node].attached = False
        self._vehicles.pop(node, None)
        if node in self.files:
            self.files[node] = self.files[node].copy(node)

    def _ask(self, station: NodeId, port: Port, cable: _Cable, call: StationCall) -> Answer:
        if not cable.attached and isinstance(call, _AT_THE_GATE):
            return Answer()
        if isinstance(call, _SENSING):
            return self.world.serve(station, call, self._timeline.now)
        self._failpoints.touch(station, port)
        is_late = isinstance(call, calls.AdmitParcel) and self._comes_later(call.label)
        answer = Answer() if is_late else self.world.serve(station, call, self._timeline.now)
        self._failpoints.touch(station, port)
        return answer

    def _comes_later(self, label: Label) -> bool:
        physics, timeline, task = self._physics, self._timeline, label.task
        if task not in self._coming:
            if (label.induct, task) in physics.parcels.labels:
                return False
            has_order = physics.fleet_setup.equipment.is_fifo and self.world.sensors[label.induct].scanner
            delay_ms = (has_order and self._failpoints.admit_delay_ms()) or self._failpoints.travel_ms(label)
            if delay_ms == 0:
                return False
            if delay_ms is not None:
                timeline.after(delay_ms, lambda: physics.admit(self._coming.pop(task), timeline.now))
        self._coming[task] = label
        return True

    def _pursue(self, robot: NodeId, cable: _Cable, call: Pursue) -> None:
        if cable.attached:
            self._failpoints.touch(robot, "vehicle")
            self.world.pursue(robot, call.aim, self._timeline.now, call.order)
            self._failpoints.touch(robot, "vehicle")

    def _hear(
        self, robot: NodeId, vehicle: ChassisVehicle, chassis: EmulatedChassis, report: Report, *_: Any
    ) -> None:
        before = chassis.latest
        if isinstance(report.aim, Lift) and report.pose.done and before and not before.pose.done:
            self._failpoints.touch(robot, "lift")
        chassis.on_report(report)
        vehicle.wake()

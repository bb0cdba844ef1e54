"""The drivers that Skerry ships, in a simulation: the stand at each station, and the vehicle on its chassis.

A plain simulation moves a parcel in one step. Here the two ends work the real interlock over a link that the
failpoints can spoil, each with a file of its own, and *the parcel moves only when a lift ends*. Where it is
stays in the world's `Physics`, apart from every disk. Each signal, each write of those files and the end of
each lift is a port at which the failpoints can strike.
"""

import logging
import socket
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from types import SimpleNamespace
from typing import Any, cast

from skerry.model.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.ports import Label, NodeContext, Transfer
from skerry.runtime.drivers.chassis_interface import Aim, Lift, Pose
from skerry.runtime.drivers.interlock import unseal
from skerry.runtime.drivers.transfer_stand import StandBelt, TransferStand
from skerry.runtime.drivers.udp_link import Address
from skerry.runtime.drivers.vehicle_on_chassis import ChassisVehicle, VehicleDock, Wakeup, read_deck
from skerry_testbed.history import Writer, events
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.sim.failpoints import Failpoints, Port
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.timeline import Timeline, ms_of
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import DiskFate

_TICK_MS = 500  # a real vehicle is asked more often, but this one speaks up when anything changes
_QUICK_MS = 100
_BUFFER_SIGNALS = 256

logging.getLogger("skerry.runtime.drivers").addHandler(logging.NullHandler())


class StandIns:
    """Builds each incarnation's drivers, and holds what outlasts them: the files and the machines."""

    def __init__(
        self,
        physics: Physics,
        hosts: Mapping[NodeId, Host],
        timeline: Timeline,
        writer: Writer,
        failpoints: Failpoints,
    ) -> None:
        self.physics, self.hosts, self.timeline = physics, hosts, timeline
        self.writer, self.failpoints = writer, failpoints
        setup = physics.fleet_setup
        self.files = {node: MemoryDisk(node, timeline, failpoints, "file") for node in setup.radios}
        self.chassis = {robot: SimChassis(self, robot) for robot in setup.robots}
        self.partners: dict[NodeId, NodeId] = {}  # with whom each node last exchanged a signal
        self.tokens: dict[tuple[str, NodeId], str] = {}
        self._docks = {node: ("", node) for node in setup.nodes}
        self._vehicles: dict[NodeId, tuple[ChassisVehicle, VehicleDock, _Socket]] = {}
        self._sockets: dict[Address, _Socket] = {}  # the stations'
        timeline.after(_TICK_MS, self._tick)

    def vehicle(self, context: NodeContext) -> ChassisVehicle:
        me, sock = context.me, _Socket(self, context, self._docks[context.me])
        if (lift := read_deck(self.files[me]).lift) and lift.cell != self.physics.motion.cell(
            me, self.timeline.now
        ):
            self.failpoints.on_moved_in_a_lift(me)
        ring = partial(self.timeline.after, 1, partial(self.poll, me))
        wakeup = cast(Wakeup, SimpleNamespace(ring=ring, silence=lambda: None))
        vehicle = ChassisVehicle(context, self.chassis[me], self.files[me], wakeup, self.hosts[me].clock)
        dock = VehicleDock(cast(socket.socket, sock), context, self._docks, vehicle, b"")
        self._vehicles[me] = vehicle, dock, sock
        return vehicle

    def chute(self, context: NodeContext) -> TransferStand:
        sockets: list[_Socket] = []

        def open_socket() -> socket.socket:
            sockets.append(sock := _Socket(self, context, (str(len(self._sockets)), context.me)))
            self._sockets[sock.address] = sock
            return cast(socket.socket, sock)

        def clock() -> float:
            return self.hosts[context.me].clock() + sum(sock.waited_s for sock in sockets)

        return _WatchedStand(self.writer, context, self._docks, open_socket, clock)

    def belt(self, context: NodeContext) -> StandBelt:
        return _WatchedBelt(self, context.me, self.chute(context))

    def poll(self, robot: NodeId) -> None:
        """Does what the robot's event loop does when its vehicle or its dock socket wakes it."""

        def drain(node: Any, now: float) -> None:
            vehicle, dock, _ = self._vehicles[robot]
            dock.drain()
            for state in vehicle.drain():
                node.on_vehicle(state, now)

        if not self.hosts[robot].paused:
            self.hosts[robot].call(drain)

    def carry(self, source: Address, to: Address, signal: bytes, *, awaited: bool) -> None:
        """A station that waits for an answer takes no virtual time, so a quick signal takes none either."""
        self.partners[source[1]], self.partners[to[1]] = to[1], source[1]
        for delay_ms in self.failpoints.signal_delays_ms(min(source[1], to[1])):
            if awaited and delay_ms <= _QUICK_MS:
                self._deliver(source, to, signal)
            else:
                self.timeline.after(delay_ms, partial(self._deliver, source, to, signal))

    def is_waiting(self, address: Address) -> bool:
        return address in self._sockets and self._sockets[address].blocking

    def suffer(self, node: NodeId, fate: DiskFate) -> None:
        """Called at a crash. A belt's file is always kept."""
        if node in self.chassis and fate != "kept" and self.failpoints.loses_deck_file(node, fate):
            self.files[node].suffer(fate)

    def _deliver(self, source: Address, to: Address, signal: bytes) -> None:
        if to in self._sockets:
            self._sockets[to].receive(signal, source)
        elif to[1] in self._vehicles:
            self._vehicles[to[1]][2].receive(signal, source)
            self.poll(to[1])

    def _tick(self) -> None:
        self.timeline.after(_TICK_MS, self._tick)
        for robot in self.chassis:
            self.poll(robot)


class _Socket:
    """As much of a UDP socket as the drivers use."""

    def __init__(self, stand_ins: StandIns, context: NodeContext, address: Address) -> None:
        self.address = address
        self.blocking = True
        self.waited_s = 0.0  # it counts on the stand's clock only
        self._stand_ins = stand_ins
        self._context = context
        self._timeout_s = 0.0
        self._inbox: deque[tuple[bytes, Address]] = deque()

    def bind(self, address: Address) -> None: ...

    def setsockopt(self, *option: int) -> None: ...

    def setblocking(self, blocking: bool) -> None:
        self.blocking = blocking

    def settimeout(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s

    def sendto(self, signal: bytes, to: Address) -> None:
        stand_ins = self._stand_ins
        receiver = SimpleNamespace(key_for=lambda link, _: self._context.key_for(link, to[1]))
        if not (opened := unseal(signal, cast(NodeContext, receiver))):
            return  # the sender's plan lacks the other node
        touch = partial(stand_ins.failpoints.touch, self._context.me, cast(Port, type(opened[1]).__name__))
        stand_ins.partners[self._context.me] = to[1]
        touch()
        stand_ins.carry(self.address, to, signal, awaited=self.blocking or stand_ins.is_waiting(to))
        touch()

    def receive(self, signal: bytes, source: Address) -> None:
        if len(self._inbox) < _BUFFER_SIGNALS:
            self._inbox.append((signal, source))

    def recvfrom(self, size: int) -> tuple[bytes, Address]:
        if not self._inbox:
            self.waited_s += self._timeout_s and self._timeout_s + 1e-6
            raise BlockingIOError
        return self._inbox.popleft()

    def recv(self, size: int) -> bytes:
        return self.recvfrom(size)[0]


class _WatchedStand(TransferStand):
    """Records when a vehicle has agreed to a transfer."""

    def __init__(
        self,
        writer: Writer,
        context: NodeContext,
        docks: Mapping[NodeId, Address],
        open_socket: Callable[[], socket.socket],
        clock: Callable[[], float],
    ) -> None:
        super().__init__(context, docks, open_socket, clock)
        self._writer = writer

    def hold(self, task: str, robot: NodeId, *, loading: bool) -> bytes | None:
        if (hold := super().hold(task, robot, loading=loading)) is not None:
            self._writer.write(events.Agreed(task, robot, self._context.me))
        return hold


class _WatchedBelt(StandBelt):
    """The belt's file is only a list. This also puts the parcels on the stand, and takes them off."""

    def __init__(self, stand_ins: StandIns, me: NodeId, stand: TransferStand) -> None:
        super().__init__(stand, stand_ins.files[me])
        self._stand_ins = stand_ins
        self._me = me
        self._follow_the_list()

    def admit(self, label: Label, serial: int = 0) -> None:
        super().admit(label, serial)
        self._follow_the_list()

    def divert(self, task: str) -> None:
        if any(label.task == task for label in self.scan()):
            self._stand_ins.physics.divert(self._me, task, self._stand_ins.timeline.now)
        elif any(label.task == task for label in self.in_doubt()):
            self._stand_ins.writer.write(events.Settled(task))
        super().divert(task)

    def hand_over(self, task: str, robot: NodeId, token: str) -> bool:
        self._stand_ins.tokens[task, robot] = token
        return super().hand_over(task, robot, token)

    def call_off(self, task: str) -> None:
        self._stand_ins.writer.write(events.Settled(task))
        super().call_off(task)

    def result(self, task: str) -> Transfer:
        if (result := super().result(task)) in (Transfer.MOVED, Transfer.NOT_MOVED):
            self._stand_ins.writer.write(events.Settled(task))
        return result

    def _follow_the_list(self) -> None:
        physics = self._stand_ins.physics
        for label in self.scan():
            if physics.parcels.labels.get((self._me, label.task)) != label:
                physics.admit(label, self._stand_ins.timeline.now)


@dataclass(frozen=True, slots=True)
class _Lifting:
    lift: Lift
    label: Label | None  # for a pick: the parcel that the stand offers


class SimChassis:
    """The machine itself, which outlasts the robot's process. It carries out each lift once."""

    def __init__(self, stand_ins: StandIns, robot: NodeId) -> None:
        self.speed_m_s = stand_ins.physics.fleet_setup.speeds_m_s[robot]
        self.has_sensor = stand_ins.failpoints.has_load_sensor()
        self.lifting: _Lifting | None = None
        self._stand_ins = stand_ins
        self._physics, self._timeline = stand_ins.physics, stand_ins.timeline
        self._robot = robot
        self._done: set[str] = set()
        self._last_lift = ""

    def on_plan(self, context: NodeContext) -> None: ...

    def pursue(self, aim: Aim, now: float) -> Pose:
        physics, robot = self._physics, self._robot
        if isinstance(aim, Lift):
            self._last_lift = aim.id
            if aim.id not in self._done and not self.lifting and self._drive(aim.cell):
                self.lifting = _Lifting(aim, read_deck(self._stand_ins.files[robot]).label)
                self._timeline.after(ms_of(physics.fleet_setup.scenario.fleet.handling_s), self._end_lift)
            done = aim.id in self._done
        else:
            done = not self.lifting and self._drive(aim)
        state = physics.state(robot, self._timeline.now)
        loaded = (state.deck is not None) if self.has_sensor else None
        load_id = state.deck.task if state.deck and loaded and robot % 2 else ""  # only some name their loads
        return Pose(
            state.cell, done, state.halted, state.charge, state.docking, loaded, load_id, self._last_lift
        )

    def _drive(self, goal: Cell | None) -> bool:
        """Whether it stands there. With no goal, it stops."""
        physics, robot, now = self._physics, self._robot, self._timeline.now
        state = physics.state(robot, now)
        if goal is None and state.goal is None:
            return True
        physics.drive(robot, state.cell if goal is None else goal, now)
        return physics.state(robot, now).goal is None and physics.motion.stands_on(robot, now) == goal

    def _end_lift(self) -> None:
        """A lift that has failed is started again when it is next asked for."""
        stand_ins, physics, robot, now = self._stand_ins, self._physics, self._robot, self._timeline.now
        assert self.lifting
        lift, label, self.lifting = self.lifting.lift, self.lifting.label, None
        host = stand_ins.hosts[robot]
        if physics.motion.stands_on(robot, now) == lift.cell and not stand_ins.failpoints.lift_fails(robot):
            self._done.add(lift.id)
            if lift.action == "pick" and label:
                physics.end_pick(label, robot, stand_ins.tokens[label.task, robot], now)
            elif lift.action == "drop":
                physics.end_drop(robot, rejected=lift.station == "reject", now=now)
            if not host.paused:
                host.call(lambda *_: stand_ins.failpoints.touch(robot, "lift"))
        stand_ins.poll(robot)

"""One incarnation of a node, from its fork: emulated hardware is plugged into the code that a site deploys.

A node opens its disk and sockets, says hello, and waits until the world server lets it start. So a whole
fleet can be made ready first, and begin together at the run's second 0.
"""

import os
import socket
from bisect import bisect_left
from collections.abc import Callable
from contextlib import closing
from functools import cached_property, partial
from pathlib import Path
from random import Random, SystemRandom
from tempfile import TemporaryDirectory
from typing import NoReturn

from skerry.model.node_names import Kind, kind_of, name_of
from skerry.model.ports import Disk, Recorder
from skerry.runtime.assembly import Assembly
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry.runtime.drivers.udp_link import UdpLink
from skerry.runtime.eject_process import run_eject
from skerry.runtime.logs import log_as
from skerry.runtime.robot_process import run_robot
from skerry.runtime.slow_syncs import DiskOnThread, SyncThread
from skerry.site_plan import LabelledDisk
from skerry_testbed.history import NodeRecorder, events
from skerry_testbed.link_emulator.dispatched_radio import radio_of
from skerry_testbed.machine.run_context import RunContext, bind_tcp
from skerry_testbed.machine.true_clock import DriftingClock
from skerry_testbed.process import emulated_drivers as drivers
from skerry_testbed.process.emulated_drivers import ChassisNews, EmulatedDock, WorldClient
from skerry_testbed.process.fork_server import Spawn
from skerry_testbed.process.memory_sampler import learn_classes, sample_memory_regularly
from skerry_testbed.process.old_or_empty_disk import RollbackDisk
from skerry_testbed.world.emulated_hardware import (
    EmulatedChute,
    EmulatedConveyor,
    chassis_of,
    declare_hardware,
)
from skerry_testbed.world.hardware import Answer, StationCall, sensors_with_stands

_UPTIME_S = 1000.0
_BACKLOG = 1024
_ROBOTS_NICENESS = 5  # for kernels that don't share the processors out by session; see `fork_server_of`


def warm_up(run_context: RunContext) -> None:
    """For a fork server: it does once what every node would otherwise do for itself, in pages of its own."""
    with TemporaryDirectory(dir=run_context.folder) as folder, closing(SqliteDisk(Path(folder, "a"))) as disk:
        disk.commit(disk.load())
    learn_classes()


def run_node(run_context: RunContext, spawn: Spawn) -> NoReturn:
    incarnation = _Incarnation(run_context, spawn)
    if kind_of(spawn.node) is Kind.ROBOT:
        incarnation.as_robot()
    if kind_of(spawn.node) is Kind.INDUCT:
        incarnation.as_induct()
    incarnation.as_eject()


class _Incarnation:
    """Builds the drivers of one node, and runs it on them."""

    def __init__(self, run_context: RunContext, spawn: Spawn) -> None:
        self._run_context = run_context
        self._node = spawn.node
        self._node_index = run_context.fleet_setup.place[spawn.node]
        name = name_of(spawn.node)
        log_as(name, "WARNING")
        self._writer = run_context.writer(name)
        if self._node < Kind.EJECT:
            self._writer.create_files()
        folder, undo_folder = run_context.folder / "disks" / name, run_context.undo_logs / name
        holds_tasks = Kind.INDUCT <= self._node < Kind.EJECT
        self._disk = RollbackDisk(
            folder, self._writer.clock, spawn.disk, spawn.crashed_at, holds_tasks, undo_folder
        )
        self._syncs: SyncThread | None = None
        run_context.shared_memory.claiming[self._node_index] = False
        self._world_client = WorldClient(run_context, spawn.node, listens=True, ready=False)

        rate = run_context.fleet_setup.clocks[spawn.node].rate
        self._clock = DriftingClock(Random().uniform(0, _UPTIME_S), rate).now

    def as_robot(self) -> NoReturn:
        """Its syncs go before the logic of all robots. Linux lets only so many writes to the machine's one
        disk be under way, and a thread holds its turn while it waits for a processor (journal 2920)."""
        self._syncs = SyncThread()
        self._syncs.start()
        os.nice(_ROBOTS_NICENESS)  # of this thread alone
        radio = radio_of(self._run_context, self._node)
        recorder = drivers.RobotRecorder(self._writer, self._node, self._run_context.shared_memory.claiming)
        assembly = self._assemble(recorder, Random())
        world = self._world_client
        chassis = chassis_of(self._run_context.fleet_setup, self._node, world.tell)
        dock, news = EmulatedDock(world, alone=False), ChassisNews(world, chassis)
        file = self._transfer_file("deck")
        robot, vehicle = assembly.robot(radio, dock, chassis, file)
        self._await_start()
        run_robot(robot, vehicle, radio=radio, dock=dock, news=news, clock=self._clock)

    def as_induct(self) -> NoReturn:
        # Only the induct stations' fork server has loaded the web framework.
        from skerry.runtime.induct_process import InductProcess
        from skerry.runtime.server_thread import ServerThread
        from skerry_testbed.process.network_cable import UnpluggableServer, UnpluggableWire

        run_context, node = self._run_context, self._node
        listener = bind_tcp((run_context.machines.listen, run_context.http[node][1]))
        listener.listen(_BACKLOG)
        radio, world = radio_of(run_context, node), WorldClient(run_context, node, listens=False)
        dock = EmulatedDock(self._world_client, alone=True)
        unplugged, node_index = run_context.shared_memory.unplugged, self._node_index

        def plugged() -> bool:
            return not unplugged[node_index]

        assembly = self._assemble(drivers.InductRecorder(self._writer, node, world.tell), SystemRandom())
        induct = InductProcess(assembly, self._clock)
        server = ServerThread(name_of(node), listener, partial(UnpluggableServer, plugged=plugged))
        wire = UnpluggableWire(self._wire, plugged)
        file = self._transfer_file("belt")
        self._await_start()
        stand = sensors_with_stands(run_context.fleet_setup).get(node)
        conveyor = EmulatedConveyor(self._sensors(world), senses=not stand or stand.gate, diverts=not stand)
        induct.run(server, radio=radio, conveyor=conveyor, belt_file=file, dock=dock, wire=wire)

    def as_eject(self) -> NoReturn:
        full, node_index = self._run_context.shared_memory.chute_full, self._node_index
        world = WorldClient(self._run_context, self._node, listens=False)
        gate = EmulatedChute(self._sensors(world), lambda: full[node_index])
        dock = EmulatedDock(self._world_client, alone=True)
        assembly = self._assemble(NodeRecorder(self._writer, self._node), SystemRandom())
        radio = radio_of(self._run_context, self._node) if assembly.has_a_radio else None
        self._await_start()
        eject = assembly.eject(dock, self._wire, gate, radio)
        run_eject(eject, dock=dock, wire=self._wire, radio=radio, clock=self._clock)

    def _sensors(self, world: WorldClient) -> Callable[[StationCall], Answer]:
        changes = self._run_context.shared_memory.parcel_changes
        return drivers.SensorReadings(world.ask, changes[self._node_index : self._node_index + 1]).ask

    def _transfer_file(self, name: str) -> LabelledDisk:
        """It is always kept, whatever a fault does to the node's own disk."""
        file = self._as_used(SqliteDisk(self._disk.home.parent / f"{name}.sqlite"))
        return LabelledDisk(file, self._run_context.plan.site, self._node, name)

    def _as_used(self, disk: Disk) -> Disk:
        return DiskOnThread(disk, self._syncs) if self._syncs else disk

    def _await_start(self) -> None:
        self._world_client.say_hello()
        self._world_client.wait()
        self._writer.write(events.Incarnation(self._node))
        mine = self._run_context.mine
        sample_memory_regularly(
            self._node, self._writer, self._disk.home, bisect_left(mine, self._node), len(mine)
        )
        # A station's socket outlives a crash, to keep its port. What came while it was down is dropped.
        while self._node in self._run_context.wire_fds and self._wire.drain():
            pass

    @cached_property
    def _wire(self) -> UdpLink:
        return UdpLink(socket.socket(fileno=self._run_context.wire_fds[self._node]), self._run_context.wire)

    def _assemble(self, recorder: Recorder, random: Random) -> Assembly:
        fleet_setup, shared_memory = self._run_context.fleet_setup, self._run_context.shared_memory
        true_clock, error = self._writer.clock, fleet_setup.clocks[self._node]
        start_unix, jump_s = shared_memory.start_unix, shared_memory.jump_s  # both are set as the run goes

        def wall() -> float:
            return float(start_unix[0] + error.skew_s + error.rate * true_clock() + jump_s[self._node_index])

        site, plan, disk = self._run_context.site, self._run_context.plan, self._as_used(self._disk)
        assembly = Assembly(self._node, site.computer(self._node, plan, disk, random, wall, recorder))
        declare_hardware(assembly.context, fleet_setup.scenario)
        return assembly

"""The world server: one machine's copy of the physics, behind its nodes' vehicle, dock, belt and chute.

Whatever is decided here goes through `_publish`, and whatever any machine decided through `_learn`, so a lone
machine and one of many differ only in whether there is a `ClusterMembership` to tell. A fact is on its way to
other machines before the node that caused it has its answer. `floor_machine` has the two kinds for runs
in which one machine decides everything.
"""

import math
import select
import signal
import socket
import time

from msgspec.structs import replace

from skerry.model.errors import RunFailed
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.transfer.interlock import MARK
from skerry_testbed.cluster import event_log
from skerry_testbed.cluster.event_log import Entry, Mark, ShutdownStep, pack, unpack
from skerry_testbed.cluster.fault_ownership import FaultOwnership, own_serial
from skerry_testbed.cluster.membership import ClusterMembership
from skerry_testbed.history import events
from skerry_testbed.link_emulator import connectivity
from skerry_testbed.machine.child_process import IpcStream, await_data, exit_reason
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.process import world_rpc
from skerry_testbed.process.fault_injector import FaultInjector
from skerry_testbed.process.fork_server import ChildStopped, Signal, Spawn, fork_server_of
from skerry_testbed.process.world_rpc_server import RpcServer
from skerry_testbed.world.hardware import Hardware, Pursue
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import (
    Admitted,
    ChuteChanged,
    Fact,
    FaultChange,
    ParcelFact,
    Unloaded,
)
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import TICK_S, Links
from skerry_testbed.world.scenario_site import note_of_signing
from skerry_testbed.world.solid_physics import physics_of
from skerry_testbed.world.world_recorder import WorldRecorder

_BOOT_S = 300.0
_FLEET_STATUS_S = 0.5
_REPORT_GRID_S = 0.01  # vehicles' reports are sent together, up to this late and never early
_RESTART_S = 5.0
_WAKE_MARGIN_S = 0.1
_CLIENT_EVENTS = (events.Submit, events.Ack, events.Refuse, events.OutcomeRead)
_FOR_COORDINATOR = (*_CLIENT_EVENTS, Admitted, FaultChange, ShutdownStep)


def station_of(fact: ParcelFact) -> NodeId:
    """The one whose sensors can tell of it."""
    return fact.at if isinstance(fact, Unloaded) else fact.label.induct


class WorldServer:
    """Runs the physics for this machine's nodes, applies faults to them, and records what happens."""

    def __init__(
        self,
        run_context: RunContext,
        load: Load,
        coordinator: socket.socket,
        fork_servers: dict[str, socket.socket],
        link_processes: list[socket.socket],
    ) -> None:
        """`fork_servers` go by the names that `fork_server_of` gives."""
        machines = run_context.machines
        self._run_context = run_context
        self._shared_memory = run_context.shared_memory
        self._mine = frozenset(run_context.mine)
        self._now = run_context.shared_memory.true_clock()
        self._coordinator = IpcStream[world_rpc.ToWorldServer](coordinator, world_rpc.ToWorldServer)
        self._fork_servers = {
            name: IpcStream[ChildStopped](sock, ChildStopped) for name, sock in fork_servers.items()
        }
        self._physics = self._new_physics()
        self._hardware = Hardware(self._physics)
        self._links = Links(run_context.fleet_setup, self._physics)
        self._fault_ownership = FaultOwnership(self._physics, load, self._claims, machines)
        self._rpc = RpcServer(run_context.world_server_address, self._serve, self._on_hello)
        self._poll = select.poll()
        self._replaying = False
        self._affected: set[NodeId] = set()
        self._tick_s = self._fleet_status_s = 0.0

        self._membership = ClusterMembership(run_context, self._pass_docked) if machines.count > 1 else None
        if self._membership:
            self._membership.find_run(self._wait_for)
        self._fault_injector = FaultInjector(
            run_context.mine, self._physics.active_faults, self._to_fork_server, self._publish
        )
        writer = run_context.writer(event_log.EXPORT_NAME)
        self._exporter = event_log.EventLogExporter(writer)
        recorder = WorldRecorder(run_context.fleet_setup, writer)
        recorder.start(
            run_context.strategy.name, "up" if run_context.endless else "run", run_context.site.induct_config
        )
        recorder.hardware(self._hardware)
        writer.write(note_of_signing(run_context.plan.plan, 0.0))
        stream = f"-{self._membership.replicator.stream:08x}" if self._membership else ""
        self._connectivity = connectivity.ConnectivityMonitor(
            run_context, self._links, self._physics, connectivity.NAME + stream, link_processes
        )
        self._writer = self._connectivity.writer

    def serve(self) -> None:
        """Until the coordinator goes."""
        self._boot()
        self._begin()
        replicator = self._membership.replicator if self._membership else None
        sources = (self._rpc, self._coordinator, *self._fork_servers.values(), replicator)
        for source in filter(None, sources):
            self._poll.register(source.fileno(), select.POLLIN)
        while True:
            ready = {fd for fd, _ in self._poll.poll(max(0.0, 1000 * (self._due_s - self._now())))}
            if self._membership:
                has_news = self._membership.replicator.fileno() in ready
                self._meet_other_machines(self._membership, has_news=has_news)
            self._serve_calls(ready)
            for fork_server in self._fork_servers.values():
                for stopped in fork_server.drain() if fork_server.fileno() in ready else ():
                    self._on_stopped(stopped)
            try:
                for request in self._coordinator.drain() if self._coordinator.fileno() in ready else ():
                    self._on_request(request)
            except EOFError:
                break
            self._do_what_is_due()
        for fork_server in self._fork_servers.values():
            fork_server.close()
        if self._membership:
            self._membership.leave()
        self._connectivity.finish()

    @property
    def _due_s(self) -> float:
        reports_s = math.ceil(min(self._physics.next_s, self._tick_s) / _REPORT_GRID_S) * _REPORT_GRID_S
        heartbeat_s = self._membership.heartbeat_due_s if self._membership else math.inf
        return min(self._tick_s, reports_s, self._fault_ownership.next_s, heartbeat_s)

    # Starting.

    def _new_physics(self) -> Physics:
        return physics_of(self._run_context.fleet_setup, self._decided, self._mine)

    def _boot(self) -> None:
        deadline = time.monotonic() + _BOOT_S
        while self._rpc.waiting < len(self._mine):
            if time.monotonic() > deadline:
                raise RunFailed(f"only {self._rpc.waiting} of {len(self._mine)} nodes have started")
            self._wait_for(f"{len(self._mine) - self._rpc.waiting} nodes to start")
            if self._membership:
                self._membership.idle()
            await_data(self._rpc.fileno(), 0.02)
            self._rpc.serve_ready()

    def _wait_for(self, what: str) -> None:
        self._coordinator.send(world_rpc.Waiting(what))
        for fork_server in self._fork_servers.values():
            fork_server.flush()
            for stopped in fork_server.drain():
                if stopped.exit_code is not None:
                    raise self._failure(stopped)

    def _begin(self) -> None:
        membership, mine = self._membership, self._run_context.mine
        if membership:
            self._replaying = True
            for entry in membership.join(self._wait_for):
                self._learn(entry)
            self._replaying = False
        else:
            self._shared_memory.origin[0], self._shared_memory.start_unix[0] = time.monotonic(), time.time()
        if membership and membership.lost_at is not None:
            crash = FaultChange(membership.lost_at, own_serial(), "crash", tuple(mine), disk=membership.disk)
            self._outage(crash)
            for node in mine:
                self._publish(events.Down(node, "crash", membership.disk, t=membership.lost_at))
                if self._physics.active_faults.running(node):
                    self._publish(events.Up(node, t=self._now()))
        self._fault_injector.align(mine, self._now())
        self._shared_memory.serving[0] = True
        for node in self._run_context.mine:
            self._on_hello(node)

    def _on_hello(self, node: NodeId) -> None:
        may_start = self._shared_memory.serving[0] and self._fault_injector.runs(node)
        if may_start and self._rpc.release(node):
            self._greet(node)

    def _greet(self, node: NodeId) -> None:
        if kind_of(node) is Kind.ROBOT:
            now = self._now()
            self._tell(node, self._hardware.report(node, self._physics.state(node, now), now))

    # What happens.

    def _decided(self, fact: Fact) -> None:
        if isinstance(fact, ChuteChanged):
            self._shared_memory.chute_full[self._run_context.fleet_setup.place[fact.eject]] = fact.full
            self._tell(fact.eject, b"")  # an empty dock message, so that the station steps
        # A replay makes the physics decide again what the event log already holds.
        if not self._replaying:
            self._links.apply(fact)
            self._record(fact)
            if self._membership:
                self._membership.publish(fact)

    def _publish(self, entry: Entry) -> None:
        if self._membership:
            self._membership.publish(entry)
        self._learn(entry)

    def _learn(self, entry: Entry) -> None:
        self._record(entry)
        if not isinstance(entry, events.Event | Mark):
            self._apply(entry)

    def _record(self, entry: Entry) -> None:
        self._exporter.write(entry)
        if isinstance(entry, ParcelFact):  # see `SensorReadings`
            self._shared_memory.parcel_changes[self._run_context.fleet_setup.place[station_of(entry)]] += 1
        if isinstance(entry, _FOR_COORDINATOR) or (self._hardware.stands and isinstance(entry, ParcelFact)):
            self._coordinator.queue(world_rpc.Logged(pack(entry)))

    def _apply(self, fact: Fact) -> None:
        self._links.apply(fact)
        self._physics.apply(fact)
        if isinstance(fact, FaultChange):
            self._affected.update(self._mine.intersection(fact.nodes))
            self._tick_s = 0.0

    def _outage(self, change: FaultChange) -> None:
        """This whole machine was down from `change.t` until now. Its robots stopped where they were."""
        self._publish(change)
        self._publish(replace(change, t=self._now(), on=False))

    def _do_what_is_due(self) -> None:
        now = self._now()
        if now >= min(self._tick_s, self._fault_ownership.next_s):
            for change in self._fault_ownership.due(now, first=not self._rank):
                self._publish(change)
        if self._affected:
            self._enforce(now)
        self._report(now)
        if now >= self._tick_s:
            self._tick_s = now - now % TICK_S + TICK_S
            self._tick(now)
            self._coordinator.flush()
            for fork_server in self._fork_servers.values():
                fork_server.flush()
        if now >= self._fleet_status_s:
            self._fleet_status_s = now + _FLEET_STATUS_S
            running = len(self._run_context.fleet_setup.nodes) - len(self._physics.active_faults.down)
            quiet = self._fault_ownership.over and not self._physics.carriers()
            groups = self._shared_memory.groups[0] or (
                self._membership.replicator.groups() if self._membership else 0
            )
            self._coordinator.send(world_rpc.FleetStatus(running, groups, quiet))
        if self._membership:
            self._membership.push_urgent()

    def _tick(self, now: float) -> None:
        self._connectivity.tick(now, self._rank)

    def _report(self, now: float) -> None:
        for robot, report in self._hardware.reports(now):
            self._tell(robot, report)

    def _enforce(self, now: float) -> None:
        affected, self._affected = sorted(self._affected), set()
        self._fault_injector.align(affected, now)
        for node in affected:
            node_index = self._run_context.fleet_setup.place[node]
            self._shared_memory.unplugged[node_index] = not self._physics.active_faults.wired(node)
            self._shared_memory.jump_s[node_index] = self._physics.active_faults.jump_s(node)
            self._on_hello(node)

    def _meet_other_machines(self, membership: ClusterMembership, *, has_news: bool) -> None:
        if (since := membership.paused_since()) is not None:
            for node in self._fault_injector.running():
                self._publish(events.Down(node, "pause", t=since))
                # The nodes woke when we did, and some of them will have had a processor first.
                self._publish(events.Up(node, t=self._now() - _WAKE_MARGIN_S))
            self._outage(FaultChange(since, own_serial(), "pause", tuple(self._run_context.mine)))
        for entry in membership.news() if has_news else ():
            self._learn(entry)
        if (now := self._now()) >= membership.heartbeat_due_s:
            for change in membership.absences(now):
                self._apply(change)
                if change.nodes:
                    self._writer.write(events.Apart(change.nodes, change.on))
            if (error_s := membership.heartbeat(now, self._shared_memory.groups[0])) is not None:
                self._writer.write(events.Clock(0.0, error_s))
        membership.replicator.pass_on_docked()

    # Calls from nodes, fork servers and the coordinator.

    def _serve_calls(self, ready: set[int]) -> None:
        if self._rpc.fileno() in ready:
            self._rpc.serve_ready()

    def _serve(self, node: NodeId, call: world_rpc.Call) -> object:
        physics, now = self._physics, self._now()
        answer: object = None
        match call:
            case world_rpc.DockSend(to=to):
                # As on a site, the interlock's signals reach a vehicle wherever it is.
                reaches = call.message.startswith(MARK) or physics.docked(min(node, to), max(node, to), now)
                if reaches and physics.active_faults.running(to):
                    self._send_docked(to, call.message)
            case Pursue():
                self._hardware.pursue(node, call.aim, now, call.order)
            case world_rpc.NameTask():
                if self._membership:
                    self._membership.publish(events.TaskKey(node, call.task_key, call.task, t=call.t))
            case _ if not isinstance(call, world_rpc.Connect):
                answer = self._hardware.serve(node, call, now)
        if self._membership and answer is not None:
            self._membership.push_urgent()
        return answer

    def _send_docked(self, to: NodeId, message: bytes) -> None:
        if self._membership and to not in self._mine:
            self._membership.replicator.dock(to, message)
        else:
            self._pass_docked(to, message)

    def _pass_docked(self, to: NodeId, message: bytes) -> None:
        # A robot must learn what its vehicle did before any dock message about that can arrive.
        self._report(self._now())
        if self._physics.active_faults.running(to):
            self._tell(to, message)

    def _tell(self, node: NodeId, message: object) -> None:
        self._rpc.tell(node, message)

    @property
    def _rank(self) -> int:
        return self._membership.rank if self._membership else 0

    def _claims(self, robot: NodeId) -> bool:
        if self._membership and robot not in self._mine:
            return self._membership.replicator.claims(robot)
        return bool(self._shared_memory.claiming[robot])

    def _to_fork_server(self, order: Spawn | Signal) -> None:
        self._fork_servers[fork_server_of(order.node)].send(order)

    def _on_stopped(self, stopped: ChildStopped) -> None:
        self._rpc.serve_remaining(stopped.node)
        now = self._now()
        if self._fault_injector.on_stopped(stopped, now):
            self._on_hello(stopped.node)
        elif self._run_context.endless and stopped.exit_code in (-signal.SIGKILL, -signal.SIGTERM):
            # Somebody is trying out the fleet with `kill`. Do as a site's supervisor would.
            self._publish(FaultChange(now, own_serial(), "crash", (stopped.node,), until_s=now + _RESTART_S))
        else:
            raise self._failure(stopped)

    def _failure(self, stopped: ChildStopped) -> RunFailed:
        return RunFailed(exit_reason(name_of(stopped.node), self._run_context.logs, stopped.exit_code or 0))

    def _on_request(self, request: world_rpc.ToWorldServer) -> None:
        now = self._now()
        if isinstance(request, world_rpc.Logged):
            for entry, _ in unpack(request.entry):
                self._publish(entry)
            return
        change: FaultChange | None
        if isinstance(request, world_rpc.InjectFault):
            change = self._fault_ownership.ask(request.fault, request.nodes, now)
        else:
            changes = (one for one in self._fault_ownership.in_force() if one.serial == request.serial)
            change = next((replace(change, t=now, on=False) for change in changes), None)
        if change:
            self._publish(change)
            self._enforce(now)
        self._coordinator.send(world_rpc.FaultApplied(change))

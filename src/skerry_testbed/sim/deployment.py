"""A simulated site whose nodes are installed as real ones are: from a signed plan, at an address, on a disk.

A plain simulation has none of this, since its nodes never change. Here the world still holds every node that
will ever exist, and each node's plan says which of them it knows. A node that restarts for a new plan, or
refuses to run, is a crash to the rest of the simulation.
"""

from collections import Counter
from collections.abc import Callable, Hashable
from copy import copy
from dataclasses import dataclass, replace
from functools import partial
from itertools import takewhile

from skerry import site_plan
from skerry.model.errors import MustStop
from skerry.model.floor import Floor
from skerry.model.node_names import NOBODY, Kind, NodeId, kind_of, name_of
from skerry.model.ports import Datagram, Node
from skerry.site_plan import PlanChanged, SignedPlan, transfer
from skerry_testbed.history import events
from skerry_testbed.sim.failpoints import PowerCut
from skerry_testbed.sim.fleet import Parts
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.ports import SimLink
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.scenario import FaultSpec

_REBUILD_S = 0.05

OnRefusal = Callable[[NodeId, MustStop], float | None]


@dataclass(slots=True)
class Machine:
    """What an operator has set up for a node. It takes effect at the node's next start."""

    plan_file: SignedPlan
    address: str


@dataclass(slots=True, eq=False)
class _Process:
    node: NodeId
    address: str
    signed: SignedPlan


class Deployment:
    """`on_refusal` is told when a node stops itself, and says how long it stays off; None for ever.

    All nodes share one key, which is faster than the keys that a plan would give them.
    """

    def __init__(
        self, simulation: Simulation, machines: dict[NodeId, Machine], on_refusal: OnRefusal
    ) -> None:
        self.machines = machines
        self.counts: Counter[str] = Counter()
        self.key_follows_plan = False
        """Whether that one key changes whenever a plan changes the radio's."""
        self._simulation = simulation
        self._on_refusal = on_refusal
        self._processes: dict[NodeId, _Process] = {}
        self._handed_on: dict[NodeId, SignedPlan] = {}  # from one incarnation to the next of a process
        self._old_copies: dict[NodeId, tuple[_Process, Host]] = {}
        self._floors: dict[Hashable, Floor] = {}
        simulation.fleet.install = self._install
        for node, host in simulation.hosts.items():
            host.on_exit = partial(self._exited, node)

    def plan_of(self, node: NodeId) -> SignedPlan | None:
        running = self._simulation.hosts[node].node is not None
        return self._processes[node].signed if running else None

    def has_old_copy(self, node: NodeId) -> bool:
        return node in self._old_copies and self._old_copies[node][1].node is not None

    def push(self, station: NodeId, signed: SignedPlan) -> None:
        """What `skerry plan apply` sends to a station over the wire."""
        fetches = (transfer.FetchPiece(signed.digest, n) for n in range(len(signed.data)))
        pieces = (transfer.piece_of(signed, fetch) for fetch in fetches)
        for message in (transfer.stamp_of(signed, NOBODY, is_reply=True), *takewhile(bool, pieces)):
            assert message is not None
            self.ask(station, transfer.encode(message), lambda _: None)

    def ask(self, station: NodeId, message: bytes, reply: Callable[[bytes], None]) -> None:
        """One datagram of an operator's command, over the wire."""
        datagram = Datagram(message)
        datagram.reply = reply
        self._simulation.hosts[station].call(partial(_on_wire, datagram))

    def leave_running(self, node: NodeId) -> None:
        """The node's process lives on as an old copy, with its links but without its hardware.

        The caller then crashes the node, and the next start is the new copy.
        """
        host = self._simulation.fleet.split_off(node)
        host.on_exit = partial(self._old_copy_exited, node)
        self._old_copies[node] = self._processes[node], host
        self._record_old_copy(node, running=True)

    def switch_off_old_copy(self, node: NodeId) -> None:
        if node in self._old_copies:
            self._old_copies.pop(node)[1].crash()
            self._simulation.hosts[node].twin = None
            self._record_old_copy(node, running=False)

    def _record_old_copy(self, node: NodeId, *, running: bool) -> None:
        self._simulation.writer.write(events.Note(node, "old_copy", {"running": running}))

    def _install(self, parts: Parts) -> Parts:
        me, machine = parts.context.me, self.machines[parts.context.me]
        given = self._handed_on.pop(me, machine.plan_file)
        disk = site_plan.LabelledDisk(parts.disk, given.site, me)
        signed = site_plan.choose_plan(me, disk, given)
        plan = signed.plan
        if plan.nodes[me].dock != machine.address:
            raise MustStop(f"can't listen on {plan.nodes[me].dock}")
        process = self._processes[me] = _Process(me, machine.address, signed)
        parts = replace(
            parts,
            disk=disk,
            dock=replace(parts.dock, carry=partial(self._send, parts.dock, process)),
            wire=replace(parts.wire, carry=partial(self._send, parts.wire, process)),
            induct_config=copy(parts.induct_config),
            eject_config=copy(parts.eject_config),
        )

        def adopt(fetched: SignedPlan) -> None:
            site_plan.keep_successor(me, disk, process.signed, fetched)
            process.signed = fetched
            self._configure(parts, fetched)
            self.counts[f"adopted a plan in place: {kind_of(me).name.lower()}"] += 1

        exchange = site_plan.PlanExchange(me, signed, parts.context.recorder, parts.context.random, adopt)
        if kind_of(me) is Kind.INDUCT:
            exchange.use_acceptor(site_plan.PlanAcceptor(me, disk, parts.wire, parts.context.random))
        if parts.radio:
            exchange.use_radio(parts.radio)
        parts.context.plan_port = exchange
        self._configure(parts, signed)
        return parts

    def _configure(self, parts: Parts, signed: SignedPlan) -> None:
        plan, context = signed.plan, parts.context
        if (key := plan.floor_key()) not in self._floors:
            self._floors[key] = plan.floor()
        context.floor, context.robots = self._floors[key], plan.existing(Kind.ROBOT).keys()
        if self.key_follows_plan:
            context.site_key = plan.radio_key_id
        parts.induct_config.hosts = parts.eject_config.hosts = plan.hosts()
        ejects = [name_of(eject) for eject in context.floor.eject_ids]
        self._simulation.writer.write(events.Note(context.me, "plan_held", {"ejects": ejects}))

    def _send(self, link: SimLink, sender: _Process, _: NodeId, to: NodeId, message: bytes) -> None:
        plan = sender.signed.plan
        if plan.has(to):
            self._carry(link, sender, to, plan.nodes[to].dock, message)

    def _carry(self, link: SimLink, sender: _Process, to: NodeId, address: str, message: bytes) -> None:
        """To each copy of the node that listens at this address. A dock link needs no addresses."""

        def hears(process: _Process) -> bool:
            return link.port == "dock" or process.address == address

        if (process := self._processes.get(to)) and hears(process):
            link.carry(sender.node, to, self._datagram(link, sender, process, message))
        if to in self._old_copies and hears((old := self._old_copies[to])[0]):
            physics, ends = self._simulation.physics, (sender.node, to)
            datagram = self._datagram(link, sender, old[0], message)
            if link.port == "wire" and all(map(physics.active_faults.wired, ends)):
                self._simulation.timeline.after(1, partial(old[1].call, partial(_on_wire, datagram)))
            elif link.port == "dock" and physics.docked(min(ends), max(ends), self._simulation.timeline.now):
                self._simulation.timeline.after(1, partial(old[1].call, partial(_on_dock, datagram)))

    def _datagram(self, link: SimLink, sender: _Process, receiver: _Process, message: bytes) -> Datagram:
        datagram = Datagram(message)
        datagram.reply = partial(self._carry, link, receiver, sender.node, sender.address)
        return datagram

    def _exited(self, node: NodeId, error: Exception) -> PowerCut | None:
        if isinstance(error, PlanChanged):
            self._handed_on[node] = error.plan
            self.counts[f"restarted for a new plan: {kind_of(node).name.lower()}"] += 1
            return PowerCut(FaultSpec(kind="crash", for_s=_REBUILD_S))
        if isinstance(error, MustStop):
            return PowerCut(FaultSpec(kind="crash", for_s=self._on_refusal(node, error)))
        return None

    def _old_copy_exited(self, node: NodeId, error: Exception) -> PowerCut | None:
        """One that restarts for a new plan finds that the plan's address is not its own."""
        if not isinstance(error, PlanChanged | MustStop):
            return None
        self.counts[f"old copy stopped by {'a peer' if 'second copy' in str(error) else 'a new plan'}"] += 1
        self._record_old_copy(node, running=False)
        return PowerCut(FaultSpec(kind="crash"))


def _on_wire(datagram: Datagram, node: Node, now: float) -> None:
    node.on_wire(datagram, now)


def _on_dock(datagram: Datagram, node: Node, now: float) -> None:
    node.on_dock(datagram, now)

"""How a simulated site's nodes are installed: each with a plan file, at an address.

The world holds every node that will ever exist, and each node's plan says which of them it knows. All have
the scenario's own plan, unless an operator sets up their `machines` before the start. A node that restarts
for a new plan, or refuses to run, is a crash to the rest of the simulation.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import takewhile

from skerry.model.errors import MustStop
from skerry.model.node_names import NOBODY, Kind, NodeId, kind_of, name_of
from skerry.model.ports import Datagram, Node
from skerry.runtime.assembly import Assembly
from skerry.site_plan import PlanChanged, SignedPlan, transfer
from skerry.transfer.interlock import MARK
from skerry_testbed.history import Writer, events
from skerry_testbed.sim.failpoints import PowerCut
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.ports import SimLink
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.scenario import FaultSpec
from skerry_testbed.world.scenario_site import ScenarioSite, note_of_signing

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
    assembly: Assembly


class Deployment:
    def __init__(
        self,
        site: ScenarioSite,
        physics: Physics,
        hosts: dict[NodeId, Host],
        timeline: Timeline,
        writer: Writer,
    ) -> None:
        self.site = site
        self.machines: dict[NodeId, Machine] = {}
        self.on_refusal: OnRefusal | None = None
        """An operator's. It is told when a node stops itself, and says how long that stays off; None for
        ever. Where there is no operator, such a stop fails the run."""
        self.counts: Counter[str] = Counter()
        self._physics = physics
        self._hosts = hosts
        self._timeline = timeline
        self._writer = writer
        self._processes: dict[NodeId, _Process] = {}
        self._handed_on: dict[NodeId, SignedPlan] = {}  # from one incarnation to the next of a process
        self._old_copies: dict[NodeId, tuple[_Process, Host]] = {}
        for node, host in hosts.items():
            host.on_exit = partial(self._exited, node)

    def start(self) -> None:
        if not self.machines:
            signed = self.site.plan
            self.machines = {node: Machine(signed, member.dock) for node, member in signed.plan.nodes.items()}
            self._writer.write(note_of_signing(signed.plan))

    def plan_file(self, node: NodeId) -> SignedPlan:
        """For the incarnation that starts now."""
        return self._handed_on.pop(node, self.machines[node].plan_file)

    def connect(self, assembly: Assembly, dock: SimLink, wire: SimLink) -> tuple[SimLink, SimLink]:
        """The node's links, on which it can reach only the addresses in its plan."""
        me = assembly.context.me
        if (address := assembly.signed.plan.nodes[me].dock) != self.machines[me].address:
            raise MustStop(f"can't listen on {address}")
        process = self._processes[me] = _Process(me, address, assembly)
        if self.on_refusal:
            self._record_plan(assembly)
        assembly.on_plan.append(partial(self._adopted, assembly))
        return (
            replace(dock, carry=partial(self._send, dock, process)),
            replace(wire, carry=partial(self._send, wire, process)),
        )

    def plan_of(self, node: NodeId) -> SignedPlan | None:
        running = self._hosts[node].node is not None
        return self._processes[node].assembly.signed if running else None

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
        self._hosts[station].call(partial(_on_wire, datagram))

    def leave_running(self, node: NodeId, host: Host) -> None:
        """The node's process lives on as an old copy, on the host that `SimFleet.split_off` has given.

        The caller then crashes the node, and the next start is the new copy.
        """
        host.on_exit = partial(self._old_copy_exited, node)
        self._old_copies[node] = self._processes[node], host
        self._record_old_copy(node, running=True)

    def switch_off_old_copy(self, node: NodeId) -> None:
        if node in self._old_copies:
            self._old_copies.pop(node)[1].crash()
            self._hosts[node].twin = None
            self._record_old_copy(node, running=False)

    def _record_old_copy(self, node: NodeId, *, running: bool) -> None:
        self._writer.write(events.Note(node, "old_copy", {"running": running}))

    def _adopted(self, assembly: Assembly) -> None:
        self._record_plan(assembly)
        self.counts[f"adopted a plan in place: {kind_of(assembly.context.me).name.lower()}"] += 1

    def _record_plan(self, assembly: Assembly) -> None:
        ejects = [name_of(eject) for eject in assembly.context.floor.eject_ids]
        fields = {"ejects": ejects, "version": assembly.signed.plan.version}
        self._writer.write(events.Note(assembly.context.me, "plan_held", fields))

    def _send(self, link: SimLink, sender: _Process, _: NodeId, to: NodeId, message: bytes) -> None:
        plan = sender.assembly.signed.plan
        if plan.has(to):
            self._carry(link, sender, to, plan.nodes[to].dock, message)

    def _carry(self, link: SimLink, sender: _Process, to: NodeId, address: str, message: bytes) -> None:
        """To each copy of the node that listens at this address. A dock link needs no addresses."""

        def hears(process: _Process) -> bool:
            return link.port == "dock" or process.address == address

        if (process := self._processes.get(to)) and hears(process):
            link.carry(sender.node, to, self._datagram(link, sender, process, message))
        if kind_of(to) is Kind.ROBOT and message.startswith(MARK):  # an old copy has no vehicle here
            return
        if to in self._old_copies and hears((old := self._old_copies[to])[0]):
            physics, ends = self._physics, (sender.node, to)
            datagram = self._datagram(link, sender, old[0], message)
            if link.port == "wire" and all(map(physics.active_faults.wired, ends)):
                self._timeline.after(1, partial(old[1].call, partial(_on_wire, datagram)))
            elif link.port == "dock" and physics.docked(min(ends), max(ends), self._timeline.now):
                self._timeline.after(1, partial(old[1].call, partial(_on_dock, datagram)))

    def _datagram(self, link: SimLink, sender: _Process, receiver: _Process, message: bytes) -> Datagram:
        datagram = Datagram(message)
        datagram.reply = partial(self._carry, link, receiver, sender.node, sender.address)
        return datagram

    def _exited(self, node: NodeId, error: Exception) -> PowerCut | None:
        if isinstance(error, PlanChanged):
            self._handed_on[node] = error.plan
            self.counts[f"restarted for a new plan: {kind_of(node).name.lower()}"] += 1
            return PowerCut(FaultSpec(kind="crash", for_s=_REBUILD_S))
        if isinstance(error, MustStop) and self.on_refusal:
            return PowerCut(FaultSpec(kind="crash", for_s=self.on_refusal(node, error)))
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

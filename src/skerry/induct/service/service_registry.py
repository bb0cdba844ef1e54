"""Spreads each node's *service state* (in service, drained, retired or written off) to every induct station.

Each station passes changes to its neighbours in the ring of `ledger/placement.py`, until they echo them. A
neighbour that has restarted is told everything again, one batch for each echo, and is not in step until it
has echoed the last. A site whose operators have set no state sends nothing.
The ring closes over stations that are retired or don't echo, so no run of them cuts it. And since a
station that starts may have no living neighbour, every other station tells it all that it knows.

This only spreads the news. A robot's drain is saved by `robot_drains`, and a station's own in its ledger.
A pause is the service state of a place (`skerry.fleet_orders`), and is saved and spread like a robot's.
"""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from math import inf

from msgspec import DecodeError, msgpack

from skerry.ledger.placement import Placement
from skerry.model.cell import Cell
from skerry.model.ledger_rows import FIRST_PLACE, NO_SPOT, ServiceMode, ServiceState, Subject
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Disk, DiskError, NodeContext
from skerry.net.wire.messages import SERVICE_STATES_A_MESSAGE, ServiceStates, Wire

_PREFIX = "notice/"
_RETRY_S = 1.0
_RETELL_S = 0.1
_RING_REACH = 5


class ServiceRegistry:
    """Keeps the latest service state of each node on the disk, and tells the neighbours."""

    def __init__(
        self, context: NodeContext, wire: Wire, disk: Disk, stored: Mapping[str, bytes], placement: Placement
    ) -> None:
        self._me = context.me
        self._wire = wire
        self._disk = disk
        self._recorder = context.recorder
        self._service_states: dict[NodeId, ServiceState] = {}
        self._owed: dict[NodeId, set[NodeId]] = {}  # by neighbour, and by other station until it has echoed
        self._told_at: dict[NodeId, float] = {}  # when each was first told something since it last spoke up
        self._last_told_at: dict[NodeId, float] = {}
        self._silent: set[NodeId] = set()  # those for which that was a retry ago
        self._incarnations: dict[NodeId, int] = {}
        self._unwritten: set[NodeId] = set()
        self._due = inf
        self.retired: set[NodeId] = set()
        self.written_off: set[NodeId] = set()  # some of the retired
        self.chutes: set[NodeId] = set()  # the eject stations that have a state
        self.revision = 0
        self.changed: dict[Subject, None] = {}
        """The robots and places with new states. Whoever follows them empties this."""
        self.on_plan(placement, context.me)
        for key, value in stored.items():
            if key.startswith(_PREFIX):
                with suppress(DecodeError):  # the neighbours will tell it again
                    self.learn(msgpack.decode(value, type=ServiceState))
        self._unwritten.clear()

    def __len__(self) -> int:
        return len(self._service_states)

    @property
    def written(self) -> bool:
        return not self._unwritten

    def on_plan(self, placement: Placement, me: NodeId) -> None:
        self._ring = placement.ring_from(me)[1:]
        self._choose_neighbours()

    def echoes(self) -> dict[NodeId, bool]:
        """Whether each neighbour in service has shown, since it last started, that it has all retirements."""
        return {n: self.retired.isdisjoint(owed) for n, owed in self._owed.items()}

    def states(self) -> Iterable[ServiceState]:
        return self._service_states.values()

    def is_in_step(self, station: NodeId) -> bool:
        """Whether it has echoed, since it last started, all that this station has to tell it."""
        return not self._owed.get(station)

    def about(self, node: NodeId) -> ServiceState:
        return self._service_states.get(node) or ServiceState(node)

    def post(self, node: NodeId, service: ServiceMode, spot: Cell = NO_SPOT) -> None:
        """Always a new version: the node may have been drained by other means since the last."""
        self.learn(self.about(node).followed_by(service, self._me, spot))

    def learn(self, state: ServiceState) -> None:
        node = state.node
        if (joined := self.about(node).join(state)) != self.about(node):
            self._service_states[node] = joined
            self._unwritten.add(node)
            self.revision += 1
            if node >= FIRST_PLACE or kind_of(node) is Kind.ROBOT:
                self.changed[node] = None
            elif kind_of(node) is Kind.EJECT:
                self.chutes.add(node)
            if joined.service >= ServiceMode.RETIRED:
                self.retired.add(node)
                self._choose_neighbours()
            if joined.service is ServiceMode.WRITTEN_OFF:
                self.written_off.add(node)
            for owed in self._owed.values():
                owed.add(node)
            self._due = -inf

    def heard(self, sender: NodeId, incarnation: int) -> None:
        """One that has missed some news is told it now, ahead of any answer that lets it load a robot."""
        if self._incarnations.get(sender) == incarnation:
            if self._owed.get(sender) and self._wire.now >= self._last_told_at.get(sender, inf) + _RETELL_S:
                self._tell(sender, self._wire.now)
            return
        self._incarnations[sender] = incarnation
        if sender in self._ring:
            self._owed[sender] = set(self._service_states)
            if self._service_states:
                self._due = -inf

    def on_service_states(self, sender: NodeId, message: ServiceStates) -> None:
        self._told_at.pop(sender, None)
        owed_before = len(self._owed.get(sender, ()))
        for state in message.service_states:
            self.learn(state)
            if sender in self._owed and state == self.about(state.node):
                self._owed[sender].discard(state.node)
        if sender not in self._neighbours and not self._owed.get(sender):
            self._owed.pop(sender, None)
        if not message.is_reply and self.write():
            known = tuple(self.about(state.node) for state in message.service_states)
            self._wire.send(sender, ServiceStates(True, known))
        if 0 < len(self._owed.get(sender, ())) < owed_before:
            self._tell(sender, self._wire.now)

    def dismiss(self, retired: NodeId) -> None:
        """Answers a retired station that has come back. Nobody writes to one otherwise."""
        self._wire.send(retired, ServiceStates(True, (self.about(retired),)))

    def step(self, now: float) -> float:
        if now >= self._due:
            self.write()
            silent = {node for node, at in self._told_at.items() if now >= at + _RETRY_S}
            if silent != self._silent and self._me not in self.retired:  # a retired station gets no echo
                self._silent = silent
                self._choose_neighbours()
            self._due = inf if self.written else now + _RETRY_S
            for neighbour, owed in self._owed.items():
                if owed:
                    self._tell(neighbour, now)
                    self._due = now + _RETRY_S
        return self._due

    def write(self) -> bool:
        """Whether all that it knows is now on the disk."""
        try:
            if self._unwritten:
                self._disk.commit({f"{_PREFIX}{n}": msgpack.encode(self.about(n)) for n in self._unwritten})
            self._unwritten.clear()
        except DiskError:
            self._recorder.count("disk_error")
        return self.written

    def _tell(self, station: NodeId, now: float) -> None:
        self._told_at.setdefault(station, now)
        self._last_told_at[station] = now
        nodes = islice(sorted(self._owed[station]), SERVICE_STATES_A_MESSAGE)
        self._wire.send(station, ServiceStates(False, tuple(map(self.about, nodes))))

    def _choose_neighbours(self) -> None:
        """A new neighbour is told everything."""
        others = [node for node in self._ring if node not in self.retired]
        self._neighbours = {*self._within_reach(others), *self._within_reach(reversed(others))}
        to_tell = sorted(node for node in others if node in self._neighbours or self._owed.get(node))
        self._owed = {node: self._owed.get(node, set(self._service_states)) for node in to_tell}
        self._due = -inf

    def _within_reach(self, side: Iterable[NodeId]) -> Iterator[NodeId]:
        answering = 0
        for node in side:
            yield node
            answering += node not in self._silent
            if answering == _RING_REACH:
                return

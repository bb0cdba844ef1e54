"""Which of the load's tasks this machine's client looks after, and how all of them stand.

Tasks are dealt out by their names. A task whose machine is out of contact passes to the next that isn't,
which submits it if it has no answer yet and else follows it. So the load does not ease off when a machine is
lost. Submitting twice is safe, and `history_merge` keeps one record of it.

A task that has its answer passes on only when its machine has been away for a while. Otherwise a busy machine
that heard nobody for a moment would read every open task of the fleet from then on, and get busier still.
"""

import copy
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry.model.tasks import OUTCOMES, StatusCode
from skerry_testbed.cluster.event_log import Entry
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.attendant import Stands
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.load_client import LoadClient, LoadClientConfig
from skerry_testbed.world.parcels import Parcels
from skerry_testbed.world.physical_events import Admitted, Diverted, FaultChange, ParcelFact

_AHEAD_S = 0.2
_FOLLOW_AFTER_S = 2.0
_NOT_SAVED = (StatusCode.FULL, StatusCode.INVALID, StatusCode.CONFLICT)


@dataclass(slots=True)
class _Standing:
    arrival: Arrival
    answered: bool = False
    acked: bool = False
    saved: bool = False
    over: bool = False  # it has an outcome, or was turned away
    mine: bool = False


class _Relay(MemoryWriter):
    def __init__(self, clock: Callable[[], float], tell: Callable[[events.Event], None]) -> None:
        super().__init__(clock)
        self._tell = tell

    def _append(self, event: events.Event) -> None:
        self._tell(event)


class LoadShards:
    def __init__(self, run_context: RunContext, load: Load, publish: Callable[[Entry], None]) -> None:
        self.counts: Counter[str] = Counter()
        self._machines = run_context.machines
        self._publish = publish
        self._now = run_context.shared_memory.true_clock()
        self._coming = deque(load.arrivals)
        self._load = {arrival.task: arrival for arrival in load.arrivals}
        self._standings: dict[str, _Standing] = {}
        self._open: set[str] = set()
        self._present: Sequence[int] = ()
        self._lately_present: Sequence[int] = ()
        self._seen_s: dict[int, float] = {}
        nothing = copy.copy(load)
        nothing.arrivals = []
        config = LoadClientConfig(read_together=True)
        self.client = LoadClient(nothing, run_context.mirrors, _Relay(self._now, self._record), config)
        self._parcels = Parcels()  # as the world server has told of them, if there are stands
        self._has_stands = bool(load.scenario.stand)
        if self._has_stands:
            self.client.tend(Stands(run_context.fleet_setup.inducts, self._on_stand, self._take_off))

    @property
    def settled(self) -> bool:
        return not self._coming and not self._open

    @property
    def open(self) -> int:
        return len(self._open)

    def add(self, arrivals: Iterable[Arrival]) -> None:
        """Tasks beyond the load, which this machine is to submit."""
        for arrival in arrivals:
            self._take(self._enter(arrival))

    def deal(self, present: Sequence[int]) -> None:
        dealt = []
        while self._coming and self._coming[0].at_s <= self._now() + _AHEAD_S:
            dealt.append(self._enter(self._coming.popleft()))
        self._seen_s |= dict.fromkeys(present, now := self._now())
        lately = sorted(machine for machine, seen_s in self._seen_s.items() if seen_s > now - _FOLLOW_AFTER_S)
        if (present, lately) != (self._present, self._lately_present):
            self._present, self._lately_present, dealt = present, lately, list(self._standings.values())
        for standing in dealt:
            if not standing.over and self._falls_to_me(standing, lately if standing.answered else present):
                self._take(standing)

    def read_all(self) -> None:
        for standing in self._standings.values():
            if standing.saved and self._falls_to_me(standing, self._present):
                self._take(standing)
        self.client.read_all(self._now())

    def learn(self, entry: Entry) -> None:
        """Takes what any machine has recorded, this one included."""
        if self._has_stands and isinstance(entry, ParcelFact):
            self._parcels.apply(entry)
        match entry:
            case FaultChange():
                self.client.apply(entry)
            case events.Submit():
                self._enter(Arrival.submitted_as(entry))
            case Admitted(label=label):
                self._admitted(Arrival.of(label.task, entry.t, label.induct, label.eject))
            case events.Ack() | events.Refuse() | events.OutcomeRead() if entry.task in self._standings:
                self._advance(self._standings[entry.task], entry)

    def _on_stand(self, induct: NodeId) -> list[Label]:
        return list(self._parcels.belts[induct].values())

    def _take_off(self, induct: NodeId, task: str, now: float) -> None:
        taken_off = Diverted(now, self._parcels.belts[induct][task])
        self._parcels.apply(taken_off)
        self._publish(taken_off)

    def _admitted(self, arrival: Arrival) -> None:
        """A parcel that we did not submit is an outside client's. It is followed like any other."""
        name = replace(arrival, nonce="").task
        # A machine that catches up hears of the load's parcels before it has dealt them.
        ours = self._enter(self._load[name]) if name in self._load else self._standings.get(name)
        standing = ours or self._enter(arrival)
        is_news, standing.saved = not standing.saved, True
        self._review(standing)
        if is_news and not ours:
            standing.answered = True
            task, t = arrival.task, arrival.at_s
            if not self._present or self._falls_to_me(standing, self._present):
                self._publish(events.Submit(task, arrival.induct, arrival.eject, outside=True, t=t))
                self._publish(events.Ack(task, t=t))
                self._take(standing)

    def _advance(self, standing: _Standing, event: events.Ack | events.Refuse | events.OutcomeRead) -> None:
        if isinstance(event, events.Ack):
            self.counts["saved"] += not standing.acked
            standing.over &= standing.saved
            standing.answered = standing.acked = standing.saved = True
        elif isinstance(event, events.Refuse):
            self.counts["refused"] += not standing.answered
            standing.answered = True
            standing.over |= event.status in _NOT_SAVED and not standing.saved
        elif event.state in OUTCOMES:
            self.counts[event.state] += not standing.over
            standing.over = True
        self._review(standing)

    def _review(self, standing: _Standing) -> None:
        if standing.over or (standing.answered and not standing.saved):
            self._open.discard(standing.arrival.task)
        else:
            self._open.add(standing.arrival.task)

    def _enter(self, arrival: Arrival) -> _Standing:
        if arrival.task not in self._standings:
            self._standings[arrival.task] = _Standing(arrival)
            self._open.add(arrival.task)
        return self._standings[arrival.task]

    def _falls_to_me(self, standing: _Standing, present: Sequence[int]) -> bool:
        home = zlib.crc32(standing.arrival.task.encode()) % self._machines.count
        return next((m for m in present if m >= home), present[0]) == self._machines.place

    def _take(self, standing: _Standing) -> None:
        if standing.mine:
            return
        standing.mine = True
        if standing.answered:
            self.client.adopt(standing.arrival, self._now(), acked=standing.acked, saved=standing.saved)
        else:
            self.client.add(standing.arrival)

    def _record(self, event: events.Event) -> None:
        # The load is open loop: if the client itself is late, that counts as waiting.
        if isinstance(event, events.Submit):
            event.t = self._standings[event.task].arrival.at_s
        self._publish(event)

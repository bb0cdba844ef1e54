"""Reads and writes a robot's service state through a quorum of all induct stations in service.

A state is *settled* once a quorum has it on disk, and none of them has a later one. Any two quorums share
more stations than may have lost their disks, so settling finds every state that was settled before.
To find those and settle nothing, it is enough to hear `read_size` stations.
A quorum of a site that has grown need share no station with an earlier one. So a station answers only once
it has a ledger, which it founds only after it has caught up with the others (`ledger/witnesses.py`).

A write settles, and then posts the next version and settles that, *twice*. An earlier write that ended with
503 may have left its word on a few disks, but only one round above a settled one. The first post may tie
with that, and the second outranks it. A write that hears of another stops, since it may be the older.
Of two first posts that tie, at most one is settled (`ServiceState.join`).

A state that one station knows spreads as soon as it can, which may be long after its request has ended. So
a station keeps its own post only once another has taken it, and none takes it after the request's time is up.

A station that starts may have missed drains, and so may its mirrors. Every other station tells it all states
(`service_registry.py`), and answers its read about itself only once it has echoed them. So when that read
ends, it knows every drain. Until then it saves tasks, but loads nobody. The answer to a greeting says as
much as the answer to that read, so the read is made only if too few of those have come.

A robot follows the highest version that it has heard. If the stations have lost that version, it would never
follow them again. So a station that it contradicts settles its state, and then *overrules* it.

The fleet has to be paused and resumed whenever it works, which it may do with half of the stations. So the
settling of a place's state waits only a moment for a quorum, and then makes do with half. Of two equal halves
only the one with the first station may resume, and the other's pauses outrank all that it has missed. A pause
that the robots ignore for a lost resume is written again above that (`pause_versions.py`). A resume never is,
since only an operator may set the fleet going.
"""

from collections.abc import Callable, Generator, Iterable, Iterator, Set
from itertools import count
from math import inf

from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.induct.service.pause_versions import PauseVersions
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.local_replicas import LocalReplicas
from skerry.ledger.quorum import LOST_DISKS_BORNE
from skerry.model.cell import Cell
from skerry.model.ledger_rows import FIRST_PLACE, NO_SPOT, ServiceMode, ServiceState, Subject
from skerry.model.node_names import NodeId
from skerry.model.roll_call import RollCall
from skerry.net.dock import REPEAT_S, Ready
from skerry.net.wire.messages import ShareServiceState, Wire

ASK_AGAIN_S = 0.2
_QUORUM_ANSWERS_S = 0.3
_NO_REQUEST = 0  # as a nonce: the reply counts towards no quorum

_States = tuple[ServiceState, ...]


def quorum_size(stations: int) -> int:
    return min(stations, (stations + LOST_DISKS_BORNE) // 2 + 1)


def is_the_lesser_half(some: Set[NodeId], voters: Set[NodeId]) -> bool:
    """Any two groups of half or more of the voters share a station, unless one is such a half."""
    return 2 * len(some) == len(voters) > 0 and min(voters) not in some


def read_size(stations: int) -> int:
    """So many share with any quorum more stations than may have lost their disks."""
    return min(stations, stations - quorum_size(stations) + LOST_DISKS_BORNE + 1)


class RobotDrains:
    def __init__(
        self,
        me: NodeId,
        wire: Wire,
        registry: ServiceRegistry,
        ledgers: LocalReplicas,
        pending: PendingRequests,
        write_s: float,
    ) -> None:
        """No write lasts longer than `write_s`."""
        self._write_s = write_s
        self._me = me
        self._wire = wire
        self._registry = registry
        self._ledgers = ledgers
        self._pending = pending
        self._numbers = count()
        self._replies: dict[int, dict[NodeId, _States]] = {}  # by nonce, while its request waits
        self._clock_ahead_s: dict[NodeId, float] = {}  # by at least so much, as of each voter's last reply
        self._clock_read_at: dict[NodeId, float] = {}
        self._checked_at: dict[NodeId, float] = {}
        self.overruled: dict[NodeId, int] = {}  # robots, each with its lost version, until it is told
        self._pause_versions = PauseVersions(write_s)
        self._catching_up: Iterator[None] = self.read(me)
        self.has_caught_up = False

    @property
    def voters(self) -> set[NodeId]:
        return self._ledgers.placement.hosts.keys() - self._registry.retired

    def catch_up(self) -> bool:
        """Whether it has learned every drain from before its start. If not, call again in `ASK_AGAIN_S`."""
        if self.has_caught_up:
            return True
        ledgers, voters = self._ledgers, self.voters
        if voters <= ledgers.told_by or len(voters & ledgers.told_by_founded) >= read_size(len(voters)):
            self.has_caught_up, self._catching_up = True, iter(())
        elif not ledgers.is_greeting_a_large_site():
            self.has_caught_up = next(self._catching_up, "done") is not None
        return self.has_caught_up

    def is_in_service(self, robot: NodeId) -> bool:
        """False too while this station may have missed its drain."""
        return self.has_caught_up and not self.is_drained(robot)

    def is_drained(self, robot: NodeId) -> bool:
        """As far as this station knows."""
        return self._registry.about(robot).service is not ServiceMode.IN_SERVICE

    def write(self, robot: NodeId, drained: bool, until: float, spot: Cell = NO_SPOT) -> Iterator[None]:
        """The state has to be settled first. If another write gets in between the posts, this never ends."""
        service = ServiceMode.DRAINED if drained else ServiceMode.IN_SERVICE
        own = self._registry.about(robot)
        skipped = self._pause_versions.rounds_to_skip(own, is_pause=drained)
        posted = own.followed_by(service, self._me, spot, skipped)
        yield from self._offer(posted, until)
        yield from self.settle(robot, is_resume=not drained)
        while self._registry.about(robot) != posted:
            yield
        self._registry.post(robot, service, spot)
        yield from self.settle(robot, is_resume=not drained)

    def _offer(self, state: ServiceState, until: float) -> Iterator[None]:
        """It ends once this station has heard of a change."""
        before, offer_at = self._registry.about(state.node), -inf
        if self.voters <= {self._me}:
            self._registry.learn(state)
        while self._registry.about(state.node) == before:
            if self._wire.now >= offer_at:
                offer_at = self._wire.now + max(ASK_AGAIN_S, self._wire.round_trips.repeat_s())
                self.send_offer(state, self.voters, -inf, until)
            yield

    def read_clocks(self, stations: Iterable[NodeId], since: float) -> None:
        """Asks those whose clocks have not been read since then, with a state that is news to nobody."""
        for station in sorted(stations):
            if self._clock_read_at.get(station, -inf) < since:
                self._wire.send(
                    station, ShareServiceState(False, _NO_REQUEST, self._registry.about(self._me))
                )

    def send_offer(self, state: ServiceState, stations: Set[NodeId], since: float, until: float) -> None:
        """To those whose clocks have been read since then. None takes it after `until`."""
        for station in sorted(stations & self._clock_read_at.keys()):
            if self._clock_read_at[station] >= since:
                lapses_at = until + self._clock_ahead_s[station]
                self._wire.send(station, ShareServiceState(False, _NO_REQUEST, state, at=lapses_at))

    def on_ready(self, robot: NodeId, ready: Ready, now: float) -> None:
        def overrule() -> Steps:
            yield from self.settle(robot)
            self.overruled[robot] = ready.service_version

        state = self._registry.about(robot)
        contradicts = (ready.speed_m_s == 0) != (state.service is ServiceMode.DRAINED)
        is_due = now >= self._checked_at.get(robot, -inf) + REPEAT_S
        if contradicts and is_due and ready.service_version >= max(state.version, 1):
            self._checked_at[robot] = now
            self._pending.start(overrule(), now + REPEAT_S)

    def on_later_order(self, heard: ServiceState, now: float) -> None:
        """The radio has a state of a place that outranks this station's."""

        def pause_again() -> Steps:
            yield from self._share((own.node,), quorum_size)  # or the others may have that resume
            if self._registry.about(own.node) == own:
                yield from self.write(own.node, True, now + self._write_s)

        own = self._registry.about(heard.node)
        if self._pause_versions.is_overdue(own, heard, now) and own.service is ServiceMode.DRAINED:
            self._pending.start(pause_again(), now + self._write_s)

    def on_share(self, sender: NodeId, message: ShareServiceState) -> None:
        registry, nodes = self._registry, [state.node for state in message.states]
        if not message.is_reply and message.at and self._wire.now >= message.at:
            return
        for state in message.states:
            registry.learn(state)
        if message.is_reply:
            self._clock_ahead_s[sender] = message.at - self._wire.now
            self._clock_read_at[sender] = self._wire.now
            self._replies.get(message.nonce, {})[sender] = message.states
        elif sender in nodes and not registry.is_in_step(sender):
            return
        elif registry.write() and (self._ledgers.own.generation or message.nonce == _NO_REQUEST):
            states = tuple(map(registry.about, nodes))
            self._wire.send(
                sender, ShareServiceState(True, message.nonce, states[0], states[1:], self._wire.now)
            )

    def settle(self, robot: NodeId, *, is_resume: bool = False) -> Iterator[None]:
        if robot < FIRST_PLACE:
            return self._share((robot,), quorum_size)
        return self._settle_place(robot, is_resume)

    def _settle_place(self, place: Subject, is_resume: bool) -> Iterator[None]:
        patient_until = self._wire.now + _QUORUM_ANSWERS_S

        def needed(stations: int) -> int:
            return quorum_size(stations) if self._wire.now < patient_until else (stations + 1) // 2

        agreeing = yield from self._share((place,), needed, not_by_the_lesser_half=is_resume)
        behind = self._pause_versions.may_lack_resumes
        (behind.add if is_the_lesser_half(agreeing, self.voters) else behind.discard)(place)

    def read(self, *nodes: NodeId) -> Iterator[None]:
        """When it ends, this station knows every state that was settled before it began."""
        return self._share(nodes, read_size)

    def _share(
        self, nodes: tuple[NodeId, ...], needed: Callable[[int], int], *, not_by_the_lesser_half: bool = False
    ) -> Generator[None, None, set[NodeId]]:
        """Returns the stations that have this one's states."""
        nonce = self._wire.incarnation ^ next(self._numbers)
        replies = self._replies[nonce] = {}
        asked, ask_at, roll_call = None, -inf, RollCall(self._me, len(self.voters))
        try:
            while True:
                states, voters = tuple(map(self._registry.about, nodes)), self.voters
                if self._registry.write():
                    replies[self._me] = states
                if states == asked and self._wire.now < ask_at and len(replies) < needed(len(voters)):
                    yield  # each reply resumes this, so it must not compare them all each time
                    continue
                lacking = [voter for voter in sorted(voters) if replies.get(voter) != states]
                if len(voters) - len(lacking) >= needed(len(voters)):
                    agreeing = voters.difference(lacking)
                    if not (not_by_the_lesser_half and is_the_lesser_half(agreeing, voters)):
                        return agreeing
                if states != asked or self._wire.now >= ask_at:
                    to_ask = lacking if states != asked else roll_call.next_round(lacking)
                    again_s = max(ASK_AGAIN_S, self._wire.round_trips.repeat_s())
                    asked, ask_at = states, self._wire.now + again_s
                    for voter in to_ask:
                        if voter != self._me:
                            self._wire.send(voter, ShareServiceState(False, nonce, states[0], states[1:]))
                yield
        finally:
            del self._replies[nonce]

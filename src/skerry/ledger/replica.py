"""One station's copy of one ledger, and its part in that ledger's changes of view.

    outside --Prepare--> promised --StartView--> installing --all pages--> active
       ^                    |                        |                       |
       '---- the proposer falls silent, or a later view is heard of ---------'

A replica starts outside, whatever its disk says, because an old disk looks just like a good one. One that is
outside a view of which it is a member proposes the next. So does the leading replica of an active view, if
the ledger belongs on other stations.
"""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from math import inf

from skerry.hub.names import NodeId, name_of
from skerry.ledger.commits import Commits
from skerry.ledger.context import Context
from skerry.ledger.promiser import Promiser
from skerry.ledger.quorum import can_commit
from skerry.ledger.recovery import PATIENCE_S, NewView, Phase, ViewChange, marked_damaged
from skerry.ledger.replication import Replication
from skerry.ledger.storage import LedgerStorage
from skerry.ledger.task_index import TaskIndex
from skerry.ledger.transfer import Snapshot
from skerry.wire.entries import Head, Row
from skerry.wire.replication import (
    NO_BALLOT,
    Fetch,
    Page,
    Poll,
    Polled,
    Prepare,
    Promise,
    ReplicaMessage,
    Replicate,
    StartView,
    View,
)

_DISK_RETRY_S = 0.25
_OFFER_AGAIN_S = 0.1
_RETRY_S = 0.2  # at most, after losing to another proposer
_REST_S = 1.0  # so that two replicas that can't hear each other don't change the view all the time


@dataclass(slots=True)
class _Offer:
    """A view that this replica has formed, while the others fetch its initial state."""

    formed: NewView
    until: float
    send_at: float


class Replica:
    def __init__(self, context: Context, owner: NodeId, storage: LedgerStorage) -> None:
        self.owner = owner
        self.recovered = False  # it has been in an established view since it started, and is still a member
        self.sequencer: NodeId | None = None  # of the last view that it installed since it started
        self._context = context
        self._storage = storage
        self._commits = Commits()
        self._promiser = Promiser(context, owner, storage, self._send)
        self._replication: Replication | None = None
        self._change: ViewChange | None = None
        self._offer: _Offer | None = None
        self._established = NO_BALLOT
        self._may_found = False
        self._to_self: deque[ReplicaMessage] = deque()
        self._changed: dict[str, None] = {}
        self._placed_at: tuple[int, int] | None = None  # what was known when the placement was last right
        self._due = self._flush_at = self._propose_at = -inf

    # What the rest of the station reads.

    @property
    def rows(self) -> Mapping[str, Row]:
        return self._storage.rows

    @property
    def head(self) -> Head:
        return self._storage.head

    @property
    def index(self) -> TaskIndex:
        return self._storage.index

    @property
    def committed(self) -> Mapping[str, Row]:
        return self._commits.rows

    @property
    def committed_head(self) -> Head:
        return self._commits.head

    @property
    def view(self) -> View | None:
        return self._storage.metadata.view

    @property
    def is_member(self) -> bool:
        return self.view is not None and self._context.me in self.view.members

    @property
    def peers(self) -> list[NodeId]:
        """The other members that are not retired."""
        context, members = self._context, self.view.members if self.view else ()
        return [node for node in members if node != context.me and node not in context.retired]

    @property
    def peers_in_step(self) -> list[NodeId]:
        joined = self._replication.joined if self._replication else ()
        return [node for node in self.peers if node in joined and node not in self._context.detector.silent]

    @property
    def silent_peers(self) -> list[NodeId]:
        return [node for node in self.peers if node in self._context.detector.silent]

    @property
    def in_touch(self) -> bool:
        """Enough replicas answer for a write to be committed."""
        if (view := self.view) is None:
            return False
        return can_commit(view, set(view.members) - self._context.detector.silent, self._context.retired)

    @property
    def disk_failing(self) -> bool:
        return self._storage.failing

    @property
    def backlog(self) -> int:
        return self._replication.backlog if self._replication else 0

    @property
    def has_changes(self) -> bool:
        return bool(self._changed)

    def take_changes(self) -> dict[str, None]:
        """The tasks whose row or committed value has changed since the last call."""
        changed, self._changed = self._changed, {}
        return changed

    # What it does.

    def write(self, row: Row) -> None:
        """During a change of view only the sequencer's writes are kept. Whoever asks the others repeats."""
        changed = self._storage.join(row)
        if self._replication:
            (self._replication.send if changed else self._replication.hasten)(row.task)
        self._collect()

    def write_head(self, head: Head) -> None:
        self._storage.join_head(head)
        if self._replication and self.head != self.committed_head:
            self._replication.send_head()
        self._collect()

    def probe(self, ask: str | None, then: Callable[[], None]) -> None:
        """Calls back once a read quorum has answered a question asked now, with its row. Tries only once."""
        if self._replication and self.recovered and self._storage.clean:
            self._replication.probe(ask, then)

    def allow_founding(self) -> None:
        """No station has heard of this ledger, so its owner may form the first view."""
        self._may_found, self._due = True, -inf

    def on_retired(self) -> None:
        self._due = -inf
        if self._replication:
            self._replication.on_retired()

    def on_greeting(self, station: NodeId) -> None:
        """It may have lost its disk, so it is told of a ledger that concerns it."""
        if self.view and (station == self.owner or station in self.view.members):
            self._promiser.tell(station)
        if self._change:
            self._change.on_greeting(station)
            self._due = -inf

    def on_message(self, sender: NodeId, incarnation: int, message: ReplicaMessage, now: float) -> None:
        self._due = -inf
        match message:
            case Replicate():
                self._on_replicate(sender, message, now)
            case Poll(_, nonce) if self._flush(now):
                self._promiser.on_poll(sender, nonce, now)
            case Polled(_, view):
                if view:
                    self._learn(view)
                if self._change:
                    self._change.on_polled(sender, incarnation, message)
            case Prepare() if self._promiser.accept(sender, message, now):
                self._leave_views_before_promise()
                if self._flush(now):
                    self._promiser.promise(sender, message, recovered=self.sequencer is not None)
            case Promise() if self._change:
                self._change.on_promise(sender, message)
            case StartView(_, view):
                self._promiser.on_start_view(sender, view, now)
            case Fetch(initial=False):
                self._promiser.on_fetch(sender, message, now)
            case Fetch() if self._offer and self._offer.formed.view.ballot == message.ballot:
                self._offer.until = now + PATIENCE_S
                for page in self._offer.formed.initial.answer(message):
                    self._send(sender, page)
            case Page(initial=True):
                self._promiser.on_page(message, now)
            case Page() if self._change:
                self._change.on_page(sender, message, now)

    def step(self, now: float) -> float:
        revision = self._context.detector.revision, len(self._context.retired)
        if now < self._due and (self._placed_at == revision or not self._replication or self._change):
            return self._due
        wake = self._advance(now, revision)
        while self._to_self or wake <= now:
            while self._to_self:
                self.on_message(self._context.me, self._context.wire.life, self._to_self.popleft(), now)
            wake = self._advance(now, revision)
        self._due = wake
        return wake

    def _advance(self, now: float, revision: tuple[int, int]) -> float:
        wake = self._promiser.step(now)
        if fetched := self._promiser.take_fetched():
            self._install(*fetched)
        if not self._flush(now):
            return self._flush_at
        if replication := self._replication:
            wake = min(wake, replication.step(now))
            self._collect()
            if replication.established and self._established != replication.view.ballot:
                self._on_established(replication.view)
        wake = min(wake, self._step_offer(now))
        return min(wake, self._step_change(now) if self._change else self._consider_change(now, revision))

    def _on_replicate(self, sender: NodeId, message: Replicate, now: float) -> None:
        replication, known = self._replication, self.view.ballot if self.view else NO_BALLOT
        if replication and message.ballot == replication.view.ballot:
            if sender in replication.view.members and not self._storage.swamped:
                replication.take(sender, message, now)
                self._collect()
                if self._flush(now):
                    replication.acknowledge(sender, message, now)
                    self._collect()
        elif message.ballot < known:
            self._promiser.tell(sender)
        elif message.ballot > known:
            self._send(sender, Poll(self.owner))

    def _learn(self, view: View) -> None:
        if self.view and view.ballot <= self.view.ballot:
            return
        self._storage.learn(view)
        self._replication = self._offer = None
        if self._change and self._change.ballot != view.ballot:
            self._change = None
        if not self.is_member:
            self._storage.discard()
            self._collect()
            self._commits, self.recovered, self.sequencer = Commits(), False, None

    def _leave_views_before_promise(self) -> None:
        promised = self._storage.metadata.promised
        if self._replication and self._replication.view.ballot < promised:
            self._replication = self._offer = None
        if self._change and self._change.ballot != promised:
            self._change = None

    def _consider_change(self, now: float, revision: tuple[int, int]) -> float:
        context, view = self._context, self.view
        if self._replication is None:
            needed = self.is_member or (view is None and self._may_found)
        elif self._placed_at == revision or self._offer or not self._replication.established:
            return inf
        else:
            assert view is not None
            wanted = set(context.wanted_replicas(self.owner, view.replicas))
            needed = context.leads(view) and (bool(view.previous) or wanted != set(view.replicas))
            self._placed_at = None if needed else revision
        if not needed:
            return inf
        if now < (start_at := max(self._propose_at, self._promiser.busy_until)):
            return start_at
        self._change = ViewChange(
            context,
            self.owner,
            view,
            self._established,
            self._promiser.snapshot,
            self._send,
            now,
            only_to_move=self._replication is not None,
        )
        return now

    def _step_change(self, now: float) -> float:
        change = self._change
        assert change is not None
        wake = change.step(now)
        if formed := change.result:
            self._change = None
            self._context.setting.recorder.count("view_formed")
            if self.view and self.view.previous and not formed.view.previous:
                self._context.setting.recorder.count("ledger_moved")
            self._propose_at = now if self._context.me == formed.view.replicas[0] else now + _REST_S
            self._install(formed.view, formed.initial)
            self._offer = _Offer(formed, now + PATIENCE_S, now)
            return now
        if change.phase is Phase.FAILED:
            self._change = None
            rest_s = _REST_S if self._replication else _RETRY_S
            self._propose_at = now + rest_s * self._context.setting.random.uniform(0.25, 1)
            return self._propose_at
        return wake

    def _step_offer(self, now: float) -> float:
        if (offer := self._offer) is None or self._replication is None:
            return inf
        awaited = offer.formed.confirmed - self._replication.joined
        if not awaited or now >= offer.until:
            self._offer = None
            return inf
        if now >= offer.send_at:
            offer.send_at = now + _OFFER_AGAIN_S
            for node in sorted(awaited):
                self._send(node, StartView(self.owner, offer.formed.view))
        return offer.send_at

    def _install(self, view: View, initial: Snapshot) -> None:
        """Rows that are not in the initial state are dropped: a later sequencer may have contradicted them,
        say by refusing that task. Only the sequencer keeps its own, if there has been no other since."""
        context, storage, mine = self._context, self._storage, self._storage.snapshot()
        self._promiser.finish()
        self._placed_at = None
        if context.me not in view.members:  # a previous replica has formed the view that drops it
            self._learn(view)
            return
        unbroken = view.replicas[0] == context.me and mine.head.term == initial.head.term
        contradicted = not self._commits.all_in(initial)
        storage.install(view, mine.join(initial) if unbroken or contradicted else initial)
        self.sequencer = view.replicas[0]
        self._replication = Replication(context, self.owner, view, initial, storage, self._commits)
        for task, row in self.rows.items():
            if initial.rows.get(task) != row:
                self._replication.send(task)
        if contradicted:
            context.setting.recorder.count("ledger_damaged")
            context.setting.recorder.event("ledger_damaged", induct=name_of(self.owner), lost=[])
            self.write_head(marked_damaged(self.head, gap=context.me != self.owner))
        self._collect()

    def _on_established(self, view: View) -> None:
        context = self._context
        self._established, self.recovered = view.ballot, True
        if context.me == view.replicas[0] or self._offer:
            groups = [list(map(name_of, group)) for group in view.groups]
            context.setting.recorder.event("replicas", induct=name_of(self.owner), groups=groups)

    def _collect(self) -> None:
        self._due = -inf
        for task in self._storage.take_changes():
            self._changed[task] = None
            row, committed = self.rows.get(task), self.committed.get(task)
            if committed and (row is None or row.serial != committed.serial):
                self._commits.forget(task)
            if row is None and self._replication:
                self._replication.forget(task)
        self._changed.update(self._commits.take_changes())

    def _flush(self, now: float) -> bool:
        if self._storage.failing and now < self._flush_at:
            return False
        if not self._storage.flush():
            self._flush_at = now + _DISK_RETRY_S
            return False
        return True

    def _send(self, to: NodeId, message: ReplicaMessage) -> None:
        if to == self._context.me:
            self._to_self.append(message)
        else:
            self._context.wire.send(to, message)

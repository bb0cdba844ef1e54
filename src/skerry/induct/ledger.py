"""One keeper's copy of one ledger. A station runs one of these for itself and one for each that it mirrors.

Any keeper may write: it joins the change into its row, syncs its disk, and sends the row to the others, who
join it into theirs, sync, and send back what they then hold. A value is *settled* once two keepers have
held exactly that value. Any two pairs of three keepers share one, whose row only grows, so

    the settled values of a row form a chain: of any two, one contains the other.

Whatever must never be taken back (an acknowledgement, a clearance, an outcome) is said only of a settled
value. A keeper that has started takes no part until it has caught up, so a lost disk doesn't break the chain.
"""

from collections.abc import Callable, Iterable, Mapping
from math import inf

from msgspec.structs import replace

from skerry.hub.names import NodeId, name_of
from skerry.hub.ports import Setting
from skerry.induct.catch_up import CatchUp, Self
from skerry.induct.peer import Peer
from skerry.induct.shelf import Shelf
from skerry.induct.task_index import TaskIndex
from skerry.wire.entries import Head, Mark, Row
from skerry.wire.messages import (
    Copy,
    Fetch,
    Fetched,
    KeeperMessage,
    Roll,
    RollCall,
    Standing,
    Wire,
)

_HEAD = ""  # stands for the head among the tasks that a peer is owed
_PROBES_MAX = 1024
_DISK_RETRY_S = 0.25


class Ledger:
    def __init__(self, setting: Setting, wire: Wire, shelf: Shelf, keepers: tuple[NodeId, ...]) -> None:
        self.owner = keepers[0]
        self.keepers = keepers  # those not retired; the first of them is the steward
        self.peers = {keeper: Peer() for keeper in keepers if keeper != setting.me}
        self.settled: dict[str, Row] = {}
        self.settled_head = Head()
        self.news: dict[str, None] = {}  # tasks whose row or settled value changed; the station empties it
        self._setting = setting
        self._wire = wire
        self._shelf = shelf
        self._retired: tuple[NodeId, ...] = ()
        self._intact = False
        self._catch_up: CatchUp | None = self._new_catch_up()
        self._alone: dict[str, None] = {}  # with no peer: what settles at the next flush
        self._probes: dict[int, Callable[[], None]] = {}
        self._probed = 0
        self._flush_at = -inf

    @property
    def rows(self) -> Mapping[str, Row]:
        return self._shelf.rows

    @property
    def index(self) -> TaskIndex:
        return self._shelf.index

    @property
    def head(self) -> Head:
        return self._shelf.head

    @property
    def whole(self) -> bool:
        return self._catch_up is None

    @property
    def awaited(self) -> list[NodeId]:
        return self._catch_up.awaited if self._catch_up else []

    @property
    def disk_failing(self) -> bool:
        return self._shelf.failing

    @property
    def in_touch(self) -> bool:
        return not self.peers or not all(peer.silent for peer in self.peers.values())

    def write(self, row: Row) -> None:
        if self._join(row):
            self._owe(row.task, self.peers)

    def write_head(self, head: Head) -> None:
        if self._join_head(head):
            self._owe(_HEAD, self.peers)

    def probe(self, task: str | None, then: Callable[[], None]) -> None:
        """Calls back once another keeper has answered a question asked now, with its row. Tries only once."""
        if not self.peers:
            then()
        elif self.whole and self._shelf.clean:
            self._probed += 1
            self._probes[self._probed] = then
            self._probes.pop(self._probed - _PROBES_MAX, None)
            asks = () if task is None else (task,)
            for peer in self.peers:
                self._wire.send(peer, Copy(self.owner, self._standing(), False, (), self._probed, asks))

    def part_with(self, keeper: NodeId) -> None:
        """A keeper has been retired. Rows may have settled with it, so the others compare theirs again."""
        if keeper in self.keepers:
            self.keepers = tuple(node for node in self.keepers if node != keeper)
            self._retired += (keeper,)
            self.peers.pop(keeper, None)
            self._catch_up = self._new_catch_up()

    def step(self, now: float) -> float:
        if self._catch_up:
            if not self._catch_up.done:
                return self._catch_up.step(now)
            self._finish(self._catch_up)
        if not self._flush(now):
            return self._flush_at
        for key in self._alone:
            self._settle(key)
        self._alone.clear()
        wake = inf
        for node, peer in self.peers.items():
            for keys in peer.batches(now):
                self._wire.send(node, Copy(self.owner, self._standing(), False, self._held(keys)))
            wake = min(wake, peer.retry_at)
        return wake

    def on_message(self, sender: NodeId, life: int, message: KeeperMessage, now: float) -> None:
        if (peer := self.peers.get(sender)) is None:
            return
        if self._catch_up and peer.life not in (0, life):  # what it told us in its last life is out of date
            self._catch_up = self._new_catch_up()
        is_new, peer.life = peer.life != life, life
        match message:
            case Copy() if self.whole and not self._shelf.swamped:
                self._on_copy(sender, message, now)
            case RollCall(_, nonce):
                roll = Roll(self.owner, nonce, self._standing(), self._intact, self._shelf.marks)
                self._wire.send(sender, roll)
                if self._catch_up and sender not in self._catch_up.rolls and is_new:
                    self._catch_up.ask(sender)  # it has only just started: no need to wait for our timer
            case Fetch(_, nonce, after):
                rows = self._held(peer.page(nonce, after, self.rows))
                self._wire.send(sender, Fetched(self.owner, nonce, after, self.head, rows, self._shelf.clean))
            case Roll() if self._catch_up:
                self._catch_up.on_roll(sender, message, now)
            case Fetched() if self._catch_up:
                self._catch_up.on_fetched(sender, message, now)

    def _on_copy(self, sender: NodeId, copy: Copy, now: float) -> None:
        peer = self.peers[sender]
        self._shelf.saw(sender, copy.standing.mark)
        # The owner tells both mirrors itself. What a mirror wrote is passed on, as the owner may be away.
        onward = [sender] if sender == self.owner else list(self.peers)
        if self._join_head(copy.standing.head):
            self._owe(_HEAD, onward)
        for row in copy.rows:
            if self._join(row):
                self._owe(row.task, onward if self.rows[row.task] == row else self.peers)
        if not self._flush(now):
            return
        peer.heard(now)
        agreed = [row.task for row in copy.rows if self.rows.get(row.task) == row]
        for key in [*agreed, _HEAD] if self.head == copy.standing.head else agreed:
            peer.paid(key)
            self._settle(key)
        if not copy.is_reply:
            asked = filter(None, map(self.index.resolve, copy.asks))
            rows = self._held([*(row.task for row in copy.rows), *asked])
            self._wire.send(sender, Copy(self.owner, self._standing(), True, rows, copy.probe))
        elif then := self._probes.pop(copy.probe, None):
            then()

    def _finish(self, found: CatchUp) -> None:
        """Takes in all that was found, as one commit: a half-recovered disk must never look recovered."""
        me, shelf = self._setting.me, self._shelf
        head, ignored = self._count_losses(found)
        if me in ignored:
            for task in list(self.rows):
                shelf.drop(task)
        self._join_head(head.join(Head(parted=self._retired)))
        for node, copy in found.copies.items():
            for row in () if node in ignored else copy.values():
                self._join(row)
        starts = shelf.mark.starts
        for node, roll in found.rolls.items():
            starts = max(starts, roll.marks.get(me, Mark()).starts)
            for keeper, mark in roll.marks.items():
                if keeper != node or roll.intact:
                    shelf.saw(keeper, mark)
        shelf.start_from(Mark(starts + 1, 0, self._wire.life))
        self._catch_up = None
        flushed = shelf.flush()
        self._intact = self._intact or flushed
        self._owe(_HEAD, self.peers)
        for task, row in self.rows.items():
            agree = {node for node, copy in found.copies.items() if copy.get(task) == row}
            agree = agree - ignored - found.shaky if flushed else set()
            self._owe(task, self.peers.keys() - agree)
            if agree:
                self._settle(task)
            self.news[task] = None

    def _count_losses(self, found: CatchUp) -> tuple[Head, set[NodeId]]:
        """The head, marked if more disks were lost than the ledger can bear, and whose rows to ignore."""
        me, recorder, head = self._setting.me, self._setting.recorder, self.head.join(found.head)
        lost = found.lost(Self(me, self._standing().mark, self._intact, self._shelf.marks))
        gone = lost | (set(self._retired) - set(head.parted))  # retiring a keeper loses its disk too
        if me in lost:
            recorder.count("disk_found_old" if self._shelf.mark.starts else "disk_found_empty")
        if len(gone) <= 1:
            # An old disk can hold a write that never settled and that a later life has contradicted, say by
            # refusing that task. All that did settle is on another keeper too.
            return head, lost
        recorder.count("ledger_damaged")
        recorder.event("ledger_damaged", induct=name_of(self.owner), lost=sorted(map(name_of, gone)))
        epoch = max(head.epoch, head.accepted_epoch + 1)
        gap_epoch = epoch if self.owner in gone else head.gap_epoch
        return replace(head, doubt_epoch=epoch, gap_epoch=gap_epoch), set()

    def _join(self, row: Row) -> bool:
        held = self.rows.get(row.task)
        joined = held.join(row) if held else row
        if joined == held or joined.position < self.head.horizon:
            return False
        if held and held.serial != joined.serial:
            self.settled.pop(row.task, None)
        self._shelf.put(joined)
        self.news[row.task] = None
        return True

    def _join_head(self, head: Head) -> bool:
        held, joined = self.head, self.head.join(head)
        if joined == held:
            return False
        self._shelf.put_head(joined)
        if joined.horizon > held.horizon:
            for task in [task for task, row in self.rows.items() if row.position < joined.horizon]:
                self._shelf.drop(task)
                self.settled.pop(task, None)
                self.news[task] = None
                for peer in self.peers.values():
                    peer.paid(task)
        return True

    def _owe(self, key: str, nodes: Iterable[NodeId]) -> None:
        for node in nodes:
            self.peers[node].owe(key)
        if not self.peers:
            self._alone[key] = None

    def _settle(self, key: str) -> None:
        if key == _HEAD:
            self.settled_head = self.head
        elif (row := self.rows.get(key)) and self.settled.get(key) != row:
            self.settled[key] = row
            self.news[key] = None

    def _flush(self, now: float) -> bool:
        if self._shelf.failing and now < self._flush_at:
            return False
        if not self._shelf.flush():
            self._flush_at = now + _DISK_RETRY_S
            return False
        self._intact = True
        return True

    def _held(self, tasks: Iterable[str]) -> tuple[Row, ...]:
        return tuple(self.rows[task] for task in tasks if task in self.rows)

    def _standing(self) -> Standing:
        return Standing(self.head, self._shelf.mark._replace(life=self._wire.life), self._retired)

    def _new_catch_up(self) -> CatchUp:
        call = RollCall(self.owner, self._setting.random.getrandbits(62), self._retired)
        return CatchUp(self._wire, call, tuple(self.peers))

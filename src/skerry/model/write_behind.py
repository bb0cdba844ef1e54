"""A disk for which the logic never waits, and the gate at which its outputs wait in its place.

`commit` only queues its changes. All that queue up during one sync go into the next commit. Whatever would
let others rely on a change goes through `then`, and waits until every earlier change is synced. So
a crash that loses changes loses the outputs that followed them too, and looks like an earlier crash.

A commit that fails is tried again with the gate shut, and meanwhile further ones raise `DiskError`.
"""

from collections.abc import Callable, Hashable, Mapping
from functools import partial

from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, DiskError, Link, Recorder
from skerry.model.requests import AnyAnswer
from skerry.model.tasks import StatusCode

DISK_FAILING = "the disk is full or failing"
BELT_FILE_FAILING = f"its belt's file can't be written: {DISK_FAILING}"
HELD_MAX = 8192
PROBE_S = 1.0

_RETRY_S = 0.25
_STALLED_PROBES = 5
_RESTING_ON_NO_DISK = (StatusCode.UNAVAILABLE, StatusCode.STALE, StatusCode.NEEDS_STAMP, StatusCode.INVALID)

Action = Callable[[], object]
Offload = Callable[[float, Callable[[], str], Callable[[str], None]], None]
"""Waits for so long, does some work away from the logic, and then gives its result to the logic."""


class WriteBehindDisk:
    """A `Disk` whose `commit` returns before the sync."""

    def __init__(
        self, disk: Disk, offload: Offload, recorder: Recorder, after: "WriteBehindDisk | None" = None
    ) -> None:
        """This disk is never ahead of the one that it comes `after`, whose gate its outputs pass first."""
        self._disk = disk
        self._offload = offload
        self._recorder = recorder
        self._after = after
        self._queued: dict[str, bytes | None] = {}
        self._held: list[Action] = []  # until `_queued` is synced
        self._writing: dict[str, bytes | None] = {}
        self._next_out: list[Action] = []  # until `_writing` is
        self._is_busy = False
        self._probes_missed = 0
        self._fault = ""
        self._at_the_gate: dict[Hashable, bool] = {}  # messages, and whether each is among `_next_out`

    def load(self) -> Mapping[str, bytes]:
        """A node calls it before its first commit."""
        return self._disk.load()

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        if self._fault:
            raise DiskError(self._fault)
        if self._after:
            self._after.then(partial(self._queue, dict(changes)))
        else:
            self._queue(changes)

    def is_writable(self) -> bool:
        return not self._fault

    def then(self, action: Action, *, may_drop: bool = False) -> None:
        """Acts once all commits so far are synced."""
        if self._after:
            self._after.then(partial(self._hold, action, may_drop), may_drop=may_drop)
        else:
            self._hold(action, may_drop)

    def holds_already(self, message: Hashable) -> bool:
        """Call it before a message is sent. True if its last copy has yet to leave, so this one is of no use.

        Otherwise the repeats of a request would pile up behind a slow sync, and all be answered after it.
        """
        if message in self._at_the_gate:
            return True
        if (self._queued or self._writing) and len(self._at_the_gate) < HELD_MAX:
            self._at_the_gate[message] = not self._queued
        return False

    def answering(
        self, reply: Callable[[AnyAnswer], None], is_synced: Callable[[AnyAnswer], bool] = lambda _: False
    ) -> Callable[[AnyAnswer], None]:
        """The reply to give the logic. Whoever waits for the answer has to give it up in time.

        `is_synced` says that an answer rests on none of the changes that are still under way.
        """

        def answer_when_synced(answer: AnyAnswer) -> None:
            if answer.code in _RESTING_ON_NO_DISK or is_synced(answer):
                reply(answer)
            elif self._fault and (self._queued or self._writing):
                reply(type(answer)(StatusCode.UNAVAILABLE, detail=DISK_FAILING))
            else:
                self.then(partial(reply, answer), may_drop=True)

        return answer_when_synced

    def probe(self) -> None:
        """Call it every `PROBE_S`, to notice a disk that fails while it is idle, or a sync that hangs."""
        if not self._is_busy:
            self._begin(0.0, lambda: "" if self._disk.is_writable() else DISK_FAILING)
            return
        self._probes_missed += 1
        if self._probes_missed >= _STALLED_PROBES:
            self._note("a sync has not returned")

    def _hold(self, action: Action, may_drop: bool) -> None:
        if not (self._queued or self._writing):
            action()
        elif len(line := self._held if self._queued else self._next_out) < HELD_MAX or not may_drop:
            line.append(action)

    def _queue(self, changes: Mapping[str, bytes | None]) -> None:
        self._queued.update(changes)
        if self._queued and not self._is_busy:
            self._write_queued(0.0)

    def _write_queued(self, wait_s: float) -> None:
        self._writing, self._queued = self._writing | self._queued, {}
        self._next_out, self._held = self._next_out + self._held, []
        self._at_the_gate = dict.fromkeys(self._at_the_gate, True)
        self._begin(wait_s, partial(self._write, self._writing))

    def _begin(self, wait_s: float, work: Callable[[], str]) -> None:
        self._is_busy, self._probes_missed = True, 0
        self._offload(wait_s, work, self._on_done)

    def _write(self, changes: Mapping[str, bytes | None]) -> str:
        """Runs away from the logic, and gives what went wrong."""
        try:
            self._disk.commit(changes)
        except DiskError as error:
            return str(error) or DISK_FAILING
        return ""

    def _note(self, fault: str) -> None:
        if fault and not self._fault:
            remedy = "free or replace the disk: no parcel is loaded until then"
            self._recorder.event("disk_not_written", why=fault, remedy=remedy)
        self._fault = fault

    def _on_done(self, fault: str) -> None:
        self._is_busy = False
        self._note(fault)
        if fault:
            self._write_queued(_RETRY_S)
            return
        released, self._next_out, self._writing = self._next_out, [], {}
        self._at_the_gate = {one: False for one, leaves in self._at_the_gate.items() if not leaves}
        for action in released:
            action()
        if self._queued and not self._is_busy:
            self._write_queued(0.0)


class GatedLink:
    """A `Link` whose messages wait for the disk. A full gate loses them, as a full socket would."""

    def __init__(self, link: Link, disk: WriteBehindDisk) -> None:
        self._link = link
        self._disk = disk

    def send(self, to: NodeId, message: bytes) -> None:
        self._disk.then(partial(self._link.send, to, message), may_drop=True)

"""What an eject station keeps on its disk: the parcels that it took, voided tokens, and unused permits.

A receipt is sent to the ledger's replicas until one says that it is committed, and is never dropped before.
Everything else stays for the retention time, or for an hour at least if the parcel has no outcome yet. The
store only ever states what did happen, and nothing is concluded from what it lacks, so an old or empty disk
can make an outcome `unconfirmed` but never untrue. Within one incarnation a missing receipt does count, so
the store says how far it has pruned them: whoever acknowledged one may have been written off, and not know.
A receipt that was acknowledged as that of an unknown task is therefore kept for a week, if there is room.

A robot's *report* of a drop is kept like a receipt, but may be false. So reports have a bound of their own,
are forgotten once the ledger has seen them or their robot is revoked, and never displace anything else.
"""

from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from math import inf

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import NodeId
from skerry.model.permits import UnloadPermits
from skerry.model.ports import DISK_NEW, Disk, DiskError, Label, Recorder
from skerry.net.backoff import Backoff

DRAIN_KEY = "chute/drain"  # the entry of `chute_state.py`
ENTRIES_MAX = 4096
REPORTS_A_ROBOT = 4  # a robot remembers no more drops than this
_UNDECIDED_KEPT_S = 3600.0  # longer than a ledger waits for a carrier, even through an emergency stop
_UNMATCHED_KEPT_S = 7 * 86_400.0  # for the stations in service to come back, and ask about it
_FIRST_RETRY_S = 0.15
_LAST_RETRY_S = 5.0
_WRITE_VOUCH_AGAIN_S = 0.5
_INCARNATIONS_KEPT = 12  # more than a row lists, since a request may never have reached the ledger


class ReceiptEntry(Struct, frozen=True, array_like=True):
    label: Label
    taken_from: NodeId | None = None
    reported_by_robot: bool = False  # the station crashed, and only the robot knew
    committed: bool = False  # in the ledger
    void: bool = False
    unused: UnloadPermits = ()
    taken_at: float = 0.0  # Unix time; 0 for a robot's report
    is_unmatched: bool = False  # whoever acknowledged it had no such task
    evidence: ParcelEvidence = ParcelEvidence.SEEN  # an earlier release stored only the drops that counted
    is_denied: bool = False  # one of those permits is unused only by its vehicle's word

    def is_taken_for(self, robot: NodeId) -> bool:
        """Whether this robot has nothing left to unload. Another robot's report is no proof of that."""
        return self.taken_from is not None and (self.taken_from == robot or not self.reported_by_robot)


@dataclass(slots=True)
class _Uncommitted:
    robot: NodeId
    due: float = -inf
    backoff: Backoff = field(default_factory=lambda: Backoff(_FIRST_RETRY_S, _LAST_RETRY_S))


class ReceiptStore:
    """One entry for each parcel, and the timers for repeating receipts and pruning entries."""

    def __init__(self, disk: Disk, recorder: Recorder, retention_s: float, incarnation: int) -> None:
        self._disk = disk
        self._recorder = recorder
        self.retention_s = retention_s
        self._incarnation = incarnation
        self.disk_is_new = False
        self.forgotten = 0  # no pruned receipt or doubt is for a later request of this incarnation
        self._taken_by: dict[Label, int] = {}  # the latest request at the time of each of its unloadings
        self._write_vouch_at = -inf
        self._unwritten: dict[str, bytes | None] = {}
        self._entries = {entry.label: entry for entry in self._load()}
        self.uncommitted = {
            label: _Uncommitted(entry.taken_from)
            for label, entry in self._entries.items()
            if entry.taken_from is not None and not entry.committed
        }
        self._expiry: dict[Label, float] = {}  # of all the others, soonest first
        self._undecided_until: dict[Label, float] = {}  # of those that are kept past the retention time
        if self.uncommitted:
            recorder.count("receipt_recovered", len(self.uncommitted))

    def __len__(self) -> int:
        return len(self._entries)

    def __getitem__(self, label: Label) -> ReceiptEntry:
        return self._entries.get(label) or ReceiptEntry(label)

    @property
    def full(self) -> bool:
        return len(self.uncommitted) - len(self._reports()) >= ENTRIES_MAX

    def has_room_for_report(self, robot: NodeId) -> bool:
        return list(self._reports().values()).count(robot) < REPORTS_A_ROBOT

    def keep_reports_of(self, robots: Collection[NodeId], now: float) -> None:
        for label, robot in self._reports().items():
            if robot not in robots:
                self._forget_report(label, now)

    def on_vouched(self) -> None:
        if self.disk_is_new:
            self.disk_is_new = False
            self._unwritten[DISK_NEW] = None
            self._write()

    def take(
        self,
        label: Label,
        robot: NodeId,
        now: float,
        *,
        taken_at: float | None,
        request: int = 0,
        evidence: ParcelEvidence = ParcelEvidence.NONE,
    ) -> None:
        """A robot's report has no time, and no request."""
        if request:
            self._taken_by[label] = request
        self.uncommitted[label] = _Uncommitted(robot)
        taken = replace(self[label], taken_from=robot, reported_by_robot=taken_at is None, committed=False)
        self._put(replace(taken, taken_at=taken_at or 0.0, evidence=evidence), now)
        self._write()

    def on_committed(self, label: Label, robot: NodeId, now: float, *, is_unmatched: bool = False) -> None:
        """It goes with the next write: if it is forgotten, the receipt is only sent once more."""
        if label in self.uncommitted and (entry := self[label]).taken_from == robot:
            if entry.reported_by_robot:  # it was only passed on: the ledger may not have believed it
                self._forget_report(label, now)
            else:
                del self.uncommitted[label]
                self._put(replace(entry, committed=True, is_unmatched=is_unmatched), now)

    def void(self, label: Label, now: float) -> None:
        self._put(replace(self[label], void=True), now)
        self._write()

    def leave_unused(self, label: Label, number: int, now: float, *, is_denied: bool = False) -> None:
        if (entry := self[label]).taken_from is None or entry.reported_by_robot:
            latest = dict(entry.unused)
            latest[self._incarnation] = max(number, latest.get(self._incarnation, 0))
            unused = tuple(latest.items())[-_INCARNATIONS_KEPT:]
            self._put(replace(entry, unused=unused, is_denied=entry.is_denied or is_denied), now)
            self._write()

    def with_unused_permits(self) -> list[Label]:
        """The parcels that it has not taken, newest first. Their ledgers may still count it as a holder."""
        entries = reversed(self._entries.values())
        return [entry.label for entry in entries if entry.unused and not entry.committed]

    def due(self, now: float) -> Iterator[tuple[Label, NodeId, int]]:
        """The receipts to send now, each with how often it has been sent before."""
        for label, uncommitted in self.uncommitted.items():
            if now >= uncommitted.due:
                yield label, uncommitted.robot, uncommitted.backoff.tries
                uncommitted.due = now + uncommitted.backoff.count_try()

    def tidy(self, now: float) -> float:
        """Prunes, and says when there is next something to send or to prune."""
        # Entries that were read from the disk are of unknown age.
        if len(self._expiry) + len(self.uncommitted) < len(self._entries):
            loaded = (label for label in self._entries if label not in self.uncommitted)
            self._expiry = dict.fromkeys(loaded, now + self.retention_s)
        pruned, prune_at = False, inf
        while self._expiry:
            label, expires_at = next(iter(self._expiry.items()))
            if now < expires_at and len(self._expiry) <= ENTRIES_MAX:
                prune_at = expires_at
                break
            del self._expiry[label]
            entry = self._entries[label]
            kept_s = _UNMATCHED_KEPT_S if entry.is_unmatched else _UNDECIDED_KEPT_S
            until = self._undecided_until.pop(label, now + kept_s)
            decided = (entry.void or entry.committed) and not entry.is_unmatched
            if not decided and now < until and len(self._expiry) < ENTRIES_MAX:
                self._expiry[label], self._undecided_until[label] = now + self.retention_s, until
                continue
            del self._entries[label]
            self.forgotten = max(self.forgotten, self._taken_by.pop(label, 0))
            self._unwritten[_key(label)] = None
            pruned = True
        if pruned and not self._expiry:  # otherwise a later write takes the deletions along
            self._write()
        return min(
            [
                prune_at,
                self._write_vouch_again(now),
                *(uncommitted.due for uncommitted in self.uncommitted.values()),
            ]
        )

    def _write_vouch_again(self, now: float) -> float:
        """If the disk has refused it, the station would be no witness after its next start."""
        if DISK_NEW in self._unwritten and now >= self._write_vouch_at:
            self._write_vouch_at = now + _WRITE_VOUCH_AGAIN_S
            self._write()
        return self._write_vouch_at if DISK_NEW in self._unwritten else inf

    def _reports(self) -> dict[Label, NodeId]:
        return {label: one.robot for label, one in self.uncommitted.items() if self[label].reported_by_robot}

    def _forget_report(self, label: Label, now: float) -> None:
        del self.uncommitted[label]
        entry = replace(self[label], taken_from=None, reported_by_robot=False, evidence=ParcelEvidence.SEEN)
        if entry == ReceiptEntry(label):
            del self._entries[label]
            self._undecided_until.pop(label, None)
            self._unwritten[_key(label)] = None
        else:
            self._put(entry, now)

    def _put(self, entry: ReceiptEntry, now: float) -> None:
        self._entries[entry.label] = entry
        self._unwritten[_key(entry.label)] = msgpack.encode(entry)
        self._expiry.pop(entry.label, None)
        if entry.label not in self.uncommitted:
            self._expiry[entry.label] = now + self.retention_s

    def _write(self) -> None:
        """A failing disk stops nothing, since the ledger knows that this incarnation got a permit."""
        try:
            self._disk.commit(self._unwritten)
        except DiskError:
            self._recorder.count("disk_error")
            if len(self._unwritten) < 2 * ENTRIES_MAX:
                return
        self._unwritten = {}

    def _load(self) -> Iterator[ReceiptEntry]:
        try:
            stored = self._disk.load()
        except DiskError:
            self._recorder.count("disk_unreadable")
            return
        for key, value in stored.items():
            try:
                if key == DISK_NEW:
                    self.disk_is_new = True
                    self._recorder.event("disk_is_new")
                elif not key.startswith(("chute/", "traffic/")):  # those are other modules' entries
                    yield msgpack.decode(value, type=ReceiptEntry)
            except (DecodeError, UnicodeDecodeError):
                self._recorder.count("disk_unreadable")
                self._unwritten[key] = None


def _key(label: Label) -> str:
    return f"{label.induct}/{label.task}"

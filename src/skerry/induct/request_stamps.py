"""Stamps, by which a station tells a late copy of a request from a new request.

The network can deliver a request minutes after its client gave it up. So every answer carries a *stamp*: the
station's incarnation, and how many requests it has dealt with. A client sends the last stamp that it saw with
each write. The write is *stale* if, since that stamp, the station has acted on or answered another write
about the same *subject*, which is a barcode or a node, or has said that it has no such task. It is also stale
if the station can't tell, because the stamp is from another incarnation. Subjects are hashed into a table of
fixed size, so now and then a write is taken for stale because of another subject.

A stale write changes nothing, and gets 412. If its client is still there, it repeats the write with the stamp
of that answer. Nobody repeats a late copy. No clock and no disk is involved.
"""

from zlib import crc32

from skerry.model.node_names import NodeId
from skerry.model.ports import Recorder
from skerry.model.requests import Reply
from skerry.model.tasks import StatusCode, TaskResponse

BUCKETS = 512

Subject = str | NodeId


class Stamps:
    """Gives out stamps, and remembers when each subject was last written."""

    def __init__(self, incarnation: int, recorder: Recorder) -> None:
        self._prefix = f"{incarnation:x}-"
        self._recorder = recorder
        self._count = 0
        self._marked_at = [0] * BUCKETS  # for each bucket, the count when a subject in it was last marked

    @property
    def latest(self) -> str:
        return f"{self._prefix}{self._count}"

    def mark(self, subject: Subject) -> None:
        """Makes every stamp so far stale for this subject."""
        self._count += 1
        self._marked_at[_bucket(subject)] = self._count

    def admit(self, subject: Subject, stamp: str | None) -> bool:
        """Whether a write may act now. If so, its subject is marked. One with no stamp is taken as new."""
        if stamp is not None and self._count_in(stamp) < self._marked_at[_bucket(subject)]:
            self._recorder.count("write_stale")
            return False
        self.mark(subject)
        return True

    def marking(self, subject: Subject, reply: Reply) -> Reply:
        """Marks the subject at any final answer, since a late copy could contradict even a 429."""

        def mark_and_reply(answer: TaskResponse) -> None:
            if answer.code not in (StatusCode.STALE, StatusCode.UNAVAILABLE):
                self.mark(subject)
            reply(answer)

        return mark_and_reply

    def _count_in(self, stamp: str) -> int:
        """-1 for a stamp that this incarnation has not given out."""
        digits = stamp.removeprefix(self._prefix)
        is_ours = digits != stamp and digits.isdecimal() and len(digits) <= len(str(self._count))
        return int(digits) if is_ours and int(digits) <= self._count else -1


def _bucket(subject: Subject) -> int:
    return crc32(repr(subject).encode()) % BUCKETS

"""Stamps, by which a station tells a late copy of a request from a new request.

The network can deliver a request minutes after its client gave it up. So every answer carries a *stamp*: the
station's incarnation, its time, and how many requests it has dealt with. A client sends the last one with
each write. The write is *stale* if, since that stamp, the station has acted on or answered another write
about the same *subject*, which is a barcode or a node, or has said that it has no such task. It is also stale
if the station can't tell, because the stamp is from another incarnation, or older than all the subjects that
it still remembers.

An evacuation of the station makes every earlier stamp stale, since staff have then moved the parcels whose
submissions it had yet to read.

A stale write changes nothing, and gets 412. If its client is still there, it repeats the write with the stamp
of that answer. Nobody repeats a late copy. No disk is involved.
The first part of a stamp has another purpose (`stamp_witness.py`).

Several stations take a drain, an evacuation or a retirement, and none knows what another has answered. So for
those a stamp also *expires*, by the clock of the station that gave it, before its client may ask another.

A *bare* write has come over HTTP with no stamp. It is stale too, and gets 428, unless it is a submission that
can undo no answer (see `refusals`), or a cancel of a task whose saving is the last write about its barcode.
A stamp of None is for callers in the station's own process.
"""

import re
from collections import OrderedDict
from collections.abc import Callable

from skerry.induct.saving.intake import STALE
from skerry.model.node_names import NodeId
from skerry.model.ports import Recorder
from skerry.model.requests import Reply
from skerry.model.tasks import BARE, NO_STAMP, STAMP_HEADER, WRITE_LIFE_S, StatusCode, TaskResponse

SUBJECTS_KEPT = 16_384
ACTS_WITHIN_S = 2.0
"""A write whose stamp expires may take so long once it is admitted."""

_EXPIRES_S = WRITE_LIFE_S - ACTS_WITHIN_S - 0.5  # the rest is for clocks that run at different rates

_SHAPE = re.compile("[0-9a-f.]+-(?P<issuer>[0-9a-f.]+)-(?P<ms>-?[0-9]{1,18})-(?P<count>[0-9]{1,18})")

_NEEDS_STAMP = TaskResponse(
    StatusCode.NEEDS_STAMP,
    detail=f"this may be a late copy, so nothing changed: repeat it with this answer's {STAMP_HEADER}",
)

Subject = str | NodeId


def stale(stamp: str | None) -> TaskResponse:
    return _NEEDS_STAMP if stamp == BARE else STALE


def is_final(answer: TaskResponse) -> bool:
    """Its request need not be repeated."""
    return answer.code not in (StatusCode.STALE, StatusCode.NEEDS_STAMP, StatusCode.UNAVAILABLE)


class Stamps:
    """Gives out stamps, and remembers when each subject was last written."""

    def __init__(
        self,
        incarnation: int,
        evacuated_epoch: Callable[[], int],
        recorder: Recorder,
        clock: Callable[[], float],
        testimony: Callable[[], str],
    ) -> None:
        self._incarnation = incarnation
        self._evacuated_epoch = evacuated_epoch
        self._clock = clock
        self._testimony = testimony
        self._recorder = recorder
        self._count = 0
        self._marked_at = OrderedDict[Subject, int]()  # the count when each was last marked, the oldest first
        self._others_at = 0  # no other subject has been marked since this count
        self._last_saved: dict[Subject, int] = {}  # the barcodes whose last mark was a save, with its attempt

    @property
    def latest(self) -> str:
        return f"{self._testimony()}-{self._issuer}-{int(1000 * self._clock())}-{self._count}"

    def mark(self, subject: Subject) -> None:
        """Makes every stamp so far stale for this subject."""
        self._count += 1
        self._marked_at[subject] = self._count
        self._marked_at.move_to_end(subject)
        self._last_saved.pop(subject, None)
        if len(self._marked_at) > SUBJECTS_KEPT:
            oldest, self._others_at = self._marked_at.popitem(last=False)
            self._last_saved.pop(oldest, None)

    def mark_saved(self, barcode: str, attempt: int) -> None:
        """Like `mark`, for the request that saves this task."""
        self.mark(barcode)
        self._last_saved[barcode] = attempt

    def was_saved_last(self, barcode: str, attempt: int) -> bool:
        """Whether this incarnation has saved that task, and has had no write about its barcode since."""
        return self._last_saved.get(barcode) == attempt

    def admit(self, subject: Subject, stamp: str | None) -> bool:
        """Whether a write may act now. If so, its subject is marked. One with no stamp is taken as new."""
        if stamp is not None and self._is_stale(subject, stamp):
            self._recorder.count("write_stale")
            return False
        self.mark(subject)
        return True

    def admit_unexpired(self, subject: Subject, stamp: str | None) -> bool:
        """Like `admit`, for a write that its client may have taken to another station."""
        given = self._parts_of(stamp or "")
        has_expired = given is not None and not -1 < self._clock() - int(given["ms"]) / 1000 < _EXPIRES_S
        return self.admit(subject, NO_STAMP if has_expired else stamp)

    def marking(self, subject: Subject, stamp: str | None, reply: Reply) -> Reply:
        """Marks the subject at any final answer, since a late copy could contradict even a 429."""

        def mark_and_reply(answer: TaskResponse) -> None:
            if is_final(answer):
                self.mark(subject)
            reply(stale(stamp) if answer is STALE else answer)

        return mark_and_reply

    def _is_stale(self, subject: Subject, stamp: str) -> bool:
        return self._count_in(stamp) < self._marked_at.get(subject, self._others_at)

    def _count_in(self, stamp: str) -> int:
        """-1 for a stamp that this incarnation has not given out since the latest evacuation."""
        given = self._parts_of(stamp)
        return int(given["count"]) if given and int(given["count"]) <= self._count else -1

    def _parts_of(self, stamp: str) -> re.Match[str] | None:
        given = _SHAPE.fullmatch(stamp)
        return given if given and given["issuer"] == self._issuer else None

    @property
    def _issuer(self) -> str:
        epoch = self._evacuated_epoch()
        return f"{self._incarnation:x}.{epoch}" if epoch else f"{self._incarnation:x}"

"""The barcodes of which a client has been told that they are not saved, by a 429, a 404 or a 422.

A bare write has no stamp to say when it was sent (see `request_stamps`). If it is about one of these, it may
be a late copy that would undo that answer. They are on the disk too, since a proxy can outlast a restart.
"""

from collections.abc import Mapping
from contextlib import suppress
from math import inf

from skerry.model.ports import Disk, DiskError

REFUSALS_MAX = 4096
LATE_S = 600.0
"""No copy is taken to be later than this. It matters only when the table overflows."""

_PREFIX = "refused:"


class Refusals:
    def __init__(self, disk: Disk, stored: Mapping[str, bytes]) -> None:
        self._disk = disk
        self._refused_at: dict[str, float | None] = {key: None for key in stored if key.startswith(_PREFIX)}
        self._started_at = inf
        self._doubt_until = -inf

    def add(self, subject: str, now: float) -> None:
        key, self._started_at = _PREFIX + subject, min(self._started_at, now)
        changes: dict[str, bytes | None] = {} if key in self._refused_at else {key: b"1"}
        self._refused_at.pop(key, None)
        self._refused_at[key] = now
        while len(self._refused_at) > REFUSALS_MAX:
            oldest = next(iter(self._refused_at))
            refused_at = self._refused_at.pop(oldest)  # None: before this start
            self._doubt_until = (self._started_at if refused_at is None else refused_at) + LATE_S
            changes[oldest] = None
        if changes:
            with suppress(DiskError):  # a full station must still be able to say so
                self._disk.commit(changes)

    def may_include(self, subject: str, now: float) -> bool:
        return _PREFIX + subject in self._refused_at or now < self._doubt_until

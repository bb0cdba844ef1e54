"""The barcodes of which a client has been told that they are not saved, by a 429, a 404 or a 422.

A bare write has no stamp to say when it was sent (see `request_stamps`). If it is about one of these, it may
be a late copy that would undo that answer. They are on the disk too, since a proxy can outlast a restart.
"""

from collections import OrderedDict
from collections.abc import Mapping
from contextlib import suppress
from math import inf

from skerry.model.ports import Disk, DiskError

REFUSALS_KEPT = 4096
"""So many are remembered however old they are."""

REFUSALS_MAX = 65_536
LATE_S = 600.0
"""No copy is taken to be later than this. If a younger refusal has to go, any barcode may be that one."""

_PREFIX = "refused:"
_OVERFLOWED = "refusals-overflowed"


class Refusals:
    def __init__(self, disk: Disk, stored: Mapping[str, bytes]) -> None:
        self._disk = disk
        # The oldest first, each with when it may be forgotten. Those on the disk count from the first step.
        self._kept_until = OrderedDict((key, inf) for key in stored if key.startswith(_PREFIX))
        self._overflowed = _OVERFLOWED in stored
        self._overflowed_until = inf

    def add(self, subject: str, now: float) -> None:
        key = _PREFIX + subject
        is_new = self._kept_until.pop(key, None) is None
        self._kept_until[key] = now + LATE_S
        self._write(self._forget(now) | ({key: b"1"} if is_new else {}))

    def may_include(self, subject: str, now: float) -> bool:
        return _PREFIX + subject in self._kept_until or (self._overflowed and now < self._overflowed_until)

    def step(self, now: float) -> None:
        self._write(self._forget(now))

    def _forget(self, now: float) -> dict[str, bytes | None]:
        """Returns the changes for the disk."""
        kept, changes = self._kept_until, dict[str, bytes | None]()
        if self._overflowed_until == inf:
            self._overflowed_until = now + LATE_S
            kept.update(dict.fromkeys(kept, now + LATE_S))
        if self._overflowed and now >= self._overflowed_until:
            self._overflowed, changes[_OVERFLOWED] = False, None
        while len(kept) > REFUSALS_MAX or (len(kept) > REFUSALS_KEPT and now >= next(iter(kept.values()))):
            key, until = kept.popitem(last=False)
            changes[key] = None
            if now < until:
                self._overflowed, self._overflowed_until, changes[_OVERFLOWED] = True, until, b"1"
        return changes

    def _write(self, changes: Mapping[str, bytes | None]) -> None:
        if changes:
            with suppress(DiskError):  # a full station must still be able to say so
                self._disk.commit(changes)

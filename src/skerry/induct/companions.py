"""Finds the parcels that are, or were, on a robot together. Their rows have the same carrier and `trip`.

Every replica has this index, so a mirror or a restarted station knows a parcel's *companions* too.
"""

from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NodeId

_Key = tuple[NodeId, int]


class Companions:
    """Of one ledger. It keeps a trip only while one of its tasks is open."""

    def __init__(self, ledger: Replica) -> None:
        self._ledger = ledger
        self._tasks: dict[_Key, dict[str, None]] = {}
        self._keys: dict[str, _Key] = {}

    def __len__(self) -> int:
        return len(self._tasks)

    def rebuild(self) -> None:
        self._tasks, self._keys = {}, {}
        rows = [row for row in self._ledger.rows.values() if row.trip]
        for row in sorted(rows, key=lambda row: (not row.open, row.serial)):
            self.on_change(row.task)

    def on_change(self, task: str) -> None:
        rows, old = self._ledger.rows, self._keys.get(task)
        key = (row.carrier, row.trip) if (row := rows.get(task)) and row.trip else None
        if old and old != key:  # its loading has been called off, or its row pruned
            del self._tasks[old][task], self._keys[task]
        if key:
            self._tasks.setdefault(key, {})[task], self._keys[task] = None, key
        for one in filter(None, {old, key}):
            if not any(other in rows and rows[other].open for other in self._tasks[one]):
                for other in self._tasks.pop(one):
                    del self._keys[other]

    def of(self, row: Row) -> list[Row]:
        """The other parcels of its trip, with one that is being loaded and those that have left."""
        rows, tasks = self._ledger.rows, self._tasks.get((row.carrier, row.trip), ())
        return [rows[task] for task in tasks if task != row.task and task in rows]

    def may_have_taken_it_along(self, row: Row) -> bool:
        """Whether this parcel may have gone down a chute in another's drop, as from the wrong position.

        A drop that has delivered has left the others aboard, and a parcel that its robot has put into a
        reject lane is there."""
        unsettled = (
            one for one in self.of(row) if one.end.kind in (OutcomeKind.OPEN, OutcomeKind.UNCONFIRMED)
        )
        return not row.rejected and any(one.may_have_used_a_permit(()) for one in unsettled)


def is_aboard(row: Row) -> bool:
    """A parcel that has been given up still has to be taken to a reject lane."""
    return row.picked and not (row.rejected or row.end.kind is OutcomeKind.DELIVERED)

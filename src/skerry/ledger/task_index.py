"""Finds a ledger's tasks by what a client knows of them: a barcode, and perhaps an attempt."""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator, Set
from typing import NamedTuple

from skerry.ledger.tombstones import PAGE_PREFIX, Located, Tombstones
from skerry.model.ledger_rows import Row
from skerry.model.task_id import ATTEMPT_MAX, NEWEST, barcode_of, parse_task


class _Use(NamedTuple):
    attempt: int
    serial: int
    task: str


def _span(uses: list[_Use], attempt: int) -> slice:
    """Where the tasks of this attempt are. A barcode may have thousands of others."""
    return slice(bisect_left(uses, (attempt,)), bisect_left(uses, (attempt + 1,)))


class TaskIndex:
    """The tasks of each barcode, in the order of their attempts."""

    def __init__(self) -> None:
        self._uses: dict[str, list[_Use]] = {}  # by barcode, oldest first
        self._barcodes: list[str] = []  # in order
        self.pages: set[str] = set()  # the rows that are no tasks
        self.tombstones = Tombstones()

    def add(self, row: Row) -> None:
        """Call it with every row that is new to the ledger, or has changed."""
        if row.is_page:
            self.pages.add(row.task)
            if row.task.startswith(PAGE_PREFIX):
                self.tombstones.put(row.task, row.salt)
        elif parts := parse_task(row.task):
            if (uses := self._uses.get(parts.barcode)) is None:
                self._uses[parts.barcode] = [_Use(parts.attempt, row.serial, row.task)]
                insort(self._barcodes, parts.barcode)
            elif all(use.task != row.task for use in uses[_span(uses, parts.attempt)]):
                insort(uses, _Use(parts.attempt, row.serial, row.task))

    def discard(self, task: str) -> None:
        if task in self.pages:
            self.pages.remove(task)
            if task.startswith(PAGE_PREFIX):
                self.tombstones.remove(task)
        elif (parts := parse_task(task)) and (uses := self._uses.get(parts.barcode)):
            span = _span(uses, parts.attempt)
            uses[span] = [use for use in uses[span] if use.task != task]
            if not uses:
                del self._uses[parts.barcode], self._barcodes[bisect_left(self._barcodes, parts.barcode)]

    def listed(self, after: str, among: Iterable[str] | None = None) -> Iterator[str]:
        """Tasks in the order of their barcodes and attempts, from after a task's id or a whole barcode.

        With `among`, it leaves out every barcode that none of those tasks has.
        """
        parts = parse_task(after)
        start = (parts.barcode, parts.attempt) if parts else (after, ATTEMPT_MAX)
        barcodes = self._barcodes if among is None else sorted(set(map(barcode_of, among)))
        for barcode in map(barcodes.__getitem__, range(bisect_left(barcodes, start[0]), len(barcodes))):
            attempts = self.attempts(barcode)
            yield from (task for attempt, task in attempts.items() if (barcode, attempt) > start)

    def attempts(self, barcode: str) -> dict[int, str]:
        """The task of each attempt, lowest first. Of two rows for one attempt, the later one counts."""
        return {use.attempt: use.task for use in self._uses.get(barcode, ())}

    def find(self, barcode: str, attempt: int = NEWEST) -> str | None:
        uses = reversed(self._uses.get(barcode, ()))
        return next((use.task for use in uses if attempt in (NEWEST, use.attempt)), None)

    def look_up(self, barcode: str, attempt: int = NEWEST) -> str | Located | None:
        """Like `find`, but a task that has no row may have a tombstone. The newest attempt may be either."""
        task = self.find(barcode, attempt)
        if task and attempt != NEWEST:
            return task
        pruned = self.tombstones.find(barcode, attempt)
        is_newer = pruned and (task is None or pruned.tombstone.attempt > self._uses[barcode][-1].attempt)
        return pruned if is_newer else task

    def are_pruned(self, barcode: str, attempts: range, but: Set[int]) -> bool:
        """Whether each of those attempts has a tombstone, and no row."""
        uses = self._uses.get(barcode, [])
        within = uses[bisect_left(uses, (attempts.start,)) : bisect_left(uses, (attempts.stop,))]
        return all(use.attempt in but for use in within) and self.tombstones.has_all(barcode, attempts, but)

    def newest_attempt(self, barcode: str) -> int:
        """0 if the barcode has neither a row nor a tombstone."""
        pruned, uses = self.tombstones.find(barcode), self._uses.get(barcode)
        return max(pruned.tombstone.attempt if pruned else 0, uses[-1].attempt if uses else 0)

    def resolve(self, ask: str) -> str | None:
        """The row that tells of a client's name for a task: its own, or the page that has its tombstone.
        A task's id stands for itself."""
        parts = parse_task(ask)
        if parts is None or parts.nonce:
            return ask
        found = self.look_up(parts.barcode, parts.attempt)
        return found.page if isinstance(found, Located) else found

    def superseded(self, task: str) -> bool:
        """Whether the same request has a later row, as it can after more disks were lost than is allowed."""
        parts = parse_task(task)
        return parts is not None and self.find(parts.barcode, parts.attempt) != task

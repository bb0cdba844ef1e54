"""The one keeper that numbers a ledger's tasks and outcomes: its station, or once that is retired, a mirror.

At every start it takes a new epoch, which settles before it does anything else. Serials and cursors are
counted within the epoch, so they rise across restarts whatever became of the disk.

An outcome's cursor is written into its row. Outcomes are published in the order of their cursors, each once
it has settled, so a client that has seen one cursor has been shown all below it, in any later life too.
"""

from bisect import bisect_right
from collections import deque
from math import inf

from msgspec.structs import replace

from skerry.hub.orders import Order
from skerry.hub.ports import Setting
from skerry.induct.ledger import Ledger
from skerry.induct.rules import InductRules
from skerry.wire.entries import EPOCH_SHIFT, End, Ending, Head, Row

_SALT_BYTES = 16
_PRUNE_EVERY_S = 10.0


class Steward:
    def __init__(self, setting: Setting, ledger: Ledger, rules: InductRules) -> None:
        self._random = setting.random
        self._recorder = setting.recorder
        self._ledger = ledger
        self._rules = rules
        self.epoch = max(ledger.head.epoch, ledger.head.doubt_epoch) + 1
        self._numbered = self.epoch << EPOCH_SHIFT
        self._queue = deque(
            sorted((row.end.cursor, task) for task, row in ledger.rows.items() if row.end.cursor)
        )
        self._published: list[tuple[int, str]] = []
        self._finished_at: dict[str, float] = {}
        self._prune_at = -inf
        ledger.write_head(Head(epoch=self.epoch))

    @property
    def size(self) -> int:
        return len(self._published) + len(self._queue)

    @property
    def in_office(self) -> bool:
        return self._ledger.settled_head.epoch >= self.epoch

    def new_row(self, order: Order, *, adopted: bool = False) -> None:
        self._ledger.write(Row(order, self._number(), self._random.randbytes(_SALT_BYTES), adopted))

    def end(self, task: str, ending: Ending) -> None:
        if (row := self._ledger.rows[task]).open:
            self._stamp(row, ending)

    def on_news(self, task: str) -> None:
        if (row := self._ledger.rows.get(task)) is None:
            self._finished_at.pop(task, None)
        elif not row.open and not row.end.cursor:
            self._stamp(row, row.end.ending)

    def step(self, now: float) -> None:
        ledger = self._ledger
        while self._queue:
            cursor, task = self._queue[0]
            if task in ledger.rows and ledger.rows[task].end.cursor == cursor:  # else a receipt corrected it
                if task not in ledger.settled or ledger.settled[task].end.cursor != cursor:
                    break
                self._published.append((cursor, task))
                self._finished_at[task] = now
            self._queue.popleft()
        if now >= self._prune_at:
            self._prune_at = now + _PRUNE_EVERY_S
            self._prune(now)

    def outcomes(self, after: int, limit: int) -> list[Row]:
        rows: list[Row] = []
        for place in range(
            bisect_right(self._published, after, key=lambda entry: entry[0]), len(self._published)
        ):
            if len(rows) >= limit:
                break
            cursor, task = self._published[place]
            if (row := self._ledger.settled.get(task)) and row.end.cursor == cursor:
                rows.append(row)
        return rows

    def _prune(self, now: float) -> None:
        """Moves the horizon past the oldest rows. Unlike deleting them, no stale copy can undo that."""
        rows = self._ledger.rows
        excess = len(rows) - self._rules.rows_max * 9 // 10
        kept_since = now - self._rules.retention_s
        if excess <= 0 and next(iter(self._finished_at.values()), inf) > kept_since:
            return
        horizon = 0
        for place, row in enumerate(sorted(rows.values(), key=lambda row: row.serial)):
            finished_at = inf if row.open else self._finished_at.get(row.task, inf)
            if finished_at == inf or (finished_at > kept_since and place >= excess):
                break
            horizon = row.serial + 1
        if horizon:
            self._recorder.count("ledger_pruned")
            self._ledger.write_head(Head(horizon=horizon))
            self._published = [entry for entry in self._published if entry[1] in rows]

    def _stamp(self, row: Row, ending: Ending) -> None:
        self._ledger.write(replace(row, end=End(ending, cursor := self._number())))
        self._queue.append((cursor, row.task))

    def _number(self) -> int:
        self._numbered += 1
        return self._numbered

"""Structured logs: one JSON object a line on standard error, and the recorder that a real site uses.

A node keeps no log file; whoever collects its standard error rotates that. It bounds the rate instead, since
a stranger's bad requests or a vehicle's errors could otherwise fill the collector's disk. Lines are also
dropped while the collector is too far behind.
"""

import json
import logging
import sys
import time
from collections import Counter
from collections.abc import Callable
from datetime import UTC, datetime

from skerry.model.node_names import NodeId
from skerry.runtime.log_writer import LogWriter

log = logging.getLogger("skerry.node")

_COUNTS_EVERY_S = 60.0
LINES_A_MINUTE = 600
_NOT_FIELDS = frozenset(vars(logging.makeLogRecord({}))) | {"message", "color_message", "fields"}


class _JsonLines(logging.Formatter):
    def __init__(self, node: str) -> None:
        super().__init__()
        self._node = node

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "node": self._node,
            "ev": record.getMessage(),
        }
        fields = {key: value for key, value in vars(record).items() if key not in _NOT_FIELDS}
        fields |= getattr(record, "fields", {})
        if record.exc_info:
            fields["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line | fields | line, default=str)


class _RateLimit(logging.Filter):
    """Limits each level apart, so that warnings can't hide an error. The next line counts those dropped."""

    def __init__(self, is_full: Callable[[], bool]) -> None:
        super().__init__()
        self._is_full = is_full
        self._lines: Counter[int] = Counter()
        self._minute = self._dropped = 0

    def filter(self, record: logging.LogRecord) -> bool:
        if (minute := int(time.monotonic() // 60)) != self._minute:
            self._minute, self._lines = minute, Counter()
        self._lines[record.levelno] += 1
        is_flood = record.levelno > logging.DEBUG and self._lines[record.levelno] > LINES_A_MINUTE
        if is_flood or self._is_full():
            self._dropped += 1
            return False
        if self._dropped:
            record.lines_dropped, self._dropped = self._dropped, 0
        return True


def log_as(node: str, level: str = "info") -> None:
    handler: logging.Handler
    try:
        handler = LogWriter(sys.stderr.fileno())
    except (AttributeError, OSError):  # standard error is closed, or is only in memory
        handler = logging.StreamHandler()
    handler.addFilter(_RateLimit(handler.is_full if isinstance(handler, LogWriter) else bool))
    handler.setFormatter(_JsonLines(node))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.getLogger("uvicorn").setLevel(logging.WARNING)


def end_log() -> None:
    for handler in logging.root.handlers:
        if isinstance(handler, LogWriter):
            handler.give_up_if_stalled()


class LogRecorder:
    """Events go to the log at once; counters, as totals, at most once a minute. Views are for debugging."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()
        self._counts_due = time.monotonic() + _COUNTS_EVERY_S

    def view(self, task_key: int, claimant: NodeId) -> None:
        log.debug("view", extra={"task_key": task_key, "claimant": claimant})

    def task_key(self, task_key: int, task: str) -> None:
        log.debug("task_key", extra={"task_key": task_key, "task": task})

    def bid(self, task_key: int, cost_s: float | None, *, halted: bool) -> None:
        log.debug("bid", extra={"task_key": task_key, "cost_s": cost_s, "halted": halted})

    def event(self, ev: str, **fields: object) -> None:
        # Nested, because `logging` refuses a field whose name is one of its own.
        log.log(logging.WARNING if "remedy" in fields else logging.INFO, ev, extra={"fields": fields})

    def count(self, counter: str, by: int = 1) -> None:
        self._counts[counter] += by
        if (now := time.monotonic()) >= self._counts_due:
            self._counts_due = now + _COUNTS_EVERY_S
            log.info("counts", extra={"counts": dict(self._counts)})

"""Structured logs: one JSON object a line on standard error, and the recorder that a real site uses."""

import json
import logging
import time
from collections import Counter
from datetime import UTC, datetime

from skerry.hub.names import NodeId

log = logging.getLogger("skerry.node")

_COUNTS_EVERY_S = 60.0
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


def log_as(node: str, level: str = "info") -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonLines(node))
    logging.basicConfig(level=level.upper(), handlers=[handler], force=True)
    logging.getLogger("uvicorn").setLevel(logging.WARNING)


class LogRecorder:
    """Events go to the log at once; counters, as totals, at most once a minute. Views are for debugging."""

    def __init__(self) -> None:
        self._counts: Counter[str] = Counter()
        self._counts_due = time.monotonic() + _COUNTS_EVERY_S

    def view(self, lot: int, claimant: NodeId) -> None:
        log.debug("view", extra={"lot": lot, "claimant": claimant})

    def lot(self, lot: int, task: str) -> None:
        log.debug("lot", extra={"lot": lot, "task": task})

    def event(self, ev: str, **fields: object) -> None:
        # Nested, because `logging` refuses a field whose name is one of its own.
        log.info(ev, extra={"fields": fields})

    def count(self, counter: str, by: int = 1) -> None:
        self._counts[counter] += by
        if (now := time.monotonic()) >= self._counts_due:
            self._counts_due = now + _COUNTS_EVERY_S
            log.info("counts", extra={"counts": dict(self._counts)})

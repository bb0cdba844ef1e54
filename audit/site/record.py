"""The record of one site: what was done to it, every request with its answer, and its nodes' logs."""

import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]  # one line of a record; `ev` says which kind


class Record:
    """JSON lines. Times are seconds since the record began."""

    def __init__(self, path: Path) -> None:
        self._file, self._lock, self.began = path.open("w"), threading.Lock(), time.time()

    def now(self) -> float:
        return round(time.time() - self.began, 4)

    def add(self, ev: str, **fields: Any) -> None:
        line = json.dumps({"t": self.now(), "ev": ev, **fields})
        with self._lock:
            self._file.write(line + "\n")
            self._file.flush()


def load(path: Path) -> list[Event]:
    with path.open() as lines:
        return sorted(map(json.loads, lines), key=lambda event: event["t"])

"""How a history lies on disk: `RUN/history/[MACHINE/]NAME.INCARNATION.{events,views,counts}`.

Each incarnation of each process has files of its own, so nobody locks anything. Whatever a call recorded is
in the kernel's hands when it returns, so SIGKILL loses nothing: events are one `write` each, and views and
counters are stores into a small mapped window. What a kill can leave is a torn or zero tail, which readers
stop at.

- `.events`: a 32-bit length, then an event in MessagePack; again and again.
- `.views`: rows of `VIEW`. The last byte of a row is stored last, and says that the row is whole.
- `.counts`: slots of `COUNT`.

When a run of real processes is over, its views and counters are replaced by the files of `packed_views`.
"""

import functools
import operator
import struct
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from skerry.model.errors import BadInput
from skerry_testbed.history.events import Event

FOLDER = "history"

LENGTH = struct.Struct("<I")
VIEW_ROW = struct.Struct("<dQHH?")
VIEW = np.dtype([("t", "<f8"), ("task_key", "<u8"), ("node", "<u2"), ("claimant", "<u2"), ("whole", "?")])
COUNT = np.dtype([("count", "<i8"), ("name", "S56")])

ViewRows = NDArray[np.void]

# A node may note anything; what MessagePack has no form for is kept as text.
_encode = msgspec.msgpack.Encoder(enc_hook=str).encode
_decode = msgspec.msgpack.Decoder(functools.reduce(operator.or_, Event.__subclasses__())).decode


def pack_event(event: Event) -> bytes:
    body = _encode(event)
    return LENGTH.pack(len(body)) + body


def read_events(path: Path, offset: int = 0) -> tuple[list[Event], int]:
    """The whole events from an offset on, and the offset from which to go on once the file has grown."""
    with path.open("rb") as file:
        file.seek(offset)
        data = memoryview(file.read())
    events: list[Event] = []
    at = 0
    while at + LENGTH.size <= len(data):
        (length,) = LENGTH.unpack_from(data, at)
        end = at + LENGTH.size + length
        if not length or end > len(data):
            break
        try:
            events.append(_decode(data[at + LENGTH.size : end]))
        except msgspec.DecodeError as error:
            if any(data[end:]):
                raise BadInput(f"{path}: damaged at byte {offset + at}: {error}") from None
            break
        at = end
    return events, offset + at


def read_views(path: Path) -> ViewRows:
    """The whole rows, mapped rather than read."""
    rows = path.stat().st_size // VIEW.itemsize
    if not rows:
        return np.empty(0, VIEW)
    views: ViewRows = np.asarray(np.memmap(path, VIEW, "r", shape=(rows,)))
    whole = views["whole"]
    return views if whole[-1] else views[: np.searchsorted(~whole, True)]


def read_counts(path: Path) -> Counter[str]:
    data = path.read_bytes()
    slots = np.frombuffer(data, COUNT, len(data) // COUNT.itemsize)
    counts: Counter[str] = Counter()
    for count, name in slots[slots["count"] != 0].tolist():
        counts[name.decode(errors="replace")] += count
    return counts

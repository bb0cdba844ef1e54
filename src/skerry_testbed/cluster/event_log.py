"""What must outlive a machine: the physical facts, and the events by which the promises are judged.

Parcels don't vanish with a computer, so every machine keeps the whole event log. It is a set of *streams*,
one for each incarnation of each machine. A stream has one author and only grows, so any copy is a prefix of
any longer one, copies can't conflict, and catching up is asking for the bytes after the last that you have.
"""

import functools
import operator
import secrets
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry_testbed.history import FileWriter
from skerry_testbed.history.events import Event
from skerry_testbed.world.physical_events import Fact, FaultChange, Trip
from skerry_testbed.world.world_recorder import FactRecorder

FOLDER = "event_log"
HEARTBEAT_S = 0.1
SILENT_S = 2 * HEARTBEAT_S
"""A machine is taken to have gone on for this long after its last heartbeat."""

StreamId = int

EXPORT_NAME = "event_log"  # of the history files that an `EventLogExporter` writes


class Heartbeat(Struct, frozen=True, array_like=True, tag=True):
    """The author's machine is alive. Its incarnation ends with its last heartbeat."""

    t: float


class Synced(Struct, frozen=True, array_like=True, tag=True):
    """What the author's nodes recorded before `t` is on its disk, and will survive a loss of power."""

    t: float


class ShutdownStep(Struct, frozen=True, array_like=True, tag=True):
    """The three steps by which a run ends: one machine calls for the last reading of every task, each says
    that it has done its share, and one says that it will gather the histories."""

    t: float
    step: Literal["read", "done", "gather"]
    machine: int
    drained: bool


class NodeAssignment(Struct, frozen=True, array_like=True, tag=True):
    """The nodes that the author's machine runs."""

    t: float
    nodes: list[NodeId]


Mark = Heartbeat | Synced | ShutdownStep | NodeAssignment
Entry = Fact | Event | Mark

_HEAD = struct.Struct("<IB")
_FAMILIES: tuple[Any, ...] = (Fact, Mark, functools.reduce(operator.or_, Event.__subclasses__()))
_DECODERS = [msgspec.msgpack.Decoder(family) for family in _FAMILIES]
_INCARNATION_BITS = 24


def pack(entry: Entry) -> bytes:
    family = 2 if isinstance(entry, Event) else int(isinstance(entry, Mark))
    body = msgspec.msgpack.encode(entry)
    return _HEAD.pack(len(body), family) + body


def unpack(data: bytes | bytearray, at: int = 0) -> Iterator[tuple[Entry, int]]:
    """Each whole entry from an offset on, with its end. A torn or zeroed tail is no entry."""
    while at + _HEAD.size <= len(data):
        length, family = _HEAD.unpack_from(data, at)
        start, at = at + _HEAD.size, at + _HEAD.size + length
        try:
            entry = _DECODERS[family].decode(data[start:at])
        except (msgspec.DecodeError, IndexError):
            return
        yield entry, at


def new_stream(machine: int) -> StreamId:
    return machine << _INCARNATION_BITS | secrets.randbits(_INCARNATION_BITS)


def author(stream: StreamId) -> int:
    return stream >> _INCARNATION_BITS


def read_stream(path: Path) -> bytes:
    data = path.read_bytes()
    return data[: max((end for _, end in unpack(data)), default=0)]


class EventLog:
    """One machine's copy of all streams, in memory and on disk."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder / FOLDER
        self._folder.mkdir(parents=True, exist_ok=True)
        paths = self._folder.glob("*.stream")
        self.streams = {int(path.stem, 16): bytearray(read_stream(path)) for path in paths}
        self.last_heartbeat: dict[StreamId, float] = {}
        self._read: dict[StreamId, int] = {}
        self._saved: dict[StreamId, int] = {}

    def lengths(self) -> dict[StreamId, int]:
        return {stream: len(data) for stream, data in self.streams.items()}

    def length(self, stream: StreamId) -> int:
        return len(self.streams.get(stream, b""))

    def extend(self, stream: StreamId, offset: int, data: bytes) -> bool:
        """False if it would leave a gap."""
        known = self.streams.setdefault(stream, bytearray())
        if offset > len(known):
            return False
        known += data[len(known) - offset :]
        return True

    def unread(self, streams: Iterable[StreamId]) -> list[Entry]:
        """Each stream's in their own order, and between streams in the order of their heartbeats."""
        timed = []
        for stream in streams:
            for entry, end in unpack(self.streams[stream], self._read.get(stream, 0)):
                self._read[stream] = end
                if isinstance(entry, Heartbeat):
                    self.last_heartbeat[stream] = entry.t
                timed.append((self.last_heartbeat.get(stream, 0.0), entry))
        return [entry for _, entry in sorted(timed, key=operator.itemgetter(0))]

    def save(self, only: Iterable[StreamId] | None = None) -> None:
        for stream in self.streams if only is None else only:
            data = self.streams.get(stream, b"")
            if (saved := self._saved.get(stream, 0)) < len(data):
                path = self._folder / f"{stream:08x}.stream"
                path.touch()
                with path.open("r+b") as file:
                    file.seek(saved)
                    file.write(data[saved:])
                    file.truncate()
                self._saved[stream] = len(data)


class EventLogExporter:
    """Turns entries into a history's events: live on each machine, and again when gathering. It sets the
    writer's clock, so that a fact is recorded with its own time, however late it comes."""

    def __init__(self, writer: FileWriter) -> None:
        self._writer = writer
        self._world_recorder = FactRecorder(writer)
        self._t = 0.0
        self._changes: set[tuple[int, bool]] = set()
        writer.clock = lambda: self._t

    def write(self, entry: Entry) -> None:
        if isinstance(entry, Event):
            self._writer.write(entry)
        elif not isinstance(entry, Mark | Trip):
            if isinstance(entry, FaultChange):
                # Both sides of a partition may have ended it.
                if (entry.serial, entry.on) in self._changes:
                    return
                self._changes.add((entry.serial, entry.on))
            self._t = entry.t
            self._world_recorder.fact(entry)

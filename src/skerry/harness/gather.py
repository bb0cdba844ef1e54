"""One history from the folders of several machines, some of which may have been lost along the way.

The nodes' own records are taken as they are. The rest is written anew, from the longest copy of each stream:

- A machine whose pulse ends before the run does has crashed, with all its nodes.
- What its nodes recorded is *unwitnessed* from the last sync on; from its start, if the disk has gone too.
- Groups come from the first machine that was running and has kept its record, for all machines that it could
  reach; for those that it couldn't, from the first of them, and so on. Where nobody's record is left there
  are no groups, and so nothing is judged.
- A task that two machines submitted, across a partition, was submitted once and has one final answer.
"""

import itertools
import math
import os
import shutil
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from operator import attrgetter, itemgetter
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skerry.harness import annals, scribe, survey
from skerry.harness.annals import SILENT_S, Entry, Pulse, Share, StreamId, Synced
from skerry.harness.panel import PAUSE_S
from skerry.history import FileWriter, events, files
from skerry.hub.errors import BadInput
from skerry.hub.names import NOBODY, Kind, NodeId


@dataclass
class _Life:
    """Of one machine."""

    machine: int
    nodes: Sequence[NodeId]
    entries: list[Entry]
    pulses: list[float]
    floor: list[events.Event] | None  # None if its disk has gone
    lost_at: float = math.inf

    @property
    def witnessed_until(self) -> float:
        if self.floor is None:
            return self.pulses[0] - SILENT_S
        if self.lost_at == math.inf:
            return math.inf
        return max((e.t for e in self.entries if isinstance(e, Synced)), default=self.pulses[0] - SILENT_S)


def gather(run: Path, folders: Sequence[Path]) -> None:
    """Writes `run/history`."""
    lives = _lives(run, folders)
    ends = [entry.t for life in lives for entry in life.entries if isinstance(entry, events.End)]
    end_s = min(ends, default=max(life.pulses[-1] for life in lives))
    for life in lives:
        if life.pulses[-1] < end_s - PAUSE_S:
            life.lost_at = life.pulses[-1] + SILENT_S

    shutil.rmtree(run / files.FOLDER, ignore_errors=True)
    for folder in folders:
        _link_records(folder / files.FOLDER, run / files.FOLDER / folder.name)
    for life in lives:
        if clocks := [event for event in life.floor or () if isinstance(event, events.Clock)]:
            _write(FileWriter(run, "clock", float, f"machine-{life.machine}"), clocks)

    writer = FileWriter(
        run, scribe.NAME, float, f"machine-{min(life.machine for life in lives if life.floor)}"
    )
    pen = scribe.Scribe(writer)
    for entry in (*_opening(folders), *_told_once(lives), *_losses(lives, end_s), *_floor(lives)):
        pen.write(entry)
    writer.close()


def _lives(run: Path, folders: Sequence[Path]) -> list[_Life]:
    stamps = {path.read_text() for folder in folders for path in folder.glob("run-id")}
    if len(stamps) != 1:
        found = "folders of different runs" if stamps else "no machine's folder"
        raise BadInput(f"{run}: holds {found}: expected machine-0, machine-1, ... of one run")
    streams: dict[StreamId, bytes] = {}
    for folder in folders:
        for path in (folder / annals.FOLDER).glob("*.stream"):
            stream = int(path.stem, 16)
            if path.stat().st_size > len(streams.get(stream, b"")):
                streams[stream] = max(streams.get(stream, b""), annals.read_stream(path), key=len)
    lives = []
    for stream, data in streams.items():
        entries = [entry for entry, _ in annals.unpack(data)]
        pulses = [entry.t for entry in entries if isinstance(entry, Pulse)]
        shares = [entry for entry in entries if isinstance(entry, Share)]
        paths = [p for f in folders for p in (f / files.FOLDER).glob(f"{survey.NAME}-{stream:08x}.*.events")]
        floor = files.read_events(paths[0])[0] if paths else None
        if pulses and shares:
            lives.append(_Life(annals.author(stream), shares[0].nodes, entries, pulses, floor))
    if not any(life.floor for life in lives):
        raise BadInput(f"{run}: the run never began")
    return sorted(lives, key=lambda life: (life.machine, life.pulses[0]))


def _link_records(source: Path, target: Path) -> None:
    target.mkdir(parents=True)
    for path in source.iterdir():
        if path.name.startswith((scribe.NAME, survey.NAME)):
            continue
        if path.suffix == ".views":
            # A loss of power can leave holes in a mapped file. What follows the first is unwitnessed anyway.
            whole = np.fromfile(path, files.VIEW)["whole"]
            rows = whole.size if whole.all() else int(whole.argmin())
            if whole[rows:].any():
                (target / path.name).write_bytes(path.read_bytes()[: rows * files.VIEW.itemsize])
                continue
        try:
            os.link(path, target / path.name)
        except OSError:
            shutil.copyfile(path, target / path.name)


def _write(writer: FileWriter, told: Iterable[events.Event]) -> None:
    for event in told:
        writer.write(event)
    writer.close()


def _opening(folders: Sequence[Path]) -> list[events.Event]:
    for folder in folders:
        for path in (folder / files.FOLDER).glob(f"{scribe.NAME}.*.events"):
            told = files.read_events(path)[0]
            if len(opening := [e for e in told if isinstance(e, events.Start | events.Setup)]) == 2:
                return list(opening)
    return []


def _told_once(lives: Sequence[_Life]) -> Iterator[Entry]:
    entries = sorted(itertools.chain(*(life.entries for life in lives)), key=attrgetter("t"))
    acked = {entry.task for entry in entries if isinstance(entry, events.Ack)}
    refusals: dict[str, events.Refuse] = {}
    told: set[tuple[type, str]] = set()
    for entry in entries:
        if isinstance(entry, events.Refuse):
            # A definite answer says more than a 503, and that more than none.
            rival = refusals.get(entry.task)
            if entry.task not in acked and (rival is None or (rival.status in (0, 503) and entry.status)):
                refusals[entry.task] = entry
        elif isinstance(entry, events.Submit | events.Ack | events.End):
            if (key := (type(entry), getattr(entry, "task", ""))) not in told:
                told.add(key)
                yield entry
        elif not isinstance(entry, events.Lot):
            yield entry
    yield from refusals.values()


def _losses(lives: Sequence[_Life], end_s: float) -> Iterator[events.Event]:
    last_lives = {life.machine: life for life in lives}
    for life in lives:
        # A machine that came back has said for itself when it went down.
        if life is last_lives[life.machine] and life.lost_at < math.inf:
            yield from (events.Down(node, "crash", "empty", t=life.lost_at) for node in life.nodes)
        if (since := life.witnessed_until) < math.inf:
            until = min(life.lost_at, end_s) + SILENT_S
            yield events.Unwitnessed(
                [node for node in life.nodes if node < Kind.EJECT], until - since, t=since
            )
            yield from (e for e in life.entries if isinstance(e, events.Lot) and e.t >= since)


def _floor(lives: Sequence[_Life]) -> Iterator[events.Event]:
    seconds: set[int] = set()
    for event in itertools.chain(*(life.floor or () for life in lives)):
        if isinstance(event, events.Driven):
            yield event
        elif isinstance(event, events.Positions) and int(event.t) not in seconds:
            seconds.add(int(event.t))
            yield event
    yield from _groups(lives)
    for life in lives:
        missed = {}
        for event in life.floor or ():
            if isinstance(event, events.Apart):
                missed[tuple(event.nodes)] = event.on
                yield events.Apart(event.nodes, event.on, life.nodes, t=event.t)
        if life.lost_at < math.inf:  # it will never say that it has contact again
            for nodes in filter(missed.get, missed):
                yield events.Apart(nodes, False, life.nodes, t=life.lost_at)


def _groups(lives: Sequence[_Life]) -> Iterator[events.Groups]:
    homes = np.zeros(NOBODY + 1, np.uint8)
    changes: list[tuple[float, int, events.Groups | None]] = []
    for life in lives:
        homes[list(life.nodes)] = life.machine
        own = [event for event in life.floor or () if isinstance(event, events.Groups)]
        changes += [(groups.t, life.machine, groups) for groups in own]
        silences = [a for a, b in itertools.pairwise(life.pulses) if b - a > PAUSE_S]
        changes += [(t + SILENT_S, life.machine, None) for t in silences]
        if own and life.lost_at < math.inf:
            changes.append((max(own[-1].t + SILENT_S / 2, life.witnessed_until), life.machine, None))
    latest: dict[int, events.Groups | None] = dict.fromkeys(sorted({life.machine for life in lives}))
    told = (b"", b"")
    for t, machine, groups in sorted(changes, key=itemgetter(0)):
        latest[machine] = groups
        groups = _cover(filter(None, latest.values()), homes, t)
        if (groups.nodes, groups.labels) != told:
            told = groups.nodes, groups.labels
            yield groups


def _cover(records: Iterable[events.Groups], homes: NDArray[np.uint8], t: float) -> events.Groups:
    covered = np.zeros(1 << 8, bool)
    nodes, labels = [np.empty(0, np.uint16)], [np.empty(0, np.uint16)]
    for record in records:
        members, marks = record.arrays()
        machines = homes[members]
        new = ~covered[machines]
        nodes.append(members[new])
        labels.append(marks[new])
        covered[machines] = True
    return events.Groups.labelled(np.concatenate(nodes), np.concatenate(labels), t)

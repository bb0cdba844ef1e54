"""One history from the folders of several machines, some of which may have been lost along the way.

The nodes' own records are taken as they are. The rest is written anew, from the longest copy of each stream:

- A machine whose heartbeat ends before the run does has crashed, with all its nodes.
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

from skerry.model.errors import BadInput
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry_testbed.cluster import event_log
from skerry_testbed.cluster.event_log import SILENT_S, Entry, Heartbeat, NodeAssignment, StreamId, Synced
from skerry_testbed.history import FileWriter, events, files, integrity
from skerry_testbed.link_emulator import connectivity
from skerry_testbed.machine import run_folder
from skerry_testbed.machine.shared_memory import PAUSE_S


@dataclass
class _Incarnation:
    """Of one machine."""

    machine: int
    nodes: Sequence[NodeId]
    entries: list[Entry]
    heartbeats: list[float]
    floor: list[events.Event] | None  # None if its disk has gone
    lost_at: float = math.inf

    @property
    def witnessed_until(self) -> float:
        if self.floor is None:
            return self.heartbeats[0] - SILENT_S
        if self.lost_at == math.inf:
            return math.inf
        syncs_s = (entry.t for entry in self.entries if isinstance(entry, Synced))
        return max(syncs_s, default=self.heartbeats[0] - SILENT_S)


def gather(run: Path, folders: Sequence[Path]) -> None:
    """Writes `run/history`."""
    incarnations = _incarnations(run, folders)
    ends = [entry.t for each in incarnations for entry in each.entries if isinstance(entry, events.End)]
    end_s = min(ends, default=max(incarnation.heartbeats[-1] for incarnation in incarnations))
    for incarnation in incarnations:
        if incarnation.heartbeats[-1] < end_s - PAUSE_S:
            incarnation.lost_at = incarnation.heartbeats[-1] + SILENT_S

    run_folder.clear(run, (files.FOLDER,))
    for folder in folders:
        _link_records(folder / files.FOLDER, run / files.FOLDER / folder.name)
        # A machine that was lost has not sealed its history.
        if (folder / files.FOLDER / integrity.SEAL).exists() and (damage := integrity.damage(folder)):
            integrity.note_failure(run, folder.name, damage[0])
    for incarnation in incarnations:
        if clocks := [event for event in incarnation.floor or () if isinstance(event, events.Clock)]:
            _write(FileWriter(run, "clock", float, f"machine-{incarnation.machine}"), clocks)

    first = min(incarnation.machine for incarnation in incarnations if incarnation.floor)
    writer = FileWriter(run, event_log.EXPORT_NAME, float, f"machine-{first}")
    exporter = event_log.EventLogExporter(writer)
    parts = _opening(folders), _told_once(incarnations), _losses(incarnations, end_s), _floor(incarnations)
    for entry in itertools.chain(*parts):
        exporter.write(entry)
    writer.close()
    integrity.seal(run)


def _incarnations(run: Path, folders: Sequence[Path]) -> list[_Incarnation]:
    stamps = {path.read_text() for folder in folders for path in folder.glob("run-id")}
    if len(stamps) != 1:
        found = "folders of different runs" if stamps else "no machine's folder"
        raise BadInput(f"{run}: holds {found}: expected machine-0, machine-1, ... of one run")
    streams: dict[StreamId, bytes] = {}
    for folder in folders:
        for path in (folder / event_log.FOLDER).glob("*.stream"):
            stream = int(path.stem, 16)
            if path.stat().st_size > len(streams.get(stream, b"")):
                streams[stream] = max(streams.get(stream, b""), event_log.read_stream(path), key=len)
    incarnations = []
    for stream, data in streams.items():
        entries = [entry for entry, _ in event_log.unpack(data)]
        heartbeats = [entry.t for entry in entries if isinstance(entry, Heartbeat)]
        assignments = [entry for entry in entries if isinstance(entry, NodeAssignment)]
        pattern = f"{files.FOLDER}/{connectivity.NAME}-{stream:08x}.*.events"
        paths = [path for folder in folders for path in folder.glob(pattern)]
        floor = [event for path in paths for event in files.read_events(path)[0]] if paths else None
        if heartbeats and assignments:
            machine, nodes = event_log.author(stream), assignments[0].nodes
            incarnations.append(_Incarnation(machine, nodes, entries, heartbeats, floor))
    if not any(incarnation.floor for incarnation in incarnations):
        raise BadInput(f"{run}: the run never began")
    return sorted(incarnations, key=lambda incarnation: (incarnation.machine, incarnation.heartbeats[0]))


def _link_records(source: Path, target: Path) -> None:
    target.mkdir(parents=True)
    for path in source.iterdir():
        if path.name.startswith((event_log.EXPORT_NAME, connectivity.NAME, integrity.SEAL)):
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
        for path in (folder / files.FOLDER).glob(f"{event_log.EXPORT_NAME}.*.events"):
            told = files.read_events(path)[0]
            if len(opening := [e for e in told if isinstance(e, events.Start | events.Setup)]) == 2:
                return [
                    *opening,
                    *(e for e in told if isinstance(e, events.Layout)),
                    *(e for e in told if isinstance(e, events.Note) and e.what == "plan_signed"),
                ]
    return []


def _told_once(incarnations: Sequence[_Incarnation]) -> Iterator[Entry]:
    entries = sorted((entry for each in incarnations for entry in each.entries), key=attrgetter("t"))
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
        elif not isinstance(entry, events.TaskKey):
            yield entry
    yield from refusals.values()


def _losses(incarnations: Sequence[_Incarnation], end_s: float) -> Iterator[events.Event]:
    last_incarnations = {incarnation.machine: incarnation for incarnation in incarnations}
    for incarnation in incarnations:
        # A machine that came back has said for itself when it went down.
        if incarnation is last_incarnations[incarnation.machine] and incarnation.lost_at < math.inf:
            for node in incarnation.nodes:
                yield events.Down(node, "crash", "empty", t=incarnation.lost_at)
        if (since := incarnation.witnessed_until) < math.inf:
            until = min(incarnation.lost_at, end_s) + SILENT_S
            radios = [node for node in incarnation.nodes if node < Kind.EJECT]
            yield events.Unwitnessed(radios, until - since, t=since)
            yield from (e for e in incarnation.entries if isinstance(e, events.TaskKey) and e.t >= since)


def _floor(incarnations: Sequence[_Incarnation]) -> Iterator[events.Event]:
    seconds: set[int] = set()
    for event in itertools.chain(*(incarnation.floor or () for incarnation in incarnations)):
        if isinstance(event, events.Driven | events.Holds | events.Poses | events.Battery | events.Charges):
            yield event
        elif isinstance(event, events.Positions) and int(event.t) not in seconds:
            seconds.add(int(event.t))
            yield event
    yield from _groups(incarnations)
    for incarnation in incarnations:
        missed = {}
        for event in incarnation.floor or ():
            if isinstance(event, events.Apart):
                missed[tuple(event.nodes)] = event.on
                yield events.Apart(event.nodes, event.on, incarnation.nodes, t=event.t)
        if incarnation.lost_at < math.inf:  # it will never say that it has contact again
            for nodes in filter(missed.get, missed):
                yield events.Apart(nodes, False, incarnation.nodes, t=incarnation.lost_at)


def _groups(incarnations: Sequence[_Incarnation]) -> Iterator[events.Groups]:
    homes = np.zeros(NOBODY + 1, np.uint8)
    changes: list[tuple[float, int, events.Groups | None]] = []
    for incarnation in incarnations:
        homes[list(incarnation.nodes)] = incarnation.machine
        own = [event for event in incarnation.floor or () if isinstance(event, events.Groups)]
        changes += [(groups.t, incarnation.machine, groups) for groups in own]
        silences = [a for a, b in itertools.pairwise(incarnation.heartbeats) if b - a > PAUSE_S]
        changes += [(t + SILENT_S, incarnation.machine, None) for t in silences]
        if own and incarnation.lost_at < math.inf:
            last_s = max(own[-1].t + SILENT_S / 2, incarnation.witnessed_until)
            changes.append((last_s, incarnation.machine, None))
    latest: dict[int, events.Groups | None] = dict.fromkeys(sorted({each.machine for each in incarnations}))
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

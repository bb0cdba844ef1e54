"""Turns the event log's entries into a history's events: live on each machine, and again when gathering."""

from skerry_testbed.cluster.event_log import Entry, Mark
from skerry_testbed.history import FileWriter, events
from skerry_testbed.world.physical_events import FaultChange, Trip
from skerry_testbed.world.world_recorder import FactRecorder

NAME = "annals"


class EventLogExporter:
    """It sets the writer's clock, so that a fact is recorded with its own time, however late it comes."""

    def __init__(self, writer: FileWriter) -> None:
        self._writer = writer
        self._world_recorder = FactRecorder(writer)
        self._t = 0.0
        self._changes: set[tuple[int, bool]] = set()
        writer.clock = lambda: self._t

    def write(self, entry: Entry) -> None:
        if isinstance(entry, events.Event):
            self._writer.write(entry)
        elif not isinstance(entry, Mark | Trip):
            if isinstance(entry, FaultChange):
                # Both sides of a partition may have ended it.
                if (entry.serial, entry.on) in self._changes:
                    return
                self._changes.add((entry.serial, entry.on))
            self._t = entry.t
            self._world_recorder.fact(entry)

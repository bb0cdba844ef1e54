"""Turns entries of the annals into a history's events: live on each machine, and once more when gathering."""

from skerry.harness.annals import Entry, Mark
from skerry.history import FileWriter, events
from skerry.world.chronicle import FactBook
from skerry.world.facts import Hit, Trip

NAME = "annals"


class Scribe:
    """It sets the writer's clock, so that a fact is recorded with its own time, however late it comes."""

    def __init__(self, writer: FileWriter) -> None:
        self._writer = writer
        self._chronicle = FactBook(writer)
        self._t = 0.0
        self._hits: set[tuple[int, bool]] = set()
        writer.clock = lambda: self._t

    def write(self, entry: Entry) -> None:
        if isinstance(entry, events.Event):
            self._writer.write(entry)
        elif not isinstance(entry, Mark | Trip):
            if isinstance(entry, Hit):
                # Both sides of a partition may have ended it.
                if (entry.serial, entry.on) in self._hits:
                    return
                self._hits.add((entry.serial, entry.on))
            self._t = entry.t
            self._chronicle.fact(entry)

"""Which induct stations have left this one's requests unanswered, and for how long.

A station is only suspected once something has been asked of it, if only by a ledger's heartbeat, and is then
greeted until it answers. No right answer depends on this. It decides whom to ask, how long to wait,
and when to move replicas.
"""

from math import exp, inf
from statistics import median_low

from skerry.model.node_names import NodeId
from skerry.net.wire.messages import Wire
from skerry.net.wire.replication import Hello

SILENT_S = 1.0
_REMEMBERED_S = 20.0
_GREET_EVERY_S = 0.5
_GREETINGS_AT_ONCE = 32


class FailureDetector:
    """Sorts the stations that owe an answer into the silent and the absent."""

    def __init__(self, wire: Wire, replace_after_s: float) -> None:
        self._wire = wire
        self.replace_after_s = replace_after_s
        self._asked_at: dict[NodeId, float] = {}  # the oldest unanswered request; next to be greeted first
        self._round_trips: dict[NodeId, tuple[float, float]] = {}  # the longest, as of when
        self._due = inf
        self.silent: set[NodeId] = set()  # for over a second
        self.absent: set[NodeId] = set()  # for so long that its replicas should move
        self.revision = 0  # rises whenever either set changes

    @property
    def round_trip_s(self) -> float:
        """How long most stations have lately taken to answer, syncs included. One bad link is ignored."""
        return median_low(map(self._round_trip_to, self._round_trips)) if self._round_trips else 0.0

    def _round_trip_to(self, station: NodeId) -> float:
        longest_s, at = self._round_trips.get(station, (0.0, -inf))
        return longest_s * exp((at - self._wire.now) / _REMEMBERED_S)

    def asked_at(self, station: NodeId) -> float:
        """When the oldest request was made that it has not answered. Infinite if there is none."""
        return self._asked_at.get(station, inf)

    def expect(self, station: NodeId, now: float) -> None:
        self._asked_at.setdefault(station, now)
        self._due = min(self._due, now + _GREET_EVERY_S)

    def clear(self, station: NodeId) -> None:
        """It has been heard, or retired."""
        now = self._wire.now
        if (taken_s := now - self._asked_at.pop(station, -inf)) < SILENT_S:
            self._round_trips[station] = max(taken_s, self._round_trip_to(station)), now
        if station in self.silent:
            self.silent.discard(station)
            self.absent.discard(station)
            self.revision += 1

    def step(self, now: float) -> float:
        if not self._asked_at:
            self._due = inf
        elif now >= self._due:
            self._due = now + _GREET_EVERY_S
            pending = {station: now - at for station, at in self._asked_at.items()}
            silent = {station for station, wait_s in pending.items() if wait_s >= SILENT_S}
            absent = {station for station in silent if pending[station] >= self.replace_after_s}
            if (silent, absent) != (self.silent, self.absent):
                self.silent, self.absent, self.revision = silent, absent, self.revision + 1
            for station in [station for station in pending if station in silent][:_GREETINGS_AT_ONCE]:
                self._asked_at[station] = self._asked_at.pop(station)
                self._wire.send(station, Hello())
        return self._due

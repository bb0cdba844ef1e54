"""Which induct stations have left this one's requests unanswered, and for how long.

A station is only suspected once something has been asked of it, if only by a ledger's heartbeat, and is then
greeted until it answers. No right answer depends on this. It decides whom to ask, and when to move replicas.
"""

from math import inf

from skerry.model.node_names import NodeId
from skerry.net.wire.messages import Wire
from skerry.net.wire.replication import Hello

_SILENT_S = 1.0
_DEAF_S = 3.0  # after so long without an answer, its own requests are no sign of life
_GREET_EVERY_S = 0.5
_GREETINGS_AT_ONCE = 32


class FailureDetector:
    """Sorts the stations that owe an answer into the silent and the absent."""

    def __init__(self, wire: Wire, replace_after_s: float) -> None:
        self._wire = wire
        self.replace_after_s = replace_after_s
        self._asked_at: dict[NodeId, float] = {}  # the oldest unanswered request; next to be greeted first
        self._owes_since: dict[NodeId, float] = {}  # likewise, whatever else it has sent since
        self._due = inf
        self.silent: set[NodeId] = set()  # for `silent_s`
        self.absent: set[NodeId] = set()  # for so long that its replicas should move
        self.revision = 0  # rises whenever either set changes

    @property
    def silent_s(self) -> float:
        """The first answer of a station that has just started takes two round trips."""
        return _SILENT_S + 2 * self._wire.round_trips.longest_s

    def asked_at(self, station: NodeId) -> float:
        """When the oldest request was made that it has not answered. Infinite if there is none."""
        return self._asked_at.get(station, inf)

    def expect(self, station: NodeId, now: float) -> None:
        self._asked_at.setdefault(station, now)
        self._owes_since.setdefault(station, now)
        if self._due == inf:
            self._due = now + _GREET_EVERY_S

    def clear(self, station: NodeId) -> None:
        """It has answered, or has been retired."""
        self._owes_since.pop(station, None)
        self._trust(station)

    def on_request(self, station: NodeId, now: float) -> None:
        """A station that can send but not receive goes on asking."""
        since = self._owes_since.get(station)
        if since is not None and now < since + _DEAF_S + 2 * self._wire.round_trips.longest_s:
            self._trust(station)

    def _trust(self, station: NodeId) -> None:
        self._asked_at.pop(station, None)
        if station in self.silent:
            self.silent.discard(station)
            self.absent.discard(station)
            self.revision += 1

    def step(self, now: float) -> float:
        if not self._asked_at:
            self._due = inf
        elif now >= self._due:
            silent_s = self.silent_s
            self._due = now + _GREET_EVERY_S + self._wire.round_trips.longest_s
            pending = {station: now - at for station, at in self._asked_at.items()}
            silent = {station for station, wait_s in pending.items() if wait_s >= silent_s}
            absent = {station for station in silent if pending[station] >= self.replace_after_s}
            if (silent, absent) != (self.silent, self.absent):
                self.silent, self.absent, self.revision = silent, absent, self.revision + 1
            for station in [station for station in pending if station in silent][:_GREETINGS_AT_ONCE]:
                self._asked_at[station] = self._asked_at.pop(station)
                self._wire.send(station, Hello())
        return self._due

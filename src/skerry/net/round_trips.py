"""How long stations take to answer each other, and the waits that follow from that.

A station that repeated its requests at a fixed rate would send more of them the later the answers came, so
slow disks or a shortage of processors would feed on themselves. Its waits follow the measured round trip.

A packet on the wire carries a *stamp*, the time on its sender's clock. It also carries an
*echo*: the last stamp from the addressee, plus the time for which the sender has held that. So the age of an
echo is one round trip, with its waits for both disks and both processors. A lost packet doesn't lengthen it.

No right answer depends on any of this. Whoever takes unanswered questions for proof of silence must not ask
fewer because of these waits, since that proof needs a fixed number of questions.
"""

import struct
from math import exp, inf

from skerry.model.node_names import NOBODY, NodeId

STAMPS = struct.Struct("<II")  # the stamp and the echo, in milliseconds

_WRAP_MS = (1 << 32) - 1
_NO_ECHO = _WRAP_MS
_HELD_MAX_S = 10.0  # after longer, the rates of the two clocks would matter
_PAUSE_S = 1.5  # a station that runs looks at its wire more often than this
_BACKLOG_S = 0.1  # after a pause, in which it reads the packets that have waited
_FIRST_LEAP_S = 1.0  # a sample counts for this much, or for twice the last, so that a straggler does little
_LONGEST_S = 4.0
_REMEMBERED_S = 20.0
_RECENT_KEPT = 0.75  # at each shorter round trip that has begun after the last sample
_ROUNDING_S = 0.002
_PEERS = 10  # so many share a ledger with a station

_LEAST_REPEAT_S = 0.05
_ROUND_TRIPS_A_REPEAT = 1.5
_MERE_LOSS_S = (
    1.0  # until a request has gone unanswered for so long, backing off would only slow a lossy wire
)
_BACK_OFF = 0.5  # of the time beyond that
_BACKED_OFF_S = 0.5


class _Estimate:
    def __init__(self, recent_s: float, longest_s: float, at: float) -> None:
        self.recent_s = recent_s  # fades with each shorter sample
        self.longest_s = longest_s  # fades with time
        self.at = at

    def faded_s(self, now: float) -> float:
        return self.longest_s * exp(min(self.at - now, 0.0) / _REMEMBERED_S)


_UNKNOWN = _Estimate(0.0, 0.0, -inf)


class RoundTrips:
    """One station's measurements. It goes by the median of its latest peers, so one bad link is ignored."""

    def __init__(self, least_peers: int = 1, *, sleeps: bool = False) -> None:
        """It takes so many late peers to lengthen a wait. A node that `sleeps` can't tell a pause."""
        self._sleeps = sleeps
        self._now, self._started_at = 0.0, inf
        self._backlog_until = -inf
        self._held: dict[NodeId, tuple[int, float]] = {}  # each peer's last stamp, and when it came
        self._estimates = dict.fromkeys(range(2 * least_peers - 2), _UNKNOWN)  # by peer, the oldest first
        self._median: _Estimate | None = _UNKNOWN  # None if it has to be worked out again

    def repeat_s(self, unanswered_s: float = 0.0, peer: NodeId = NOBODY) -> float:
        """The wait before a request is repeated that was first made so long ago, to one peer or to many."""
        estimate = self._estimates.get(peer, _UNKNOWN)
        recent_s = max(self._usual().recent_s, estimate.recent_s)
        backed_off_s = min(_BACK_OFF * (unanswered_s - _MERE_LOSS_S), _BACKED_OFF_S)
        return max(_LEAST_REPEAT_S, _ROUND_TRIPS_A_REPEAT * recent_s, backed_off_s)

    @property
    def recent_s(self) -> float:
        return self._usual().recent_s

    @property
    def longest_s(self) -> float:
        """What a timeout allows for each round trip. Only some wait for a sync, so the latest won't do."""
        return self._usual().faded_s(self._now)

    def advance(self, now: float) -> None:
        if self._now and not self._sleeps and now >= self._now + _PAUSE_S:
            self._backlog_until = now + _BACKLOG_S
        self._now, self._started_at = now, min(self._started_at, now)

    def stamps_for(self, peer: NodeId) -> bytes:
        stamp, came_at = self._held.get(peer, (0, -inf))
        held_s = self._now - came_at
        echo = (stamp + round(1000 * held_s)) % _WRAP_MS if held_s < _HELD_MAX_S else _NO_ECHO
        return STAMPS.pack(self._stamp(), echo)

    def on_stamps(self, peer: NodeId, stamp: int, echo: int) -> None:
        """A pause says nothing of the round trips that follow it, so neither end measures it."""
        if (now := self._now) < self._backlog_until:
            self._held.pop(peer, None)  # the peer may have restarted since, with another clock
            return
        self._held[peer] = stamp, now
        if echo == _NO_ECHO:
            return
        age_ms = (self._stamp() - echo + _WRAP_MS // 2) % _WRAP_MS - _WRAP_MS // 2
        if age_ms / 1000 > now - self._started_at + _ROUNDING_S:  # it echoes an earlier incarnation's clock
            return
        before = self._estimates.pop(peer, _UNKNOWN)
        last_s = self._usual().recent_s if before is _UNKNOWN and self._estimates else before.recent_s
        sample_s = min(age_ms / 1000, max(_FIRST_LEAP_S, 2 * last_s), _LONGEST_S)
        # The packets that a sync lets go come together, the one that has waited least last of all.
        kept = _RECENT_KEPT if now - sample_s >= before.at - _ROUNDING_S else 1.0
        recent_s, longest_s = max(sample_s, kept * before.recent_s), max(sample_s, before.faded_s(now))
        self._estimates[peer], self._median = _Estimate(recent_s, longest_s, now), None
        if len(self._estimates) > _PEERS:
            del self._estimates[next(iter(self._estimates))]

    def _stamp(self) -> int:
        return round(1000 * self._now) % _WRAP_MS

    def _usual(self) -> _Estimate:
        if self._median is None:
            recent_s, longest_s, middle = [], [], (len(self._estimates) - 1) // 2
            for one in self._estimates.values():
                recent_s.append(one.recent_s)
                longest_s.append(one.faded_s(self._now))
            self._median = _Estimate(sorted(recent_s)[middle], sorted(longest_s)[middle], self._now)
        return self._median

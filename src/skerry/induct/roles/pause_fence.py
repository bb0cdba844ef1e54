"""Stops a station that wakes from a pause until a mirror has answered it again.

The station may have been retired meanwhile, and its tasks given their outcomes; the mirror then says so. A
retirement takes `RETIRE_S` of silence, so shorter pauses needn't be noticed. After a pause of under 30 s the
fence also lifts by itself, since a station cut from the wire has to go on handing out parcels.
"""

from math import inf

from skerry.ledger.replica import Replica
from skerry.model.ports import Recorder
from skerry.net.backoff import Backoff

RETIRE_S = 1.5
HEARTBEAT_S = 0.5
_SHORT_PAUSE_S = 30.0
_LIFT_S = 2.0
_FIRST_RETRY_S = 0.05


class PauseFence:
    """Notices a pause by the gap between two calls, and is `up` while the station must do nothing."""

    def __init__(self, ledger: Replica, recorder: Recorder) -> None:
        self._ledger = ledger
        self._recorder = recorder
        self._ran_at = inf
        self._lift_at = -inf
        self._probe_at = inf
        self._backoff = Backoff(_FIRST_RETRY_S, HEARTBEAT_S)
        self._pauses = 0
        self.up = False

    def woke(self, now: float) -> bool:
        """Called whenever the station does anything. True if it has just come out of a pause."""
        gap_s, self._ran_at = now - self._ran_at, now
        if gap_s < RETIRE_S:
            return False
        self._recorder.count("fenced")
        for_good = gap_s > _SHORT_PAUSE_S or (self.up and self._lift_at == inf)
        self._lift_at = inf if for_good else now + _LIFT_S
        self._probe_at, self.up = now, True
        self._backoff.reset()
        self._pauses += 1
        return True

    def step(self, now: float) -> float:
        if self.up and now >= self._lift_at:
            self._recorder.count("fence_lifted_unanswered")
            self.up = False
        if self.up and now >= self._probe_at:
            self._probe_at = now + self._backoff.count_try()
            pause = self._pauses

            def answered() -> None:
                self.up = self.up and pause != self._pauses

            self._ledger.probe(None, answered)
        return min(now + HEARTBEAT_S, self._probe_at if self.up else inf)

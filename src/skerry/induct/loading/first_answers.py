"""Keeps a station that has restarted from loading robots for a chute that has long been dead or full.

A station knows of silent and full chutes only in memory. So after a restart it holds a parcel back until the
parcel's chute has answered once, which a sound chute does at once. That ends when the probes of
`outcomes/eject_monitor.py` have had their round, since the station then knows of every silence again.
"""

from math import inf

from skerry.induct.chutes.states import ChuteStates
from skerry.model.node_names import NodeId

_ROUND_OF_PROBES_S = 30.0
_ASK_EVERY_S = 0.25


class FirstAnswers:
    def __init__(self, chutes: ChuteStates) -> None:
        self._chutes = chutes
        self._until = -inf
        self._ask_at: dict[NodeId, float] = {}  # the chutes for which parcels are held back

    @property
    def due(self) -> float:
        return min(self._ask_at.values(), default=inf)

    def on_restart(self, now: float) -> None:
        self._until = now + _ROUND_OF_PROBES_S

    def awaits(self, chute: NodeId, now: float) -> bool:
        """If so, `step` asks that chute until it has answered."""
        if is_awaited := self._is_awaited(chute, now):
            self._ask_at.setdefault(chute, now)
        return is_awaited

    def step(self, now: float) -> bool:
        """Returns whether the wait for some chute is over."""
        over = [chute for chute in self._ask_at if not self._is_awaited(chute, now)]
        for chute, ask_at in list(self._ask_at.items()):
            if chute in over:
                del self._ask_at[chute]
            elif now >= ask_at:
                self._chutes.ask(chute)
                self._ask_at[chute] = now + _ASK_EVERY_S
        return bool(over)

    def _is_awaited(self, chute: NodeId, now: float) -> bool:
        return now < self._until and not self._chutes.has_answered(chute)

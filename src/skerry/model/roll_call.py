"""Asks many peers until each has answered, and no faster than their answers come.

When a whole site starts, every station asks every other. If each repeated its questions at a fixed rate, busy
stations would get more of them the later they answered, and might never catch up. So the questions of one
round depend on the answers since the last, as in TCP's slow start.
"""

from bisect import bisect_right
from collections.abc import Iterable

from skerry.model.node_names import NodeId

_FEW = 8  # so many are all asked in every round
_LEAST = 2


class RollCall:
    def __init__(self, me: NodeId, at_once: int) -> None:
        self._at_once = at_once
        self._asked_last = me  # so that the stations don't all begin with the same peers
        self._unheard: int | None = None

    def next_round(self, unheard: Iterable[NodeId]) -> list[NodeId]:
        """Whom to ask now, of those that have yet to answer. They take turns."""
        peers = sorted(unheard)
        answers = _FEW if self._unheard is None else max(self._unheard - len(peers), 0)
        count = min(_FEW if len(peers) <= _FEW else _LEAST + 2 * answers, self._at_once)
        first = bisect_right(peers, self._asked_last)
        asked = (peers[first:] + peers[:first])[:count]
        self._unheard = len(peers)
        if asked:
            self._asked_last = asked[-1]
        return asked

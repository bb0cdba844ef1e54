"""At its start, a belt that has no scanner asks every vehicle which loadings it has made."""

from math import inf

from skerry.model.node_names import NodeId
from skerry.transfer.interlock import ANSWER_S, RollCall, Signal, Used
from skerry.transfer.station_end import StationEnd

_REPEAT_S = 0.025


class RollCaller:
    def __init__(self, end: StationEnd, robots: list[NodeId]) -> None:
        self.used: dict[NodeId, tuple[bytes, ...]] = {}
        """The holds that vehicles have lately used, of those that have answered in time."""
        self._end = end
        self._robots = robots
        self._call = RollCall(end.nonce())
        self._ends_at, self._due = inf, -inf

    def is_over(self) -> bool:
        """Until it is, each call asks those that are still silent."""
        now = self._end.now
        self._ends_at = min(self._ends_at, now + ANSWER_S)
        silent = [robot for robot in self._robots if robot not in self.used]
        if not silent or now >= self._ends_at:
            return True
        if now >= self._due:
            self._due = now + _REPEAT_S
            for robot in silent:
                self._end.send(self._call, robot)
        return False

    def on_signal(self, robot: NodeId, answer: Signal) -> None:
        if isinstance(answer, Used) and answer.nonce == self._call.nonce:
            self.used[robot] = answer.holds

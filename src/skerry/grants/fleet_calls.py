"""Roll calls of the whole fleet, for owners that can't read their rolls (`roll.py`).

Once such a call is complete, every grant that was given before it began is over. So one call serves all the
owners that had asked by then, and an owner that asks later has to wait for the next.
"""

from math import inf
from random import Random

from skerry.grants.messages import Call, Report
from skerry.grants.roll import Send
from skerry.grants.roll_call import FleetRollCall
from skerry.grants.terms import Terms
from skerry.grants.wire import FleetCalled, FleetLacks
from skerry.model.node_names import NodeId

_FORGETS_S = 10.0  # an owner that has not asked for so long has read its roll, or gone to another keeper
_LONG_S = 30.0
_MOST_NAMED = 32

_Asker = tuple[NodeId, int]  # an owner and its life


class FleetCalls:
    def __init__(self, me: NodeId, random: Random, send: Send) -> None:
        self._me, self._random, self._send = me, random, send
        self._call: FleetRollCall | None = None
        self._began_at = -inf
        self._asked_at: dict[_Asker, float] = {}
        self._serving: set[_Asker] = set()  # those that had asked when the open call began
        self._served: set[_Asker] = set()

    def on_plan(self) -> None:
        """Robots answer only a call that names their plan, so the open one is begun again."""
        self._call = None

    def on_ask(self, owner: NodeId, life: int, now: float) -> None:
        self._asked_at[owner, life] = now
        if (owner, life) in self._served:
            self._send(owner, FleetCalled(life))
        elif self._call and now >= self._began_at + _LONG_S:
            self._send(owner, FleetLacks(tuple(sorted(self._call.missing)[:_MOST_NAMED])))

    def on_report(self, report: Report) -> None:
        if self._call:
            self._call.on_report(report)
            self._end_if_complete()

    def tidy(self, terms: Terms, now: float) -> dict[Call, set[NodeId]]:
        """Call it every few seconds. It gives the open call, with the robots that owe a reply."""
        self._asked_at = {asker: at for asker, at in self._asked_at.items() if now < at + _FORGETS_S}
        self._served &= self._asked_at.keys()
        waiting = self._asked_at.keys() - self._served
        if waiting.isdisjoint(self._serving):
            self._call = None
        if waiting and self._call is None:
            self._call = FleetRollCall(self._me, terms.plan, terms.robots, self._random)
            self._serving, self._began_at = waiting, now
            self._end_if_complete()
        return {self._call.call: self._call.missing} if self._call else {}

    def _end_if_complete(self) -> None:
        if self._call and not self._call.missing:
            self._call = None
            for owner, life in sorted(self._serving):
                self._served.add((owner, life))
                self._send(owner, FleetCalled(life))

"""A roll call of the fleet. Once it is complete, every robot has held the caller's plan, and every passage
that was open when the call began is over. No time limit can take the place of an answer.
"""

from collections.abc import Iterable
from random import Random

from skerry.grants.messages import Call, Present, Report
from skerry.model.node_names import NodeId

_MOST_NAMED = 8


class FleetRollCall:
    def __init__(self, me: NodeId, plan: bytes, robots: Iterable[NodeId], random: Random) -> None:
        self.missing = set(robots)
        self._plan = plan
        self._answer = Present(me, random.getrandbits(64))

    @property
    def call(self) -> Call | None:
        """What to broadcast again and again. It is None once the call is complete."""
        if not self.missing:
            return None
        named = tuple(sorted(self.missing)) if len(self.missing) <= _MOST_NAMED else ()
        return Call(self._plan, self._answer.station, self._answer.nonce, named)

    def on_report(self, report: Report) -> None:
        if self._answer in report.presents:
            self.missing.discard(report.robot)

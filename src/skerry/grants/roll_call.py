"""A roll call. Once it is complete, each of its robots has held the caller's plan, and every passage that was
open when the call began is over. No time limit can take the place of an answer.
"""

from collections.abc import Iterable
from random import Random

from skerry.grants.messages import Call, Present, Report
from skerry.model.node_names import NodeId


class FleetRollCall:
    def __init__(self, me: NodeId, plan: bytes, robots: Iterable[NodeId], random: Random) -> None:
        self.missing = set(robots)
        self.call = Call(plan, me, random.getrandbits(64))
        """What to say to each of the missing robots, again and again."""

    def on_report(self, report: Report) -> None:
        if report.presents and Present(self.call.station, self.call.nonce) in report.presents:
            self.missing.discard(report.robot)

"""A station's part in the grants: at each of its crossings, all open grants have one way in.

A grant never lapses. It ends by its robot's `Done`, or by a person's word that the robot is off for good.
Nothing is stored, since a station can't tell an old disk from its latest. After a start it grants nothing
until a roll call shows that every grant of its earlier starts is over.

Requests are granted in the order of their arrival. The clock decides only when a request that is no longer
repeated loses its place, and when an open grant is sent again.
"""

from dataclasses import dataclass, field
from random import Random

from msgspec import Struct

from skerry.floors.ground import Cell, Move
from skerry.grants.messages import Grant, Report
from skerry.grants.roll_call import FleetRollCall
from skerry.model.node_names import NodeId

REPEAT_S = 2.0
KEEPS_ITS_PLACE_S = 1.0
MOST_AT_A_CROSSING = 8  # open grants, and as many requests that wait


class Terms(Struct, frozen=True):
    """What a plan says to one owner."""

    plan: bytes
    cells: frozenset[Cell]
    robots: frozenset[NodeId]
    """All whose vehicles may be on the floor. Only a person's word that one is off for good takes it out."""
    askers: frozenset[NodeId]
    """Those of the robots that were already in a plan whose roll call is complete."""


@dataclass(slots=True)
class _Crossing:
    way: Move = 0  # of the open grants
    granted: dict[Grant, float] = field(default_factory=dict)  # each with the time when it was last sent
    waiting: dict[Grant, tuple[Move, float]] = field(default_factory=dict)  # the way, and when last asked


class Owner:
    def __init__(self, me: NodeId, terms: Terms, random: Random) -> None:
        self.roll_call = FleetRollCall(me, terms.plan, terms.robots, random)
        self._me = me
        self._terms = terms
        self._random = random
        self._crossings: dict[Cell, _Crossing] = {}  # only those with a grant or a request

    def open_grants(self) -> list[Grant]:
        return [grant for crossing in self._crossings.values() for grant in crossing.granted]

    def on_plan(self, terms: Terms) -> None:
        """The station has adopted a later plan. A roll call that is not complete begins again."""
        self._terms = terms
        if self.roll_call.missing:
            self.roll_call = FleetRollCall(self._me, terms.plan, terms.robots, self._random)
        for crossing in self._crossings.values():
            crossing.waiting.clear()
            crossing.granted = {one: at for one, at in crossing.granted.items() if one.robot in terms.robots}

    def on_report(self, report: Report, now: float) -> list[Grant]:
        """Gives the grants to send, to this robot or to those that have waited for it."""
        self.roll_call.on_report(report)
        terms, robot, grants = self._terms, report.robot, []
        for done in report.dones:
            if crossing := self._crossings.get(done.cell):
                crossing.granted.pop(ended := Grant(robot, done.number, done.cell), None)
                crossing.waiting.pop(ended, None)
                grants += self._grant_in_turn(crossing, now)
        if self.roll_call.missing or report.plan != terms.plan or robot not in terms.askers:
            return grants
        for ask in report.asks:
            if ask.cell in terms.cells:
                crossing = self._crossings.setdefault(ask.cell, _Crossing())
                if (grant := Grant(robot, ask.number, ask.cell)) in crossing.granted:
                    grants.append(grant)
                elif grant in crossing.waiting or len(crossing.waiting) < MOST_AT_A_CROSSING:
                    crossing.waiting[grant] = ask.way, now
                grants += self._grant_in_turn(crossing, now)
        return grants

    def repeats(self, now: float) -> list[Grant]:
        """Call it now and then. These grants have long been open, and their robots may be anywhere."""
        grants = []
        for cell, crossing in list(self._crossings.items()):
            due = [grant for grant, sent_at in crossing.granted.items() if now >= sent_at + REPEAT_S]
            crossing.granted |= dict.fromkeys(due, now)
            grants += due + self._grant_in_turn(crossing, now)
            if not (crossing.granted or crossing.waiting):
                del self._crossings[cell]
        return grants

    def _grant_in_turn(self, crossing: _Crossing, now: float) -> list[Grant]:
        grants = []
        for grant, (way, asked_at) in list(crossing.waiting.items()):
            if now < asked_at + KEEPS_ITS_PLACE_S:
                if (crossing.granted and way != crossing.way) or len(crossing.granted) >= MOST_AT_A_CROSSING:
                    break
                crossing.way, crossing.granted[grant] = way, now
                grants.append(grant)
            del crossing.waiting[grant]
        return grants

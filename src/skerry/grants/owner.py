"""A station's part in the grants: at each of its crossings, all open grants have one way in.

A grant never lapses. It ends by its robot's `Done`, or by a person's word that the robot is switched off.
No grant is stored, since a station can't tell an old disk from its latest. After a start it grants nothing
until a roll call shows that every grant of its earlier starts is over. `roll.py` says whom to call.

Requests are granted in the order of their arrival. The clock decides only when a request that is no longer
repeated loses its place, and whether a robot is told to wait.
"""

from collections.abc import Container, Iterable, Set
from dataclasses import dataclass, field
from random import Random

from msgspec import Struct

from skerry.floors.ground import Cell, Move
from skerry.grants.messages import ALONE, Grant, Report, Wait
from skerry.grants.roll_call import FleetRollCall
from skerry.model.node_names import NodeId

KEEPS_ITS_PLACE_S = 1.0
PASSES_WITHIN_S = 5.0
"""A holder that takes longer may be dead, so nobody is told to wait for it."""
MOST_AT_A_CROSSING = 8  # open grants, and as many requests that wait


class Duties(Struct, frozen=True):
    """What a plan says to one owner."""

    plan: bytes
    cells: Container[Cell]
    switched_off: Set[NodeId] = frozenset()
    """By a person's word. A robot that is only removed from the plan may be cut off, and drive on."""


@dataclass(slots=True)
class _Crossing:
    way: Move = 0  # of the open grants
    granted: dict[Grant, float] = field(default_factory=dict)  # each with its time, the oldest first
    waiting: dict[Grant, tuple[Move, float]] = field(default_factory=dict)  # the way, and when last asked


class Owner:
    def __init__(
        self, me: NodeId, duties: Duties, inherited: Iterable[NodeId], roll: Container[NodeId], random: Random
    ) -> None:
        """`inherited` are the robots that may hold a grant of an earlier start. Only a robot that is in
        `roll` is granted, so that the next start will inherit it."""
        self.roll_call = FleetRollCall(me, duties.plan, set(inherited) - duties.switched_off, random)
        self._me, self._duties, self._roll, self._random = me, duties, roll, random
        self._crossings: dict[Cell, _Crossing] = {}  # only those with a grant or a request

    def open_grants(self) -> dict[Grant, float]:
        """Each with the time when it was given."""
        return {grant: at for crossing in self._crossings.values() for grant, at in crossing.granted.items()}

    def may_hold_a_grant(self) -> set[NodeId]:
        return self.roll_call.missing.union(grant.robot for grant in self.open_grants())

    def on_plan(self, duties: Duties) -> None:
        """The station has adopted a later plan."""
        self._duties, off = duties, duties.switched_off
        self.roll_call = FleetRollCall(self._me, duties.plan, self.roll_call.missing - off, self._random)
        for crossing in self._crossings.values():
            crossing.waiting.clear()
            crossing.granted = {one: at for one, at in crossing.granted.items() if one.robot not in off}

    def on_report(self, report: Report, now: float) -> list[tuple[NodeId, Grant | Wait]]:
        """Gives the answers to send, to this robot or to those that have waited for it."""
        self.roll_call.on_report(report)
        duties, robot, grants = self._duties, report.robot, []
        for done in report.dones:
            if crossing := self._crossings.get(done.cell):
                crossing.granted.pop(ended := Grant(robot, done.number, done.cell), None)
                crossing.waiting.pop(ended, None)
                grants += self._grant_in_turn(crossing, now)
        waits: list[tuple[NodeId, Grant | Wait]] = []
        may_ask = not self.roll_call.missing and report.plan == duties.plan
        for ask in report.asks if may_ask and robot not in duties.switched_off else ():
            if ask.cell in duties.cells:
                crossing = self._crossings.get(ask.cell) or self._crossings.setdefault(ask.cell, _Crossing())
                if (grant := Grant(robot, ask.number, ask.cell)) in crossing.granted:
                    grants.append(grant)
                elif grant in crossing.waiting or len(crossing.waiting) < MOST_AT_A_CROSSING:
                    crossing.waiting[grant] = ask.way, now
                grants += self._grant_in_turn(crossing, now)
                is_moving = any(now < at + PASSES_WITHIN_S for at in list(crossing.granted.values())[:1])
                if is_moving and grant in crossing.waiting and robot in self._roll:
                    waits.append((robot, Wait(ask.number)))
        return [*((grant.robot, grant) for grant in grants), *waits]

    def review(self, now: float) -> list[Grant]:
        """Call it now and then, and when the roll has grown. It gives the grants that are now possible."""
        grants = []
        for cell, crossing in list(self._crossings.items()):
            grants += self._grant_in_turn(crossing, now)
            if not (crossing.granted or crossing.waiting):
                del self._crossings[cell]
        return grants

    def _grant_in_turn(self, crossing: _Crossing, now: float) -> list[Grant]:
        grants = []
        for grant, (way, asked_at) in list(crossing.waiting.items()):
            if now < asked_at + KEEPS_ITS_PLACE_S:
                if grant.robot not in self._roll:
                    continue
                room = MOST_AT_A_CROSSING if way == crossing.way != ALONE else 1
                if len(crossing.granted) >= room:
                    break
                crossing.way, crossing.granted[grant] = way, now
                grants.append(grant)
            del crossing.waiting[grant]
        return grants

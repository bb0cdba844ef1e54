"""The dispatcher: keeps every node's latest report, plans afresh each PLAN_S, and sends the changed errands.

Like node logic it is pure, so both drivers run it. It is told nothing of faults or of the load to come.
"""

from collections.abc import Sequence
from math import inf

import numpy as np

from skerry.hub.floor import Floor
from skerry.hub.names import Kind, NodeId, number_of
from skerry.hub.ports import Line
from skerry.world.central.demand import Demand
from skerry.world.central.link import BEAT_S, Errand, RobotReport, StationReport, decode_report, encode
from skerry.world.central.matching import Matcher, Queue, Robots, Turn

PLAN_S = 1.0
ROBOT_SILENCE_S = 1.5 * BEAT_S
STATION_SILENCE_S = 20.0
"""A station that restarts within this long finds its robots still there."""

_TOP_RATE = 0.5  # parcels a second at one station: more than a dock can load


class Dispatcher:
    def __init__(self, floor: Floor, handling_s: float, line: Line) -> None:
        self._floor = floor
        self._line = line
        self._demand = Demand(len(floor.inducts), _TOP_RATE)
        self._matcher = Matcher(self._demand.rates, handling_s)
        self._robots: dict[NodeId, tuple[RobotReport, float]] = {}
        self._stations: dict[int, tuple[StationReport, float]] = {}
        self._errands: dict[NodeId, Errand] = {}
        self._arrivals = np.zeros(len(floor.inducts))
        self._planned_at = -inf

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        """Takes the nodes' reports, plans if it is time to, and says when to wake next."""
        for frame in frames:
            report = decode_report(frame)
            if isinstance(report, RobotReport):
                self._robots[report.robot] = report, now
                self._errands[report.robot] = report.errand
            else:
                self._stations[number_of(report.induct)] = report, now
                self._arrivals[number_of(report.induct)] += report.arrivals
        if now >= self._planned_at + PLAN_S:
            self._demand.observe(self._arrivals, min(now - self._planned_at, 10 * PLAN_S))
            self._arrivals[:] = 0
            self._planned_at = now
            self._plan(now)
        return self._planned_at + PLAN_S

    def _plan(self, now: float) -> None:
        outlooks = {
            robot: report.outlook
            for robot, (report, heard_at) in self._robots.items()
            if now - heard_at < ROBOT_SILENCE_S and report.outlook.available
        }
        if not outlooks:
            return
        steps = self._floor.to_inducts[[outlook.free_cell for outlook in outlooks.values()]]
        step_s = np.array([self._floor.cell_m / outlook.speed_m_s for outlook in outlooks.values()])
        goals = [self._errands[robot].induct for robot in outlooks]
        robots = Robots(
            free_in_s=np.array([outlook.free_in_s for outlook in outlooks.values()]),
            drive_s=steps * step_s[:, None],
            goals=np.array([-1 if goal is None else goal - Kind.INDUCT for goal in goals]),
        )
        queues = [self._queue(station, now) for station in range(len(self._floor.inducts))]
        turns = self._matcher.match(robots, queues, self._demand.beliefs())
        for robot, turn in zip(outlooks, turns, strict=True):
            if (errand := self._errand(turn)) != self._errands[robot]:
                self._errands[robot] = errand
                self._line.send(robot, encode(errand))

    def _errand(self, turn: Turn | None) -> Errand:
        if turn is None:
            return Errand()
        lots = self._stations[turn.station][0].lots
        return Errand(Kind.INDUCT + turn.station, lots[turn.place] if turn.place < len(lots) else None)

    def _queue(self, station: int, now: float) -> Queue | None:
        if station not in self._stations:
            return None
        report, heard_at = self._stations[station]
        since_s = now - heard_at
        if since_s > STATION_SILENCE_S:
            return None
        return Queue([waited_s + since_s for waited_s in report.waited_s], max(0.0, report.busy_s - since_s))

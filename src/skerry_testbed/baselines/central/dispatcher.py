"""The dispatcher: keeps every node's latest report, plans afresh each PLAN_S, and sends what has changed.

Like node logic it is pure, so both drivers run it. It is told nothing of faults or of the load to come.
"""

from collections.abc import Sequence
from math import inf

import numpy as np

from skerry.auction.rebalancing.chargers import STANDBY_S
from skerry.floors import guard
from skerry.floors.floor import Cell, Floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import Equipment
from skerry.model.node_names import Kind, NodeId, number_of
from skerry.model.ports import Docking, Link
from skerry.model.strategy import Availability
from skerry.site_plan.transfer import MARK
from skerry_testbed.baselines.central.charging import FULL, ChargingPolicy
from skerry_testbed.baselines.central.demand import Demand, Floats, SpecialShares
from skerry_testbed.baselines.central.matching import (
    Charge,
    ChargerOptions,
    Matcher,
    Queue,
    Robots,
    StandBy,
    Turn,
)
from skerry_testbed.baselines.central.node_strategy import (
    BEAT_S,
    Assignment,
    CentralRobotReport,
    CentralStationReport,
    berth_cycle_s,
    decode_report,
    encode,
)

PLAN_S = 1.0
ROBOT_SILENCE_S = 1.5 * BEAT_S
STATION_SILENCE_S = 20.0
"""A station that restarts within this long finds its robots still there."""

_TURNING_BACK_S = 2.0
"""A robot that is fetching a parcel has driven on since its report, and would have to come back. Without
this allowance, one between two old parcels can be sent to and fro for ever."""

_JOINING_S = 5.0
_IN_LINE_S = 7.0
"""As in the auction, a solid robot needs the first to join a line, and should be in it for the second."""

_PARKED_WITHIN_S = 2.5 * STANDBY_S
"""A solid robot that stands by may have to go this far from the dock to park."""

_AT_CHARGER = (Docking.ON_CHARGER, Docking.WAITING_FOR_CHARGER)
_TOP_RATE = 0.5  # parcels a second at one station: more than a dock can load


class Dispatcher:
    def __init__(
        self, floor: Floor, handling_s: float, line: Link, equipment: Equipment | None = None
    ) -> None:
        equipment = equipment or Equipment()
        self._floor = floor
        self._line = line
        self._demand = Demand(len(floor.inducts), _TOP_RATE)
        self._special = SpecialShares()
        self._required: list[int] = []
        cycle_s = berth_cycle_s(floor, equipment, handling_s)
        self._joining_s, in_line_s = (_JOINING_S, _IN_LINE_S) if equipment.is_solid else (0.0, 0.0)
        self._matcher = Matcher(self._demand.rates, cycle_s, is_fifo=equipment.is_fifo, in_line_s=in_line_s)
        self._travel = TravelTimes(floor, equipment)
        self._battery = battery = equipment.battery
        self._charging = ChargingPolicy(floor, equipment, handling_s) if battery else None
        self._robots: dict[NodeId, tuple[CentralRobotReport, float]] = {}
        self._stations: dict[int, tuple[CentralStationReport, float]] = {}
        self._assignments: dict[NodeId, Assignment] = {}
        self._arrivals = np.zeros(len(floor.inducts))
        self._planned_at = -inf

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        """Takes the nodes' reports, plans if it is time to, and says when to wake next."""
        for frame in frames:
            if frame.startswith(MARK):  # a node says which plan it holds
                continue
            report = decode_report(frame)
            if isinstance(report, CentralRobotReport):
                self._robots[report.robot] = report, now
                self._assignments[report.robot] = report.assignment
            else:
                self._stations[number_of(report.induct)] = report, now
                self._arrivals[number_of(report.induct)] += report.arrivals
                self._required += report.required
        if now >= self._planned_at + PLAN_S:
            elapsed_s = min(now - self._planned_at, 10 * PLAN_S)
            self._demand.observe(self._arrivals, elapsed_s)
            self._special.observe(float(self._arrivals.sum()), self._required, elapsed_s)
            self._arrivals[:], self._required = 0, []
            self._planned_at = now
            self._plan(now)
        return self._planned_at + PLAN_S

    def _plan(self, now: float) -> None:
        availabilities = {
            robot: report.availability
            for robot, (report, heard_at) in self._robots.items()
            if now - heard_at < ROBOT_SILENCE_S
            and (report.availability.available or self._may_charge(report.availability))
        }
        if not availabilities:
            return
        cells = [availability.free_cell for availability in availabilities.values()]
        speeds_m_s = np.array([availability.speed_m_s for availability in availabilities.values()])
        goals = [self._assignments[robot].induct for robot in availabilities]
        drive_s = self._travel.to_inducts_s(cells, speeds_m_s[:, None])
        robots = Robots(
            free_in_s=np.array([availability.free_in_s for availability in availabilities.values()]),
            drive_s=drive_s,
            goals=np.array([-1 if goal is None else goal - Kind.INDUCT for goal in goals]),
            capabilities=np.array([self._robots[robot][0].capabilities for robot in availabilities]),
        )
        fetching = np.array([self._assignments[robot].task_key is not None for robot in availabilities]) & (
            robots.free_in_s == 0
        )
        elsewhere = robots.goals[:, None] != np.arange(len(self._floor.inducts))
        robots.drive_s[fetching[:, None] & elsewhere] += _TURNING_BACK_S
        queues = [self._queue(station, now) for station in range(len(self._floor.inducts))]
        charger_cells, chargers, queued = self._chargers(availabilities, robots, speeds_m_s)
        if self._joining_s:
            turning = elsewhere & ((robots.free_in_s == 0) & (robots.goals >= 0))[:, None]
            robots = robots._replace(
                drive_s=drive_s + self._joining_s * (drive_s > 0) + _TURNING_BACK_S * turning
            )
        plan = self._matcher.match(robots, queues, self._demand.beliefs(), chargers, self._special.shares())
        plan = [queued.get(row, choice) for row, choice in enumerate(plan)]
        for robot, choice, drives_s in zip(availabilities, plan, drive_s, strict=True):
            assignment = (
                Assignment(charger=charger_cells[choice.charger])
                if isinstance(choice, Charge)
                else self._assignment(choice, drives_s, self._assignments[robot])
            )
            if assignment != self._assignments[robot]:
                self._assignments[robot] = assignment
                self._line.send(robot, encode(assignment))

    def _may_charge(self, availability: Availability) -> bool:
        """A drained robot takes no parcel, but its battery runs down like any other."""
        return self._charging is not None and availability.charge > 0 and not availability.free_in_s

    def _chargers(
        self, availabilities: dict[NodeId, Availability], robots: Robots, speeds_m_s: Floats
    ) -> tuple[list[Cell], ChargerOptions | None, dict[int, Charge]]:
        """The chargers' cells and their terms, but for those that a silent or flat robot stands on; and the
        charger of each robot that is too low, by its row."""
        if self._charging is None or self._battery is None:
            return [], None, {}
        known = {robot: report.availability for robot, (report, _) in self._robots.items()}
        self._charging.observe(
            np.array([availability.charge for availability in known.values() if availability.charge > 0])
        )
        blocked = {
            o.cell for robot, o in known.items() if robot not in availabilities and o.docking in _AT_CHARGER
        }
        numbers = [number for number, cell in enumerate(self._floor.chargers) if cell not in blocked]
        cells = [self._floor.chargers[number] for number in numbers]
        columns: dict[Cell | None, int] = {cell: column for column, cell in enumerate(cells)}
        held = np.array(
            [
                columns.get(o.cell, -1) if o.docking is Docking.ON_CHARGER else -1
                for o in availabilities.values()
            ]
        )
        charges = np.array(
            [o.charge - self._battery.used(o.free_in_s) for o in availabilities.values()]
        ).clip(min=0)
        needed = self._charging.needed(robots.drive_s, speeds_m_s)
        least = needed.min(axis=1)
        enough = np.minimum(least + guard.margin(self._battery), FULL)
        too_low = charges < np.where(held >= 0, enough, least)
        available = np.array([availability.available for availability in availabilities.values()])
        free_cells = [availability.free_cell for availability in availabilities.values()]
        chargers = ChargerOptions(
            drive_s=self._travel.to_chargers_s(free_cells, speeds_m_s[:, None])[:, numbers],
            plug_s=self._battery.plug_s * (held[:, None] != np.arange(len(cells))),
            goals=np.array([columns.get(self._assignments[robot].charger, -1) for robot in availabilities]),
            held=held,
            worth_a_second=self._charging.worth_a_second(charges) * ~too_low,
            may_fetch=(charges[:, None] >= needed) & (available & ~too_low)[:, None],
            due_s=np.zeros(len(cells)),
        )
        low = np.flatnonzero(too_low).tolist()
        queued, due_s = self._charging.queue(low, robots.free_in_s, charges, enough, chargers)
        return cells, chargers._replace(due_s=due_s), queued

    def _assignment(self, turn: Turn | StandBy | None, drives_s: Floats, last: Assignment) -> Assignment:
        if turn is None:
            return Assignment()
        if isinstance(turn, StandBy):
            near_s = _PARKED_WITHIN_S if last == Assignment() else STANDBY_S
            return Assignment(Kind.INDUCT + turn.station if drives_s[turn.station] > near_s else None)
        task_keys = self._stations[turn.station][0].task_keys
        return Assignment(
            Kind.INDUCT + turn.station, task_keys[turn.place] if turn.place < len(task_keys) else None
        )

    def _queue(self, station: int, now: float) -> Queue | None:
        if station not in self._stations:
            return None
        report, heard_at = self._stations[station]
        since_s = now - heard_at
        if since_s > STATION_SILENCE_S:
            return None
        busy_s = [max(0.0, busy_s - since_s) for busy_s in report.busy_s]
        return Queue(
            [waited_s + since_s for waited_s in report.waited_s], busy_s, report.requires, report.further_s
        )

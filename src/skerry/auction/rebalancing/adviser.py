"""A station's *advice*: which of the robots that are bound for the docks round it should change places.

A robot can judge only its own move. But a shortage is often best mended by a chain, in which one robot takes
the place of another that moves on, or by a swap, and no single step of those pays. So every few seconds each
station solves a small assignment problem, of the robots that are bound for its nearest docks to the *turns*
there. A dock's k-th turn loads its k-th parcel, which may have yet to come. The station advertises the
changes that are worth a margin. Neighbourhoods overlap, so chains run on from one to the next. Stations whose
neighbourhoods overlap have different *slots* of logical time, or two would mend one shortage twice.

Advice is only a hint. A robot takes it if it is free to, and one that hears no station chooses for itself.
Solid robots get none. A station can't tell where traffic has taken them, and each turn costs them dear.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

import numpy as np

from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.gossip import Publisher
from skerry.auction.rebalancing.advert_kinds import ADVICE_LASTS_S, MOST_MOVES, Advice
from skerry.auction.rebalancing.adverts import Adverts, RobotIntent, StationDemand
from skerry.auction.rebalancing.assignment import cheapest_columns
from skerry.auction.rebalancing.chargers import chargers_of
from skerry.auction.rebalancing.config import RebalancingConfig
from skerry.auction.rebalancing.marginal_value import Supply, table_for
from skerry.auction.rebalancing.supply import NOMINAL_SPEED_M_S, SupplyView
from skerry.auction.trip_times import nearest
from skerry.floors.floor import Cell, Floor
from skerry.floors.routes import cells_of, moves_near_the_line, route
from skerry.model.node_names import NOBODY, NodeId, number_of
from skerry.model.ports import NodeContext

_TURNING_S = 1.0
"""A robot that changes its goal loses about this long."""
_MOST_SLOTS = 8
_SPARE_TURNS = 4
"""A dock can gain this many robots at a time."""
_MOST_ARRIVALS = 14
"""Only so many of the robots on their way to a dock are weighed, which bounds the work."""
_UNHEEDED_S = 8.0
"""A robot that has not taken its advice gets no other for this long, since a chain would break there."""
_ROUNDING_S = 0.01
_NO_ADVICE = -math.inf, NOBODY
_FORBIDDEN = 1e6


class _Robot(NamedTuple):
    """One that is free to change its goal."""

    intent: RobotIntent
    cell: Cell  # where it probably is, or will be unloaded
    free_in_s: float
    goal: NodeId  # its intent's, unless it has just been advised


class _Dock(NamedTuple):
    demand: StationDemand
    robots: list[_Robot]
    others: Supply  # what it has without those, with times that run from now


@lru_cache(maxsize=2)
def slots_of(floor: Floor, docks: int) -> dict[NodeId, int]:
    """A greedy colouring. It goes from each station to the nearest, so that a chain runs on along a wall."""
    slots: dict[NodeId, int] = {}
    taken_at: dict[NodeId, set[int]] = {induct: set() for induct in floor.induct_ids}
    station: NodeId | None = floor.induct_ids[0]
    while station is not None:
        near = nearest(floor, floor.cell_of(station), len(floor.induct_ids))
        taken = set().union(*(taken_at[dock] for dock in near[:docks]))
        slots[station] = min(set(range(_MOST_SLOTS)) - taken, default=len(slots) % _MOST_SLOTS)
        for dock in near[:docks]:
            taken_at[dock].add(slots[station])
        station = next((other for other in near if other not in slots), None)
    return slots


class Adviser:
    def __init__(
        self,
        context: NodeContext,
        table: ClaimTable,
        adverts: Adverts,
        publisher: Publisher,
        config: RebalancingConfig,
    ) -> None:
        advises = config.rebalance and len(context.floor.induct_ids) > 1 and not context.equipment.is_solid
        self.due_s = 0.0 if advises else math.inf
        self._context = context
        self._claims = table
        self._adverts = adverts
        self._publisher = publisher
        self._config = config
        slots = slots_of(context.floor, config.advised_docks)
        self._slot_s = config.advice_slot_s * slots[context.me]
        self._period_s = config.advice_slot_s * max(config.advised_docks, 1 + max(slots.values()))
        self._view = SupplyView(context, adverts, config)
        self._near = nearest(context.floor, context.floor.cell_of(context.me), config.advised_docks)
        standby = chargers_of(context.floor).standby
        advisers = nearest(context.floor, context.floor.cell_of(context.me), 2 * config.advised_docks)
        self._source, self._sources = standby[context.me], [standby[induct] for induct in advisers]
        self._routes: dict[tuple[Cell, NodeId], list[Cell]] = {}
        self._former_routes = self._routes
        self._advised: dict[NodeId, tuple[float, NodeId]] = {}
        """For each robot that this station or a near one has advised lately: when, and where to go."""

    def advise(self, logical_now_s: float) -> None:
        context, adverts = self._context, self._adverts
        periods = (logical_now_s + _ROUNDING_S - self._slot_s) // self._period_s
        self.due_s = (periods + 1) * self._period_s + self._slot_s
        self._former_routes, self._routes = self._routes, {}
        self._recall_advice(logical_now_s)
        demands = (self._view.demand(induct) for induct in self._near if induct not in adverts.unusable)
        heard = {one.induct: one for one in demands if self._view.is_fresh(one, logical_now_s)}
        docks = [self._dock(demand, heard, logical_now_s) for demand in heard.values()]
        if len(docks) < 2 or not any(dock.robots for dock in docks):
            return
        if moves := dict(islice(self._moves(docks, logical_now_s), MOST_MOVES)):
            context.recorder.count("auction_advice_given", len(moves))
            self.publish(moves, logical_now_s)

    def publish(self, goals: dict[NodeId, NodeId], logical_now_s: float) -> None:
        advice = Advice(self._source, self._adverts.next_stamp_s(self._source, logical_now_s), goals)
        self._publisher.advertise(advice.pack(), logical_now_s)

    def _recall_advice(self, logical_now_s: float) -> None:
        advised = self._advised
        for advice in map(Advice.unpack, filter(None, map(self._adverts.own, self._sources))):
            for robot, goal in advice.goals.items():
                advised[robot] = max(advised.get(robot, _NO_ADVICE), (advice.stamp_s, goal))
        self._advised = {robot: one for robot, one in advised.items() if logical_now_s < one[0] + _UNHEEDED_S}

    def _dock(self, demand: StationDemand, goals: Collection[NodeId], logical_now_s: float) -> _Dock:
        outlook = self._view.outlook(demand, NOMINAL_SPEED_M_S, logical_now_s)
        arrivals_s, surplus, robots = list(outlook.supply.arrivals_s), outlook.supply.surplus, []
        until_s = min(arrivals_s[_MOST_ARRIVALS:], default=math.inf) - _ROUNDING_S
        if self._view.is_advised(outlook):
            listing = self._claims.listings.get(demand.induct)
            claimants = {claim.robot for claim in listing.in_order()} if listing else ()
            robots = list(self._free_robots(demand, claimants, until_s, logical_now_s))
        for robot in robots:
            if (arrival_s := robot.intent.arrival_s - demand.stamp_s) > 0:
                arrivals_s.remove(min(arrivals_s, key=lambda other_s: abs(other_s - arrival_s)))
            else:
                surplus -= 1
        from_now_s = [max(0.0, arrival_s - outlook.lag_s) for arrival_s in arrivals_s if arrival_s < until_s]
        robots = [robot for robot in robots if robot.goal in goals]  # the rest are leaving the neighbourhood
        return _Dock(demand, robots, outlook.supply._replace(surplus=surplus, arrivals_s=from_now_s))

    def _free_robots(
        self, demand: StationDemand, claimants: Collection[NodeId], until_s: float, logical_now_s: float
    ) -> Iterator[_Robot]:
        """Of those at the dock, only the last to come, and only if it has some to spare."""
        spare = min(demand.surplus, _SPARE_TURNS)
        for intent in sorted(self._adverts.inbound(demand.induct).values(), key=lambda one: -one.arrival_s):
            if intent.arrival_s <= demand.stamp_s and (spare := spare - 1) < 0:
                return
            if intent.arrival_s - demand.stamp_s >= until_s:
                continue
            advised_s, goal = self._advised.get(intent.robot, _NO_ADVICE)
            is_pending = advised_s >= intent.stamp_s and goal != intent.target
            is_unheeding = is_pending and logical_now_s > advised_s + ADVICE_LASTS_S
            is_bound = intent.halted or not intent.bids or intent.robot in (*claimants, demand.stopped)
            if is_bound or is_unheeding:
                continue
            has_charge = self._view.has_charge_for_advice(intent.charge, demand.induct, intent.speed_m_s)
            if has_charge and (robot := self._locate(intent, logical_now_s)):
                yield robot._replace(goal=goal) if is_pending else robot

    def _locate(self, intent: RobotIntent, logical_now_s: float) -> _Robot | None:
        """None if it will not be free for a long time."""
        floor = self._context.floor
        if not (floor.has_cell(intent.cell) and floor.reachable[intent.cell]):  # it may have another plan
            return None
        drive_s = self._context.travel.to_induct_s(intent.cell, intent.target, intent.speed_m_s)
        to_go_s = max(0.0, intent.remaining_s(logical_now_s))
        if to_go_s >= drive_s:
            free_in_s = to_go_s - drive_s
            return (
                _Robot(intent, intent.cell, free_in_s, intent.target)
                if free_in_s <= self._config.advised_ahead_s
                else None
            )
        key = intent.cell, intent.target
        cells = self._former_routes.get(key) or self._route(intent.cell, floor.cell_of(intent.target))
        self._routes[key] = cells
        return _Robot(
            intent, cells[math.ceil((1 - to_go_s / drive_s) * (len(cells) - 1))], 0.0, intent.target
        )

    def _route(self, origin: Cell, dock: Cell) -> list[Cell]:
        """Without a body turns don't count, and the floor has no table of them. It would be searched anew."""
        floor = self._context.floor
        if self._context.equipment.has_body:
            return route(floor, origin, dock)
        return cells_of(floor, origin, moves_near_the_line(floor, origin, dock))

    def _moves(self, docks: Sequence[_Dock], logical_now_s: float) -> Iterator[tuple[NodeId, NodeId]]:
        """The robots are the first rows. The others follow, and can have only their own dock's turns."""
        config, table = self._config, table_for(self._config)
        robots = [robot for dock in docks for robot in dock.robots]
        free_in_s = np.array([robot.free_in_s for robot in robots])
        to_go_s = np.array([max(0.0, robot.intent.remaining_s(logical_now_s)) for robot in robots])
        targets, goals = np.array([(robot.intent.target, robot.goal) for robot in robots]).T
        speeds_m_s = np.array([[robot.intent.speed_m_s] for robot in robots])
        drives_s = self._context.travel.to_inducts_s([robot.cell for robot in robots], speeds_m_s)
        rows = len(robots) + sum(len(dock.others.arrivals_s) for dock in docks)
        costs = np.full((rows, rows + _SPARE_TURNS * len(docks)), _FORBIDDEN)
        inducts: list[NodeId] = []  # of each column
        row = len(robots)
        for demand, its_robots, others in docks:
            turns, is_move = len(its_robots) + len(others.arrivals_s) + _SPARE_TURNS, goals != demand.induct
            drive_s = np.where(
                targets == demand.induct, to_go_s - free_in_s, drives_s[:, number_of(demand.induct)]
            )
            ready_s = free_in_s + drive_s + _TURNING_S * is_move
            worth = table.turns(others, turns, np.concatenate([ready_s, others.arrivals_s]))
            worth = math.exp(demand.log_weight) * worth + config.region_worth * demand.log_weight
            trouble = config.empty_travel_cost * drive_s + config.advice_margin * is_move
            columns = slice(len(inducts), len(inducts) + turns)
            costs[: len(robots), columns] = trouble[:, None] - worth[: len(robots)]
            costs[row : row + len(others.arrivals_s), columns] = -worth[len(robots) :]
            row += len(others.arrivals_s)
            inducts += [demand.induct] * turns
        for robot, column in zip(robots, cheapest_columns(costs.ravel().data, *costs.shape), strict=False):
            if inducts[column] != robot.goal:
                yield robot.intent.robot, inducts[column]

"""How long a sequencer allows a carrier for its trip, for a detour, and for the line at a chute."""

from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise, permutations
from math import inf

from skerry.floors import guard
from skerry.floors.layout.capacity import usual_pace
from skerry.floors.layout.timetables import passages_of
from skerry.floors.next_door import ASK_NEXT_DOOR_S, NEXT_DOOR_STAY_S, places_to_ask
from skerry.induct.companions import is_aboard
from skerry.induct.config import InductConfig
from skerry.induct.outcomes.carrier_timer import ASK_AHEAD_S, CarrierTimer
from skerry.ledger.replica import Replica
from skerry.model.equipment import MOST_LOAD_POSITIONS
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import LIFT_PATIENCE_S, NodeContext
from skerry.model.safe_speeds import SafeSpeeds
from skerry.net.dock import UNLOADING_TURN_S

# A robot states its speed, and either extreme makes a trip endless.
_SLOWEST_M_S = 0.1
_FASTEST_M_S = 10.0

# A solid carrier may queue or make a detour, and may be held up by a dead robot until that is taken away.
_DETOUR_SHARE = 0.25
_QUEUE_S = 15.0
_BLOCKED_S = 270.0
_BLOCKED_LEGS = 125  # slow vehicles take longer to get through a crowd
_PERIODS = 4  # of the slowest light, since a carrier may miss some greens
# Where no station hears it, a vehicle with a scanner crawls after a restart, and so do those behind it.
_CRAWL_M, _LONGEST_CRAWL_S = 100.0, 900.0

_COMPANIONS_MAX = MOST_LOAD_POSITIONS - 1

_DRIVES_KEPT = 256  # each takes a search of the floor, and a waiting carrier is heard again and again


class TripAllowances:
    def __init__(self, context: NodeContext, ledger: Replica, config: InductConfig) -> None:
        self._context = context
        self._ledger = ledger
        self._config = config
        self.on_plan()

    def on_plan(self) -> None:
        self._drive_between_s = lru_cache(_DRIVES_KEPT)(self._context.travel.between_s)
        self._at_lights_s, context = 0.0, self._context
        if context.equipment.is_solid:
            period_s = passages_of(context.floor, context.equipment).longest_period_s(context.handling_s)
            self._at_lights_s = _PERIODS * period_s
        self._crawl_s = 0.0
        if context.equipment.scanner:
            self._crawl_s = min(_CRAWL_M / SafeSpeeds.of(context.equipment).crawl_m_s, _LONGEST_CRAWL_S)

    def first_timer(self, row: Row, companions: Sequence[Row], now: float) -> CarrierTimer:
        if not row.picked:  # on the belt of a retired station, as far as is known
            return CarrierTimer(now, -inf, now)
        # Being overdue says nothing of how long an earlier incarnation waited, since a silent eject station
        # makes a parcel overdue early.
        way_s = self.drive_s if row.origin == NOBODY and not row.route.is_late else self._onward_s
        drive_s, start = way_s(row), self._ledger.owner if row.origin == NOBODY else row.origin
        if row.carrier_status.at_eject:
            drive_s, start = 0.0, row.eject
        return self._lease(row, companions, drive_s + self._companions_s(start, row, companions), now)

    def timer_from(self, station: NodeId, row: Row, companions: Sequence[Row], now: float) -> CarrierTimer:
        """For a carrier that is at this station now."""
        floor = self._context.floor
        has_a_way = station != row.eject and floor.has(station) and floor.has(row.eject)
        drive_s = self._between_s(row, station, row.eject) if has_a_way else 0.0
        return self._lease(row, companions, drive_s + self.rest_of_tour_s(row, companions, station), now)

    def _companions_s(self, start: NodeId, row: Row, companions: Sequence[Row]) -> float:
        """What the other parcels aboard may add to its trip. Its carrier may take them first, in any order,
        and may wait at a silent chute for as long as it does before it asks the way."""
        floor, context = self._context.floor, self._context
        if not (row.trip and floor.has(row.eject)) or self.has_lost_its_carrier(row):
            return 0.0
        has_room = start == self._ledger.owner and len(companions) + 1 < context.positions_of(row.carrier)
        start = start if floor.has(start) else row.eject
        chutes = [other.told_chute for other in companions if floor.has(other.told_chute)]

        def way_s(*stations: NodeId) -> float:
            return sum(self._between_s(row, *leg) for leg in pairwise(stations))

        longest_s = max(way_s(start, *order, row.eject) for order in permutations(chutes[:_COMPANIONS_MAX]))
        stops_s = len(companions) * context.handling_s + len(set(chutes) - {row.eject}) * ASK_NEXT_DOOR_S
        return longest_s - way_s(start, row.eject) + stops_s + self._config.dwell_s * has_room

    def planned_m(self, row: Row, companions: Sequence[Row], reach_s: float) -> float:
        """No less than its carrier drives from its belt to its chute, by way of the others of its tour.

        It may go on unseen to ask the way. `reach_s` is for that trip, there and back.
        """
        tour_s = self._companions_s(self._ledger.owner, row, companions)
        return (self.drive_s(row) + tour_s + reach_s / 2) * self._speed_m_s(row)

    def rest_of_tour_s(self, row: Row, companions: Sequence[Row], start: NodeId) -> float:
        return self._companions_s(start, row, list(filter(is_aboard, companions)))

    def _lease(self, row: Row, companions: Sequence[Row], drive_s: float, now: float) -> CarrierTimer:
        timer = self.timer(drive_s, now)
        if any(one.heading.may_charge for one in (row, *companions)) and not self.has_lost_its_carrier(row):
            timer.void_from = timer.void_at + self._top_up_s
        return timer

    def report_s(self, row: Row) -> float:
        """For its carrier to take word of a drop to a dock, and back. It may have to charge first."""
        if self.has_lost_its_carrier(row):
            return 0.0
        return self._top_up_s + self.drive_s(row, back=True) + self.drive_s(row)

    @property
    def _top_up_s(self) -> float:
        context = self._context
        return guard.longest_top_up_s(context.floor, context.equipment.battery, len(context.robots))

    def reach_s(self, row: Row) -> float:
        """From its chute to any at which its carrier may ask the way, and back.

        A robot that has lost its disk does that too, since it drives to the chute on the label.
        """
        floor, chute = self._context.floor, row.eject
        if not floor.has(chute) or self.has_lost_its_carrier(row):
            return 0.0
        places = places_to_ask(floor, chute, (*row.chutes, row.origin, row.told_chute, row.terms.eject)).near
        trips_s = (self._between_s(row, chute, one) + self._between_s(row, one, chute) for one in places)
        return max(trips_s, default=0.0)

    def search_s(self, row: Row) -> float:
        """For a carrier that has left a silent chute to come to one that answers, or back."""
        return (1 + _DETOUR_SHARE) * max(self.reach_s(row), self._from_anywhere_s(row)) + NEXT_DOOR_STAY_S

    def _onward_s(self, row: Row) -> float:
        """To a chute that was not its first. Until it has been told of a redirect, a carrier may be on its
        way to any chute, and may have to wait there before it asks the way."""
        floor = self._context.floor
        if floor.has(row.origin) and floor.has(row.eject):
            return self._between_s(row, row.origin, row.eject)
        return 2 * self.drive_s(row, to_ask=True) + ASK_NEXT_DOOR_S

    def _between_s(self, row: Row, origin: NodeId, goal: NodeId) -> float:
        floor = self._context.floor
        return self._drive_between_s(floor.cell_of(origin), floor.cell_of(goal), self._speed_m_s(row))

    def away_s(self, row: Row) -> float:
        """The longest trip that its carrier may be making, with the grace of any."""
        return self.timer(max(self.drive_s(row, to_ask=True), self._from_anywhere_s(row)), 0.0).late_at

    def drive_s(self, row: Row, *, back: bool = False, to_ask: bool = False) -> float:
        """From its belt to its chute, or `back`. `to_ask`: from the chute to any induct station and back."""
        floor, travel = self._context.floor, self._context.travel
        if not floor.has(row.eject) or self.has_lost_its_carrier(row):
            return 0.0
        owner, chute, speed_m_s = self._ledger.owner, floor.cell_of(row.eject), self._speed_m_s(row)
        # The floor has no distances for a station that has been removed, so allow for a long way.
        if to_ask or not floor.has(owner):
            return max(travel.round_trip_s(chute, induct, speed_m_s) for induct in floor.induct_ids)
        if back:
            return travel.to_induct_s(chute, owner, speed_m_s)
        return travel.from_induct_s(owner, chute, speed_m_s)

    def detour_late_at(self, row: Row, now: float) -> float:
        return self.timer(self._from_anywhere_s(row), now).late_at

    def _from_anywhere_s(self, row: Row) -> float:
        """No station knows where the carrier is, so this is enough to reach the chute from any cell."""
        floor, travel, speed_m_s = self._context.floor, self._context.travel, self._speed_m_s(row)
        if not floor.has(row.eject) or self.has_lost_its_carrier(row):
            return 0.0
        by_way_of = self._ledger.owner if floor.has(self._ledger.owner) else floor.induct_ids[0]
        there_s = travel.to_induct_s(floor.worst_start_for(by_way_of), by_way_of, speed_m_s)
        return there_s + travel.from_induct_s(by_way_of, floor.cell_of(row.eject), speed_m_s)

    def _speed_m_s(self, row: Row) -> float:
        others = (other for other in self._ledger.rows.values() if not self.has_lost_its_carrier(other))
        speeds = (other.speed_m_s for other in others if other.speed_m_s)
        speed_m_s = row.speed_m_s or min(speeds, default=self._config.slow_m_s)
        return min(max(speed_m_s, _SLOWEST_M_S), _FASTEST_M_S)

    def has_lost_its_carrier(self, row: Row) -> bool:
        """No station hears a robot that has been revoked or removed, so it can't finish its trip."""
        return row.carrier != NOBODY and row.carrier not in self._context.robots

    def timer(self, drive_s: float, now: float) -> CarrierTimer:
        config = self._config
        trip_s = drive_s + 2 * self._context.handling_s
        blocked_s = 0.0
        if self._context.equipment.is_solid:
            trip_s, blocked_s = trip_s + _DETOUR_SHARE * drive_s + _QUEUE_S, _BLOCKED_S
            pace = usual_pace(self._context.equipment, self._context.floor.cell_m, 0.0)
            blocked_s = max(blocked_s, _BLOCKED_LEGS * pace.leg_s, self._at_lights_s)
        if self._crawl_s and not self._context.plan_port.crawls:  # `CarrierLeases.count` adds a plan's crawl
            blocked_s += self._crawl_s
        overdue_s = trip_s + config.overdue_s
        late_s = max(trip_s + max(config.grace_s, trip_s / 4), overdue_s + ASK_AHEAD_S) + blocked_s
        return CarrierTimer(now + overdue_s, now + late_s, now + config.give_up_s)

    def line_s(self, eject: NodeId, stuck_s: float) -> float:
        """By then a carrier in the line has had the berth, even behind the whole fleet.

        It allows for one stuck lift that goes unheard, and for those that were heard, one to a robot.
        """
        context, floor = self._context, self._context.floor
        if floor.has(eject) and not floor.has_room_beside(floor.cell_of(eject)):
            return self._config.standstill_max_s  # in a one-way aisle, carriers don't take turns
        if context.equipment.is_solid:
            return self._config.standstill_max_s  # nor do robots that find a line full come back in order
        drops = max(context.load_positions.values(), default=1)
        turn_s = drops * (UNLOADING_TURN_S + context.handling_s) + context.equipment.swap_s
        lifts_s = min(LIFT_PATIENCE_S + stuck_s, len(context.robots) * LIFT_PATIENCE_S)
        return min(lifts_s + len(context.robots) * turn_s, self._config.standstill_max_s)

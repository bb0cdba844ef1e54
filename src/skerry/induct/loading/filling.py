"""Fills the robots that have several load positions, and sends them off.

The parcels that a robot is given in one stay in a berth make one *trip*. A robot that has room waits for
another parcel, which is its *dwell*. If several wait, it gets the one that suits it best. With each parcel
after the first, the station plans the robot's tour anew (`floors/tours.py`), and writes each parcel's chute
into its row.

A robot gets another parcel only while the station can account for all that it says it has. After a restart
the station can't, so it sends the robot off with the tour that it was last given.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from math import inf

from skerry.floors.tours import Stop
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.loading.berths import Award, Berths
from skerry.induct.loading.loading import Loading
from skerry.induct.loading.loadings import Loadings
from skerry.induct.loading.parcel import Parcel
from skerry.induct.slack import USUAL_M_S, slack_s
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import TRIP_MAX, Row
from skerry.model.node_names import NodeId
from skerry.model.ports import Belt, NodeContext

_SETTLE_S = 4.0  # for a loading to be ordered or confirmed, and for an outdated `Ready` to have arrived
_OVERTAKES_S = 40.0  # to suit a tour, a parcel may go before those that came up to this much earlier
_CHOICES_MAX = 16


@dataclass(slots=True)
class _Trip:
    number: int
    tasks: tuple[str, ...]  # with those whose loadings have been called off since
    picked_at: float = -inf  # the last of them
    tour: tuple[Stop, ...] = ()


def first_trip_of(row: Row) -> int:
    """The number of a trip that begins with this parcel."""
    return row.serial % TRIP_MAX + 1


class Filling:
    def __init__(
        self,
        context: NodeContext,
        belt: Belt,
        ledger: Replica,
        berths: Berths,
        loadings: Loadings,
        chutes: ChuteStates,
        config: InductConfig,
    ) -> None:
        self._context = context
        self._belt = belt
        self._ledger = ledger
        self._berths = berths
        self._in_doubt = loadings.in_doubt
        self._chutes = chutes
        self._config = config
        self._trips: dict[NodeId, _Trip] = {}  # the latest of each robot that has several positions

    def on_ordered(self, award: Award) -> int:
        """Returns the number of the parcel's trip."""
        if self._context.positions_of(award.robot) == 1:
            return 0
        if award.aboard and (trip := self._trips.get(award.robot)):
            trip.tasks = (*(row.task for row in self._given_to(award.robot)), award.task)
        else:
            number = first_trip_of(self._ledger.rows[award.task])
            trip = self._trips[award.robot] = _Trip(number, (award.task,))
        return trip.number

    def on_lifting(self, loading: Loading) -> None:
        """The robot is still in its berth, so it will hear of this tour before it leaves."""
        rows = self._given_to(loading.robot)
        if len(rows) > 1 and rows[-1].task == loading.task:
            self._trips[loading.robot].tour = tour = self._chutes.plan_tour(rows, loading.speed_m_s)
            chutes = dict(tour)
            for row in rows:
                if not row.route.is_late and chutes.get(row.task, row.eject) != row.eject:
                    self._context.recorder.count("chute_changed_for_a_tour")
                    self._ledger.write(row.bound_for(chutes[row.task]))

    def on_pickup(self, loading: Loading, now: float) -> None:
        if (trip := self._trips.get(loading.robot)) and loading.task in trip.tasks:
            trip.picked_at = now

    def tour_with(self, task: str, robot: NodeId) -> tuple[Stop, ...]:
        tour = trip.tour if (trip := self._trips.get(robot)) else ()
        return tour if task in dict(tour) else ()

    def may_load(self, robot: NodeId, now: float) -> bool:
        """For a robot in a berth."""
        aboard, trip = self._berths.robots[robot].aboard, self._trips.get(robot)
        if not aboard:  # it may have said so before its last pick
            return not (trip and now < trip.picked_at + _SETTLE_S and self._given_to(robot))
        rows = self._given_to(robot)
        return len(rows) == aboard and all(row.picked for row in rows) and self._may_add_to(robot, rows)

    def best_for(self, robot: NodeId, waiting: Mapping[str, Parcel]) -> str | None:
        """The parcel that suits a part-loaded robot's tour best. `waiting` has those that it may take.

        An empty robot takes the first, so none is passed over for long. There is no choice while some parcel
        has requirements, since few other robots can take that, or has been missed by its belt.
        """
        if len(waiting) < 2 or any(parcel.requires or parcel.absences for parcel in waiting.values()):
            return None
        ranks = {task: parcel.offer.rank_s for task, parcel in waiting.items() if parcel.offer}
        latest_s = min(ranks.values()) + _OVERTAKES_S
        rows = [self._ledger.rows[task] for task in ranks if ranks[task] <= latest_s][:_CHOICES_MAX]
        speed_m_s = self._berths.robots[robot].speed_m_s
        return self._chutes.best_companion(self._given_to(robot), rows, speed_m_s).task

    def sends_off(self, robot: NodeId, now: float, *, has_a_parcel: bool) -> bool:
        """For a robot in a berth that has a parcel aboard. `has_a_parcel`: another could be loaded now."""
        award, rows = self._berths.award, self._given_to(robot)
        if award and award.robot == robot and now < award.at + _SETTLE_S:
            return False
        if loadings := [one for one in self._in_doubt.values() if one.robot == robot]:
            lifted_s = self._context.handling_s + _SETTLE_S
            return all(one.lasted_s >= lifted_s for one in loadings)
        if not self.may_load(robot, now):
            return True
        is_hurried = any(row.level or self._slack_s(row) < self._config.urgent_s for row in rows)
        dwell_s = max(0.0 if is_hurried else self._config.dwell_s, _SETTLE_S if has_a_parcel else 0.0)
        return now >= self._trips[robot].picked_at + dwell_s

    def _may_add_to(self, robot: NodeId, rows: list[Row]) -> bool:
        """A parcel that is nearly out of time can't afford to be second."""
        if len(rows) >= self._context.positions_of(robot) or self._belt.goes_by_order():
            return False
        return not any(row.needs_a_sensor or self._slack_s(row) < self._config.urgent_s / 2 for row in rows)

    def _given_to(self, robot: NodeId) -> list[Row]:
        """The open tasks of its latest trip."""
        tasks = trip.tasks if (trip := self._trips.get(robot)) else ()
        rows = filter(None, map(self._ledger.rows.get, tasks))
        return [row for row in rows if row.carrier == robot and row.open]

    def _slack_s(self, row: Row) -> float:
        return slack_s(self._context, row, row.speed_m_s or USUAL_M_S, self._context.wall())

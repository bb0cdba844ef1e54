"""Plans a *tour*: the chute for each parcel on a robot, and the order in which the robot visits them.

The best tour takes the least time for the whole cycle. That is the drives, the lines at the chutes, and the
way on to the nearest belt. A parcel that is short of time counts for more than the cycle, so it goes first
and to the chute that it reaches soonest. No promise depends on the choice.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import cache
from math import inf
from operator import attrgetter
from typing import NamedTuple

from skerry.floors.floor import Cell, Floor
from skerry.floors.travel_times import TravelTimes
from skerry.model.node_names import NodeId

_DELAY_WEIGHT = 0.1  # of each second until a delivery, which mostly decides between a tour and its reverse
_HURRY_WEIGHT = 10.0  # the same, once the parcel is short of time
_MISSED_S = 1e5  # the cost of a missed cutoff


class Stop(NamedTuple):
    task: str
    chute: NodeId


class Drop(NamedTuple):
    """A parcel aboard. Its times count from the start of the tour."""

    task: str
    chutes: Sequence[NodeId]  # at least one, all of them on the floor
    hurry_s: float = inf  # from then on it is short of time
    cutoff_s: float = inf


class _Part(NamedTuple):
    """The first stops of a tour."""

    cost_s: float
    time_s: float
    cell: Cell
    stops: tuple[Stop, ...]


class Tours(NamedTuple):
    """For one vehicle on one floor."""

    floor: Floor
    travel: TravelTimes
    speed_m_s: float
    handling_s: float

    def best(
        self, origin: Cell, drops: Sequence[Drop], line_s: Callable[[NodeId], float] = lambda _: 0.0
    ) -> tuple[Stop, ...]:
        """`line_s` is what a visit to a chute costs in its line. Of equal tours, the given order wins."""
        return self._cheapest(origin, drops, line_s).stops

    def saving_s(
        self, origin: Cell, aboard: Sequence[Drop], another: Drop, line_s: Callable[[NodeId], float]
    ) -> float:
        """What it saves to take another parcel along, and not on a trip of its own."""
        apart_s = sum(self._cheapest(origin, drops, line_s).cost_s for drops in (aboard, [another]))
        return apart_s - self._cheapest(origin, [*aboard, another], line_s).cost_s

    def _cheapest(self, origin: Cell, drops: Sequence[Drop], line_s: Callable[[NodeId], float]) -> _Part:
        """Of the parts that have served the same parcels and end at one chute, only the cheapest goes on."""
        drive_s, line_s = cache(self.drive_s), cache(line_s)
        parts = {(0, origin): _Part(0.0, 0.0, origin, ())}
        for _ in drops:
            longer: dict[tuple[int, Cell], _Part] = {}
            for (served, _), part in parts.items():
                for index, drop in enumerate(drops):
                    for chute in () if served >> index & 1 else drop.chutes:
                        cell = self.floor.cell_of(chute)
                        leg_s = drive_s(part.cell, cell)
                        time_s = part.time_s + leg_s + self.handling_s
                        cost_s = part.cost_s + leg_s + _delay_s(drop, time_s)
                        cost_s += 0.0 if cell == part.cell else line_s(chute)
                        key = served | 1 << index, cell
                        if key not in longer or cost_s < longer[key].cost_s:
                            longer[key] = _Part(cost_s, time_s, cell, (*part.stops, Stop(drop.task, chute)))
            parts = longer
        whole = (part._replace(cost_s=part.cost_s + self._onward_s(part.cell)) for part in parts.values())
        return min(whole, key=attrgetter("cost_s"))

    def times_s(self, origin: Cell, chutes: Iterable[NodeId]) -> list[float]:
        """Until the end of each unloading, if the chutes are visited in this order and have no lines."""
        times_s, time_s = [], 0.0
        for cell in map(self.floor.cell_of, chutes):
            time_s, origin = time_s + self.drive_s(origin, cell) + self.handling_s, cell
            times_s.append(time_s)
        return times_s

    def drive_s(self, origin: Cell, goal: Cell) -> float:
        induct = self.floor.station_at(origin)
        if induct is not None and induct in self.floor.induct_ids:
            return self.travel.from_induct_s(induct, goal, self.speed_m_s)
        return 0.0 if origin == goal else self.travel.between_s(origin, goal, self.speed_m_s)

    def _onward_s(self, cell: Cell) -> float:
        return float(self.travel.to_inducts_s(cell, self.speed_m_s).min())


def _delay_s(drop: Drop, time_s: float) -> float:
    hurried_s = _HURRY_WEIGHT * max(time_s - drop.hurry_s, 0.0)
    return _DELAY_WEIGHT * time_s + hurried_s + (_MISSED_S if time_s > drop.cutoff_s else 0.0)

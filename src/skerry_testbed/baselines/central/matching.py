"""Which robot goes to which station: an optimal assignment of robots to *turns* at the docks.

A station's k-th turn loads its k-th parcel, which may be waiting or yet to come. Where robots take several,
stations report only the first of each load. A robot that can take that turn from time `a` on is worth the
waiting that it prevents:

    worth(a) = the integral from a on of  weight(t) x E[pain of the k-th parcel at t]  dt

A parcel's pain is 0 until it arrives, and then grows with its wait, because the tail is what counts. The
weight fades with t, because a shortage that is far off can still be made up by a later plan, with robots that
are not free yet. For parcels to come, the expectation is over the arrivals and over the station's rate.

A charger is one more column. It is worth the price of a second of charging (`charging`), under a like
integral, from when the robot would be plugged in.

Only a capable robot may have the turn of a parcel with requirements. For those that have yet to come, each
station has one more column: a robot that *stands by* near it, and so is not loaded with an ordinary parcel.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import linear_sum_assignment
from scipy.special import gammainc

from skerry_testbed.baselines.central.demand import Floats

FORESIGHT_S = 40.0
"""The weight of waiting falls by a factor of e over this long."""

CHARGING_FORESIGHT_S = 120.0
"""The same for charging. It is longer, so that a low robot counts for more than one that is merely near."""

DOUBLE_PAIN_S = 20.0
"""After this long, a parcel's every further second hurts twice as much as its first."""

SENIORITY = 0.5
"""What each second waited adds to a parcel's worth however far off the robot is, so that none starves."""

DRIVING = 0.02
"""The cost of a second of driving empty, where a second of a new parcel's wait costs 1."""

LOYALTY = 0.02
"""What a robot must gain to change its goal."""

SPECIAL = 2.5
"""The pain of a parcel with requirements counts so many times, as in the auction."""

POOL_S = 90.0
"""Robots that will not be free for this long are left out."""

_HORIZON_S = 300
_MOST_CALLS = 48
_SPARE_TURNS = 1.4
_FORBIDDEN = 1e3
_MAKE_WAY_S = 3.0


class Robots(NamedTuple):
    free_in_s: Floats
    drive_s: Floats  # robots x stations, from where each will be free
    goals: NDArray[np.int64]  # the number of the station that each is bound for, or -1
    capabilities: NDArray[np.int64]


class ChargerOptions(NamedTuple):
    """The chargers that can be had. Each array has a row for each robot."""

    drive_s: Floats  # robots x chargers
    plug_s: Floats  # likewise: 0 for the robot that holds the charger
    goals: NDArray[np.int64]  # the column of the charger that each is bound for, or -1
    held: NDArray[np.int64]  # the column of the charger that each is on, or -1
    worth_a_second: Floats
    may_fetch: NDArray[np.bool_]  # robots x stations
    due_s: Floats  # not by robot: when one that is too low will need each charger


class Queue(NamedTuple):
    waited_s: Sequence[float]
    busy_s: Sequence[float]  # for each berth
    requires: Sequence[int] = ()  # for each parcel
    further_s: float = 0.0  # what a robot's further parcels add to its turn


class Turn(NamedTuple):
    station: int
    place: int  # 0 is the next to be loaded


class StandBy(NamedTuple):
    station: int


class Charge(NamedTuple):
    charger: int  # a column of `ChargerOptions`


class Matcher:
    """Solves the assignment of robots to turns and chargers."""

    def __init__(
        self, rates: Floats, cycle_s: float, *, is_fifo: bool = False, in_line_s: float = 0.0
    ) -> None:
        """`cycle_s`: from the start of one loading in a berth to the start of the next.
        `in_line_s`: how long before its turn a robot should be there.
        """
        self._cycle_s = cycle_s
        self._in_line_s = in_line_s
        self._is_fifo = is_fifo
        self._rates = rates
        self._times_s = np.arange(_HORIZON_S) + 0.5
        weight = np.exp(-self._times_s / FORESIGHT_S)
        self._per_pain = _from_then_on(weight)
        self._of_ageing = _from_then_on(weight * self._times_s / DOUBLE_PAIN_S)
        has_come = gammainc(np.arange(1, _MOST_CALLS + 1)[:, None], rates[:, None, None] * self._times_s)
        pain = has_come + has_come.cumsum(axis=2) / DOUBLE_PAIN_S
        self._of_calls = _from_then_on(weight * pain)  # rates x turns x times

    def match(
        self,
        robots: Robots,
        queues: Sequence[Queue | None],
        beliefs: Floats,
        chargers: ChargerOptions | None = None,
        shares: Mapping[int, float] | None = None,
    ) -> list[Turn | StandBy | Charge | None]:
        """Each robot's turn or charger, if it gets one. A station with no queue is out of service."""
        plan: list[Turn | StandBy | Charge | None] = [None] * len(robots.goals)
        pool = np.flatnonzero(robots.free_in_s < POOL_S)
        turns, worth = self._turns(queues, beliefs, len(pool))
        if not len(pool):
            return plan
        columns: list[Turn | StandBy] = [*turns]
        requires = [_requires(queues[station], place) for station, place in turns]
        in_service = [station for station, queue in enumerate(queues) if queue is not None]
        for mask, share in (shares or {}).items():
            columns += map(StandBy, in_service)
            requires += [mask] * len(in_service)
            worth = np.vstack([worth, self._of_standing_by(beliefs[in_service] @ self._rates * share)])
        stations = np.array([column.station for column in columns], np.intp)
        drive_s = robots.drive_s[pool]
        arrival_s = np.minimum(robots.free_in_s[pool, None] + drive_s, _HORIZON_S - 2)
        second = arrival_s.astype(np.intp)
        trouble = DRIVING * drive_s + LOYALTY * (robots.goals[pool, None] != np.arange(len(queues)))
        places = second[:, stations] + _HORIZON_S * np.arange(len(stations))
        before, after = worth.take(places), worth.take(places + 1)
        cost = trouble[:, stations] - before - (after - before) * (arrival_s - second)[:, stations]
        if any(requires):
            cost[np.array(requires) & ~robots.capabilities[pool, None] > 0] = _FORBIDDEN
        assignments: list[Turn | StandBy | Charge] = [*columns]
        if chargers is not None:
            cost[~chargers.may_fetch[pool][:, stations]] = _FORBIDDEN
            cost = np.hstack([cost, _charging_cost(robots, chargers)[pool]])
            assignments += map(Charge, range(chargers.drive_s.shape[1]))
        for row, column in zip(*linear_sum_assignment(cost), strict=True):
            if cost[row, column] < _FORBIDDEN:
                plan[pool[row]] = assignments[column]
        return plan

    def _of_standing_by(self, rates: Floats) -> Floats:
        """The worth of being ready for the first parcel to come at each of these rates."""
        rungs = np.searchsorted(self._rates, rates).clip(max=len(self._rates) - 1)
        return np.asarray(SPECIAL * self._of_calls[rungs, 0] * (rates / self._rates[rungs])[:, None])

    def _turns(
        self, queues: Sequence[Queue | None], beliefs: Floats, robots: int
    ) -> tuple[list[Turn], Floats]:
        """The turns, and each one's worth for each second of arrival. Unlikely calls are left out."""
        calls = np.tensordot(beliefs, self._of_calls, axes=1)
        in_service = np.array([queue is not None for queue in queues])
        promise = calls[in_service, :, 0].ravel()
        wanted = min(promise.size, int(_SPARE_TURNS * robots) + len(queues))
        least = np.sort(promise)[-wanted] if wanted else 0.0
        turns: list[Turn] = []
        rows = [np.empty((0, _HORIZON_S))]
        seconds = np.arange(_HORIZON_S)
        for station, queue in enumerate(queues):
            if queue is None:
                continue
            waited_s = np.array(queue.waited_s).reshape(-1, 1)
            parcels = (1 + waited_s / DOUBLE_PAIN_S) * self._per_pain + self._of_ageing + SENIORITY * waited_s
            for place in np.flatnonzero(queue.requires):  # on a fifo belt it holds up all that are behind it
                parcels[place] = SPECIAL * parcels[place] + self._is_fifo * parcels[place + 1 :].sum(axis=0)
            worth = np.vstack([parcels, calls[station, calls[station, :, 0] >= least]])
            # It is no use to be there before the dock can have served the earlier turns.
            rounds, berths = np.divmod(np.arange(len(worth)), len(queue.busy_s))
            opens_s = (
                np.take(queue.busy_s, berths) + (self._cycle_s + queue.further_s) * rounds - self._in_line_s
            ).astype(np.intp)
            useful_from = np.clip(seconds, opens_s[:, None], None).clip(max=_HORIZON_S - 1)
            rows.append(np.take_along_axis(worth, useful_from, axis=1))
            turns += [Turn(station, place) for place in range(len(worth))]
        return turns, np.vstack(rows)


def _requires(queue: Queue | None, place: int) -> int:
    return queue.requires[place] if queue and place < len(queue.requires) else 0


def _charging_cost(robots: Robots, chargers: ChargerOptions) -> Floats:
    start_s = robots.free_in_s[:, None] + chargers.drive_s + chargers.plug_s
    worth = chargers.worth_a_second[:, None] * CHARGING_FORESIGHT_S * np.exp(-start_s / CHARGING_FORESIGHT_S)
    changed = chargers.goals[:, None] != np.arange(start_s.shape[1])
    usable = (worth > 0) & (start_s + _MAKE_WAY_S < chargers.due_s)
    return np.where(usable, DRIVING * chargers.drive_s + LOYALTY * changed - worth, _FORBIDDEN)


def _from_then_on(each_second: Floats) -> Floats:
    return np.flip(np.flip(each_second, -1).cumsum(axis=-1), -1)

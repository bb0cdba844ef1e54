"""Which fleets to simulate next, and which is the answer."""

from collections import defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec import Struct

from skerry_testbed.checker.metrics.run_statistics import Spread

SEEDS = 3
"""A fleet is the answer only once it has been tried on so many."""

_FIRST_SPAN = 3  # the first round goes from the guess to so many times that
_LARGEST_SPAN = 6
_SIZES_A_ROUND = 4, 12  # the least and the most
_PRECISION = 0.04  # of the answer


class Try(Struct, frozen=True):
    robots: int
    seed: int


class Result(Struct, frozen=True):
    """Of one try, for the parcels after its warm-up."""

    robots: int
    waits_s: list[float]  # infinite for a parcel that was refused, or not picked up
    dock_bounds_s: list[float]  # what they would be with a robot always ready
    deliveries_an_hour: float
    given_up: int = 0
    flat_robots: int = 0


class Fleet(Struct, frozen=True):
    """All tries of one size, pooled."""

    robots: int
    wait_s: Spread
    seeds_p99_s: list[float]
    deliveries_an_hour: float
    given_up: int
    flat_robots: int

    @classmethod
    def of(cls, results: list[Result]) -> "Fleet":
        return cls(
            results[0].robots,
            Spread.of(wait_s for one in results for wait_s in one.waits_s),
            [_p99(one.waits_s) for one in results],
            sum(one.deliveries_an_hour for one in results) / len(results),
            sum(one.given_up for one in results),
            sum(one.flat_robots for one in results),
        )

    def holds(self, wait_s: float) -> bool:
        is_soon = self.wait_s.p99 is not None and self.wait_s.p99 <= wait_s
        return is_soon and not (self.given_up or self.flat_robots)


class Search:
    """Narrows in on the smallest fleet that holds the wait. A crowded floor can do worse with more robots, so
    each round tries several sizes, which also keeps all cores busy."""

    def __init__(self, wait_s: float, guess: int, most: int, jobs: int) -> None:
        """`most` is as many robots as the floor has room for."""
        self.wait_s = wait_s
        self._guess = min(guess, most)
        self._most = min(most, _LARGEST_SPAN * guess)
        self._jobs = jobs
        self._results: defaultdict[int, list[Result]] = defaultdict(list)

    def add(self, result: Result) -> None:
        self._results[result.robots].append(result)

    @property
    def fleets(self) -> list[Fleet]:
        return [Fleet.of(results) for _, results in sorted(self._results.items())]

    @property
    def answer(self) -> Fleet | None:
        return next((fleet for fleet in self.fleets if fleet.holds(self.wait_s)), None)

    @property
    def dock_bound_s(self) -> float:
        """No fleet can have a shorter p99."""
        return _p99(s for results in self._results.values() for one in results for s in one.dock_bounds_s)

    def next_round(self) -> list[Try]:
        """Empty once the search is over."""
        if not self._results:
            return self._spread(self._guess - 1, min(_FIRST_SPAN * self._guess, self._most))
        if (answer := self.answer) is None:
            return [] if self.dock_bound_s > self.wait_s else self._spread(max(self._results), self._most)
        smaller = [robots for robots in self._results if robots < answer.robots]
        below = max(smaller, default=answer.robots // _FIRST_SPAN)
        if answer.robots - below > max(1, _PRECISION * answer.robots):
            return self._spread(below, answer.robots - 1)
        if len(answer.seeds_p99_s) >= SEEDS:
            return []
        # Further seeds may refute it, so spare cores try those that would then be next.
        held = (fleet for fleet in self.fleets if fleet.holds(self.wait_s))
        tries = [Try(fleet.robots, seed) for fleet in held for seed in range(len(fleet.seeds_p99_s), SEEDS)]
        return tries[: self._jobs]

    def _spread(self, above: int, up_to: int) -> list[Try]:
        if up_to <= above:
            return []
        count = min(max(self._jobs, _SIZES_A_ROUND[0]), _SIZES_A_ROUND[1])
        sizes = set(np.geomspace(up_to, above + 1, count).round().astype(int).tolist())
        seeds = min(max(self._jobs // len(sizes), 1), SEEDS)
        return [Try(robots, seed) for robots in sorted(sizes, reverse=True) for seed in range(seeds)]


def _p99(values: Iterable[float]) -> float:
    return Spread.of(values).p99 or 0.0

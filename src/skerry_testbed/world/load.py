"""The load: every task's arrival, drawn from the seed or read from a file before the run starts.

Nothing that happens in a run can change the plan, so both drivers and every strategy meet the same arrivals.
Stations are ranked once for all loads and bursts, and again at each reshuffle.
"""

from collections.abc import Iterator
from random import Random
from typing import Self

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.task_id import TaskId, parse_task
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import LoadSpec, Mix

Shares = NDArray[np.float64]


class Arrival(Struct, frozen=True):
    at_s: float
    barcode: str
    induct: NodeId
    eject: NodeId
    cutoff_s: float  # from the submission
    attempt: int = 1
    nonce: str = ""  # known only of a task that an outside client has submitted

    @property
    def task(self) -> str:
        """What the history calls it."""
        return str(TaskId(self.barcode, self.attempt, self.induct, self.nonce))

    @classmethod
    def of(cls, task: str, at_s: float, induct: NodeId, eject: NodeId, cutoff_s: float = 0.0) -> Self:
        barcode, attempt, _, nonce = parse_task(task) or TaskId(task, 1, induct)
        return cls(at_s, barcode, induct, eject, cutoff_s, attempt, nonce)


class Load:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        self._fleet_setup = fleet_setup
        self.scenario = fleet_setup.scenario
        self._flows: dict[tuple[Mix, int], Shares] = {}
        self._inflows: dict[tuple[Mix, int], Shares] = {}  # each flow's sum for each induct station
        self.arrivals = [
            Arrival(at_s, f"P{number:06}", induct, eject, cutoff_s)
            for number, (at_s, induct, eject, cutoff_s) in enumerate(sorted(self._draw(), key=lambda a: a[0]))
        ]

    def busiest(self, kind: Kind, now: float) -> list[NodeId]:
        """The stations of a kind, highest arrival rate first. While no load runs, by tasks planned in all."""
        fleet_setup = self._fleet_setup
        rates = np.zeros((len(fleet_setup.inducts), len(fleet_setup.ejects)))
        for load in self.scenario.load:
            if load.from_s <= now < self.scenario.end_of(load):
                rates += load.per_hour * self._flow(load, _shuffle(load, now))
        if not rates.any():
            for arrival in self.arrivals:
                rates[arrival.induct - Kind.INDUCT, arrival.eject - Kind.EJECT] += 1
        totals = rates.sum(axis=1 if kind is Kind.INDUCT else 0).round(9)
        return [kind + int(number) for number in np.argsort(-totals, kind="stable")]

    def _draw(self) -> Iterator[tuple[float, NodeId, NodeId, float]]:
        scenario = self.scenario
        for number, load in enumerate(scenario.load):
            rng, at_s = scenario.rng(f"load/{number}"), load.from_s
            end_s = scenario.end_of(load)
            while load.per_hour and (at_s := at_s + rng.expovariate(load.per_hour / 3600)) < end_s:
                yield at_s, *self._task(load, _shuffle(load, at_s), rng)
        for number, burst in enumerate(scenario.burst):
            rng = scenario.rng(f"burst/{number}")
            for _ in range(burst.tasks if burst.at_s <= scenario.duration_s else 0):
                yield burst.at_s, *self._task(burst, 0, rng)
        for replay in scenario.replay:
            yield from self._fleet_setup.replayed[replay]

    def _task(self, mix: Mix, shuffle: int, rng: Random) -> tuple[NodeId, NodeId, float]:
        flow = self._flow(mix, shuffle)
        induct = _pick(self._inflows[mix, shuffle], rng)
        return Kind.INDUCT + induct, Kind.EJECT + _pick(flow[induct], rng), rng.uniform(*mix.cutoff_s)

    def _flow(self, mix: Mix, shuffle: int) -> Shares:
        """The share of tasks that go from each induct station (rows) to each eject station."""
        if (mix, shuffle) not in self._flows:
            floor = self._fleet_setup.floor
            steps = floor.from_inducts[list(floor.ejects)].T
            in_reach = steps * floor.cell_m <= (mix.reach_m or np.inf)
            ejects = in_reach * self._shares(Kind.EJECT, mix.eject_zipf, shuffle)
            for number in np.flatnonzero(~ejects.any(axis=1)):
                raise BadInput(
                    f"scenario {self.scenario.name}: reach_m: expected at least "
                    f"{steps[number].min() * floor.cell_m:g}, the way from "
                    f"{name_of(Kind.INDUCT + int(number))} to its nearest eject station"
                )
            inducts = self._shares(Kind.INDUCT, mix.induct_zipf, shuffle)
            # Time runs one way, so the flows of earlier shuffles are seldom asked for again.
            self._flows.pop((mix, shuffle - 1), None)
            self._flows[mix, shuffle] = ejects * (inducts / ejects.sum(axis=1))[:, None]
            self._inflows[mix, shuffle] = self._flows[mix, shuffle].sum(axis=1)
        return self._flows[mix, shuffle]

    def _shares(self, kind: Kind, zipf: float, shuffle: int) -> Shares:
        stations = len(self._fleet_setup.of_kind[kind])
        ranks = self.scenario.rng(f"ranks/{kind.name}/{shuffle}").sample(range(1, stations + 1), stations)
        weights: Shares = np.array(ranks, float) ** -zipf
        return weights / float(weights.sum())


def _shuffle(load: LoadSpec, at_s: float) -> int:
    return int((at_s - load.from_s) // load.reshuffle_s) if load.reshuffle_s else 0


def _pick(shares: Shares, rng: Random) -> int:
    totals = shares.cumsum()
    return int(totals.searchsorted(rng.random() * totals[-1], side="right"))

"""The load: every task's arrival, drawn from the seed or read from a file before the run starts.

Nothing that happens in a run can change the plan, so both drivers and every strategy meet the same arrivals.
Induct stations and destinations are ranked once for all loads and bursts, and again at each reshuffle. A
*destination* is a set of chutes, any of which will do. By default each chute is one.
"""

from collections.abc import Iterator
from random import Random
from typing import Self

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import TaskRequest
from skerry_testbed.history.events import Submit
from skerry_testbed.world.csv_arrivals import Sorting
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import OVERSIZE, LoadSpec, Mix

_AS_SUBMITTED = ("overflow", "destination", "requires")

Shares = NDArray[np.float64]
_Drawn = tuple[float, NodeId, NodeId, float, Sorting]  # when, from, to, the cutoff, and the rest


class Arrival(Struct, frozen=True):
    at_s: float
    barcode: str
    induct: NodeId
    eject: NodeId
    cutoff_s: float  # from the submission
    attempt: int = 1
    nonce: str = ""  # known only of a task that an outside client has submitted
    other_ejects: tuple[NodeId, ...] = ()  # any of these will do as well
    overflow: NodeId | None = None
    destination: str = ""
    requires: tuple[str, ...] = ()

    @property
    def ejects(self) -> tuple[NodeId, ...]:
        return self.eject, *self.other_ejects

    @property
    def task(self) -> str:
        """What the history calls it."""
        return str(TaskId(self.barcode, self.attempt, self.induct, self.nonce))

    @classmethod
    def of(cls, task: str, at_s: float, induct: NodeId, eject: NodeId, cutoff_s: float = 0.0) -> Self:
        barcode, attempt, _, nonce = parse_task(task) or TaskId(task, 1, induct)
        return cls(at_s, barcode, induct, eject, cutoff_s, attempt, nonce)

    def task_request(self, start_unix_s: float) -> TaskRequest:
        return TaskRequest(
            self.barcode,
            self.eject,
            start_unix_s + self.at_s + self.cutoff_s,
            attempt=self.attempt,
            ejects=self.ejects,
            overflow=self.overflow,
            destination=self.destination,
            requires=self.requires,
        )

    def submission(self) -> Submit:
        ejects = self.ejects if self.overflow is None else (*self.ejects, self.overflow)
        submit = Submit(self.task, self.induct, self.eject, self.cutoff_s)
        return replace(submit, ejects=ejects, **{key: getattr(self, key) for key in _AS_SUBMITTED})

    @classmethod
    def submitted_as(cls, submit: Submit) -> Self:
        arrival = cls.of(submit.task, submit.t, submit.induct, submit.eject, submit.cutoff_s or 0.0)
        others = tuple(eject for eject in submit.ejects[1:] if eject != submit.overflow)
        return replace(arrival, other_ejects=others, **{key: getattr(submit, key) for key in _AS_SUBMITTED})


class Load:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        self._fleet_setup = fleet_setup
        self.scenario = fleet_setup.scenario
        self._flows: dict[tuple[Mix, int], Shares] = {}
        self._inflows: dict[tuple[Mix, int], Shares] = {}  # each flow's sum for each induct station
        self._destination_of = {
            eject: number for number, ejects in enumerate(fleet_setup.destinations) for eject in ejects
        }
        drawn = sorted(self._draw(), key=lambda one: one[0])
        self.arrivals = [self._arrival(f"P{number:06}", one) for number, one in enumerate(drawn)]

    def busiest(self, kind: Kind, now: float) -> list[NodeId]:
        """The stations of a kind, highest arrival rate first. While no load runs, by tasks planned in all."""
        fleet_setup = self._fleet_setup
        rates = np.zeros((len(fleet_setup.inducts), len(fleet_setup.ejects)))
        for load in self.scenario.load:
            if load.from_s <= now < self.scenario.end_of(load):
                flow = np.tile(self._flow(load, _shuffle(load, now)), self.scenario.chutes.per_destination)
                rates[:, : flow.shape[1]] += load.per_hour * flow
        if not rates.any():
            for arrival in self.arrivals:
                rates[arrival.induct - Kind.INDUCT, arrival.eject - Kind.EJECT] += 1
        totals = rates.sum(axis=1 if kind is Kind.INDUCT else 0).round(9)
        return [kind + int(number) for number in np.argsort(-totals, kind="stable")]

    def _arrival(self, barcode: str, drawn: _Drawn) -> Arrival:
        at_s, induct, eject, cutoff_s, sorting = drawn
        number = None if sorting.others else self._destination_of.get(eject)
        overflow = sorting.overflow or self._fleet_setup.overflow
        ejects = (eject, *sorting.others) if number is None else self._fleet_setup.destinations[number]
        return Arrival(
            at_s,
            barcode,
            induct,
            ejects[0],
            cutoff_s,
            other_ejects=ejects[1:],
            overflow=None if overflow in ejects else overflow,
            destination=f"destination-{number}" if ejects[1:] and number is not None else "",
            requires=(OVERSIZE,) if sorting.is_oversize else (),
        )

    def _draw(self) -> Iterator[_Drawn]:
        scenario = self.scenario
        for number, load in enumerate(scenario.load):
            rng, at_s = scenario.rng(f"load/{number}"), load.from_s
            end_s, sizes = scenario.end_of(load), scenario.rng(f"sizes/load/{number}")
            while load.per_hour and (at_s := at_s + rng.expovariate(load.per_hour / 3600)) < end_s:
                sorting = Sorting(is_oversize=sizes.random() < load.oversize_share)
                yield at_s, *self._task(load, _shuffle(load, at_s), rng), sorting
        for number, burst in enumerate(scenario.burst):
            rng, sizes = scenario.rng(f"burst/{number}"), scenario.rng(f"sizes/burst/{number}")
            for _ in range(burst.tasks if burst.at_s <= scenario.duration_s else 0):
                sorting = Sorting(is_oversize=sizes.random() < burst.oversize_share)
                yield burst.at_s, *self._task(burst, 0, rng), sorting
        for replay in scenario.replay:
            yield from self._fleet_setup.replayed[replay]

    def _task(self, mix: Mix, shuffle: int, rng: Random) -> tuple[NodeId, NodeId, float]:
        flow = self._flow(mix, shuffle)
        induct = _pick(self._inflows[mix, shuffle], rng)
        return Kind.INDUCT + induct, Kind.EJECT + _pick(flow[induct], rng), rng.uniform(*mix.cutoff_s)

    def _flow(self, mix: Mix, shuffle: int) -> Shares:
        """The share of tasks that go from each induct station (rows) to each destination."""
        if (mix, shuffle) not in self._flows:
            floor = self._fleet_setup.floor
            cells = np.array([list(map(floor.cell_of, ejects)) for ejects in self._fleet_setup.destinations])
            steps = floor.from_inducts[cells].min(axis=1).T  # to the nearest of a destination's chutes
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
        stations = len(self._fleet_setup.inducts if kind is Kind.INDUCT else self._fleet_setup.destinations)
        ranks = self.scenario.rng(f"ranks/{kind.name}/{shuffle}").sample(range(1, stations + 1), stations)
        weights: Shares = np.array(ranks, float) ** -zipf
        return weights / float(weights.sum())


def _shuffle(load: LoadSpec, at_s: float) -> int:
    return int((at_s - load.from_s) // load.reshuffle_s) if load.reshuffle_s else 0


def _pick(shares: Shares, rng: Random) -> int:
    totals = shares.cumsum()
    return int(totals.searchsorted(rng.random() * totals[-1], side="right"))

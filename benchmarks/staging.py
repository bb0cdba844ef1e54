"""Tries the auction's settings on a perfect radio, some twenty times faster than `skerry sim`.

    python benchmarks/staging.py scenarios/peak.toml --seeds 1-16 "" "loyalty=1.1" "calls=False"

Every robot runs the real `Plan` on the real physics, but all share one book, and there are no faults and
no ledgers. It ranks ideas about where robots should head; figures for the product come from `skerry run`.
"""

import argparse
import heapq
import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

import numpy as np
from skerry.auction.book import Book
from skerry.auction.digest import Digest
from skerry.auction.entry import TENTHS, Entry
from trials import seeds_of, tuning_of

from skerry.auction.demand import Demand
from skerry.auction.notices import Notice, Notices, expecting
from skerry.auction.plan import Plan
from skerry.auction.tuning import Tuning
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Label, Setting
from skerry.hub.strategy import Outlook
from skerry.world.cast import Cast
from skerry.world.load import Arrival, Load
from skerry.world.physics import Physics
from skerry.world.scenario import read_scenario

TICK_S = 0.1


class Result(NamedTuple):
    waits_s: list[float]
    bounds_s: list[float]
    per_hour: float
    empty_m: float
    renames: float
    moves: float
    least_served: float


class Belt:
    def __init__(self, induct: NodeId, tuning: Tuning) -> None:
        self.induct = induct
        self.demand = Demand(tuning, 0.0)
        self.places: list[Entry] = []
        self.waiting: dict[int, Arrival] = {}
        self.ready: dict[NodeId, None] = {}
        self.free_s = self.bound_free_s = 0.0
        self.served = 0


class Hall:
    def __init__(self, path: Path, seed: int, tuning: Tuning) -> None:
        self.scenario = read_scenario(path, seed)
        self.floor = self.scenario.read_floor()
        self.cast = cast = Cast(self.scenario, self.floor)
        self.physics = Physics(cast, lambda fact: None)
        self.handling_s = self.scenario.fleet.handling_s
        self.book = Book(self.floor, Digest(), self.on_view)
        self.notices = Notices()
        self.belts = {induct: Belt(induct, tuning) for induct in cast.inducts}
        self.at_cell = {self.floor.cell_of(induct): belt for induct, belt in self.belts.items()}
        unused: Any = None
        self.plans = [
            Plan(
                Setting(robot, self.floor, self.handling_s, b"", Random(f"{seed}/{robot}"), unused, unused),
                self.book,
                self.notices,
                self,
                tuning,
            )
            for robot in cast.robots
        ]
        self.review_s = [0.0] * len(self.plans)
        self.reviews = [(0.0, robot) for robot in cast.robots]
        self.unloading: dict[NodeId, Label] = {}
        self.waits_s: dict[str, float] = {}
        self.bounds_s: list[float] = []
        self.renames = self.moves = self.delivered = 0

    def on_view(self, lot: int, robot: NodeId) -> None:
        self.renames += robot != NOBODY

    def publish(self, entry: Entry, now: float) -> None:
        self.book.merge(entry.pack(), now)

    def post(self, notice: Notice, now: float) -> None:
        self.notices.merge(notice.pack(), now)

    def answer_roll(self, robot: NodeId, now: float) -> None:
        self.book.roll.merge(self.book.roll.answer(robot), now)

    def wake(self, robot: NodeId, at_s: float) -> None:
        if at_s < self.review_s[robot]:
            self.review_s[robot] = at_s
            heapq.heappush(self.reviews, (at_s, robot))

    def run(self) -> Result:
        scenario, arrivals = self.scenario, Load(self.cast).arrivals[::-1]
        tasks = len(arrivals)
        for tick in range(1, int((scenario.duration_s + 60) / TICK_S)):
            now = tick * TICK_S
            counted = scenario.warmup_s <= now < scenario.duration_s
            while arrivals and arrivals[-1].at_s <= now:
                self.arrive(arrivals.pop(), now)
            self.move(now, counted)
            for belt in self.belts.values():
                if belt.waiting and belt.ready and now >= belt.free_s - 1e-6:
                    self.load(belt, now, counted)
                if tick % 5 == 0:
                    stock = self.notices.at_dock(belt.induct, now) - len(belt.waiting)
                    self.notices.merge(expecting(belt.induct, tick, belt.demand.rate(now), stock).pack(), now)
            self.think(now)
        hours = (scenario.duration_s - scenario.warmup_s) / 3600
        served = [belt.served for belt in self.belts.values()]
        return Result(
            list(self.waits_s.values()),
            self.bounds_s,
            self.delivered / hours,
            self.physics.empty_m / sum(1 for _ in self.physics.parcels.handed),
            self.renames / tasks,
            self.moves / tasks,
            min(served) / hours,
        )

    def arrive(self, arrival: Arrival, now: float) -> None:
        belt = self.belts[arrival.induct]
        start_s = max(now, belt.bound_free_s)
        belt.bound_free_s = start_s + self.handling_s
        if arrival.at_s >= self.scenario.warmup_s:
            self.waits_s[arrival.task] = math.inf
            self.bounds_s.append(start_s - arrival.at_s)
        if len(belt.waiting) < self.scenario.stations.queue:
            belt.demand.arrive(now)
            place = min(set(range(len(belt.waiting) + 1)) - belt.waiting.keys())
            belt.waiting[place] = arrival
            self.physics.admit(Label(arrival.task, arrival.induct, arrival.eject), now)
            self.turn(belt, place, arrival.eject, now)

    def turn(self, belt: Belt, place: int, eject: NodeId, now: float) -> None:
        turn = belt.places[place].turn + 1 if place < len(belt.places) else 1
        entry = Entry(belt.induct, place, 1, turn, eject=eject, rank=int(now * TENTHS))
        belt.places[place : place + 1] = [entry]
        self.publish(entry, now)

    def move(self, now: float, counted: bool) -> None:
        for robot, state in self.physics.reports(now):
            if state.goal is None and not state.handling:
                if state.deck:
                    self.unloading[robot] = state.deck
                elif state.cell in self.at_cell:
                    self.at_cell[state.cell].ready[robot] = None
        for robot, label in list(self.unloading.items()):
            if self.physics.take(label.eject, label.task, robot, now):
                del self.unloading[robot]
                self.delivered += counted
                self.wake(robot, now)

    def load(self, belt: Belt, now: float, counted: bool) -> None:
        named = {
            place: self.book.parcels[belt.induct][belt.places[place].key].robot for place in belt.waiting
        }
        spare = next((robot for robot in belt.ready if robot not in named.values()), None)
        for place, claimant in named.items():
            robot, arrival = claimant if claimant in belt.ready else spare, belt.waiting[place]
            if robot is not None and self.physics.hand_over(belt.induct, arrival.task, robot, "", now):
                del belt.waiting[place], belt.ready[robot]
                belt.free_s = now + self.handling_s
                belt.served += counted
                self.turn(belt, place, NOBODY, now)
                self.physics.drive(robot, self.floor.cell_of(arrival.eject), now)
                self.wake(robot, now)
                if arrival.task in self.waits_s:
                    self.waits_s[arrival.task] = now - arrival.at_s
                return

    def think(self, now: float) -> None:
        self.book.lapse(now)
        if self.book.news:
            for plan in self.plans:
                plan.bundle.on_news(now)
            self.book.news.clear()
        for robot in sorted(self.cast.robots, key=lambda robot: self.plans[robot].bundle.next_chance_s):
            if self.plans[robot].bundle.wants_revising(now):
                self.review_s[robot] = math.inf
                self.wake(robot, self.review(robot, now))
        while self.reviews and self.reviews[0][0] <= now:
            due_s, robot = heapq.heappop(self.reviews)
            if due_s == self.review_s[robot]:
                self.review_s[robot] = math.inf
                self.wake(robot, max(self.review(robot, now), now + TICK_S / 2))

    def review(self, robot: NodeId, now: float) -> float:
        state, plan = self.physics.state(robot, now), self.plans[robot]
        free_cell, free_in_s = state.cell, self.handling_s / 2 * state.handling
        if state.deck:
            free_cell = self.floor.cell_of(state.deck.eject)
            free_in_s += state.to_go_m / state.speed_m_s + self.handling_s
        before = plan.goal
        again_s = plan.review(Outlook(state.cell, state.speed_m_s, free_cell, free_in_s, False, True), now)
        self.moves += plan.goal not in (before, None)
        if not state.deck and plan.goal is not None:
            cell = self.floor.cell_of(plan.goal)
            if cell != state.cell and state.cell in self.at_cell:
                self.at_cell[state.cell].ready.pop(robot, None)
            self.physics.drive(robot, cell, now)
        return again_s


def trial(path: Path, seed: int, settings: str) -> Result:
    return Hall(path, seed, tuning_of(settings)).run()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("settings", nargs="+", help="name=value pairs of auction.Tuning; '' for the defaults")
    parser.add_argument("--seeds", type=seeds_of, default="1-8")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        trials = defaultdict(list)
        for settings in options.settings:
            for seed in options.seeds:
                trials[settings].append(pool.submit(trial, options.scenario, seed, settings))
        for settings, futures in trials.items():
            results = [future.result() for future in futures]
            waits_s = np.concatenate([result.waits_s for result in results])
            bounds_s = np.concatenate([result.bounds_s for result in results])
            p97, p99, worst = np.percentile(waits_s, [97, 99, 100], method="higher")
            per_hour, empty_m, renames, moves, least = np.mean([result[2:] for result in results], axis=0)
            print(
                f"{settings or 'defaults':44} mean {np.minimum(waits_s, 300).mean():5.2f} p97 {p97:5.1f} "
                f"p99 {p99:5.1f} max {worst:5.1f} | bound {bounds_s.mean():4.2f} "
                f"{np.percentile(bounds_s, 99):4.1f} | {per_hour:5.0f}/h, least {least:3.0f}/h, "
                f"{empty_m:4.1f} m empty, {renames:4.2f} claims, {moves:4.1f} goals",
                flush=True,
            )


if __name__ == "__main__":
    main()

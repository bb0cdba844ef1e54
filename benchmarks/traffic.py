"""Where solid robots lose time against ghosts, at a small part of a simulation's cost.

    python benchmarks/traffic.py sorter season --seeds 1-2 --with "" robot.traffic.driver._PATIENCE_S=1

Each robot has only its navigator, on the test world's vehicles, with the scenario's load and its crashes of
robots. There is no radio, ledger or battery. An empty robot drives to the belt that can load it soonest.
A trip is given as a ghost's time for it, what the first route adds to that, and what other robots add.
"""

import argparse
import time
from bisect import insort
from collections import Counter, deque
from heapq import heappop, heappush
from importlib import import_module
from itertools import product
from math import inf
from multiprocessing import Pool
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from trials import seeds_of

from skerry.floors.travel_times import TravelTimes
from skerry.model.node_names import Kind
from skerry.model.ports import UNKNOWN_PARCEL, NodeContext, VehicleRoute, VehicleState
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic import TrafficNavigator
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.physics import REPORT_S
from skerry_testbed.world.scenario import find_scenario, read_scenario
from skerry_testbed.world.solid_physics import SolidPhysics

LOADING_S = 3.2  # from one to the next in a busy bay, as the choice of a belt assumes


class Robot:
    def __init__(self, fleet: "Fleet", number: int) -> None:
        self.fleet, self.number = fleet, number
        self.due_s = self.lift_ends_s = inf
        self.dead_until_s = self.set_off_s = self.ghost_s = self.expected_s = 0.0
        self.route_s: float | None = None
        self.belt, self.target, self.is_loaded = 0, 0, False
        setup, recorder = fleet.setup, SimpleNamespace(count=lambda name: fleet.add({name: 1}))
        random = setup.scenario.rng(f"robot/{number}")
        self._context = NodeContext(
            number, setup.floor, fleet.handling_s, b"", random, None, recorder, None, None
        )  # type: ignore[arg-type]
        self._context.equipment, self._context.robots = setup.equipment, setup.robots
        self.restart()

    def restart(self) -> None:
        self._navigator = TrafficNavigator(self._context, self)  # type: ignore[arg-type]

    def follow(self, route: VehicleRoute) -> None:
        fleet = self.fleet
        last = fleet.holds.vehicle(self.number, fleet.now).last
        fleet.holds.follow(self.number, route[route.index(last) + 1 :] if last in route else (), fleet.now)
        fleet.add({"routes": 1})
        if self.route_s is None:
            turns = sum(2 * b != a + c for a, b, c in zip(route, route[1:], route[2:], strict=False))
            speed = fleet.setup.speeds_m_s[self.number]
            self.route_s = (len(route) - 1) / speed + (turns + 1) * fleet.setup.equipment.leg_overhead_s(
                speed
            )

    def step(self, now: float) -> None:
        fleet, holds, number = self.fleet, self.fleet.holds, self.number
        vehicle = holds.vehicle(number, now)
        is_awaited = self.is_loaded or fleet.has_a_parcel_for(self)
        if now >= self.lift_ends_s:
            self.lift_ends_s = inf
        elif (
            (self.is_loaded or fleet.belts[self.belt])
            and not vehicle.has_route
            and fleet.station_cell.get(vehicle.last) == self.target
        ):
            self.lift_ends_s = now + fleet.handling_s
            holds.stay(number, self.lift_ends_s, now)
            fleet.serve(self)
        state = VehicleState(
            holds.cell(number, now),
            vehicle.goal if vehicle.has_route else None,
            0.0,
            fleet.setup.speeds_m_s[number],
            UNKNOWN_PARCEL if self.is_loaded else None,
            self.lift_ends_s < inf,
            False,
            stop_cell=vehicle.last,
            sight=holds.sight(number, now),
        )
        turns = Turns(parking=False, stands=False, asked=False, awaited=is_awaited)
        self._navigator.steer(self._navigator.locate(state), self.target, turns, now)
        fleet.wake(self, min(self._navigator.due, self.lift_ends_s, now + REPORT_S))


class Fleet:
    def __init__(self, setup: FleetSetup, warmup_s: float, kind: type[Robot] = Robot) -> None:
        assert setup.layout
        self.setup, self.floor, self.now, self.warmup_s = setup, setup.floor, 0.0, warmup_s
        self.handling_s = setup.scenario.fleet.handling_s
        self.holds = SolidPhysics(setup, lambda fact: None).holds
        self.station_cell = {berth: self.floor.cell_of(at) for berth, at in setup.layout.station_at.items()}
        self.belts: list[deque[Arrival]] = [deque() for _ in setup.inducts]
        self.sums: Counter[str] = Counter()
        self.belt_waits_s: list[float] = []
        self.delays_s: list[float] = []
        self._travel = TravelTimes(self.floor, setup.equipment)
        self._arrivals = deque(Load(setup).arrivals)
        numbers = [arrival.induct - Kind.INDUCT for arrival in self._arrivals]
        self._gaps_s = setup.scenario.duration_s / (1 + np.bincount(numbers, minlength=len(self.belts)))
        self._inbound: list[list[tuple[float, int]]] = [[] for _ in self.belts]  # by expected arrival
        self._bound_for: Counter[int] = Counter()  # carriers, by their chutes
        self._timers: list[tuple[float, int]] = []
        self.robots = [kind(self, number) for number in setup.robots]
        for robot in self.robots:
            self._send_to_a_belt(robot, setup.start_cells[robot.number])
            self.wake(robot, 0.0)

    def add(self, amounts: dict[str, float]) -> None:
        if self.now >= self.warmup_s:
            self.sums.update(amounts)

    def wake(self, robot: Robot, at_s: float) -> None:
        if (at_s := max(at_s, robot.dead_until_s)) < robot.due_s:
            robot.due_s = at_s
            heappush(self._timers, (at_s, robot.number))

    def run(self, until_s: int) -> None:
        holds, timers, random = self.holds, self._timers, self.setup.scenario.rng("crashes")
        crashes = [fault for fault in self.setup.scenario.fault if fault.kind == "crash" and fault.every_s]
        for second in range(1, until_s + 1):
            steps = 0
            while (now := min(holds.next_s, timers[0][0])) < second:
                self.now = holds.advance(now)
                while holds.changed:
                    self.wake(self.robots[holds.changed.pop()], now)
                if timers[0][0] <= now:
                    due_s, number = heappop(timers)
                    if (robot := self.robots[number]).due_s == due_s:
                        robot.due_s, steps = inf, steps + 1
                        robot.step(self.now)
            self.now = holds.advance(second)
            holds.log.take(self.now)
            self.add({"wake-ups": steps})
            self._feed_the_belts()
            for fault in (fault for fault in crashes if second % fault.every_s == 0):
                for robot in random.sample(self.robots, fault.count):
                    holds.follow(robot.number, (), self.now)
                    robot.dead_until_s, robot.due_s = self.now + (fault.for_s or inf), inf
                    robot.restart()
                    self.wake(robot, self.now)

    def has_a_parcel_for(self, robot: Robot) -> bool:
        return self._inbound[robot.belt].index((robot.expected_s, robot.number)) < len(self.belts[robot.belt])

    def serve(self, robot: Robot) -> None:
        """Its loading or unloading begins, and it is told where to go next."""
        kind, took_s = "loaded" if robot.is_loaded else "empty", self.now - robot.set_off_s
        self.add(
            {
                kind: 1,
                f"{kind} ghost": robot.ghost_s,
                f"{kind} route": robot.route_s or 0,
                f"{kind} s": took_s,
            }
        )
        if robot.is_loaded:
            self.delays_s += [took_s - robot.ghost_s] * (self.now >= self.warmup_s)
            self._bound_for[robot.target] -= 1
            self._send_to_a_belt(robot, robot.target)
        else:
            parcel = self.belts[robot.belt].popleft()
            self.belt_waits_s += [self.now - parcel.at_s] * (self.now >= self.warmup_s)
            self._inbound[robot.belt].remove((robot.expected_s, robot.number))
            speed, travel = self.setup.speeds_m_s[robot.number], self._travel
            drives = [
                (travel.from_induct_s(parcel.induct, cell, speed), cell)
                for cell in map(self.floor.cell_of, parcel.ejects or (parcel.eject,))
            ]
            robot.ghost_s, robot.target = min(
                drives,
                key=lambda one: (
                    one[0] + travel.to_inducts_s(one[1], speed).min() + self._bound_for[one[1]] ** 2 / 2
                ),
            )
            self._bound_for[robot.target] += 1
        robot.ghost_s /= self.setup.equipment.traffic_factor
        robot.is_loaded, robot.set_off_s, robot.route_s = not robot.is_loaded, robot.lift_ends_s, None

    def _feed_the_belts(self) -> None:
        while self._arrivals and self._arrivals[0].at_s <= self.now:
            belt = self.belts[(parcel := self._arrivals.popleft()).induct - Kind.INDUCT]
            belt += [parcel] * (len(belt) < self.setup.scenario.stations.queue)

    def _send_to_a_belt(self, robot: Robot, cell: int) -> None:
        drives_s = self._travel.to_inducts_s(cell, self.setup.speeds_m_s[robot.number])
        inbound = np.array(list(map(len, self._inbound)))
        parcel_in_s = (inbound + 1 - list(map(len, self.belts))) * self._gaps_s
        waits_s = np.maximum(inbound * LOADING_S - drives_s, 0)
        robot.belt = int((drives_s + (waits_s + parcel_in_s) / 2).argmin())
        robot.ghost_s, robot.target = float(drives_s[robot.belt]), self.floor.inducts[robot.belt]
        robot.expected_s = self.now + robot.ghost_s
        insort(self._inbound[robot.belt], (robot.expected_s, robot.number))


def measure(name: str, settings: str, seed: int, warmup_s: int, for_s: int) -> str:
    for setting in settings.split():
        path, value = setting.split("=")
        module, constant = path.rsplit(".", 1)
        constants = vars(import_module(f"skerry.{module}"))
        constants[constant] = type(constants[constant])(value)
    scenario = read_scenario(find_scenario(Path(name)), seed)
    fleet, began_s = Fleet(FleetSetup(scenario, scenario.read_floor()), warmup_s), time.process_time()
    fleet.run(warmup_s + for_s)
    sums, parcels = fleet.sums, fleet.sums["loaded"]
    words = [f"{parcels * 3600 / for_s:,.0f}/h"]
    for kind in ("loaded", "empty"):
        ghost_s, route_s, took_s = (
            sums.pop(f"{kind} {part}") / sums[kind] for part in ("ghost", "route", "s")
        )
        words.append(
            f"{kind} {ghost_s:.1f}+{route_s - ghost_s:.1f}+{took_s - route_s:.1f} s ({took_s / ghost_s:.3f})"
        )
        del sums[kind]
    delay_s, belt_s = np.percentile(fleet.delays_s, 99), np.percentile(fleet.belt_waits_s, 99)
    words.append(f"p99 delay {delay_s:.0f} s, belt {belt_s:.0f} s")
    words.append(
        " ".join(
            f"{name.removeprefix('robot_')} {count / parcels:.3g}" for name, count in sorted(sums.items())
        )
    )
    return (
        f"{scenario.name} {seed} [{settings}] {'; '.join(words)}; CPU {time.process_time() - began_s:.0f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--with", nargs="+", default=[""], dest="settings", help="constants of modules")
    parser.add_argument("--seeds", type=seeds_of, default="1-1")
    parser.add_argument("--warmup", type=int, default=150, help="seconds")
    parser.add_argument("--for", type=int, default=200, dest="for_s", help="seconds")
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    runs = product(options.scenarios, options.settings, options.seeds, [options.warmup], [options.for_s])
    with Pool(options.jobs, maxtasksperchild=1) as pool:  # a process keeps the layouts that it has derived
        for result in [pool.apply_async(measure, run) for run in runs]:
            print(result.get(), flush=True)


if __name__ == "__main__":
    main()

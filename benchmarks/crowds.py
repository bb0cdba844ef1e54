"""How long solid robots get nowhere on the fuzzer's floors, under a load that never ends.

    python benchmarks/crowds.py --floors 0-499 --jobs 6

Robots have only their navigators, as in traffic.py. That is harsher than a fuzz trial, whose load ends within
40 s, and costs a sixth as much. Floors with fewer than six robots are left out.
"""

import argparse
from math import inf
from multiprocessing import Pool

from msgspec.structs import replace
from traffic import Fleet, Robot
from trials import seeds_of

from skerry.robot.traffic.rests import LEAST_STAY_S
from skerry.robot.traffic.trail import Trail
from skerry_testbed.fuzz.harsh_cases import draw_any_case
from skerry_testbed.fuzz.solid_cases import SOLID_SEEDS
from skerry_testbed.world.fleet_setup import FleetSetup

FOR_S = 300
LEAST_ROBOTS = 6


class WatchedRobot(Robot):
    def __init__(self, fleet: Fleet, number: int) -> None:
        super().__init__(fleet, number)
        self.longest_stand_s = 0.0
        self._trail = Trail(fleet.floor.apart_m, fleet.setup.start_cells[number], 0.0)
        self._settled_at = inf

    def step(self, now: float) -> None:
        super().step(now)
        self.longest_stand_s = max(self.longest_stand_s, now - self._trail.since)
        self._trail.extend(self.fleet.holds.cell(self.number, now), now)
        if now >= self._settled_at + LEAST_STAY_S or self.lift_ends_s < inf:
            self._trail.since = now
        self._settled_at = min(self._settled_at, now) if self._navigator.is_settled else inf


def measure(number: int) -> tuple[float, int, int] | None:
    """The longest stand, the floor's number, and its deliveries."""
    case = draw_any_case(SOLID_SEEDS[number])
    if case.scenario.fleet.robots < LEAST_ROBOTS:
        return None
    scenario = replace(case.scenario, duration_s=FOR_S, fault=(), burst=())
    fleet = Fleet(FleetSetup(scenario, case.floor), 0.0, WatchedRobot)
    robots = [robot for robot in fleet.robots if isinstance(robot, WatchedRobot)]
    fleet.run(FOR_S)
    return max(robot.longest_stand_s for robot in robots), number, fleet.sums["loaded"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--floors", type=seeds_of, default="0-199", help="FIRST-LAST")
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    with Pool(options.jobs) as pool:
        results = sorted(filter(None, pool.imap_unordered(measure, options.floors)), reverse=True)
    print(f"{len(results)} floors, {sum(deliveries for _, _, deliveries in results):,} deliveries")
    for least_s in (45, 60, 90):
        print(f"{sum(stand_s >= least_s for stand_s, _, _ in results)} had a stand of {least_s} s")
    print("The worst:", ", ".join(f"{number} ({stand_s:.0f} s)" for stand_s, number, _ in results[:10]))


if __name__ == "__main__":
    main()

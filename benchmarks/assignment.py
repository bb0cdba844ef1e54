"""How near the auction comes to the best assignment: 600 robots stand still, and 300 tasks arrive.

    python benchmarks/assignment.py --seeds 1-3 "" margin_s=4

A task's pickup time is its claimant's drive to the dock, after any parcel that is earlier in the bundle.
"""

import argparse
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import permutations
from pathlib import Path

import numpy as np
from scipy.optimize import linear_sum_assignment
from trials import seeds_of, strategy_of

from skerry.model.node_names import NOBODY
from skerry_testbed.checker import Evidence
from skerry_testbed.history import events
from skerry_testbed.sim import simulate
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

STILL = Path(__file__).parents[1] / "scenarios" / "other" / "still.toml"


def ratio(seed: int, context: str) -> tuple[float, int]:
    """The sum of pickup times over the least possible, and how many waiting tasks have no claimant."""
    scenario = read_scenario(STILL, seed)
    floor = scenario.read_floor()
    fleet_setup, history = FleetSetup(scenario, floor), simulate(scenario, strategy_of(context), 0.0)
    evidence = Evidence(history)
    bundles, unclaimed = defaultdict(list), 0
    for parcel in evidence.parcels.values():
        views = [robot for t, robot in evidence.station_views(parcel) if t < scenario.duration_s - 1]
        robot = parcel.handover.robot if parcel.handover else views[-1] if views else NOBODY
        if robot == NOBODY:
            unclaimed += 1
        else:
            bundles[robot].append(parcel.submit)

    def pickups_s(robot: int, tasks: tuple[events.Submit, ...]) -> float:
        cell, clock_s, total_s, speed = (
            fleet_setup.start_cells[robot],
            0.0,
            0.0,
            fleet_setup.speeds_m_s[robot],
        )
        for task in tasks:
            clock_s += floor.to_induct_m(cell, task.induct) / speed
            total_s += clock_s
            cell = floor.cell_of(task.eject)
            clock_s += floor.from_induct_m(task.induct, cell) / speed + 2 * scenario.fleet.handling_s
        return total_s

    got_s = sum(min(pickups_s(robot, order) for order in permutations(own)) for robot, own in bundles.items())
    tasks = [task for own in bundles.values() for task in own]
    costs = np.array([[pickups_s(robot, (task,)) for task in tasks] for robot in fleet_setup.robots])
    return got_s / costs[linear_sum_assignment(costs)].sum(), unclaimed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", nargs="+")
    parser.add_argument("--seeds", type=seeds_of, default="1-3")
    options = parser.parse_args()
    with ProcessPoolExecutor() as pool:
        runs = {s: [pool.submit(ratio, seed, s) for seed in options.seeds] for s in options.settings}
        for context, futures in runs.items():
            results = (future.result() for future in futures)
            print(f"{context or 'defaults'}:", *(f"{r:.3f} ({n} unclaimed)" for r, n in results), flush=True)


if __name__ == "__main__":
    main()

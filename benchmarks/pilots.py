"""Navigators and pilots alone, on the test world's vehicles with scanners.

    python benchmarks/pilots.py sorter narrows --radio good none --with "" robot.pilot.pilot._YIELDS_S=1

The load and the choice of belts are those of traffic.py. The radio is ideal but for its loss, and owners
answer at once. `--radio beacons` has no owners, and `none` has nothing. Counts are for a robot and minute.
"""

import argparse
import time
from importlib import import_module
from itertools import product
from multiprocessing import Pool
from pathlib import Path

import numpy as np
import traffic
from msgspec.structs import replace
from trials import seeds_of

from skerry.model.scanner import Scanner
from skerry_testbed.checker.evidence.contacts import find_contacts
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import find_scenario, read_scenario


def measure(name: str, radio: str, settings: str, seed: int, warmup_s: int, for_s: int) -> str:
    for setting in settings.split():
        path, value = setting.split("=")
        module, constant = path.rsplit(".", 1)
        constants = vars(import_module(f"skerry.{module}"))
        constants[constant] = type(constants[constant])(value)
    scenario = replace(read_scenario(find_scenario(Path(name)), seed), scanner=Scanner())
    setup = FleetSetup(scenario, scenario.read_floor())
    fleet, began_s = traffic.Fleet(setup, warmup_s), time.process_time()
    if radio != "holds":
        fleet.holds = pilots = PilotedFleet(setup, RADIOS[radio])
    fleet.run(warmup_s + for_s)
    words = [
        f"{fleet.sums['loaded'] * 3600 / for_s:,.0f}/h",
        f"p99 delay {np.percentile(fleet.delays_s, 99):.0f} s",
    ]
    if radio != "holds":
        poses, robot_s = pilots.bodies.poses.take(fleet.now), len(setup.robots) * fleet.now
        pilots.counts["protective stops"] = len(poses.protective_stops)
        words.append(f"contacts {len(find_contacts([poses]))}")
        words += [f"{what} {60 * count / robot_s:.3g}" for what, count in sorted(pilots.counts.items())]
    words.append(f"CPU {time.process_time() - began_s:.0f} s")
    return f"{scenario.name} {radio} {seed} [{settings}] {'; '.join(words)}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--radio", nargs="+", default=["good"], choices=[*RADIOS, "holds"])
    parser.add_argument("--with", nargs="+", default=[""], dest="settings", help="constants of modules")
    parser.add_argument("--seeds", type=seeds_of, default="1-1")
    parser.add_argument("--warmup", type=int, default=100, help="seconds")
    parser.add_argument("--for", type=int, default=100, dest="for_s", help="seconds")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    times = [options.warmup], [options.for_s]
    runs = product(options.scenarios, options.radio, options.settings, options.seeds, *times)
    with Pool(options.jobs, maxtasksperchild=1) as pool:
        for result in [pool.apply_async(measure, run) for run in runs]:
            print(result.get(), flush=True)


if __name__ == "__main__":
    main()

"""A simulation whose processors are scarce for a while. It prints the run's course, ten seconds at a time.

    python benchmarks/scarce_sim.py SCENARIO SEED CORES SCARCE_CORES FROM_S UNTIL_S [SETTINGS]

The cores are those left for the nodes. SETTINGS are the auction's, as benchmarks/tuned.py takes them.
"""

import sys
from ast import literal_eval
from collections import Counter
from pathlib import Path

import numpy as np

from skerry import auction
from skerry_testbed.checker import Evidence, findings, judge
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

SPAN_S = 10
SHOWN = ("records_learnt", "records_sent", "heartbeats", "reviews_for_bids", "station_turns", "awards")


def main(
    path: str, seed: str, cores: str, scarce: str, from_s: str, until_s: str, settings: str = ""
) -> None:
    scenario = read_scenario(Path(path), int(seed))
    tuning = {name: literal_eval(value) for name, value in (pair.split("=") for pair in settings.split())}
    simulation = Simulation(
        FleetSetup(scenario, scenario.read_floor()),
        auction.tuned(auction.AuctionConfig.of(**tuning)),
        MemoryWriter,
        cores=lambda t: float(scarce if float(from_s) <= t < float(until_s) else cores),
    )
    assert simulation.processors and isinstance(simulation.writer, MemoryWriter)
    counters, used_us, before = simulation.writer.counters, simulation.processors.used_us, Counter[str]()

    def each_second(second: int) -> None:
        if second % SPAN_S == 0:
            used = {kind.name.lower(): round(us / 1e6 / SPAN_S, 2) for kind, us in used_us.items()}
            print(
                second, used, {name: (counters[name] - before[name]) // SPAN_S for name in SHOWN}, flush=True
            )
            used_us.clear()
            before.update(counters - before)

    simulation.run(0, each_second)
    findings.EXAMPLES = 10**6
    evidence = Evidence(history := simulation.writer.history())
    spans, violations = range(int(scenario.duration_s) // SPAN_S), judge(evidence).violations
    for promise in sorted({one.promise for one in violations}):
        broken = Counter(one.t // SPAN_S for one in violations if one.promise == promise)
        print("breaches of promise", promise, [broken[span] for span in spans])
    loaded = Counter(one.t // SPAN_S for one in history.of(events.Handover))
    print("loaded", [loaded[span] for span in spans])
    timed = [(one.t // SPAN_S, one.allocation_s) for one in parcel_metrics(evidence)]
    times = [[s for at, s in timed if at == span and s is not None] or [0.0] for span in spans]
    print(
        "allocation p90", [round(float(np.quantile(some, 0.9, method="inverted_cdf")), 2) for some in times]
    )


if __name__ == "__main__":
    main(*sys.argv[1:])

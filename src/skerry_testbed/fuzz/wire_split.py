"""A fault that splits the stations' wire in two, often for longer than any timeout, and then heals."""

from collections import Counter

from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of

_SHARE_OF_CASES = 0.25


def plan_wire_split(simulation: Simulation, case: Case, counts: Counter[str]) -> None:
    """Not where a station is lost, since an operator who retires one across a split has a loss to accept."""
    rng, fleet_setup = case.scenario.rng("wire split"), simulation.fleet_setup
    if case.loses_a_station or rng.random() >= _SHARE_OF_CASES:
        return
    side = rng.sample(fleet_setup.inducts, max(len(fleet_setup.inducts) // 2, 1))
    side += [eject for eject in fleet_setup.ejects if rng.random() < 0.5]
    for_s = rng.uniform(*rng.choice(((0.5, 5), (5, 40), (40, 120), (40, 120))))

    def split() -> None:
        counts["fault: wire split"] += 1
        if simulation.physics.carriers():
            counts["fault: wire split, with parcels on their way"] += 1
        simulation.split_wire(side, for_s)

    simulation.timeline.after(rng.randrange(ms_of(case.scenario.duration_s)), split)

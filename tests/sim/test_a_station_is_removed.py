"""Promises 3 and 4 while a plan that removes an induct station spreads."""

from skerry_testbed.world.scenario import FaultSpec
from tests.sim.test_agreement import KeyedSite, expect_agreement, frozen_fleet, rows_of


def test_the_fleet_agrees_while_a_plan_that_removes_a_station_spreads():
    for seed in (1, 2):
        toml = f"seed = {seed}\nfleet.robots = 30\nburst = [{{at_s = 2, tasks = 20}}]"
        simulation = frozen_fleet(rows_of("small.map"), toml)
        site, removed = KeyedSite(simulation), simulation.fleet_setup.inducts[0]
        simulation.start()
        simulation.run_until(6)
        simulation.inject(FaultSpec(kind="crash"), [removed])
        others = {node: member for node, member in site.draft.nodes.items() if node != removed}
        site.apply(site.draft._replace(nodes=others))
        expect_agreement(simulation, 19)

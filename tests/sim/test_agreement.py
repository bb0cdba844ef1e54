"""Promises 3 and 4 on virtual time, where no processor is short, as the checker judges them."""

import numpy as np
import pytest

from skerry import site_plan
from skerry.auction import STRATEGY
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.promises.agreement import check_merged, check_steady
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Machine
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect
from tests.runtime.bench import ROOT
from tests.world.floors import fleet_setup_of

FROZEN = '\n[[fault]]\nat_s = 0\nkind = "freeze"\nfor_s = 1000'


def rows_of(map_name):
    return (ROOT / "scenarios" / map_name).read_text().splitlines()[4:]


def frozen_fleet(rows, toml):
    """No robot moves, so only the story changes who hears whom."""
    return Simulation(fleet_setup_of(rows, toml + FROZEN), STRATEGY, MemoryWriter)


def expect_agreement(simulation, until_s):
    simulation.run_until(until_s)
    simulation.writer.write(events.End(drained=False))
    evidence = Evidence(simulation.writer.history())
    for finding in (check_steady(evidence), check_merged(evidence)):
        assert finding.status != "not judged"
        expect(not finding.broken, [str(violation) for violation in finding.violations[:3]])


class KeyedSite:
    """The first plan leaves out the nodes in `later`."""

    def __init__(self, simulation, later=()):
        self._stations, self._deployment = simulation.fleet_setup.stations, simulation.fleet.deployment
        self.draft, self.counts, self._plans = simulation.fleet.site.draft, self._deployment.counts, []
        members = self.draft.nodes
        first = self._sign(self.draft._replace(nodes={n: members[n] for n in members if n not in later}))
        self._deployment.machines = {node: Machine(first, member.dock) for node, member in members.items()}
        self._deployment.on_refusal = lambda node, error: 1.0

    def apply(self, draft):
        signed = self._sign(draft)
        for machine in self._deployment.machines.values():
            machine.plan_file = signed
        for station in self._stations:
            self._deployment.push(station, signed)

    def _sign(self, draft):
        self._plans.append(site_plan.successor(draft, self._plans))
        return self._deployment.site.sign(self._plans[-1])


def test_a_crowd_of_parked_robots_agrees_on_a_slow_radio():
    rows = [".E" * 6 + ".", *["." * 13] * 7, ".S" * 6 + "."]
    for seed in (1, 2, 3):
        toml = f"seed = {seed}\nfleet.robots = 40\nradio.kbit_s = 1000\nburst = [{{at_s = 0.5, tasks = 20}}]"
        (simulation := frozen_fleet(rows, toml)).start()
        expect_agreement(simulation, 12)


def test_no_node_has_to_be_greeted_anew_on_a_new_floor():
    simulation = frozen_fleet(rows_of("small.map"), "fleet.robots = 30")
    site = KeyedSite(simulation, later=simulation.fleet_setup.floor.eject_ids[-1:])
    simulation.start()
    simulation.run_until(6)
    unproven = simulation.writer.history().counters["radio_unproven"]
    site.apply(site.draft)
    simulation.run_until(9)
    assert site.counts["adopted a plan in place: robot"] > 0
    assert simulation.writer.history().counters["radio_unproven"] == unproven


def test_a_crowd_on_a_slow_radio_agrees_just_after_a_plan_has_changed_its_floor():
    rows = [".E" * 6 + ".", *["." * 13] * 7, ".S" * 6 + "."]
    for seed in (1, 2, 3):
        toml = f"seed = {seed}\nfleet.robots = 60\nradio.kbit_s = 1000\nburst = [{{at_s = 11, tasks = 5}}]"
        simulation = frozen_fleet(rows, toml)
        site = KeyedSite(simulation, later=simulation.fleet_setup.floor.eject_ids[-1:])
        simulation.start()
        simulation.run_until(10)
        site.apply(site.draft)
        expect_agreement(simulation, 18)


def test_a_crowd_on_a_slow_radio_agrees_on_parcels_that_are_listed_just_as_its_key_changes():
    rows = [".E" * 6 + ".", *["." * 13] * 7, ".S" * 6 + "."]
    for seed in (1, 2, 3):
        toml = f"seed = {seed}\nfleet.robots = 60\nradio.kbit_s = 1000\nburst = [{{at_s = 5.05, tasks = 5}}]"
        simulation = frozen_fleet(rows, toml)
        site = KeyedSite(simulation)
        simulation.start()
        simulation.run_until(5)
        site.apply(site.draft._replace(new_radio_key=True))
        expect_agreement(simulation, 11)


def test_the_fleet_agrees_while_a_plan_that_adds_stations_spreads():
    for seed in range(1, 9):
        toml = f"seed = {seed}\nfleet.robots = 30\nburst = [{{at_s = 7.5, tasks = 20}}]"
        simulation = frozen_fleet(rows_of("small.map"), toml)
        site = KeyedSite(simulation, later=simulation.fleet_setup.floor.eject_ids[-4:])
        simulation.start()
        simulation.run_until(6)
        site.apply(site.draft)
        expect_agreement(simulation, 19)


def test_the_fleet_agrees_while_a_new_radio_key_spreads():
    for seed in range(1, 6):
        toml = f"seed = {seed}\nduration_s = 25\nfleet.robots = 30\nload = [{{per_hour = 2400}}]"
        simulation = frozen_fleet(rows_of("small.map"), toml)
        site = KeyedSite(simulation)
        simulation.start()
        simulation.run_until(6)
        site.apply(site.draft._replace(new_radio_key=True))
        expect_agreement(simulation, 25)


@pytest.mark.full
def test_a_large_fleet_agrees_on_parcels_that_are_listed_just_as_a_new_radio_key_sets_out():
    toml = 'seed = 3\nfleet.robots = 330\nradio.mac = "csma"\nburst = [{at_s = 3.05, tasks = 40}]'
    simulation = frozen_fleet(rows_of("hallbrook.map"), toml)
    site = KeyedSite(simulation)
    simulation.start()
    simulation.run_until(3)
    site.apply(site.draft._replace(new_radio_key=True))
    expect_agreement(simulation, 11)


@pytest.mark.full
def test_a_large_fleet_agrees_again_within_five_seconds_of_a_revocation():
    toml = 'seed = 12101\nfleet.robots = 330\nradio.mac = "csma"\n'
    toml += "burst = [{at_s = 4, tasks = 100}, {at_s = 6.05, tasks = 40}]"
    simulation = frozen_fleet(rows_of("hallbrook.map"), toml)
    site = KeyedSite(simulation)
    simulation.start()
    simulation.run_until(6)
    site.apply(site.draft._replace(new_radio_key=True, revokes_radio_key=True))
    simulation.run_until(15)
    simulation.writer.write(events.End(drained=False))
    assert check_merged(Evidence(simulation.writer.history())).status == "kept"


@pytest.mark.full
def test_a_large_fleet_agrees_while_two_new_radio_keys_spread():
    toml = 'seed = 1\nfleet.robots = 330\nradio.mac = "csma"\nburst = [{at_s = 3.05, tasks = 40}]'
    simulation = frozen_fleet(rows_of("hallbrook.map"), toml)
    site = KeyedSite(simulation)
    simulation.start()
    for at_s in (3, 3.5):
        simulation.run_until(at_s)
        site.apply(site.draft._replace(new_radio_key=True))
    expect_agreement(simulation, 11)


@pytest.mark.full
@pytest.mark.parametrize("seed", range(21, 29))
def test_the_fleet_agrees_when_a_robot_whose_logical_clock_is_ahead_joins_it(seed):
    """The site is restarted, but for one robot near the west wall that is out of reach and runs on."""
    toml = f'seed = {seed}\nfleet.robots = 330\nradio.mac = "csma"\nburst = [{{at_s = 18, tasks = 165}}]'
    (simulation := frozen_fleet(rows_of("hallbrook.map"), toml)).start()
    simulation.run_until(0.1)
    early = int(np.argsort(simulation.physics.motion.positions(0)[0][0])[2])
    simulation.inject(FaultSpec(kind="mute", for_s=23), [early])
    others = [node for node in simulation.fleet_setup.radios if node != early]
    simulation.inject(FaultSpec(kind="crash", for_s=12), others)
    expect_agreement(simulation, 28)


def test_the_views_of_a_long_frozen_fleet_stay_the_same_while_a_chute_is_down():
    rows = ["E.........", "..........", "S........S"]
    toml = "burst = [{at_s = 1, tasks = 1}]" + FROZEN
    simulation = Simulation(fleet_setup_of(rows, toml, [(8, 0)]), STRATEGY, MemoryWriter)
    simulation.start()
    simulation.run_until(10)
    simulation.inject(FaultSpec(kind="crash", for_s=230), list(simulation.fleet_setup.ejects))
    expect_agreement(simulation, 300)


def test_the_views_of_a_long_frozen_fleet_stay_the_same_when_a_chute_returns():
    rows = ["E.........", "..........", "S........S"]
    toml = "burst = [{at_s = 1, tasks = 1}, {at_s = 80, tasks = 1}]" + FROZEN
    simulation = Simulation(fleet_setup_of(rows, toml, [(8, 0)]), STRATEGY, MemoryWriter)
    simulation.start()
    simulation.run_until(10)
    simulation.inject(FaultSpec(kind="crash", for_s=90), list(simulation.fleet_setup.ejects))
    expect_agreement(simulation, 300)


@pytest.mark.parametrize("robots", [[(24, 0), (23, 0)], [(23, 0)]], ids=["one is at a dock", "none is"])
def test_the_views_of_a_long_frozen_fleet_stay_the_same_at_a_station_that_hears_only_another(robots):
    rows = ["E" + "." * 11 + "E" + "." * 11 + "E", "." * 24 + "S"]
    toml = "seed = 2\nradio.fade_share = 0\nburst = [{at_s = 1, tasks = 3}, {at_s = 80, tasks = 6}]" + FROZEN
    simulation = Simulation(fleet_setup_of(rows, toml, robots), STRATEGY, MemoryWriter)
    simulation.start()
    simulation.run_until(10)
    simulation.inject(FaultSpec(kind="crash", for_s=90), list(simulation.fleet_setup.ejects))
    expect_agreement(simulation, 300)

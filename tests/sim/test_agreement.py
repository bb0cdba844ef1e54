"""Promises 3 and 4 on virtual time, where no processor is short, as the checker judges them."""

from random import Random

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from skerry import site_plan
from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, kind_of
from skerry.site_plan import Draft, Member, NodeKeyring, RadioSettings, Settings, SignedPlan
from skerry.site_plan.link_keys import public_key_of, with_radio_key
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.promises.agreement import check_merged, check_steady
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Deployment, Machine
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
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


class KeyedSite(Deployment):
    """Its nodes have the keys that their plan gives them. The first plan leaves out those in `later`."""

    def __init__(self, simulation, later=()):
        fleet_setup, rng = simulation.fleet_setup, Random(1)
        self._signing_key = rng.randbytes(32)
        self._secrets = {node: rng.randbytes(32) for node in fleet_setup.nodes}
        members = {
            node: Member(
                dock=f"host-{node}:1",
                wire="" if kind_of(node) is Kind.ROBOT else f"host-{node}:2",
                cell=None if kind_of(node) is Kind.ROBOT else fleet_setup.floor.cell_of(node),
                public_key=public_key_of(secret),
            )
            for node, secret in self._secrets.items()
        }
        radio = RadioSettings(channel="air:1", mtu=fleet_setup.scenario.radio.mtu)
        settings = Settings(radio=radio, handling_s=fleet_setup.scenario.fleet.handling_s, strategy="any")
        self.draft = Draft(Layout.of(fleet_setup.floor), members, settings)
        at_first = {node: member for node, member in members.items() if node not in later}
        self._first = self._sign(self.draft._replace(nodes=at_first), [])
        self._plans = [self._first.plan]
        machines = {node: Machine(self._first, member.dock) for node, member in members.items()}
        super().__init__(simulation, machines, lambda node, error: 1.0)

    def apply(self, draft):
        signed = self._sign(draft, self._plans)
        self._plans.append(signed.plan)
        for machine in self.machines.values():
            machine.plan_file = signed
        for station in self._simulation.fleet_setup.stations:
            self.push(station, signed)

    def _sign(self, draft, earlier):
        plan = with_radio_key(site_plan.successor(draft, earlier), self._signing_key)
        return SignedPlan.sign(plan, Ed25519PrivateKey.from_private_bytes(self._signing_key))

    def _configure(self, parts, signed):
        super()._configure(parts, signed)
        context = parts.context
        context.keyring = NodeKeyring(context.me, [self._secrets[context.me]], signed.plan)
        context.site_key = context.keyring.radio_key()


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
@known_issue(420, "robots that join two parts of the fleet pass nothing on until they have the newest key")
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


def test_the_views_of_a_long_frozen_fleet_stay_the_same_at_a_station_that_hears_only_another():
    rows = ["E" + "." * 11 + "E" + "." * 11 + "E", "." * 24 + "S"]
    toml = "seed = 2\nradio.fade_share = 0\nburst = [{at_s = 1, tasks = 3}, {at_s = 80, tasks = 6}]" + FROZEN
    simulation = Simulation(fleet_setup_of(rows, toml, [(24, 0)]), STRATEGY, MemoryWriter)
    simulation.start()
    simulation.run_until(10)
    simulation.inject(FaultSpec(kind="crash", for_s=90), list(simulation.fleet_setup.ejects))
    expect_agreement(simulation, 300)

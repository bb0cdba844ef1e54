"""A simulated fleet has a site's plan and keys, and starts by a site's rules."""

import itertools

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry.site_plan import SignedPlan
from skerry_testbed.checker import judge
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import FaultSpec
from skerry_testbed.world.scenario_site import ScenarioSite
from tests.world.floors import fleet_setup_of

HOME, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


def started(row, toml="fleet.robots = 3"):
    simulation = Simulation(fleet_setup_of([row], toml), STRATEGY, MemoryWriter)
    simulation.start()
    return simulation


def test_one_secret_gives_one_plan_and_another_gives_another_site():
    fleet_setup = fleet_setup_of(["EEE..S"], "fleet.robots = 3")
    one, same, other = (ScenarioSite(fleet_setup, STRATEGY, secret).plan for secret in (b"a", b"a", b"b"))
    assert one.data == same.data and one.site != other.site
    keys = [member.public_key for signed in (one, other) for member in signed.plan.nodes.values()]
    assert len(set(keys)) == 2 * len(fleet_setup.nodes)


def test_every_disk_holds_the_signed_plan():
    fleet = started("EEE..S").fleet
    stored = {SignedPlan.read(disk.load()["site/plan"]).digest for disk in fleet.disks.values()}
    assert stored == {fleet.site.plan.digest}


def test_each_two_stations_have_a_key_of_their_own_and_a_robot_has_none_for_the_wire():
    simulation = started("EEE..S")
    contexts = {node: host.node._context for node, host in simulation.hosts.items()}
    pairs = list(itertools.combinations(simulation.fleet_setup.stations, 2))
    assert all(contexts[a].key_for("wire", b) == contexts[b].key_for("wire", a) for a, b in pairs)
    assert len({contexts[a].key_for("wire", b) for a, b in pairs} - {None}) == len(pairs)
    assert contexts[0].key_for("wire", HOME) is None


def test_the_nodes_of_one_process_share_what_they_derive_from_the_plan():
    simulation = started("EEE..S")
    simulation.inject(FaultSpec(kind="crash", for_s=0.1), [0])
    simulation.run_until(1)
    contexts = [host.node._context for host in simulation.hosts.values()]
    assert {id(context.floor) for context in contexts} == {id(simulation.fleet_setup.floor)}
    assert len({id(context.robots) for context in contexts}) == 1


def test_a_station_that_restarts_lets_no_client_in_until_it_has_heard_its_witnesses():
    """Its ledger is whole, but it takes six of the eleven other stations, and five are there."""
    toml = "fleet.robots = 3\nduration_s = 70\nburst = [{at_s = 20, tasks = 60}]"
    simulation = Simulation(fleet_setup_of(["E" * 12 + "..S"], toml), STRATEGY, MemoryWriter)
    others = [
        node for node in simulation.fleet_setup.inducts[1:] if node not in simulation.fleet.mirrors[HOME]
    ]

    def faults(second):
        if second == 10:
            simulation.inject(FaultSpec(kind="crash", for_s=50), others[:6])
            simulation.inject(FaultSpec(kind="crash", for_s=1), [HOME])
        if second == 40:
            host = simulation.hosts[HOME]
            assert host.node.requests.health(host.clock()).phase == "serving"

    simulation.run(each_second=faults)
    history = simulation.writer.history()
    at_home = {submit.task for submit in history.of(events.Submit) if submit.induct == HOME}
    refused = {refuse.task for refuse in history.of(events.Refuse) if refuse.status == 503}
    assert at_home and at_home <= refused
    assert simulation.hosts[HOME].node.plan_confirmation.confirmed
    assert judge(history).violations == []

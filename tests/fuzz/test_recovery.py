"""Once all faults have ended, the site must work. These bugs strike only after the checker's last look."""

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry_testbed.fuzz import recovery
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of


def after_a_run(faults="", duration_s=3, robots=1):
    toml = f"duration_s = {duration_s}\ndrain_s = 60\nburst = [{{at_s = 1, tasks = 1}}]\nfault = [{faults}]"
    simulation = Simulation(fleet_setup_of(["EE.S"], toml, [(0, 0)] * robots), STRATEGY, MemoryWriter, HASTY)
    simulation.run()
    return simulation


def clauses_of(simulation):
    check = recovery.Recovery(simulation, simulation.writer.history(), lambda second: None)
    return {clause for clause, _ in check.complaints()}


def clauses(wedged=None, faults="", duration_s=3):
    """The `wedged` node does nothing more, though no fault says so."""
    simulation = after_a_run(faults, duration_s)
    if wedged is not None:
        simulation.hosts[wedged].crash()
    return clauses_of(simulation)


def test_a_fault_that_has_no_end_is_ended_and_the_site_then_works():
    assert not clauses(faults='{at_s = 1.5, target = "eject"}')


def test_a_drain_has_ended_only_once_that_is_no_longer_pending():
    drain = '{at_s = 20, target = "eject", kind = "drain"}'
    assert not clauses(None, drain, duration_s=21)
    assert clauses(int(Kind.EJECT), drain, duration_s=21) == {"never reopens"}


@pytest.mark.parametrize(
    ("kind", "clause"),
    [(Kind.INDUCT, "never saves"), (Kind.ROBOT, "never ends"), (Kind.EJECT, "not delivered")],
)
def test_nothing_excuses_a_node_that_has_stopped_working(monkeypatch, kind, clause):
    monkeypatch.setattr(recovery, "ENDS_S", 120)
    assert clauses(int(kind)) == {clause}


@pytest.mark.parametrize(("stalls_s", "expected"), [(1, set()), (20, {"never saves"})])
def test_the_wait_for_a_drains_end_counts_towards_the_wait_for_a_save(stalls_s, expected):
    simulation = after_a_run('{at_s = 20, target = "eject", kind = "drain"}', duration_s=21)
    simulation.inject(FaultSpec(kind="pause", for_s=45), [int(Kind.EJECT)])
    add = simulation.client.add

    def stall_and_add(arrival):
        simulation.inject(FaultSpec(kind="pause", for_s=stalls_s), [arrival.induct])
        add(arrival)

    simulation.client.add = stall_and_add
    assert clauses_of(simulation) == expected


@pytest.mark.parametrize(
    ("flat", "wedged", "expected"), [({0}, [], set()), ({0}, [1], {"never ends"}), ({0, 1}, [], set())]
)
def test_a_flat_robot_excuses_no_other(monkeypatch, flat, wedged, expected):
    monkeypatch.setattr(recovery, "ENDS_S", 120)
    simulation = after_a_run(robots=2)
    simulation.physics.flat |= flat
    simulation.inject(FaultSpec(kind="crash", for_s=1000), [*flat, *wedged])
    assert clauses_of(simulation) == expected

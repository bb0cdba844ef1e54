"""Once all faults have ended, the site must work. These bugs strike only after the checker's last look."""

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry_testbed.fuzz import recovery
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from tests.world.floors import fleet_setup_of


def clauses(wedged=None, faults="", duration_s=3):
    """The `wedged` node does nothing more, though no fault says so."""
    toml = f"duration_s = {duration_s}\ndrain_s = 60\nburst = [{{at_s = 1, tasks = 1}}]\nfault = [{faults}]"
    simulation = Simulation(fleet_setup_of(["EE.S"], toml, [(0, 0)]), STRATEGY, MemoryWriter, HASTY)
    simulation.run()
    if wedged is not None:
        simulation.hosts[wedged].crash()
    check = recovery.Recovery(simulation, simulation.writer.history(), lambda second: None)
    return {clause for clause, _ in check.complaints()}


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

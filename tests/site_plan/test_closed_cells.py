"""Bug 419: a robot leaves a cell that a new plan closes, whatever kept it there, and adopts the plan."""

from msgspec.structs import replace

from skerry.model.ports import Docking
from skerry.model.tasks import StatusCode
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.site_plan.test_on_virtual_time import EJECT, HOME, OTHER_EJECT, Site


class ClosingSite(Site):
    closed = ()

    def sign(self, *without):
        plan, floor = super().sign(*without).plan, self.simulation.fleet_setup.floor
        free = floor.free.copy()
        free.flat[list(self.closed)] = False
        chargers = tuple(cell for cell in floor.chargers if cell not in self.closed)
        layout = replace(plan.layout, free=Layout.pack(free), chargers=chargers)
        self.plans[-1] = self.deployment.site.sign(replace(plan, layout=layout))
        return self.plans[-1]

    def states(self):
        simulation = self.simulation
        robots = range(simulation.fleet_setup.scenario.fleet.robots)
        return [simulation.physics.state(robot, simulation.timeline.now) for robot in robots]

    def close(self, cells, *without):
        """The robots that stand on those cells get time to hear of the plan, and to drive out."""
        assert any(state.cell in cells and state.goal is None for state in self.states())
        self.closed = cells
        self.apply(*without)
        self.run(4)
        for robot, state in enumerate(self.states()):
            assert self.deployment.plan_of(robot).version == len(self.plans) and state.cell not in cells


def test_an_idle_robot():
    ClosingSite("E...EEE..S", toml="stations.swap_s = 1", robots=3).close([0, 1], "induct-0")


def test_a_drained_robot():
    site = ClosingSite("E...EEE..S")
    site.simulation.hosts[0].call(lambda robot, now: robot.drain(True, now))
    site.run(2)
    site.close([0, 1], "induct-0")


def test_robots_that_queue_at_a_dead_station():
    site = ClosingSite("E...EEE..S", toml="stations.swap_s = 1", robots=12)
    site.simulation.inject(FaultSpec(kind="crash"), [HOME])
    assert (0, Docking.WAITING_FOR_BERTH) in [(state.cell, state.docking) for state in site.states()]
    site.close([0, 1], "induct-0")


def test_a_robot_on_a_charger():
    site = ClosingSite("C...EEE.CS", toml="battery.start = [0.02, 0.02]")
    site.close([0, 1])


def test_a_loaded_robot_at_a_dead_chute():
    site = ClosingSite("EEE.S...S", config=ConfigOverrides())
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.simulation.inject(FaultSpec(kind="crash"), [OTHER_EJECT])
    site.run(15)
    assert site.states()[0].deck
    site.close([7, 8], "eject-1")
    assert site.submit("Q", EJECT) is StatusCode.SAVED
    site.run(60)
    assert site.read("Q").status.state == "delivered"

"""An emergency stop finds many idle robots at the docks. They can't be loaded, but they can bid."""

from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of


def test_a_robot_that_is_halted_in_a_berth_claims_a_parcel_and_takes_it_after_the_stop():
    site = SimSite(fleet_setup_of(["E......S", "........"], "fleet.robots = 1"))
    site.run(20)
    assert site.physics.docked(0, HOME, site.now)
    site.simulation.inject(FaultSpec(kind="freeze", for_s=30), [])
    site.run(1)
    site.save("a")
    for for_s in (1, 25):
        site.run(for_s)
        status = site.ask(HOME, "read", HOME, "a").status
        assert (status.state, status.robot) == ("claimed", 0)
    assert site.run(20, lambda: site.has_ended("a"))

"""What fuzz seed 140002001 once showed: the task stayed open while its carrier kept coming back."""

from skerry.auction import STRATEGY
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Failpoints, PowerCut
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of


def test_a_task_ends_in_time_if_its_carrier_loses_its_files_as_it_says_that_its_drop_has_begun():
    class Forgets(Failpoints):
        has_struck = False

        def touch(self, node, port):
            if port == "Begun" and simulation.timeline.now > 6 and not self.has_struck:
                self.has_struck = True
                raise PowerCut(FaultSpec(kind="crash", for_s=0.1, disk="empty"))

        def loses_deck_file(self, robot, fate):
            return True

    toml = "duration_s = 2\ndrain_s = 150\nburst = [{at_s = 1, tasks = 1}]"
    setup = fleet_setup_of(["E.......S"], toml, [(0, 0)])
    simulation = Simulation(setup, STRATEGY, MemoryWriter, HASTY, Forgets())
    simulation.run()
    history = simulation.writer.history()
    assert history.of(events.Agreed)[1].t <= history.of(events.Down)[0].t
    read, drops = history.of(events.OutcomeRead)[-1], history.of(events.Drop)
    assert drops and (read.state == "delivered" if drops[0].at else read.reason == "unconfirmed")

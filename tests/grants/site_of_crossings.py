"""A whole simulated site whose vehicles have scanners, with a view into its owners and holders."""

from collections import defaultdict

from skerry_testbed.baselines.central import any_strategy
from skerry_testbed.history import MemoryWriter
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

WIDTH = 40  # so that no radio reaches from one end to the other
ROWS = [
    "." * WIDTH,
    "....E.........E..........E.........E....",
    *["." * WIDTH] * 7,
    "....S.........S..........S.........S....",
    "." * WIDTH,
]
_STEP_S = 0.1


class SiteOfCrossings:
    def __init__(self, robots=8, strategy="auction", radio="eject_radios = true", seed=1):
        toml = (
            f"seed = {seed}\nduration_s = 600\n"
            f"fleet = {{ robots = {robots}, accel_m_s2 = 2, turn_s = 0.5 }}\n"
            f"radio = {{ {radio} }}\n[[load]]\nper_hour = {robots * 90}\n[traffic]\n[scanner]\n"
        )
        self.setup = fleet_setup_of(ROWS, toml)
        self.simulation = Simulation(self.setup, any_strategy(strategy), MemoryWriter)
        self.counts = self.simulation.writer.counters
        self.ordered = set()
        """The requests for which a vehicle was seen to have an order at full speed."""
        self.simulation.start()

    def node(self, node):
        return self.simulation.hosts[node].node

    def owner(self, station):
        """None while the station is down, or has yet to read its roll."""
        ownership = self.node(station) and self.node(station).traffic.ownership
        return ownership and ownership.owner

    @property
    def terms(self):
        return next(self.node(robot) for robot in self.setup.robots if self.node(robot)).beacons.terms

    def all_grant(self):
        owners = [self.owner(station) for station in self.terms.cells_of]
        return bool(owners) and all(owner and not owner.roll_call.missing for owner in owners)

    def open_grants(self):
        """Each with its owner."""
        owners = {station: self.owner(station) for station in self.setup.stations}
        return {grant: station for station, one in owners.items() if one for grant in one.open_grants()}

    def leaves(self, robot):
        """The requests for which this robot believes that it has a grant."""
        if (node := self.node(robot)) is None:
            return []
        passages = node._vehicle._chassis.pilot._base.holder._passages.values()
        return [passage for passage in passages if passage.ask and passage.stage.name != "ASKED"]

    def await_a_holder(self):
        """Gives a robot that has a grant, and that grant's owner."""
        assert self.run(30, lambda: any(map(self.leaves, self.setup.robots)))
        robot = next(filter(self.leaves, self.setup.robots))
        return robot, self.terms.crossings.owners[self.leaves(robot)[-1].ask.cell]

    def suffer(self, kind, nodes, for_s=None, **more):
        self.simulation.inject(FaultSpec(kind=kind, for_s=for_s, **more), list(nodes))

    def run(self, for_s, until=bool):
        """Says whether `until` came true. It checks the invariant of the model all along."""
        end = self.simulation.timeline.now + for_s
        while not (seen := until()) and self.simulation.timeline.now < end:
            self.simulation.run_until(self.simulation.timeline.now + _STEP_S)
            ways = defaultdict(set)
            for passage in (one for robot in self.setup.robots for one in self.leaves(robot)):
                ways[passage.ask.cell].add(passage.ask.way)
                self.ordered |= {passage.ask} if passage.stage.name == "ORDERED" else set()
            assert all(len(one) == 1 for one in ways.values()), "grants for two ways into one cell"
        return bool(seen)

    def grants_again(self, within_s=30):
        if not self.run(within_s, self.all_grant):
            return False
        before = len(self.ordered)
        return self.run(within_s, lambda: len(self.ordered) >= before + 5)

    def contacts(self):
        self.simulation._world_recorder.holds(self.simulation.physics, self.simulation.timeline.now)
        return record_of(self.simulation.writer.history()).figures.flow.contacts

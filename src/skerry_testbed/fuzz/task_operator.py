"""What people do while a fleet runs: cancel and hurry tasks, drain nodes, and retire a station too soon."""

from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.robot import RobotNode
from skerry_testbed.fuzz.random_scenario import ABSENCES, Case
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import FaultSpec


class TaskOperator:
    def __init__(self, simulation: Simulation, case: Case) -> None:
        self._simulation = simulation
        self._rng = rng = case.scenario.rng("operator")
        self._drained: dict[NodeId, bool] = {}  # what is wanted of each node that ever was drained
        self.hurried: set[str] = set()
        fleet_setup, after = simulation.fleet_setup, simulation.timeline.after
        cancels, hurries = rng.choice((0, 0, 0.1, 0.4)), rng.choice((0, 0, 0.3))
        for arrival in simulation.load.arrivals:
            for share, act in ((cancels, self.cancel), (hurries, self._hurry)):
                if rng.random() < share:
                    # Often within milliseconds, to race the saving and a robot that is already at the dock.
                    delay_ms = rng.randint(1, rng.choice((8, 200, 15_000)))
                    after(ms_of(arrival.at_s) + delay_ms, partial(act, arrival))
        for node in rng.sample(fleet_setup.grouped, rng.choice((0, 0, 1, 2))):
            if case.cross_examined and node in fleet_setup.robots:
                continue  # a `DrainOperator` drains those
            from_ms = rng.randrange(ms_of(fleet_setup.scenario.duration_s))
            after(from_ms, partial(self._want, node, True))
            after(from_ms + rng.randint(2, 20_000), partial(self._want, node, False))
        if case.retires_rashly:
            after(rng.randrange(ms_of(fleet_setup.scenario.duration_s)), self._retire_rashly)

    def watch(self) -> None:
        """Call it every second: a node may have been down when it was asked, or forgotten with its disk."""
        for node in self._drained:
            self._insist(node)

    def cancel(self, arrival: Arrival) -> None:
        self._simulation.client.cancel(arrival, self._simulation.timeline.now)

    def _hurry(self, arrival: Arrival) -> None:
        priority = self._rng.randint(0, 9)
        self.hurried.add(arrival.task)
        if self._reachable(arrival.induct):
            barcode, attempt = arrival.barcode, arrival.attempt
            self.record_asking(arrival, priority)
            record = partial(self.record_priority, arrival, priority)
            call = self._simulation.hosts[arrival.induct].call
            call(lambda station, now: station.requests.prioritise(barcode, priority, now, record, attempt))

    def record_asking(self, arrival: Arrival, priority: int) -> None:
        self._simulation.writer.write(events.PriorityAsked(arrival.task, priority))

    def record_priority(self, arrival: Arrival, priority: int, answer: TaskResponse) -> None:
        if answer.code is StatusCode.OK:
            self._simulation.writer.write(events.Prioritise(arrival.task, priority))

    def _retire_rashly(self) -> None:
        """The station comes back to find its tasks decided. One that was cut off never even stopped."""
        simulation, rng = self._simulation, self._rng
        induct = rng.choice(simulation.fleet_setup.inducts)
        if simulation.physics.active_faults.running(induct):
            simulation.inject(FaultSpec(kind=rng.choice(ABSENCES), for_s=rng.uniform(3, 45)), [induct])
        simulation.client.retire(induct, simulation.timeline.now + rng.uniform(0, 3))

    def _want(self, node: NodeId, drained: bool) -> None:
        self._drained[node] = drained
        self._simulation.writer.write(events.Drain(node, drained))
        self._insist(node)

    def _insist(self, node: NodeId) -> None:
        host, drained = self._simulation.hosts[node], self._drained[node]
        if not self._reachable(node):
            return
        if isinstance(host.node, RobotNode) and host.node.drained != drained:
            host.call(lambda robot, now: robot.drain(drained, now))
        elif isinstance(host.node, InductNode) and host.node.requests.health(host.clock()).drained != drained:
            host.call(lambda station, now: station.requests.drain(drained, now, _ignore))

    def _reachable(self, node: NodeId) -> bool:
        active_faults = self._simulation.physics.active_faults
        return active_faults.running(node) and active_faults.wired(node)


def _ignore(answer: TaskResponse) -> None:
    pass

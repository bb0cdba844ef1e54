"""The seeds whose only witness of a delivery is a chute that counts parcels, as a Modbus chute does.

No vehicle has a load sensor or is trusted. Some drops *break*: the vehicle loses its power as it begins, is
pushed clear with the parcel aboard, and so leaves the chute's counter waiting for a parcel that never comes.
The nodes have the patience that is shipped, since a counter needs a minute to find its place.
"""

from collections.abc import Sequence
from functools import partial

from msgspec.structs import replace

from skerry.model.equipment import PUSH_CLEAR_S
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import NodeContext
from skerry.runtime.drivers.parcel_counter import ParcelCounter
from skerry.runtime.drivers.plugins import Place
from skerry.transfer.hardware import Conveyor
from skerry_testbed.fuzz.controllers import Controller
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case, draw_case
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.sim import ConfigOverrides, Simulation
from skerry_testbed.sim.failpoints import Port
from skerry_testbed.world.emulated_hardware import EmulatedConveyor
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.scenario import FaultSpec, StationsSpec

COUNTING_SEEDS = range(1_100_000_000, 1_200_000_000)

_BREAKS_UNTIL_S = 150.0  # no drop is ordered in a counter's first minute


def with_counting_chutes(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every sixteenth plain one."""
    chosen = (seed for seed in plain if seed % 16 == 6 and 0 <= seed < len(COUNTING_SEEDS))
    return [*seeds, *(COUNTING_SEEDS[seed] for seed in chosen)]


def draw_counting_case(seed: int) -> Case:
    case = draw_case(seed)
    scenario = replace(
        case.scenario,
        stations=replace(case.scenario.stations, retention_s=StationsSpec().retention_s),
        battery=None,
        fault=tuple(fault for fault in case.scenario.fault if fault.for_s is not None),
    )
    return Case(scenario, case.floor, ConfigOverrides(), False, has_deadline=False, keeps_its_plan=True)


class CountingController(Controller):
    """A chute's controller with a light barrier. The product's `ParcelCounter` makes sense of its count."""

    def connect_to(self, hardware: EmulatedConveyor, context: NodeContext) -> Conveyor:
        self._counter = ParcelCounter(Place(context, plan_version=1), self._simulation.timeline.clock)
        return self.connect(hardware, "close", "can_tell")

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._read()
        self._counter.open(task)

    def close(self, task: str) -> None:
        self._counter.close(task)

    def has_passed(self, task: str) -> bool | None:
        self._read()
        return self._counter.has_passed(task)

    def can_tell(self) -> bool:
        self._read()
        return self._counter.can_tell()

    def _read(self) -> None:
        self._counter.read(sum(at == self._station for at, _ in self._simulation.physics.parcels.passed))


class BrokenDropNemesis(TransferNemesis):
    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        self._breaks_left = self._rng.choice((1, 1, 2))
        self._chutes = {
            one: CountingController(simulation, one, 0, 0) for one in simulation.fleet_setup.ejects
        }

    def sensors(self, node: NodeId) -> Sensors:
        return Sensors(load=False, label=False) if kind_of(node) is Kind.ROBOT else Sensors()

    def driver(self, station: NodeId, hardware: EmulatedConveyor, context: NodeContext) -> Conveyor:
        return self._chutes[station].connect_to(hardware, context) if station in self._chutes else hardware

    def touch(self, node: NodeId, port: Port) -> None:
        timeline = self._simulation.timeline
        is_a_drop = port == "Begun" and kind_of(self._partners.get(node, node)) is Kind.EJECT
        if is_a_drop and self._breaks_left and timeline.now < _BREAKS_UNTIL_S and self._rng.random() < 0.3:
            self._breaks_left -= 1
            timeline.after(1, partial(self._break_the_drop, node))
        super().touch(node, port)

    def _break_the_drop(self, robot: NodeId) -> None:
        if self._simulation.physics.active_faults.running(robot):
            self.counts["a drop broke at a counting chute"] += 1
            self._begin("lift_fails", robot, PUSH_CLEAR_S)
            self._simulation.inject(FaultSpec(kind="crash", for_s=PUSH_CLEAR_S + 5), [robot])

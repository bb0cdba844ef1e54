"""The world's side of the emulated hardware: every chassis, conveyor and chute, and their sensors.

A node reaches it by *calls*, which `emulated_hardware.py` makes, in a simulation and in a run alike. A
chassis sends a *report* whenever its state changes, and once a second while it drives, so nobody polls it.
It knows nothing of the interlock. It pursues the aim that it was last given, until its robot stops.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from functools import lru_cache
from typing import NamedTuple

from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry.model.orders import Order
from skerry.model.ports import Label, VehicleRoute, VehicleState
from skerry.model.task_id import BARCODE_CHARS, barcode_of
from skerry.transfer.hardware import Aim, Lift, Pose, Sensed
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.picks import mishaps_of

_barcode_of = lru_cache(maxsize=1 << 14)(barcode_of)  # each carrier's is asked for once a second


class Sensors(NamedTuple):
    """What one node's hardware can tell. In a scenario without stands, all have everything."""

    load: bool = True  # a vehicle's: whether anything is on each of its positions
    load_name: bool = True  # the barcode of that load
    label: bool = True  # its label
    scanner: bool = True  # a belt's
    gate: bool = True  # a belt's or a chute's: that a parcel has passed
    tracks: bool = False  # a belt's controller knows where each parcel is, and can withdraw it

    def show(self, parcel: Label | None) -> Sensed:
        """Of a load position that has this parcel."""
        if not (self.load and parcel):
            return Sensed(False if self.load else None)
        return Sensed(
            True, _barcode_of(parcel.task) if self.load_name else "", parcel if self.label else None
        )

    @property
    def see_a_parcel_wait(self) -> bool:
        return self.tracks or (self.scanner and self.gate)

    @property
    def see_no_parcel(self) -> bool:
        return not (self.scanner or self.gate or self.tracks)


def sensors_with_stands(fleet_setup: FleetSetup) -> dict[NodeId, Sensors]:
    """What the scenario's table `[stand]` gives each node. Empty if it has none."""
    if not (spec := fleet_setup.scenario.stand):
        return {}
    draw = fleet_setup.scenario.rng("stands' sensors").random
    sensors = {one: Sensors(scanner=False, gate=draw() < spec.barrier_share) for one in fleet_setup.inducts}
    sensors |= dict.fromkeys(fleet_setup.ejects, Sensors(gate=spec.chute_sensors))
    rng = fleet_setup.scenario.rng("vehicles' sensors")
    for robot in fleet_setup.robots:
        load, reads = rng.random() < spec.load_sensor_share, rng.random() < spec.reader_share
        sensors[robot] = Sensors(load, load_name=reads, label=False)
    return sensors


class _Call(Struct, frozen=True, array_like=True, tag=True):
    pass


class Pursue(_Call, frozen=True):
    """The only call that has no answer."""

    aim: Aim | VehicleRoute
    order: Order | None = None  # for a vehicle with a scanner, whose aim is then None


class IsClear(_Call, frozen=True):
    pass


class OpenGate(_Call, frozen=True):
    task: str
    robot: NodeId
    token: str


class CloseGate(_Call, frozen=True):
    task: str


class HasPassed(_Call, frozen=True):
    task: str


class IsWaiting(_Call, frozen=True):
    task: str


class AdmitParcel(_Call, frozen=True):
    label: Label


class DivertParcel(_Call, frozen=True):
    task: str


class Scan(_Call, frozen=True):
    pass


StationCall = IsClear | OpenGate | CloseGate | HasPassed | IsWaiting | AdmitParcel | DivertParcel | Scan


class Answer(Struct, frozen=True, array_like=True):
    """A field is None if the call asked nothing, or no sensor can tell."""

    yes: bool | None = None
    labels: list[Label] | None = None


class Report(Struct, frozen=True, array_like=True):
    aims_heard: int  # since the run began
    aim: Aim | VehicleRoute  # the one that the pose speaks of. A route is left empty, since its robot has it
    pose: Pose


class Hardware:
    def __init__(self, physics: Physics, drawn: Mapping[NodeId, Sensors] | None = None) -> None:
        """`drawn` has a fuzzer's choice of sensors, which counts unless the scenario has stands."""
        setup = physics.fleet_setup
        self.sensors = defaultdict(Sensors, sensors_with_stands(setup) or drawn or {})
        blind = (one for one in setup.inducts if setup.equipment.is_fifo and self.sensors[one].see_no_parcel)
        self.stands = list(setup.inducts if setup.scenario.stand else blind)
        self._physics = physics
        self._declares_readers = bool(setup.scenario.stand)  # elsewhere a load's name proves nothing
        physics.picks.stands, physics.picks.mishap = self.stands, mishaps_of(setup.scenario)
        physics.picks.withdraws = lambda induct: self.sensors[induct].tracks
        physics.picks.senses_load = lambda robot: self.sensors[robot].load
        self._aims: dict[
            NodeId, tuple[Aim | VehicleRoute, int]
        ] = {}  # each with how often its robot had stopped by then
        self._aims_heard: Counter[NodeId] = Counter()

    def serve(self, station: NodeId, call: StationCall, now: float) -> Answer:
        physics, sensors = self._physics, self.sensors[station]
        match call:
            case IsClear():
                return Answer(physics.is_clear(station, now))
            case HasPassed() if sensors.gate:
                return Answer((station, call.task) in physics.parcels.passed)
            case IsWaiting() if sensors.see_a_parcel_wait:
                return Answer(call.task in physics.parcels.belts.get(station, ()))
            case Scan() if sensors.scanner:
                return Answer(labels=physics.scan(station))
            case OpenGate():
                physics.open_gate(station, call.task, call.robot, call.token, now)
            case CloseGate():
                physics.close_gate(call.task, now)
            case AdmitParcel():
                physics.admit(call.label, now)
            case DivertParcel():
                physics.divert(station, call.task, now)
        return Answer()

    def pursue(self, robot: NodeId, aim: Aim | VehicleRoute, now: float, order: Order | None = None) -> None:
        physics = self._physics
        self._aims_heard[robot] += 1
        if order:
            physics.release(robot, order, now)
        if physics.active_faults.running(robot):
            self._aims[robot] = aim, physics.stops[robot]
            state = physics.state(robot, now)
            if aim is None and state.goal is not None:
                physics.drive(robot, state.cell if state.stop_cell is None else state.stop_cell, now)
            self._work(robot, aim, state, now)
        physics.wake(robot, now)

    def reports(self, now: float) -> list[tuple[NodeId, Report]]:
        """Does what is due, and gives the reports that this machine's running robots are owed."""
        return [(robot, self.report(robot, state, now)) for robot, state in self._physics.reports(now)]

    def report(self, robot: NodeId, state: VehicleState, now: float) -> Report:
        physics, sensors = self._physics, self.sensors[robot]
        aim, stops = self._aims.get(robot, (None, 0))
        aim = aim if stops == physics.stops[robot] else None
        done, positions = self._work(robot, aim, state, now), physics.fleet_setup.load_positions.get(robot, 1)
        sensed = [sensors.show(physics.parcels.deck(robot, position)) for position in range(positions)]
        is_routed = state.goal is not None and state.goal == (aim[-1] if isinstance(aim, tuple) else aim)
        pose = Pose(
            state.cell,
            done,
            state.halted,
            state.charge,
            state.docking,
            loaded=sensed[0].loaded,
            load_id=sensed[0].load_id,
            last_lift=physics.lifts.latest(robot),
            finished_picks=None if sensors.load else physics.lifts.finished_picks(robot),
            barcode_chars=BARCODE_CHARS
            if self._declares_readers and sensors.load and sensors.load_name
            else 0,
            label=sensed[0].label,
            to_go_m=state.to_go_m if is_routed else None,
            to_go_s=state.to_go_s if is_routed else None,
            stop_cell=state.stop_cell,
            sight=state.sight,
            progress=physics.progress(robot),
            fumbled_lift=physics.lifts.fumbled.get(robot, ""),
            positions=tuple(sensed) if positions > 1 else (),
        )
        return Report(self._aims_heard[robot], () if isinstance(aim, tuple) else aim, pose)

    def _work(self, robot: NodeId, aim: Aim | VehicleRoute, state: VehicleState, now: float) -> bool:
        """Takes the next step towards the aim. True if that is reached."""
        physics = self._physics
        if physics.lifts.is_under_way(robot):
            return False
        if isinstance(aim, Lift) and physics.lifts.has_made(robot, aim):
            return True
        if aim is None:
            return state.goal is None
        if isinstance(aim, tuple):
            physics.follow(robot, aim, now)
            return physics.bodies.stands_on(robot, now) == aim[-1] and physics.state(robot, now).goal is None
        goal = aim.cell if isinstance(aim, Lift) else aim
        if state.goal is not None or physics.bodies.stands_on(robot, now) != goal:
            physics.drive(robot, goal, now)
            return False
        if isinstance(aim, Lift):
            physics.begin_lift(robot, aim, now)
            return False
        return True

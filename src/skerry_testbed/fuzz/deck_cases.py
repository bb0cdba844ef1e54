"""The seeds in which parcels fall off a deck, stay on it through a drop, or come onto it two at once.

They have the faults of `transfer_nemesis` too. Either every vehicle has a load sensor, or every station has a
gate's sensor, since a site with neither has said that it trusts its vehicles. Two mishaps are left out, since
they look just like a delivery: a fall in a drop, or within a sensor's lag of its end, at a chute with no
sensor, and the loss of only one of two parcels that lie on each other.

A parcel that is struck can't be delivered as promised, so `owed` judges it. All others are judged as ever.
"""

from collections.abc import Iterator, Sequence
from functools import partial

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Label
from skerry.transfer.hardware import SENSOR_LAG_S, Lift
from skerry_testbed.checker import Violation
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.history import History, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Port
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.hardware import Sensors

DECK_SEEDS = range(1_200_000_000, 1_300_000_000)

_GIVEN_UP = ("hasty", "unconfirmed", "given up")
_OWED = ("no outcome", "lost", "not final", "twice", "misnamed")
_TAKEN_OFF_S = 120.0
_CAME = "came on with another"


def with_deck_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    chosen = (seed for seed in plain if seed % 4 == 1 and 0 <= seed < len(DECK_SEEDS))
    return [*seeds, *(DECK_SEEDS[seed // 4] for seed in chosen)]


def owed(violations: Sequence[Violation], history: History) -> Iterator[Violation]:
    """A struck parcel may be given up. One that came on with another has also left its belt with no order,
    and unknown to its station. Neither ever reads `delivered` unless it was."""
    notes = [note.fields for note in history.of(events.Note) if note.what == "struck"]
    struck, seconds = {one["task"] for one in notes}, {one["task"] for one in notes if one["how"] == _CAME}
    for one in violations:
        is_given_up = one.task in struck and one.clause in _GIVEN_UP
        is_unordered = (
            one.task in seconds and one.clause not in _OWED and "read as delivered" not in one.story
        )
        if not (is_given_up or is_unordered):
            yield one


class DeckNemesis(TransferNemesis):
    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        self._lifts: set[str] = set()  # that have had their chance of a fall
        self._stuck: dict[NodeId, tuple[NodeId | None, float]] = {}  # by robot: where and when it last did
        self._share = self._rng.choice((0.05, 0.15, 0.3))
        simulation.physics.sticks = self._sticks
        simulation.physics.picks.comes_along = self._comes_along
        for _ in range(self._rng.choice((0, 2, 8))):
            at_ms = self._rng.randrange(ms_of(simulation.fleet_setup.scenario.duration_s))
            simulation.timeline.after(at_ms, self._shake_a_carrier)

    def sensors(self, node: NodeId) -> Sensors:
        sensors = super().sensors(node)
        return sensors._replace(gate=True) if self._with_sensors < 1 else sensors

    def touch(self, node: NodeId, port: Port) -> None:
        simulation = self._simulation
        if port == "Begun" and (lift := simulation.physics.lifts.latest(node)) not in self._lifts:
            self._lifts.add(lift)
            if self._is_time_to_strike():
                within_ms = 2 * ms_of(simulation.fleet_setup.scenario.fleet.handling_s)
                simulation.timeline.after(self._rng.randint(1, 1 + within_ms), partial(self._shake, node))
        super().touch(node, port)

    def _is_time_to_strike(self) -> bool:
        return self.loses_parcels and self._rng.random() < self._share

    def _shake_a_carrier(self) -> None:
        if carriers := self._simulation.physics.carriers():
            self._shake(self._rng.choice(carriers))

    def _shake(self, robot: NodeId) -> None:
        physics, sensors = self._simulation.physics, self._simulation.fleet.hardware.world.sensors
        began = physics.lifts.under_way.get(robot)
        station = began and physics.fleet_setup.floor.station_at(began.lift.cell)
        stuck_at, since = self._stuck.get(robot, (None, 0.0))
        if self._simulation.timeline.now <= since + SENSOR_LAG_S:
            station = station or stuck_at
        if station and kind_of(station) is Kind.EJECT and not sensors[station].gate:
            return
        if aboard := physics.parcels.aboard(robot):
            position = physics.parcels.position_of(robot, self._rng.choice(aboard))
            for label in physics.parcels.on(robot, position):
                self._strike(label, "fell off" + " in a lift" * bool(began))
            physics.let_fall(robot, position, self._simulation.timeline.now)

    def _sticks(self, robot: NodeId, lift: Lift, position: int) -> bool:
        """No sensor watches a reject lane, so there a vehicle with none has to be believed."""
        if sticks := (lift.delivers or self._has_load_sensor(robot)) and self._is_time_to_strike():
            physics, now = self._simulation.physics, self._simulation.timeline.now
            self._stuck[robot] = physics.fleet_setup.floor.station_at(lift.cell), now
            for label in physics.parcels.on(robot, position):
                self._strike(label, "stayed on its deck")
                self._simulation.timeline.after(ms_of(_TAKEN_OFF_S), partial(self._take_off, robot, label))
        return sticks

    def _take_off(self, robot: NodeId, label: Label) -> None:
        """A person does, if the vehicle has not got rid of it, and restarts the robot, as its log asks."""
        physics = self._simulation.physics
        if label in physics.parcels.aboard(robot):
            physics.let_fall(robot, physics.parcels.position_of(robot, label), self._simulation.timeline.now)
            self._restart(robot)

    def _comes_along(self, label: Label) -> bool:
        if comes := self._is_time_to_strike():
            self._strike(label, _CAME)
        return comes

    def _strike(self, label: Label, how: str) -> None:
        self._simulation.writer.write(events.Note(label.induct, "struck", {"task": label.task, "how": how}))
        self.counts[f"deck: a parcel {how}"] += 1

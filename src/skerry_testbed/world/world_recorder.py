"""What the world writes into the history. Each fact is recorded by its author only."""

import math
from itertools import product
from statistics import fmean
from typing import Any

import msgspec
import numpy as np

import skerry
import skerry_testbed
from skerry.floors.layout.text import as_text, lanes_of
from skerry.induct import InductConfig
from skerry.ledger.placement import planned_mirrors
from skerry.model.node_names import Kind, kind_of
from skerry.model.ports import LEASE_S, Docking
from skerry_testbed.history import Writer, events
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.hardware import Hardware, Sensors
from skerry_testbed.world.physical_events import Fact, FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import Mesh


class FactRecorder:
    """Events bear the writer's time, so a driver calls it as things happen."""

    def __init__(self, writer: Writer) -> None:
        self._write = writer.write
        self._freezes = 0

    def fact(self, fact: Fact) -> None:
        match fact:
            case facts.Admitted(label=label):
                self._write(events.Admit(label.task, label.induct, label.eject))
            case facts.Diverted(label=label, knocked_off=True):
                self._write(events.KnockedOff(label.task, label.induct))
            case facts.Diverted(label=label):
                self._write(events.Divert(label.task, label.induct))
            case facts.GateOpened() if fact.at < Kind.EJECT and not fact.token:
                self._write(events.Reopened(fact.task))
            case facts.GateOpened():
                self._write(events.Agreed(fact.task, fact.robot, fact.at))
            case facts.GateClosed():
                self._write(events.Settled(fact.task))
            case facts.Loaded():
                self._write(
                    events.Handover(fact.label.task, fact.robot, fact.token, fact.lift_s, fact.position)
                )
            case facts.Missed():
                self._write(events.Mispick(fact.task, fact.robot, fact.got_another))
            case facts.Unloaded():
                at = None if fact.rejected else fact.at
                self._write(
                    events.Drop(fact.label.task, fact.robot, at, fact.charge, fact.into_full, fact.position)
                )
            case facts.ChuteChanged():
                self._write(events.Chute(fact.eject, fact.full))
            case facts.RanFlat():
                self._write(events.Flat(fact.robot))
            case facts.Towed():
                self._write(events.Tow(fact.robot))
            case FaultChange():
                self._change(fact)

    def _change(self, change: FaultChange) -> None:
        """`Down` and `Up` are the driver's to record: it alone knows when a node stopped and started."""
        counted = [node for node in change.nodes if change.kind != "split" or kind_of(node) is Kind.ROBOT]
        wanted = len(counted) + change.short
        began = events.Fault(change.serial, change.kind, change.nodes, wanted)
        self._write(began if change.on else events.FaultEnd(change.serial))
        if change.kind == "freeze":
            self._freezes += 1 if change.on else -1
            if self._freezes == int(change.on):
                self._write(events.Freeze(change.on))


class WorldRecorder(FactRecorder):
    """The facts, and what else there is to say of the floor."""

    def __init__(self, fleet_setup: FleetSetup, writer: Writer) -> None:
        super().__init__(writer)
        self._fleet_setup = fleet_setup
        self._radios = np.array(fleet_setup.grouped)
        self._groups = b""
        self.group_count = 0
        """How many groups it last recorded."""
        self._driven = (0.0, 0.0, 0.0)

    def start(self, strategy: str, driver: str, config: InductConfig) -> None:
        scenario, floor = self._fleet_setup.scenario, self._fleet_setup.floor
        fleet = scenario.fleet
        start = events.Start(
            scenario.warmup_s,
            scenario.duration_s,
            LEASE_S,
            fleet.handling_s,
            config.queue,
            config.retention_s,
            config.give_up_s,
            config.grace_s,
            berths=scenario.stations.berths,
            swap_s=scenario.stations.swap_s,
            accel_m_s2=fleet.accel_m_s2,
            turn_s=fleet.turn_s,
            no_robot_s=config.no_robot_s,
            standstill_max_s=config.standstill_max_s,
            chute_full_s=config.chute_full_s,
            blocked_head_s=config.blocked_head_s,
            withhold_s=config.withhold_s,
            belt="fifo" if scenario.stand else scenario.stations.belt,
            capabilities=self._fleet_setup.capabilities,
        )
        self._write(start)
        self._write(
            events.Setup(
                scenario.name,
                scenario.seed,
                strategy,
                driver,
                fleet.robots,
                floor.rows(),
                floor.cell_m,
                tracks=floor.tracks or msgspec.UNSET,
                radio=strategy != "central",
                scenario=_portable(msgspec.to_builtins(scenario)),
                mirrors_of=dict(planned_mirrors(config.hosts, self._fleet_setup.zones)),
                build="" if driver == "sim" else " and ".join(sorted({skerry.BUILD, skerry_testbed.BUILD})),
            )
        )
        if layout := self._fleet_setup.layout:
            bays = {station: events.BayCells(bay.berths, bay.line) for station, bay in layout.bays.items()}
            lanes = lanes_of(floor, layout.lanes)
            self._write(events.Layout(bays, layout.parking, as_text(floor, layout), lanes))

    def hardware(self, hardware: Hardware) -> None:
        """Where it differs from the usual, which has every sensor, and belts that can't withdraw."""
        for node, sensors in hardware.sensors.items():
            if sensors != Sensors():
                has = [name for name, has_it in sensors._asdict().items() if has_it]
                self._write(events.Note(node, "sensors", {"has": has}))
        for induct in self._fleet_setup.inducts:
            sensors = hardware.sensors[induct]
            if sensors.tracks:
                self._write(events.Note(induct, "withdrawing_belt", {}))
            elif not sensors.see_a_parcel_wait:
                self._write(events.Note(induct, "blind_belt", {}))
        for induct in hardware.stands:
            self._write(events.Note(induct, "stand", {}))

    def groups(self, mesh: Mesh, t: float = math.nan) -> None:
        """Records them if they have changed."""
        groups = mesh.groups(self._radios.size)
        if groups.tobytes() != self._groups:
            self._groups = groups.tobytes()
            self.group_count = int(np.count_nonzero(groups == np.arange(groups.size)))
            self._write(events.Groups.labelled(self._radios[groups >= 0], groups[groups >= 0], t))

    def positions(self, physics: Physics, now: float) -> None:
        robots = self._fleet_setup.robots
        loaded = [physics.parcels.deck(robot) is not None for robot in robots]
        self._write(events.Positions.of(robots, physics.bodies.positions(now)[1], loaded))
        self.holds(physics, now)

    def holds(self, physics: Physics, now: float) -> None:
        """The holds and the poses go with the positions, and once more when the run ends."""
        for block in physics.take_blocks(now):
            self._write(block)

    def batteries(self, physics: Physics, now: float) -> None:
        if charges := physics.charges(now):
            charging = [physics.docking(robot) is Docking.ON_CHARGER for robot in self._fleet_setup.robots]
            self._write(events.Battery(fmean(charges), min(charges), sum(charging), charges.count(0.0)))
            self._write(events.Charges.of(charges, charging))

    def driven(self, physics: Physics, now: float) -> None:
        since_s, empty_m, loaded_m = self._driven
        self._driven = now, physics.empty_m, physics.loaded_m
        self._write(events.Driven(now - since_s, physics.empty_m - empty_m, physics.loaded_m - loaded_m))


def _portable(scenario: dict[str, Any]) -> dict[str, Any]:
    """A history depends neither on the folder in which the scenario lay, nor on the keys that it has no use
    for: those of solid robots and of several load positions, and those that name a fault's victims."""
    scenario["floor"]["map"] = scenario["floor"]["map"].rpartition("/")[2]
    for table, key in [
        (scenario, "traffic"),
        (scenario, "scanner"),
        (scenario["radio"], "eject_radios"),
        *product(scenario["fault"], ("nodes", "area")),
    ]:
        if not table[key]:
            del table[key]
    if scenario["fleet"]["load_positions"] == 1:
        del scenario["fleet"]["load_positions"], scenario["fleet"]["multi_load_share"]
    return scenario

"""The seeds that aim at belts. They add to the faults of `transfer_nemesis` what real belts do.

A belt that *tracks* its parcels is like a Modbus controller: with or without a scanner, it tells whether one
is there, and a pick finds it only while its gate is open. Parcels come onto such a belt late, or never. The
file of every belt shares the fate of its station's disk, and some belts are first-in, first-out.
"""

import dataclasses
from collections.abc import Sequence
from functools import partial
from random import Random

from msgspec.structs import replace

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Label
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case, outage_s
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Port
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import FaultSpec

BELT_SEEDS = range(140_000_000, 150_000_000)
LOST_ORDER_SEEDS = BELT_SEEDS[9_000_000:]


def with_belt_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    return [*seeds, *(BELT_SEEDS[seed] for seed in plain if seed % 4 == 3 and 0 <= seed < len(BELT_SEEDS))]


def with_lost_orders(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of `LOST_ORDER_SEEDS` for every sixteenth plain one."""
    chosen = (seed for seed in plain if seed % 16 == 11 and 0 <= seed < len(LOST_ORDER_SEEDS))
    return [*seeds, *(LOST_ORDER_SEEDS[seed - 11] for seed in chosen)]


def for_the_belts(case: Case, rng: Random) -> Case:
    is_fifo = rng.random() < 0.4 and case.scenario.seed not in LOST_ORDER_SEEDS
    stations = replace(case.scenario.stations, belt="fifo" if is_fifo else "any")
    return dataclasses.replace(case, scenario=replace(case.scenario, stations=stations), slow_transfers=True)


class BeltNemesis(TransferNemesis):
    loses_belt_files = True

    def attach(self, simulation: Simulation, bound: DiskLossLimit) -> None:
        super().attach(simulation, bound)
        self._loses_deck_files = True
        self._cancels_left = 2
        for arrival in simulation.load.arrivals:
            simulation.timeline.after(ms_of(arrival.at_s) + 500, partial(self._cancel_and_forget, arrival))

    def touch(self, node: NodeId, port: Port) -> None:
        simulation = self._simulation
        is_in_time = simulation.timeline.now < simulation.fleet_setup.scenario.duration_s
        if port == "Confirmed" and is_in_time and self._rng.random() < 0.05:
            self.counts["a robot lost its files as it was told to pick"] += 1
            simulation.timeline.after(1, partial(self._lose_files, node))
        super().touch(node, port)

    def _cancel_and_forget(self, arrival: Arrival) -> None:
        """If the parcel stands behind another."""
        simulation = self._simulation
        is_up = simulation.physics.active_faults.running(arrival.induct)
        if self._cancels_left and is_up and len(simulation.physics.scan(arrival.induct)) > 1:
            self._cancels_left -= 1
            simulation.client.cancel(arrival, simulation.timeline.now)
            simulation.timeline.after(500, partial(self._lose_files, arrival.induct))

    def _lose_files(self, node: NodeId) -> None:
        if self._simulation.physics.active_faults.running(node):
            self._simulation.inject(FaultSpec(kind="crash", for_s=outage_s(self._rng), disk="empty"), [node])

    def sensors(self, node: NodeId) -> Sensors:
        sensors = super().sensors(node)
        if kind_of(node) is not Kind.INDUCT or self._rng.random() < 0.25:
            return sensors
        self.counts["hardware: a belt that tracks its parcels"] += 1
        return sensors._replace(gate=True, tracks=True)

    def travel_ms(self, label: Label) -> int | None:
        """Without a scanner, the parcels of a first-in, first-out belt have to come in their order."""
        rng, simulation = self._rng, self._simulation
        sensors = simulation.fleet.hardware.world.sensors[label.induct]
        may_be_late = sensors.tracks and (sensors.scanner or not simulation.fleet_setup.equipment.is_fifo)
        if not may_be_late or rng.random() < 0.7:
            return 0
        if rng.random() < 0.85 or not self.loses_parcels:
            self.counts["a parcel came late"] += 1
            return rng.randrange(15_000)
        self.counts["a parcel never came"] += 1
        simulation.writer.write(events.Note(label.induct, "never_comes", {"task": label.task}))
        return None


class LostOrderNemesis(TransferNemesis):
    """It often cuts a vehicle's dock link at the first order to pick, for so long that its hold lapses.
    The belt then presents a parcel to a vehicle that is free to take another."""

    def __init__(self, rng: Random) -> None:
        super().__init__(rng)
        self._ordered: set[str] = set()

    def touch(self, node: NodeId, port: Port) -> None:
        if port == "Go" and kind_of(node) is Kind.INDUCT:
            self._on_order(node, self._partners[node])
        super().touch(node, port)

    def _on_order(self, induct: NodeId, robot: NodeId) -> None:
        simulation, rng = self._simulation, self._rng
        new = set(simulation.physics.lifts.open_to(robot, induct)) - self._ordered
        self._ordered |= new
        is_in_time = simulation.timeline.now < simulation.fleet_setup.scenario.duration_s
        if new and is_in_time and rng.random() < 0.4:
            self.counts["an order to pick was lost"] += 1
            self._begin("signals_lost", robot, rng.uniform(3, 10))

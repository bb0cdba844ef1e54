"""The seeds that aim at belts. They add to the faults of `transfer_nemesis` what real belts do.

A belt that *tracks* its parcels is like a Modbus controller: with or without a scanner, it tells whether one
is there, and a pick finds it only while its gate is open. Parcels come onto such a belt late, or never. The
file of every belt shares the fate of its station's disk, and some belts are first-in, first-out.
"""

import dataclasses
from collections.abc import Sequence
from random import Random

from msgspec.structs import replace

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import Label
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.transfer_nemesis import TransferNemesis
from skerry_testbed.history import events
from skerry_testbed.world.hardware import Sensors

BELT_SEEDS = range(140_000_000, 150_000_000)


def with_belt_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every fourth plain one."""
    return [*seeds, *(BELT_SEEDS[seed] for seed in plain if seed % 4 == 3 and 0 <= seed < len(BELT_SEEDS))]


def for_the_belts(case: Case, rng: Random) -> Case:
    stations = replace(case.scenario.stations, belt="fifo" if rng.random() < 0.4 else "any")
    return dataclasses.replace(case, scenario=replace(case.scenario, stations=stations), slow_transfers=True)


class BeltNemesis(TransferNemesis):
    loses_belt_files = True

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
        if rng.random() < 0.85:
            self.counts["a parcel came late"] += 1
            return rng.randrange(15_000)
        self.counts["a parcel never came"] += 1
        simulation.writer.write(events.Note(label.induct, "never_comes", {"task": label.task}))
        return None

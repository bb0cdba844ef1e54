"""The vehicle driver `bench`."""

from pathlib import Path

from skerry.floors.floor import Cell, Floor
from skerry.model.errors import BadInput
from skerry.runtime.config_files import Bench
from skerry.runtime.drivers.bench_chassis import BenchChassis, pushed_clear
from skerry.runtime.drivers.bench_load import BenchLoad, SensingBench
from skerry.runtime.drivers.plugins import Driver, Place
from skerry.transfer.deck import Deck, read_deck


def _open(vehicle: Bench, place: Place) -> BenchChassis:
    context, deck = place.context, read_deck(place.deck_file) if place.deck_file else Deck()
    cell = bench_cell(context.floor, vehicle, deck.cell, place.plan_version)
    if place.deck_path is None:
        return BenchChassis(context.floor, cell, vehicle.speed_m_s, context.handling_s)
    load = BenchLoad(Path(f"{place.deck_path}-bench"), deck)
    return SensingBench(context.floor, cell, vehicle.speed_m_s, context.handling_s, load)


def bench_cell(floor: Floor, vehicle: Bench, last: Cell | None, plan_version: int) -> Cell:
    if last is None or last >= floor.free.size:  # only a rival plan had that cell
        last = floor.ground.cell_at(vehicle.start)
        if plan_version == 1 and not floor.reachable[last]:  # a later plan may have closed its aisle
            expected = "a floor cell from which the stations can be reached"
            start = repr(vehicle.start) if isinstance(vehicle.start, str) else list(vehicle.start)
            raise BadInput(f"start = {start}: expected {expected}")
    return pushed_clear(floor, last)


DRIVER = Driver(Bench, _open, is_stand_in=True)

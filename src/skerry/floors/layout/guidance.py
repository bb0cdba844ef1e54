"""Guidance: tolls that spread traffic over parallel lanes.

Left alone, robots take the ways with the fewest turns, and so crowd into the few rows and columns on which
stations stand. This drives a made-up even load a little at a time, each part by the cheapest ways, and makes
every move dearer by the traffic that a robot would meet there.

Unlike the layout, guidance depends on the whole floor, as traffic does: a closed aisle rightly changes tolls
far away. Robots needn't agree on it. It is no rule, and never makes driving against a lane any cheaper.
See journal/127-guidance.md for the local rules that were tried.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from typing import TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.floors.floor import Floor
from skerry.floors.layout.cheapest_ways import Numbers, cheapest_ways_on
from skerry.floors.layout.records import BARRED, STEP_COST, TURN_COST, Bay, TrafficLayout

_Item = TypeVar("_Item")

_ROUNDS = 80
_TRIPS = 48  # in each round, for each district
_DISTRICT = 48  # induct stations at most. On a floor with more, a parcel comes from a nearby district.
_RETURN_CHOICES = 6  # an empty robot drives to the nearest of so many induct stations
_ALONG, _ACROSS, _AGAINST, _TURNING = 10, 15, 100, 22
"""The toll for a cell that as many robots pass as one induct station loads, by what they do there. A turn
among them holds them up as much as theirs would hold up this robot, so it costs the same."""
_MOST_TOLL = 10 * STEP_COST  # less than it costs to drive against a lane


class Guidance(Struct, frozen=True, eq=False):
    costs: NDArray[np.uint16]
    """The layout's, with the tolls added."""
    turn_tolls: NDArray[np.uint16]
    """For turning on each cell."""
    passes: Numbers
    """For each cell, how often the made-up load drove through it."""
    parcels: int
    """In that load. Each was driven to its chute, and its robot back to a belt."""


def derive_guidance(floor: Floor, layout: TrafficLayout) -> Guidance:
    """It takes several times as long as the layout does."""
    return deque(guidance_rounds(floor, layout), maxlen=1)[0]


def guidance_rounds(floor: Floor, layout: TrafficLayout) -> Iterator[Guidance]:
    """The guidance so far after each round, for a caller that has other things to do in between."""
    ground, base = floor.ground, layout.costs.astype(np.int32)
    entered = np.zeros_like(base)  # by the move that led into the cell
    turned = np.zeros_like(base[0])
    districts = list(_districts(floor, [layout.bays[induct] for induct in floor.induct_ids]))
    all_chutes, count, costs = sorted(map(floor.cell_of, floor.eject_ids)), _TRIPS * len(districts), base
    turn_tolls = np.zeros_like(turned)
    for turn in range(_ROUNDS):
        chutes = _some(all_chutes, turn, count)
        belts = [bay.berths[turn % len(bay.berths)] for bays in districts for bay in _some(bays, turn, 1)]
        tails = [bay.cells[-1] for bays in districts for bay in _some(bays, turn, _RETURN_CHOICES)]
        # One search finds the ways from many starts to a few goals, so the loaded drives are found backwards.
        backwards = ground.backwards(costs - BARRED) + BARRED
        loaded = cheapest_ways_on(floor, backwards, TURN_COST + turn_tolls, chutes, belts).reversed(ground)
        for cells, moves_in, moves_out in (
            loaded,
            cheapest_ways_on(floor, costs, TURN_COST + turn_tolls, chutes, tails),
        ):
            np.add.at(entered, (moves_in, cells), 1)
            np.add.at(turned, cells[moves_in != moves_out], 1)
        # The first rounds count as part of a larger sample, so that they don't drive the next ones far off.
        parcels = count * max(turn + 1, _ROUNDS // 3)
        passes, belt_count = entered.sum(axis=0, dtype=np.int32), len(floor.induct_ids)
        tolls = ground.on_arrival(_traffic_met(entered, turned)) * belt_count // parcels
        costs = np.minimum(base + np.minimum(tolls, _MOST_TOLL), BARRED)
        turn_tolls = np.minimum(_TURNING * passes * belt_count // parcels, _MOST_TOLL)
        by_cell = costs.astype(np.uint16), turn_tolls.astype(np.uint16)
        yield Guidance(*by_cell, passes, count * (turn + 1))


def _traffic_met(entered: Numbers, turned: Numbers) -> Numbers:
    """By heading and cell."""
    against = entered[::-1]
    across = entered.sum(axis=0, dtype=np.int32) - entered - against
    met: Numbers = _ALONG * entered + _ACROSS * across + _AGAINST * against + _TURNING * turned
    return met


def _districts(floor: Floor, bays: list[Bay]) -> Iterator[list[Bay]]:
    """Halves them across their longer extent, until each part is small enough."""
    longer = int(np.ptp([floor.xy(bay.berths[0]) for bay in bays], axis=0).argmax())
    bays = sorted(bays, key=lambda bay: (floor.xy(bay.berths[0])[longer], bay.berths[0]))
    if len(bays) <= _DISTRICT:
        yield bays
    else:
        yield from _districts(floor, bays[: len(bays) // 2])
        yield from _districts(floor, bays[len(bays) // 2 :])


def _some(items: Sequence[_Item], turn: int, count: int) -> list[_Item]:
    """Evenly spread, and others in each turn. Steps of the golden ratio leave no item out for long."""
    thousandths = turn * 618 % 1000
    return [items[(1000 * place + thousandths) * len(items) // (1000 * count)] for place in range(count)]

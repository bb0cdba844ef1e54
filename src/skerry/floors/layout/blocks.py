"""Turns the passages into blocks. Two-way passages that touch are one, since nobody can wait between."""

from collections.abc import Iterator
from itertools import pairwise

from skerry.floors.layout.lanes import Lanes
from skerry.floors.layout.queues import Queues
from skerry.floors.layout.records import Block, Mouth, Rule
from skerry.floors.layout.road import Road, Spot
from skerry.model.errors import BadInput

_PLACES_TO_WAIT = 3


def find_blocks(road: Road, lanes: Lanes, queues: Queues) -> list[Block]:
    """Raises if robots have no place to wait before a two-way block."""
    links: dict[Spot, set[Spot]] = {}
    for way in lanes.two_way_passages:
        for one, other in pairwise(way):
            links.setdefault(one, set()).add(other)
            links.setdefault(other, set()).add(one)
    shapes = [_shape(road, lanes, spots, links) for spots in _groups(links)]
    room = queues.at_mouths([spot for _, _, mouths in shapes for spot in mouths], _PLACES_TO_WAIT)
    blocks = [Block(Rule.ONE_WAY, road.cells(way)) for way in lanes.one_way_passages]
    for rule, spots, mouths in shapes:
        for spot in (spot for spot in mouths if spot not in room):
            raise BadInput(
                f"the passage at {road.floor.place(road.cell(spot))} is one cell wide and used both ways, "
                "and robots have no place to wait before it. Widen it, or clear the floor at its mouth"
            )
        records = (
            Mouth(road.cell(spot), road.cells(room[spot][0]), road.cell(room[spot][1])) for spot in mouths
        )
        blocks.append(Block(rule, road.cells(spots), tuple(records)))
    return blocks


def _groups(links: dict[Spot, set[Spot]]) -> Iterator[list[Spot]]:
    seen: set[Spot] = set()
    for first in sorted(links):
        if first not in seen:
            spots = [first]
            seen.add(first)
            for spot in spots:
                spots += links[spot] - seen
                seen |= links[spot]
            yield sorted(spots)


def _shape(
    road: Road, lanes: Lanes, spots: list[Spot], links: dict[Spot, set[Spot]]
) -> tuple[Rule, list[Spot], list[Spot]]:
    """Its rule, its spots and its mouths."""
    mouths = [spot for spot in spots if {*lanes.before(spot), *lanes.after(spot)} - links[spot]]
    if not mouths:
        floor, cell = road.floor, road.floor.cell_of(road.floor.induct_ids[0])
        raise BadInput(
            f"robots can pass each other nowhere near {floor.places()[cell]} at {floor.place(cell)}. "
            f"{'Make part of it two cells wide' if road.is_grid else 'Add a track beside it'}, "
            "or close it to a ring"
        )
    inside = set(spots).difference(mouths)
    has_stops = any(spot in road.stations or road.stands.intersection(road.around(spot)) for spot in inside)
    is_a_door = len(mouths) == 2 and not has_stops and all(len(links[spot]) == 2 for spot in inside)
    return Rule.ONE_DIRECTION if is_a_door else Rule.ONE_ROBOT, spots, mouths

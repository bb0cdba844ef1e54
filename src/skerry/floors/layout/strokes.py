"""Chooses a direction for the two-way roads of a graph, which has no rows and columns to alternate.

A *stroke* is a run of two-way road that goes straight on through its junctions, as an aisle does. It gets one
direction from end to end. The strokes that meet it cross it from the left and from the right in turn.
"""

from collections.abc import Callable, Iterable, Sequence

from skerry.floors.layout.passages import Way
from skerry.floors.layout.road import Road, Spot


def directed(road: Road, ways: Sequence[Way]) -> list[Way]:
    """Each of these ways, or its reverse."""
    strokes = sorted(_strokes(road, ways), key=lambda stroke: -sum(map(len, stroke)))
    meeting: dict[Spot, dict[int, tuple[Spot, Spot]]] = {}  # each stroke's step into a spot or out of it
    for number, stroke in enumerate(strokes):
        for way in stroke:
            meeting.setdefault(way[0], {})[number] = way[0], way[1]
            meeting.setdefault(way[-1], {})[number] = way[-2], way[-1]
    done: dict[int, list[Way]] = {}
    for first in (number for number in range(len(strokes)) if number not in done):
        done[first], reached = strokes[first], [first]
        for stroke in map(done.__getitem__, reached):
            wants_left = True
            for spot, along in ((stroke[0][0], stroke[0][:2]), *((way[-1], way[-2:]) for way in stroke)):
                for number, across in meeting[spot].items():
                    if number not in done:
                        is_right = _leads_left(road, along, across) == wants_left
                        done[number] = strokes[number] if is_right else _reverse(strokes[number])
                        reached.append(number)
                wants_left ^= len(meeting[spot]) > 1
    return [way for stroke in done.values() for way in stroke]


def components(
    spots: Iterable[Spot], after: Callable[[Spot], list[Spot]], before: Callable[[Spot], list[Spot]]
) -> dict[Spot, Spot]:
    """Two spots get the same value if each can be reached from the other. This is Kosaraju's algorithm."""
    finished, seen, stack = [], set(), [(spot, False) for spot in spots]
    while stack:
        spot, is_finished = stack.pop()
        if is_finished:
            finished.append(spot)
        elif spot not in seen:
            seen.add(spot)
            stack += [(spot, True), *((other, False) for other in after(spot) if other not in seen)]
    roots: dict[Spot, Spot] = {}
    for root in reversed(finished):
        reached = [root]
        for spot in reached:
            if spot not in roots:
                roots[spot] = root
                reached += before(spot)
    return roots


def _strokes(road: Road, ways: Sequence[Way]) -> list[list[Way]]:
    left = {one[:2]: one for way in ways for one in (way, way[::-1])}

    def take_from(first: Way) -> list[Way]:
        run = []
        while way := left.pop(first, None):
            del left[way[:-3:-1]]
            run.append(way)
            first = way[-1], road.straight_on(*way[-2:])
        return run

    strokes = []
    for way in ways:
        if onward := take_from(way[:2]):
            strokes.append(_reverse(take_from((way[0], road.straight_on(way[1], way[0])))) + onward)
    return strokes


def _reverse(stroke: list[Way]) -> list[Way]:
    return [way[::-1] for way in reversed(stroke)]


def _leads_left(road: Road, along: Way, across: Way) -> bool:
    a, b, c, d = (complex(*road.ground.point(spot)) for spot in (*along, *across))
    return ((d - c) * (b - a).conjugate()).imag < 0

"""Random LIF layouts, for the seeds from 35,000,000 to 35,999,999. Two cases in three have solid robots.

A case keeps the load and the faults of its `random_scenario`. Its layout is a mesh, a ring with short cuts,
or a tangle, in which nodes lie anywhere and edges cross. Stations stand on the tracks, in dead ends or on
loops beside them.
"""

import cmath
import dataclasses
import math
from contextlib import suppress
from functools import partial
from itertools import pairwise, product
from random import Random

from skerry.floors.floor import Floor
from skerry.model.errors import BadInput
from skerry_testbed.fuzz.lif_sketch import Sketch
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.solid_cases import with_solid_robots

LIF_SEEDS = range(35_000_000, 36_000_000)

_Pairs = list[tuple[str, str]]


def on_a_lif_layout(case: Case, rng: Random) -> Case:
    draw_floor = partial(draw_layout, top_m_s=case.scenario.fleet.speed_m_s[1])
    if rng.random() < 2 / 3:
        return with_solid_robots(case, rng, draw_floor)
    return dataclasses.replace(case, floor=draw_floor(rng, case.floor))


def draw_layout(rng: Random, like: Floor, top_m_s: float) -> Floor:
    """With as many stations and chargers."""
    actions = ["pick"] * len(like.inducts) + ["drop"] * len(like.ejects)
    while True:
        with suppress(BadInput):
            return draw_sketch(rng, actions + ["startCharging"] * len(like.chargers)).floor(speed_m_s=top_m_s)


def draw_sketch(rng: Random, actions: list[str]) -> Sketch:
    """With a station for each action. Some of them may be cut off."""
    sketch = Sketch()
    one_way, curved, slow = (rng.choice((0, 0, 0.1, 0.3)) for _ in range(3))
    shape = rng.choice((_mesh, _ring, _tangle))
    one_way = rng.choice((one_way, 1)) if shape is _ring else one_way
    for start, end in shape(sketch, rng):
        run = sketch.at[end] - sketch.at[start]
        corner = (
            sketch.at[start] + run * complex(0.5, rng.uniform(-0.5, 0.5)) if rng.random() < curved else None
        )
        limit = rng.choice((0.5, 1.0)) if rng.random() < slow else None
        sketch.track(start, end, both_ways=rng.random() >= one_way, corner=corner, maxSpeed=limit)
    nodes, used = list(sketch.nodes), set()
    for action in actions + ["parking"] * rng.choice((0, 0, 3, 8)):
        node, kind = rng.choice(nodes), rng.random() if action in ("pick", "drop") else 1
        if kind < 0.3 and node not in used:
            used.add(node)
        else:
            node = _beside(sketch, node, rng, is_a_loop=kind < 0.65)
        sketch.station(node, action)
    return sketch


def _mesh(sketch: Sketch, rng: Random) -> _Pairs:
    across, down = (rng.choice((0.9, 1.3, 2.5, 5)) for _ in range(2))
    turned = cmath.rect(1, rng.uniform(0, math.tau))
    nodes = {
        (x, y): sketch.node(turned * complex(across * x + rng.gauss(0, 0.02), down * y + rng.gauss(0, 0.02)))
        for x, y in product(
            range(2 + int(rng.uniform(5, 25) / across)), range(2 + int(rng.uniform(3, 12) / down))
        )
    }
    return [
        (node, nodes[to]) for (x, y), node in nodes.items() for to in ((x + 1, y), (x, y + 1)) if to in nodes
    ]


def _ring(sketch: Sketch, rng: Random) -> _Pairs:
    count, across, down = rng.choice((6, 12, 30, 120)), rng.uniform(8, 20), rng.uniform(5, 12)
    angles = (math.tau * number / count for number in range(count))
    nodes = [sketch.node(complex(across * math.cos(angle), down * math.sin(angle))) for angle in angles]
    short_cuts = (rng.sample(nodes[:: count // 6], 2) for _ in range(rng.randint(0, 6)))
    return [*pairwise([*nodes, nodes[0]]), *((start, end) for start, end in short_cuts)]


def _tangle(sketch: Sketch, rng: Random) -> _Pairs:
    across, down = rng.uniform(15, 40), rng.uniform(10, 24)
    nodes = [
        sketch.node(complex(rng.uniform(0, across), rng.uniform(0, down))) for _ in range(rng.randint(8, 50))
    ]
    pairs = set()
    for node in nodes:
        by_distance = sorted((abs(sketch.at[other] - sketch.at[node]), other) for other in nodes)
        pairs |= {(min(node, other), max(node, other)) for _, other in by_distance[1 : rng.randint(3, 5)]}
    return sorted(pairs)


def _beside(sketch: Sketch, node: str, rng: Random, *, is_a_loop: bool) -> str:
    """A new node, where others are furthest away."""
    origin, length_m = sketch.at[node], rng.choice((3, 5) if is_a_loop else (1, 2, 5))
    runs = [cmath.rect(length_m, rng.uniform(0, math.tau)) for _ in range(6)]
    run = max(runs, key=lambda run: min(abs(origin + run - at) for at in sketch.at.values() if at != origin))
    tip = sketch.node(origin + run)
    if is_a_loop:
        sketch.edge(node, tip, origin + run * (0.8 + 0.6j))
        sketch.edge(tip, node, origin + run * (0.8 - 0.6j))
    else:
        sketch.track(node, tip, both_ways=True)
    return tip

"""Small LIF layouts."""

from pathlib import Path
from random import Random

from skerry.floors.layout import derive_layout
from skerry.model.errors import BadInput
from skerry_testbed.fuzz.lif_cases import draw_sketch
from skerry_testbed.fuzz.lif_sketch import Sketch

RACETRACK = Path(__file__).parents[2] / "scenarios" / "racetrack.lif"


def triangle(**of_the_first_edge):
    """One way round: 12 m from A to B, 5 m to C, and 13 m back. A is a belt and B a chute."""
    sketch = Sketch()
    for name, at in (("A", 0j), ("B", 12 + 0j), ("C", 12 + 5j)):
        sketch.node(at, name)
    sketch.edge("A", "B", **of_the_first_edge)
    sketch.track("B", "C", "A")
    sketch.station("A", "pick", "BELT")
    sketch.station("B", "drop", "CHUTE")
    return sketch


def own(item):
    """The properties of a node or an edge for its one vehicle type."""
    return (item.get("vehicleTypeNodeProperties") or item["vehicleTypeEdgeProperties"])[0]


def cells(floor, *names):
    return [floor.ground.cell_at(name) for name in names]


def random_floor(seed):
    rng = Random(seed)
    while True:
        sketch = draw_sketch(rng, ["pick", "pick", "drop", "drop", "drop", "startCharging"])
        try:
            derive_layout(floor := sketch.floor())
            return floor, sketch
        except BadInput:
            continue

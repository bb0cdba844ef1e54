"""What a large LIF layout costs a node: `python benchmarks/lif.py scenarios/hallbrook.map`.

It turns the map into a layout, with a node on every free cell and an edge each way between neighbours, as a
floor of QR codes has. Every node is moved a little, and the whole is turned, so that none lies on a grid.
With `--every 3`, only every third row and column is a track, and those that have a station or a charger.
"""

import cmath
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

import click
import numpy as np
from msgspec import msgpack

from skerry.floors.floor import Floor, read_floor
from skerry.floors.graph.network import Network
from skerry.floors.lif import LifFile, LifOptions
from skerry.floors.travel_times import TravelTimes
from skerry.model.equipment import Equipment, TrafficSettings
from skerry.robot.traffic import road_map_of
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.fuzz.lif_sketch import Sketch


def sketch_of(floor: Floor, every: int) -> Sketch:
    sketch, rng = Sketch(), Random(1)
    y, x = np.indices(floor.free.shape)
    ys = [cell // floor.width for cell in (*floor.inducts, *floor.ejects)]
    free = floor.free & ((x % every == 0) | (y % every == 0) | np.isin(y, ys))
    free.flat[[cell for charger in floor.chargers for cell in (charger, *floor.ways_out(charger))]] = True
    thinned = floor.with_free(free)
    cells = np.flatnonzero(thinned.reachable).tolist()
    for cell in cells:
        at = complex(*floor.xy(cell)).conjugate() + complex(rng.gauss(0, 0.02), rng.gauss(0, 0.02))
        sketch.node(at * cmath.rect(1, 0.3), f"N{cell}")
    for cell in cells:
        for onward in thinned.ways_out(cell):
            sketch.edge(f"N{cell}", f"N{onward}")
    for action, places in (
        ("pick", floor.inducts),
        ("drop", floor.ejects),
        ("startCharging", floor.chargers),
    ):
        for cell in filter(thinned.reachable.item, places):
            sketch.station(f"N{cell}", action)
    return sketch


@contextmanager
def timed(what: str) -> Iterator[None]:
    began_s = time.process_time()
    yield
    click.echo(f"  {what:<28}{time.process_time() - began_s:6.2f} s")


def measure(floor: Floor) -> None:
    equipment, rng = Equipment(accel_m_s2=2, turn_s=0.5, traffic=TrafficSettings()), Random(1)
    with timed("tables for bids"):
        TravelTimes(floor, equipment).prepare()
    with timed("lanes and bays"):
        road_map = road_map_of(floor, equipment)
    with timed("guidance"):
        road_map.complete()
    with timed("1,000 routes"):
        for salt in range(1, 1001):
            road_map.router.route(rng.choice(floor.inducts), -1, rng.choice(floor.ejects), {}, salt)
    click.echo(f"  in the plan: {len(zlib.compress(msgpack.encode(Layout.of(floor)), 9)) / 1000:,.0f} kB")


@click.command(help=__doc__)
@click.argument("map_path", type=click.Path(path_type=Path))
@click.option("--every", default=1, show_default=True)
@click.option("--out", type=click.Path(path_type=Path), help="Keep the layout in this file.")
def main(map_path: Path, every: int, out: Path | None) -> None:
    click.echo("The map:")
    measure(grid := read_floor(map_path))
    sketch = sketch_of(grid, every)
    click.echo(f"The layout, of {len(sketch.nodes):,} nodes and {len(sketch.edges):,} edges:")
    text = sketch.text()
    del sketch
    if out:
        out.write_text(text)
    with timed(f"reading {len(text) / 1e6:.0f} MB"):
        floor = LifFile(map_path, LifOptions(), text=text).floor()
    assert floor.tracks
    with timed("of which at a node's start"):
        Network(floor.tracks)
    measure(floor)


if __name__ == "__main__":
    main()

"""Which running stations save nothing during ordinary outages, with and without zones. On virtual time.

    python -m benchmarks.zones --stations 40 --zones 0 --zones 3 --zones 6

Stations whose numbers follow each other share a zone. Each outage strikes a site of its own. It prints how
many running stations can't save a task just after it has begun, and how many still can't once silent
mirrors have had the time to be replaced. Forty stations take about four minutes for each placement.
"""

from collections.abc import Callable, Sequence
from functools import partial
from math import ceil

import click

from skerry.auction import STRATEGY
from skerry.floors.floor import map_text, parse_floor
from skerry.induct import InductNode
from skerry.model.node_names import Kind, NodeId
from skerry.model.requests import Reply
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.history import MemoryWriter
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load_client import ANSWER_S
from skerry_testbed.world.scenario import FaultSpec, FleetSpec, FloorSpec, RadioSpec, Scenario

_START_S = 4.0
_REPLACED_S = 30.0

Outage = Callable[[Simulation, list[NodeId]], None]


def off(simulation: Simulation, stations: list[NodeId]) -> None:
    simulation.inject(FaultSpec(kind="crash"), stations)


def split(simulation: Simulation, stations: list[NodeId]) -> None:
    simulation.split_wire(stations, 2 * _REPLACED_S)


def power_cut(simulation: Simulation, stations: list[NodeId]) -> None:
    others = [station for station in simulation.fleet_setup.inducts if station not in stations]
    off(simulation, stations)
    simulation.inject(FaultSpec(kind="crash", for_s=0.1), others)
    simulation.run_until(simulation.timeline.now + _START_S)


def outages(stations: int) -> dict[str, tuple[Outage, slice]]:
    sixth, third = ceil(stations / 6), ceil(stations / 3)
    return {
        "three neighbours off": (off, slice(third - 3, third)),
        "three of five off, in two zones": (off, slice(third - 4, third + 1, 2)),
        "three off, a sixth apart": (off, slice(0, 3 * sixth, sixth)),
        "a sixth off": (off, slice(sixth, third)),
        "a third off": (off, slice(third)),
        "a sixth cut off": (split, slice(sixth, third)),
        "split in halves": (split, slice(stations // 2)),
        "split odd from even": (split, slice(0, None, 2)),
        "power cut, two neighbours stay off": (power_cut, slice(third - 2, third)),
        "power cut, a sixth stays off": (power_cut, slice(sixth, third)),
    }


def stopped_by(name: str, stations: int, zones: int) -> tuple[int, int]:
    """How many running stations save nothing at first, and how many later."""
    floor = parse_floor(map_text(["E." * stations + "S"]))
    scenario = Scenario(
        name="zones",
        seed=1,
        duration_s=1,
        floor=FloorSpec(map="drawn"),
        fleet=FleetSpec(1),
        radio=RadioSpec(range_m=1),
    )
    zone_of = {node: str(rank * zones // stations) for rank, node in enumerate(floor.induct_ids) if zones}
    simulation = Simulation(FleetSetup(scenario, floor, zones=zone_of), STRATEGY, MemoryWriter)
    simulation.start()
    simulation.run_until(_START_S)
    assert not _stopped(simulation, "before"), "the site has not started"
    outage, victims = outages(stations)[name]
    outage(simulation, list(floor.induct_ids[victims]))
    at_first = _stopped(simulation, "at first")
    simulation.run_until(simulation.timeline.now + _REPLACED_S - ANSWER_S)
    return at_first, _stopped(simulation, "later")


def _stopped(simulation: Simulation, barcode: str) -> int:
    answers: list[TaskResponse | None] = []
    for station in filter(simulation.physics.active_faults.running, simulation.fleet_setup.inducts):
        ask(simulation, station, partial(_submit, barcode), answers.append)
    simulation.run_until(simulation.timeline.now + ANSWER_S + 0.01)
    return sum(answer is None or answer.code is not StatusCode.SAVED for answer in answers)


def _submit(barcode: str, station: InductNode, now: float, reply: Reply) -> None:
    station.requests.submit(TaskRequest(barcode, Kind.EJECT + 0), now, reply)


@click.command(help=__doc__)
@click.option("--stations", default=40, type=click.IntRange(12))
@click.option("--zones", multiple=True, default=[0, 3, 6], help="How many; 0 for none. It may be repeated.")
def main(stations: int, zones: Sequence[int]) -> None:
    click.echo(f"| outage | {' | '.join(f'{count} zones' for count in zones)} |")
    click.echo("| --- " * (1 + len(zones)) + "|")
    for name in outages(stations):
        cells = ("{}, then {}".format(*stopped_by(name, stations, count)) for count in zones)
        click.echo(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()

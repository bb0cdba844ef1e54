"""`skerry driver check`."""

import threading
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from queue import Empty, SimpleQueue

import click
from msgspec import UNSET, structs

from skerry.admin import driver_check
from skerry.model.errors import BadInput
from skerry.runtime.config_files import (
    EjectFile,
    InductFile,
    MirrorFile,
    NodeFile,
    RobotFile,
    kind_in_file,
    read_file,
)
from skerry.runtime.drivers.plugins import Chosen, Place, Port
from skerry.runtime.launch import NodeProcess

_FILES: dict[str, type[NodeFile]] = {
    "robot": RobotFile,
    "induct": InductFile,
    "eject": EjectFile,
    "mirror": MirrorFile,
}
_CHECKS = {
    Port.BELT: driver_check.check_belt,
    Port.CHUTE: driver_check.check_chute,
    Port.DOCK: driver_check.check_dock,
    Port.VEHICLE: driver_check.check_vehicle,
}


@click.group()
def driver() -> None:
    """Try the drivers of a node's hardware."""


@driver.command()
@click.argument("config", type=click.Path(path_type=Path))
@click.option("--move", is_flag=True, help="Also give orders, which moves the hardware. Stand by it.")
def check(config: Path, move: bool) -> None:
    """Try each driver that a node's file names against its port's contract. Stop the node first.

    The exit status is 1 if a driver fails.
    """
    kind = kind_in_file(config)
    node = read_file(config, _FILES[kind])
    process = NodeProcess(config, node, kind, None)  # its disks open only while the node is stopped
    if not process.drivers:
        raise BadInput(f"{config} names no driver: add a table such as [chute], with a `kind`")
    assembly = process.assemble()
    # The check has no traffic pilot, so the driver has to find its own way to the next cell.
    assembly.context.equipment = structs.replace(assembly.context.equipment, scanner=UNSET)
    deck_file = process.open_disk(node.deck_memory, "deck") if isinstance(node, RobotFile) else None
    place = Place(assembly.context, assembly.signed.version, deck_file=deck_file, may_move=move)

    def steps(chosen: Chosen) -> Iterator[str]:
        yield "it starts"
        with ExitStack() as opened:
            hardware = chosen.open(place, opened)
            if chosen.port is Port.RADIO:
                yield from driver_check.check_radio(hardware, assembly.signed.plan.settings.radio.mtu)
            else:
                yield from _CHECKS[chosen.port](hardware, assembly.context, move)

    has_failed = False
    for chosen in process.drivers.values():
        click.echo(f"Checking the {chosen.port} driver {chosen.kind}:")
        failure = _run(steps(chosen), driver_check.PATIENCE_S * (4 if move else 1.2))
        has_failed |= bool(failure)
        click.echo(f"FAILED: {failure}" if failure else "Passed.")
    if has_failed:
        raise click.exceptions.Exit(1)


def _run(steps: Iterator[str], hung_after_s: float) -> str:
    """Says what failed. The steps have a thread of their own, since a driver may hang."""
    said: SimpleQueue[str | BaseException | None] = SimpleQueue()

    def work() -> None:
        try:
            for step in steps:
                said.put(step)
        except BaseException as error:
            said.put(error)
        said.put(None)

    threading.Thread(target=work, daemon=True).start()
    try:
        while isinstance(news := said.get(timeout=hung_after_s), str):
            click.echo(f"  {news}")
    except Empty:
        return f"a call has not returned in {hung_after_s:g} s"
    return "" if news is None else str(news) or repr(news)

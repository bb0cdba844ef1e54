"""Small worlds, written out in full."""

from collections.abc import Sequence

from skerry.floors.floor import parse_floor
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import parse_scenario


def fleet_setup_of(
    rows: Sequence[str], toml: str = "", robots: Sequence[tuple[int, int]] | None = None
) -> FleetSetup:
    """`robots` puts robots on those (x, y), in place of the scenario's fleet."""
    scenario = parse_scenario(toml if robots is None else f"fleet.robots = {len(robots)}\n{toml}")
    header = f"type octile\nheight {len(rows)}\nwidth {len(rows[0])}\nmap\n"
    fleet_setup = FleetSetup(scenario, parse_floor(header + "\n".join(rows), cell_m=scenario.floor.cell_m))
    if robots is not None:
        fleet_setup.start_cells = [y * fleet_setup.floor.width + x for x, y in robots]
    return fleet_setup


def open_rows(width: int, height: int) -> list[str]:
    """An induct station in the first cell and an eject station in the last."""
    cells = "E" + "." * (width * height - 2) + "S"
    return [cells[row * width : (row + 1) * width] for row in range(height)]

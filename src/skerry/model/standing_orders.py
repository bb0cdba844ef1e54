"""What an operator's pauses and dispatches mean for one node. `skerry.fleet_orders` keeps this up to date."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from skerry.model.cell import Cell

Area = tuple[float, float, float, float]
"""The x and y of two opposite corners, as `Floor.xy` gives them."""


@dataclass(slots=True)
class StandingOrders:
    places: Mapping[str, Area] = field(default_factory=dict)  # those that the plan names, or has named
    former_places: Collection[str] = ()  # of those, the ones that take no new order
    has_a_pause: bool = False  # of the fleet, or of any place
    fleet_is_paused: bool = False
    paused_cells: Collection[Cell] = ()  # those of the paused places
    spot: Cell | None = None  # where this robot has been sent
    digest: int = 0  # of the orders that this robot follows; 0 if there are none

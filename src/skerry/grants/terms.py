"""What a plan says to a node about traffic, on a site whose vehicles have scanners."""

from collections.abc import Mapping, Sequence, Set
from dataclasses import dataclass

from skerry.floors.floor import Cell, Floor
from skerry.floors.layout.crossings import Crossings
from skerry.model.node_names import Kind, NodeId, id_of
from skerry.site_plan import SignedPlan
from skerry.site_plan.rights import crossings_of, keepers_of, radios_of

_PLAN_BYTES = 8


@dataclass(frozen=True, slots=True)
class Terms:
    plan: bytes  # the start of its hash
    crossings: Crossings
    crawls: bool
    """The vehicle must keep to the speed against a lane, everywhere. `crossings` then gives no rights."""
    keepers: tuple[NodeId, ...]  # of the owners' rolls
    cells_of: Mapping[NodeId, Set[Cell]]  # each owner's crossings
    robots: frozenset[NodeId]
    """All whose vehicles may be on the floor. A removed robot is one, until it is said to be switched off."""
    switched_off: frozenset[NodeId]
    radios: Sequence[NodeId]  # the stations that have one
    reach_m: float  # of those

    @classmethod
    def of(cls, signed: SignedPlan, floor: Floor) -> "Terms":
        plan, crossings = signed.plan, crossings_of(signed.plan, floor)
        crossings = crossings.without_rights() if plan.crawls else crossings
        cells_of: dict[NodeId, set[Cell]] = {}
        for cell, owner in crossings.owners.items():
            cells_of.setdefault(owner, set()).add(cell)
        robots = frozenset(node for node in plan.nodes if node < Kind.INDUCT)
        off = frozenset(map(id_of, plan.settings.switched_off or ()))
        return cls(
            signed.digest[:_PLAN_BYTES],
            crossings,
            plan.crawls,
            keepers_of(plan),
            cells_of,
            robots - off,
            off,
            *radios_of(plan),
        )

"""What a plan says to a node about traffic, on a site whose vehicles have scanners."""

from dataclasses import dataclass

from skerry.floors.floor import Floor
from skerry.floors.layout.crossings import Crossings
from skerry.model.node_names import Kind, NodeId
from skerry.site_plan import SignedPlan
from skerry.site_plan.rights import crossings_of, keepers_of

_PLAN_BYTES = 8


@dataclass(frozen=True, slots=True)
class Terms:
    plan: bytes  # the start of its hash
    crossings: Crossings
    crawls: bool
    """The vehicle must keep to the speed against a lane, everywhere. `crossings` then gives no rights."""
    keepers: tuple[NodeId, ...]  # of the owners' rolls
    stations: tuple[NodeId, ...]
    robots: frozenset[NodeId]
    """All whose vehicles may be on the floor. A removed robot is one, until it is said to be switched off."""

    @classmethod
    def of(cls, signed: SignedPlan, floor: Floor) -> "Terms":
        plan, crossings = signed.plan, crossings_of(signed.plan, floor)
        robots = frozenset(node for node in plan.nodes if node < Kind.INDUCT)
        return cls(
            signed.digest[:_PLAN_BYTES],
            crossings.without_rights() if plan.crawls else crossings,
            plan.crawls,
            keepers_of(plan),
            tuple(plan.existing(Kind.INDUCT, Kind.EJECT)),
            robots.difference(plan.settings.switched_off or ()),
        )

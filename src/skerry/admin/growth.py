"""Whether a site that has grown from one or two computers has moved its ledgers to the new ones.

Until a ledger has moved, its tasks are only on the disks on which they were saved.
"""

from collections.abc import Collection, Mapping

from skerry.api_schema import Ledger, Station
from skerry.ledger.placement import Placement
from skerry.model.node_names import id_of, name_of
from skerry.model.requests import Protection
from skerry.site_plan import SitePlan


def unmoved_ledgers(
    plan: SitePlan, stations: Collection[Station], *, was_done: bool = False
) -> Mapping[str, str]:
    """By owner, the ledgers that these stations don't show to have moved, each with the reason.

    Every move needs proof, until the growth `was_done` and a later plan has come. That may meet a station
    that is merely down, so it counts only a ledger that is seen to be too small.
    """
    placement, needs_proof = Placement(plan.hosts()), plan.version == plan.grown_at or not was_done
    retired = {id_of(name) for station in stations for name in station.retired}

    def is_too_small(ledger: Ledger) -> bool:
        replicas = list(map(id_of, ledger.replicas))
        is_short = needs_proof and len(replicas) < placement.size(retired)
        return is_short or placement.falls_short(replicas, retired)

    owners = (name_of(node) for node in plan.hosts() if node not in retired)
    unmoved = dict.fromkeys(owners, "it does not answer") if needs_proof else {}
    for station in (one for one in stations if id_of(one.name) not in retired):
        if station.name in unmoved:
            unmoved[station.name] = station.detail or station.phase
        # Only a ledger's first replica knows whether the others are in step.
        for ledger in (held for held in station.ledgers if held.replicas[:1] == (station.name,)):
            if is_too_small(ledger) or (needs_proof and ledger.protection is Protection.DEGRADED):
                unmoved[ledger.induct] = station.detail or f"it is still on {', '.join(ledger.replicas)}"
            else:
                unmoved.pop(ledger.induct, None)
    return unmoved

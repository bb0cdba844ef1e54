"""What a plan's hosts and zones protect against, in words for the operator."""

from collections import Counter
from collections.abc import Iterator

from skerry.ledger.placement import REPLICAS, Placement, shortfall
from skerry.ledger.zones import ENOUGH_ZONES, zone_losses_in_words
from skerry.model.node_names import name_of
from skerry.site_plan import SitePlan

_MANY_LEDGERS = 3 * REPLICAS


def protection_in_words(plan: SitePlan) -> Iterator[str]:
    if lacks := shortfall(plan.hosts()):
        yield f"What this site gives up: {lacks}."
    if zones := plan.zones():
        placement = Placement(plan.hosts(), zones)
        yield from zone_losses_in_words(placement.stopped_by_zone())
        if needed := placement.indispensable_zones():
            yield (
                f"While zone {' or '.join(needed)} is down, parcels on their way may have to wait, and its "
                f"stations can only be written off. To prevent that takes {ENOUGH_ZONES}: "
                "`skerry plan add mirror --host HOST --zone ZONE`"
            )
        held = Counter(station for owner in zones for station in placement.planned(owner))
        ((busiest, ledgers),) = held.most_common(1)
        if ledgers > _MANY_LEDGERS:
            yield f"Zone {zones[busiest]} is so small that {name_of(busiest)} holds {ledgers} ledgers."

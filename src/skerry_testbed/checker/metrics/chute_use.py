"""What went down each chute, and for how long it was full or drained."""

from collections import Counter

from msgspec import Struct

from skerry.model.node_names import name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.intervals import covered_s
from skerry_testbed.history.events import Drop


class ChuteUse(Struct, frozen=True):
    deliveries: int
    into_full: int  # of those: it filled while they were being unloaded, or was full before
    times_full: int
    full_s: float
    drained_s: float


def chute_use(evidence: Evidence, start: float, end: float) -> dict[str, ChuteUse]:
    drops = [drop for drop in evidence.history.of(Drop) if start <= drop.t < end]
    deliveries = Counter(drop.at for drop in drops if drop.at is not None)
    into_full = Counter(drop.at for drop in drops if drop.into_full)
    full, drained = evidence.chutes.full, evidence.chutes.drained
    return {
        name_of(eject): ChuteUse(
            deliveries[eject],
            into_full[eject],
            times_full=sum(start <= since < end for since, _ in full.get(eject, ())),
            full_s=covered_s(full.get(eject, ()), start, end),
            drained_s=covered_s(drained.get(eject, ()), start, end),
        )
        for eject in (evidence.floor.eject_ids if evidence.floor else sorted({*deliveries, *full, *drained}))
    }

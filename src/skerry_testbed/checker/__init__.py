"""The checker: did a run keep the promises of docs/promises.md, and what were its figures?

It sees the recorded history and nothing else. `evidence` sorts that into parcels, outages, islands and views.
Each module of `promises` then looks for a counter-example, and `metrics` works out the figures.
"""

from skerry_testbed.checker.evidence.contacts import contacts_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.findings import Finding, Judgement, Violation
from skerry_testbed.checker.promises import (
    agreement,
    cutoffs_first,
    lease,
    no_contact,
    no_gridlock,
    one_pickup,
    open_refusal,
    right_chute,
    saved,
)
from skerry_testbed.history import History

__all__ = ["Evidence", "Finding", "Judgement", "Violation", "judge"]


def judge(run: History | Evidence) -> Judgement:
    evidence = run if isinstance(run, Evidence) else Evidence(run)
    traffic, contacts = traffic_of(evidence), contacts_of(evidence)
    cutoffs = cutoffs_first.check(evidence)
    return Judgement(
        [
            saved.check(evidence),
            one_pickup.check(evidence),
            agreement.check_steady(evidence),
            agreement.check_merged(evidence),
            lease.check(evidence),
            open_refusal.check(evidence),
            *([no_gridlock.check(evidence, traffic)] if traffic else []),
            right_chute.check(evidence),
            *([] if contacts is None else [no_contact.check(evidence, contacts)]),
            *([cutoffs] if cutoffs else []),
        ]
    )

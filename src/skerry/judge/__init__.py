"""The checker: did a run keep the six promises of docs/promises.md, and what were its figures?

It sees the recorded history and nothing else. `evidence` sorts that into parcels, outages, islands and
tracks; one module for each promise then looks for a counter-example, and says how much it looked at.
"""

from skerry.history import History
from skerry.judge import agreement, lease, pickup, refusal, saved
from skerry.judge.evidence import Evidence
from skerry.judge.findings import Finding, Judgement, Violation

__all__ = ["Evidence", "Finding", "Judgement", "Violation", "judge"]


def judge(run: History | Evidence) -> Judgement:
    evidence = run if isinstance(run, Evidence) else Evidence(run)
    return Judgement(
        [
            saved.check(evidence),
            pickup.check(evidence),
            agreement.check_steady(evidence),
            agreement.check_merged(evidence),
            lease.check(evidence),
            refusal.check(evidence),
        ]
    )

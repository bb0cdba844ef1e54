"""Promise 9: vehicles that have only a scanner never touch each other. No fault excuses a contact."""

from skerry.model.node_names import name_of
from skerry_testbed.checker.evidence.contacts import Contact
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.promises.no_gridlock import UNRECORDED_S
from skerry_testbed.history.events import Poses


def check(evidence: Evidence, contacts: list[Contact]) -> Finding:
    assert evidence.setup
    blocks, robots = evidence.history.of(Poses), evidence.setup.robots
    recorded_s = sum(block.for_s for block in blocks)
    finding = Finding(9, "No contact", {"vehicle-seconds": round(robots * recorded_s)})
    if recorded_s < evidence.end - UNRECORDED_S:
        finding.not_judged = f"{evidence.end - recorded_s:.0f} s, for which no poses were recorded"
    for t, one, other, x_m, y_m in contacts:
        names = (name_of(body) if body < robots else "an obstacle" for body in (one, other))
        where = f"x={x_m:.2f} m, y={evidence.setup.y_as_written(y_m):.2f} m"
        finding.add("contact", t, None, f"{' and '.join(names)} touched at {where}")
    return finding

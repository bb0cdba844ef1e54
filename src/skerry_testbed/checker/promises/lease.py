"""Promise 5: from `lease_s` + 2 s after a robot crashed, no node that has run for 2 s names it.

The promise holds until the robot starts again. A task whose station names nobody, or another robot, is open.
"""

import numpy as np

from skerry.model.node_names import Kind, kind_of, name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS, Outage
from skerry_testbed.checker.evidence.view_tracks import Track
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import gaps

MAX_LEASE_S = 10.0
GRACE_S = 2.0


def check(evidence: Evidence) -> Finding:
    limit_s = evidence.start.lease_s + GRACE_S + evidence.clock_error_s
    crashes: dict[int, list[Outage]] = {}
    for outage in evidence.outages:
        outlasts = min(outage.reborn, evidence.end) > outage.start + limit_s
        if outage.kind == "crash" and kind_of(outage.node) is Kind.ROBOT and outlasts:
            crashes.setdefault(outage.node, []).append(outage)
    judged = {"crashes that outlasted the lease": sum(map(len, crashes.values())), "claims they left": 0}
    finding = Finding(5, "Lease", judged, evidence.lost_views)
    if evidence.start.lease_s > MAX_LEASE_S:
        finding.add("too long", 0.0, None, f"lease_s is {evidence.start.lease_s:g}, over {MAX_LEASE_S:g}")
    for task, track in evidence.tracks.items() if crashes else ():
        first, last = track.span(evidence.end)
        for robot in np.flatnonzero(np.bincount(track.claimant[track.claimant < Kind.INDUCT])).tolist():
            for crash in crashes.get(robot, ()):
                if crash.start < last and crash.reborn > first:
                    _check_claim(evidence, finding, task, track, crash, crash.start + limit_s)
    return finding


def _check_claim(
    evidence: Evidence, finding: Finding, task: str, track: Track, crash: Outage, expiry: float
) -> None:
    dead_until = min(crash.reborn, evidence.end) - evidence.clock_error_s
    untils = track.untils()
    left = (track.claimant == crash.node) & (untils > crash.start) & (track.t < dead_until)
    finding.judged["claims they left"] += bool(left.any())
    for row in np.flatnonzero(left & (untils > expiry)).tolist():
        node = int(evidence.node_indices.nodes[track.node_index[row]])
        start, end = max(expiry, track.t[row]), min(dead_until, untils[row])
        excuses = evidence.unwitnessed(node) + [
            (outage.start, outage.end + GRACE_S + evidence.clock_error_s)
            for outage in evidence.outages.during(node, start - 2 * GRACE_S, end)
            if outage.kind in STOPS
        ]
        for since, _ in gaps(excuses, start, end)[:1]:
            crashed = f"{name_of(crash.node)} crashed at {crash.start:.3f} s"
            story = f"{crashed}, and {name_of(node)} named it until {end:.3f} s"
            finding.add("stale", since, task, story)
            return

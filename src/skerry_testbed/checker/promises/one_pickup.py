"""Promise 2: one handover, against a one-time token, and only to the robot that the station's view names.
No pick may get another parcel than the one for which it was ordered.

That a repeated request gets the same token shows here only as the absence of a second handover.
"""

from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.view_tracks import claimant_name
from skerry_testbed.checker.findings import Finding
from skerry_testbed.history.events import Handover, Mispick

_ORDER_S = 1.0  # for an order to reach a vehicle


def check(evidence: Evidence) -> Finding:
    finding = Finding(2, "One pickup", {"handovers": 0, "held against the station's view": 0})
    spent: dict[str, Handover] = {}
    for handover in evidence.history.of(Handover):
        finding.judged["handovers"] += 1
        t, task, robot = handover.t, handover.task, name_of(handover.robot)
        parcel = evidence.parcels[task]
        if (first := parcel.handovers[0]) is not handover:
            story = f"handed to {name_of(first.robot)} at {first.t:.3f} s, and to {robot}"
            finding.add("twice", t, task, story)
        elif _by_an_old_copy(evidence, parcel, handover):
            continue
        elif not handover.token:
            finding.add("token", t, task, f"handed to {robot} without a token")
        elif (other := spent.setdefault(handover.token, handover)) is not handover:
            finding.add("token", t, task, f"handed to {robot} against the token of {other.task}")
        agreed = [one.t for one in parcel.agreed if one.robot == handover.robot and one.t <= t]
        chosen_s = max(agreed, default=t)
        unwitnessed = () if parcel.induct is None else evidence.unwitnessed(parcel.induct)
        if any(since <= chosen_s <= until for since, until in unwitnessed):
            finding.not_judged = evidence.lost_views
            continue
        finding.judged["held against the station's view"] += 1
        named = _named(evidence, parcel, chosen_s)
        if handover.robot not in named:
            story = f"handed to {robot}; the station named {claimant_name(named[-1])}"
            finding.add("unnamed", t, task, story)
    for pick in evidence.history.of(Mispick):
        if pick.got_another:
            story = f"{name_of(pick.robot)} was sent to pick it, and got another parcel"
            finding.add("mistaken", pick.t, pick.task, story)
    for parcel in evidence.parcels.values():
        carriers = [handover.robot for handover in parcel.handovers]
        for drop in parcel.drops:
            if drop.robot in carriers:
                carriers.remove(drop.robot)
            else:
                story = f"dropped by {name_of(drop.robot)}, which had not been handed it"
                finding.add("no handover", drop.t, parcel.task, story)
    return finding


def _by_an_old_copy(evidence: Evidence, parcel: Parcel, handover: Handover) -> bool:
    """A replaced machine that runs on can order a lift, but neither its token nor its view is recorded."""
    if handover.token or parcel.induct is None:
        return False
    began = handover.t - handover.lift_s
    return evidence.old_copy_ran(parcel.induct, began - _ORDER_S, began)


def _named(evidence: Evidence, parcel: Parcel, t: float) -> list[NodeId]:
    """Everyone whom the station named at that instant: on virtual time, a whole step takes none."""
    if parcel.induct is not None:
        # A station may be killed between asking its belt and the belt's answer.
        crashes = [o.start for o in evidence.outages.during(parcel.induct, t, t) if o.kind == "crash"]
        t = min([t, *crashes])
    named = [NOBODY]
    for changed, claimant in evidence.station_views(parcel):
        if changed < t - evidence.clock_error_s:
            named = [claimant]
        elif changed <= t + evidence.clock_error_s:
            named.append(claimant)
    return named

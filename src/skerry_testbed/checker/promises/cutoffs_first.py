"""Promise 10: a parcel that is about to miss its cutoff, and can still make it, leaves its belt before any of
the same priority that has time to spare or is too late.

Each loading is compared with every urgent parcel that stayed behind, and that its robot could have taken.
"""

import math
from collections.abc import Iterator

from skerry.model.node_names import NodeId, name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.slack import URGENT_S, Slack
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import Span, common
from skerry_testbed.checker.promises.chute_delays import ChuteDelays
from skerry_testbed.history.events import Agreed, Fault, FaultEnd

_CHOSEN_S = 6.0  # a station keeps its choice for so long, at most, before a vehicle agrees to it
_OVERTAKEN_MAX = 64
_JUDGED = "loadings while a parcel was urgent"


def check(evidence: Evidence) -> Finding | None:
    """None if no parcel was ever urgent on a belt that can present any."""
    finding = Finding(10, "Cutoffs first", {_JUDGED: 0})
    slack, delays = Slack(evidence), ChuteDelays(evidence)
    for induct, belt in () if evidence.start.belt == "fifo" else evidence.belt_order.belts.items():
        pressed = [one for one in belt if slack.at_most_s(one, _waits(one, evidence)[1]) < URGENT_S]
        jumps = list(_clock_jumps(evidence, induct)) if pressed else []
        for parcel in belt if pressed else ():
            for order in (one for one in parcel.agreed[:1] if one.at == induct):
                span = order.t - _CHOSEN_S, order.t
                urgent = [
                    one
                    for one in pressed
                    if one is not parcel and _could_have_gone(one, parcel, order, evidence)
                    if slack.at_most_s(one, span[0]) < URGENT_S and slack.in_a_dash_s(one, order.t) >= 0
                    if not common([span], [*jumps, *delays.may_be_held_back(one, induct)])
                ]
                finding.judged[_JUDGED] += bool(urgent)
                can_wait = (
                    slack.at_least_s(parcel, order.t) >= URGENT_S or slack.at_most_s(parcel, span[0]) < 0
                )
                if urgent and can_wait and _overtakers(parcel, belt, order.t) < _OVERTAKEN_MAX:
                    left_s = slack.at_most_s(urgent[0], order.t)
                    story = f"it had {left_s:.0f} s of slack, and {name_of(order.robot)} got {parcel.task}"
                    finding.add("passed over", order.t, urgent[0].task, story)
    return finding if finding.judged[_JUDGED] else None


def _waits(parcel: Parcel, evidence: Evidence) -> Span:
    """When it certainly lay on its belt as an open task, with the chutes and requirements that it kept."""
    ends = (parcel.cancel, *parcel.agreed[:1], *parcel.outcomes[:1])
    end = min([evidence.end, parcel.left_belt_at, *(event.t for event in ends if event)])
    if not (parcel.admit and parcel.ack):
        return math.inf, end
    return max(parcel.admit.t, parcel.ack.t, parcel.unchanged_from), end


def _could_have_gone(urgent: Parcel, parcel: Parcel, order: Agreed, evidence: Evidence) -> bool:
    """In place of the other parcel. A client's change is recorded only a moment after it has taken effect."""
    since, until = _waits(urgent, evidence)
    before, after = order.t - _CHOSEN_S, order.t + _CHOSEN_S
    if since > before or until <= order.t or (urgent.cancel and urgent.cancel.t < after):
        return False
    return (
        not any(before <= one.t <= after for one in parcel.redirects)
        and min(urgent.priorities_within(before, order.t)) >= max(parcel.priorities_within(before, order.t))
        and urgent.is_met_by(evidence.start.capabilities.get(order.robot, ()))
    )


def _overtakers(parcel: Parcel, belt: list[Parcel], t: float) -> int:
    later = belt[next(place for place, one in enumerate(belt) if one is parcel) + 1 :]
    return sum(one.left_belt_at < t for one in later)


def _clock_jumps(evidence: Evidence, induct: NodeId) -> Iterator[Span]:
    ends = {end.number: end.t for end in evidence.history.of(FaultEnd)}
    for fault in evidence.history.of(Fault):
        if fault.kind == "clock_jump" and induct in fault.nodes:
            yield fault.t, ends.get(fault.number, math.inf)

"""Promise 8: a parcel goes down one of its chutes, once, on a robot that meets its requirements.

No unloading begins at a chute that is full or drained, and a first-in, first-out belt keeps its order.
`chute_delays` has the rules on whom such a chute may delay.
"""

from collections.abc import Iterator

from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import covered_s, gaps
from skerry_testbed.checker.promises import saved
from skerry_testbed.checker.promises.chute_delays import ChuteDelays
from skerry_testbed.checker.promises.saved import Breach
from skerry_testbed.history.events import Drop

_STEP_S = 0.25
"""In real time, from a station's reading of its sensor until the world has its order."""
_LIFT_BEGINS_S = 5.0
"""After its order, unless a fault comes between."""


def check(evidence: Evidence) -> Finding:
    parcels, chutes = evidence.parcels.values(), evidence.chutes
    judged = {
        "deliveries": sum(drop.at is not None for parcel in parcels for drop in parcel.drops),
        "times a chute was full or drained": sum(map(len, (*chutes.full.values(), *chutes.drained.values()))),
        "loadings with requirements": sum(bool(one.handover and any(one.requirements)) for one in parcels),
    }
    finding, delays = Finding(8, "Right chute", judged), ChuteDelays(evidence)
    for parcel in parcels:
        for rule in (_chute, _position, _unloadings, _requirements, _order, _reason):
            for clause, t, story in rule(evidence, parcel):
                finding.add(clause, t, parcel.task, story)
        for clause, t, story in delays.of(parcel):
            finding.add(clause, t, parcel.task, story)
    return finding


def _chute(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    drops = [drop for drop in parcel.drops if drop.at is not None]
    for drop in drops:
        if not parcel.is_delivered_by(drop):
            wanted = " or ".join(map(name_of, parcel.destinations))
            yield "wrong chute", drop.t, f"dropped at {drop.place}, not at {wanted}"
    for drop in drops[1:]:
        yield "twice", drop.t, f"dropped at {drops[0].place} at {drops[0].t:.3f} s, and at {drop.place}"
    for read in parcel.outcomes if drops else ():
        if read.state == State.DELIVERED and read.eject is not None and read.eject != drops[0].at:
            yield (
                "misnamed",
                read.t,
                f"went down {drops[0].place}, but its outcome names {name_of(read.eject)}",
            )
            return


def _position(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    """A drop from the wrong position may go down one of its parcel's own chutes, but it has no permit."""

    def was_ordered(whose: Parcel, drop: Drop) -> bool:
        return any((one.robot, one.at) == (drop.robot, drop.at) and one.t <= drop.t for one in whose.agreed)

    for drop in (one for one in parcel.drops if one.at is not None and not was_ordered(parcel, one)):
        for other, (_, until) in evidence.loads.companions(parcel):
            if until >= drop.t and was_ordered(other, drop):
                story = f"dropped at {drop.place} from position {drop.position}, in place of {other.task}"
                yield "wrong position", drop.t, story


def _unloadings(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    """An unloading begins when its station orders it. The vehicle makes it even if a fault comes between."""
    orders = [(one.at, one.t) for one in parcel.agreed if one.at != parcel.induct]
    lifts = [(drop.at, t) for drop in parcel.drops if drop.at for t in _late_start(evidence, parcel, drop)]
    slack_s = evidence.clock_error_s + _STEP_S * evidence.is_real
    for eject, t in (*orders, *lifts):
        for clause, spans in (("full", evidence.chutes.full), ("drained", evidence.chutes.drained)):
            for since, until in spans.get(eject, ()):
                if since < t < until - evidence.clock_error_s and _ran_s(evidence, eject, since, t) > slack_s:
                    yield clause, t, f"an unloading began at {name_of(eject)}, {clause} since {since:.3f} s"


def _late_start(evidence: Evidence, parcel: Parcel, drop: Drop) -> Iterator[float]:
    """When the lift began, if no order accounts for it."""
    began = drop.t - evidence.start.handling_s
    orders = [
        one for one in parcel.agreed if (one.robot, one.at) == (drop.robot, drop.at) and one.t <= drop.t
    ]
    if not orders:
        yield began
    elif began - orders[-1].t > _LIFT_BEGINS_S:
        away = evidence.outages.away
        faults = [*away(drop.robot, [orders[-1].at]), *away(orders[-1].at), *evidence.freezes]
        if not covered_s(faults, orders[-1].t, began):
            yield began


def _ran_s(evidence: Evidence, eject: NodeId, since: float, until: float) -> float:
    stops = (outage.span for outage in evidence.outages.of(eject) if outage.kind in STOPS)
    return covered_s(gaps(stops), since, until)


def _requirements(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    for handover in parcel.handovers:
        if not parcel.is_met_by(evidence.start.capabilities.get(handover.robot, ())):
            needs = " and ".join(parcel.requirements[0])
            yield "requirements", handover.t, f"requires {needs}, but went onto {name_of(handover.robot)}"


def _order(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    if evidence.start.belt != "fifo" or (left := parcel.left_belt_at) > evidence.end:
        return
    for other in evidence.belt_order.ahead.get(parcel.task, ()):
        if other.left_belt_at > left + evidence.clock_error_s and not _is_being_lifted(evidence, other, left):
            yield "order", left, f"left a first-in, first-out belt from behind {other.task}"
            return


def _is_being_lifted(evidence: Evidence, parcel: Parcel, t: float) -> bool:
    """The history has only lifts that ended: none that failed, or that the run's end cut short."""
    is_cut_short = t > evidence.end - evidence.start.handling_s - _STEP_S
    return any(
        is_cut_short or any(one.kind == "lift_fails" for one in evidence.outages.of(agreed.robot))
        for agreed in parcel.agreed
        if agreed.t <= t
    )


def _reason(evidence: Evidence, parcel: Parcel) -> Iterator[Breach]:
    """Promise 1 judges every reason. Those that are wrong about a chute break this promise too."""
    read = next((read for read in parcel.outcomes if read.state == State.UNDELIVERABLE), None)
    if not (read and parcel.submit):
        return
    closed = [span for eject in parcel.destinations for span in evidence.chutes.closed(eject)]
    has_waited = parcel.handover and covered_s(closed, parcel.handover.t, read.t)
    if read.reason == saved.CHUTE_FULL or has_waited:
        for clause, story in saved.unjustified(evidence, parcel, parcel.submit, read):
            if clause in (saved.CHUTE_FULL, "hasty"):
                yield "given up", read.t, f"read as {read.words}, but {story}"

"""Promise 6: a full station, and only a full one, answers 429, and no request is dropped silently.

A station's queue can't be seen from outside, but it can be bracketed. A task *may* hold a place from its
first submission until its parcel has left the belt. It *must* hold one from its acknowledgement until its
parcel leaves, or a client asks for it to. A 429 needs a full queue by the first count; the second must fit.
"""

import math
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import State, StatusCode
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.quorums import Quorums
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import Span, gaps
from skerry_testbed.history.events import Handover, Refuse, Submit

PATIENCE_S = 30.0
"""How long the client repeats a request."""

_LAST_TRY_S = 10.0  # in this long a client has asked again, and been answered
_BOOKING_S = 0.25  # between a parcel's leaving the belt and the ledger's saying so, in either order
_ASKING_S = 3.0  # for a station that has started to hear again from the vehicle of a loading


def check(evidence: Evidence) -> Finding:
    finding = Finding(6, "Open refusal", {"requests": 0, "refusals": 0})
    belts: defaultdict[NodeId, list[Parcel]] = defaultdict(list)
    for parcel in evidence.parcels.values():
        if parcel.induct is not None:
            belts[parcel.induct].append(parcel)
    for induct, parcels in belts.items():
        _check_room(evidence, finding, induct, parcels)
        stays = np.array([_may_hold(evidence, parcel) for parcel in parcels])
        for own, parcel in enumerate(parcels):
            if not (submit := parcel.submit):
                continue
            if not parcel.ack and not parcel.refuse:
                if evidence.drained or evidence.end > submit.t + PATIENCE_S + _LAST_TRY_S:
                    finding.add("silent", submit.t, parcel.task, f"{name_of(induct)} never answered")
                continue
            finding.judged["requests"] += 1
            if refuse := parcel.refuse:
                finding.judged["refusals"] += 1
                others = np.delete(stays, own, axis=0)
                others = others[(others[:, 0] <= refuse.t) & (others[:, 1] > submit.t)]
                most, _ = _most_at_once([(max(a, submit.t), b) for a, b in others.tolist()])
                _check_refusal(evidence, finding, parcel, submit, refuse, most)
    return finding


def _check_refusal(
    evidence: Evidence, finding: Finding, parcel: Parcel, submit: Submit, refuse: Refuse, held: int
) -> None:
    station, queue = name_of(submit.induct), evidence.start.queue

    def add(clause: str, story: str) -> None:
        finding.add(clause, refuse.t, parcel.task, story)

    if refuse.status == StatusCode.FULL:
        if held < queue:
            add("not full", f"{station} answered 429 with at most {held} of {queue} places taken")
        if not refuse.retry_after:
            add("no Retry-After", f"{station} answered 429 without Retry-After")
        if handover := parcel.handover:
            robot = name_of(handover.robot)
            add("picked up", f"refused with 429, yet handed to {robot} at {handover.t:.3f} s")
    elif refuse.status == 0:
        outages = evidence.outages.during(submit.induct, submit.t, refuse.t)
        if all(outage.kind in ("drain", "failing_disk") for outage in outages):
            add("silent", f"{station} was running and on the wire, and never answered")
    elif refuse.status == StatusCode.INVALID and submit.requires and not evidence.robots_for(parcel):
        return
    elif refuse.status != StatusCode.UNAVAILABLE:
        add("other answer", f"{station} answered {refuse.status}, not 201, 429 or 503")
    else:
        # The client asks again and again, so trouble excuses a 503 only if it left no time to save in.
        able = gaps(Quorums(evidence, submit.induct).unable_to_save(), submit.t, refuse.t)
        # Only its own machine's record says whom a station could not reach.
        unwitnessed = evidence.unwitnessed(submit.induct)
        witnessed = [span for a, b in able for span in gaps(unwitnessed, a, b)]
        if chance := _first_chance(evidence, witnessed):
            span = f"from {chance[0]:.3f} s to {chance[1]:.3f} s"
            add("needless 503", f"{station} kept answering 503, though it could have saved {span}")
        elif _first_chance(evidence, able):
            finding.judged["refusals"] -= 1
            finding.not_judged = "whether a 503 was needed, at stations whose machine's record is missing"


def _first_chance(evidence: Evidence, spans: Iterable[Span]) -> Span | None:
    return next(((a, b) for a, b in spans if b - a >= _LAST_TRY_S + evidence.clock_error_s), None)


def _check_room(evidence: Evidence, finding: Finding, induct: NodeId, parcels: list[Parcel]) -> None:
    most, t = _most_at_once([_must_hold(evidence, parcel) for parcel in parcels])
    if most > evidence.start.queue:
        story = f"{name_of(induct)} held {most} saved tasks in a queue of {evidence.start.queue}"
        finding.add("over queue", t, None, story)


def _may_hold(evidence: Evidence, parcel: Parcel) -> Span:
    submit = parcel.submit
    if submit and not submit.outside:
        came = submit.t
    else:
        came = parcel.admit.t - PATIENCE_S if parcel.admit else math.inf
    ends = [event.t for event in (parcel.divert, *parcel.outcomes) if event]
    if parcel.handover and not parcel.agreed:
        ends.append(_end_of_its_lift(evidence, parcel.handover))
    elif parcel.handover and parcel.settled and parcel.settled.t >= parcel.handover.t:
        ends.append(_known_to_have_left(evidence, parcel, parcel.settled.t))
    if parcel.refuse and parcel.induct is not None and not (parcel.ack or parcel.admit):
        troubled = evidence.outages.during(parcel.induct, came, parcel.refuse.t)
        if parcel.turned_away:
            # It never had a place, unless an earlier attempt got one that a crash then took away.
            return came, parcel.refuse.t if troubled else came
        ends.append(parcel.refuse.t + PATIENCE_S)
    return came - evidence.clock_error_s, min(ends, default=math.inf) + _BOOKING_S + evidence.clock_error_s


def _end_of_its_lift(evidence: Evidence, handover: Handover) -> float:
    """A pick that was ordered for another parcel ends when that loading is settled."""
    for other in evidence.parcels.values():
        if other.settled and any(
            (one.robot, one.t) == (handover.robot, handover.t) for one in other.mispicks
        ):
            return max(handover.t, other.settled.t)
    return handover.t


def _known_to_have_left(evidence: Evidence, parcel: Parcel, settled: float) -> float:
    """A station keeps a place until its loading is settled. One that crashes just then has to ask again."""
    if parcel.induct is None or parcel.handover is None:
        return settled
    stops = evidence.outages.during(parcel.induct, settled, settled + _BOOKING_S)
    if not any(outage.kind == "crash" for outage in stops):
        return settled
    outages = (*evidence.outages.of(parcel.induct), *evidence.outages.of(parcel.handover.robot))
    quiet = gaps((outage.span for outage in outages if outage.kind != "drain"), settled, math.inf)
    return next((since + _ASKING_S for since, until in quiet if until - since >= _ASKING_S), math.inf)


def _must_hold(evidence: Evidence, parcel: Parcel) -> Span:
    # Nothing shows when a station gave up on a parcel that was still on its belt.
    given_up = not parcel.handover and any(read.state == State.UNDELIVERABLE for read in parcel.outcomes)
    if not parcel.ack or given_up:
        return 0.0, 0.0
    ends = [event.t for event in (parcel.handover, parcel.divert) if event]
    if parcel.handover and parcel.settled:  # a loading that was given up may yet end in a pickup
        ends.append(parcel.settled.t)
    if parcel.submit and parcel.submit.outside and not parcel.handover and parcel.divert:
        return 0.0, 0.0  # nothing shows when its client cancelled it
    if parcel.cancel and not parcel.handover:
        ends.append(parcel.cancel.t)
    return parcel.ack.t, min([*ends, evidence.end]) - _BOOKING_S - evidence.clock_error_s


def _most_at_once(stays: list[Span]) -> tuple[int, float]:
    """The most stays that overlap, and when they first do."""
    most, when, held = 0, 0.0, 0
    for t, step in sorted(edge for a, b in stays if a < b for edge in ((a, 1), (b, -1))):
        held += step
        if held > most:
            most, when = held, t
    return most, when

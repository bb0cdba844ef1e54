"""Promise 1: a saved task gets an outcome that a client can read, and the outcome is true and final.

What the client read is held against what the world saw. The history shows when an outcome was read, not when
it was decided, so an excuse (a station that was gone) counts if it held at any time between the two ends.
"""

from collections.abc import Iterator

from skerry.history.events import Outcome, Positions, Retire, Submit
from skerry.hub.names import NodeId, name_of, number_of
from skerry.hub.orders import OUTCOMES, State
from skerry.judge.evidence import Evidence
from skerry.judge.findings import Finding
from skerry.judge.outages import STOPS
from skerry.judge.parcels import Parcel

GONE_S = 20.0
"""A station that is back within this time was only restarting: it was not gone, nor out of service."""

RETAINED_S = 1800.0
"""A finished task must stay readable for this long after its submission. Then it may be pruned."""

UNCONFIRMED = "unconfirmed"

_TAKING_S = 2.0

Breach = tuple[str, float, str]  # the clause, the time and the story


def check(evidence: Evidence) -> Finding:
    finding = Finding(1, "Saved", {"saved tasks": 0, "outcomes read": 0})
    on_their_way = 0
    for parcel in evidence.parcels.values():
        if not parcel.submit:
            continue
        for clause, t, story in _breaches(evidence, parcel, parcel.submit):
            finding.add(clause, t, parcel.task, story)
        outcomes = parcel.outcomes
        finding.judged["outcomes read"] += len(outcomes)
        if parcel.ack and not outcomes and not evidence.drained:
            on_their_way += 1
        elif parcel.ack:
            finding.judged["saved tasks"] += 1
            if not outcomes:
                finding.add("no outcome", evidence.end, parcel.task, f"saved, but {_whereabouts(parcel)}")
    if on_their_way:
        finding.not_judged = f"{on_their_way:,} tasks still on their way when the run was cut short"
    return finding


def _breaches(evidence: Evidence, parcel: Parcel, submit: Submit) -> Iterator[Breach]:
    for drop in parcel.drops:
        if drop.at is not None and drop.at != submit.eject:
            yield "wrong eject", drop.t, f"dropped at {name_of(drop.at)}, not at {name_of(submit.eject)}"
    known: Outcome | None = None
    for read in parcel.reads:
        if read.state == "missing":
            if (known and read.t < submit.t + RETAINED_S) or (
                not known and parcel.ack and parcel.ack.t <= read.t
            ):
                yield "lost", read.t, "saved, but its station does not know it"
                return
        elif not known or (read.state, read.reason) != (known.state, known.reason):
            if known and not (known.reason == UNCONFIRMED and read.state in OUTCOMES and parcel.drops):
                yield "not final", read.t, f"{_said(known)} at {known.t:.3f} s, and then {_said(read)}"
                return
            if read.state in OUTCOMES:
                known = read
                for clause, story in _untruths(evidence, parcel, submit, read):
                    yield clause, read.t, f"{_said(read)}, but {story}"


def _untruths(evidence: Evidence, parcel: Parcel, submit: Submit, read: Outcome) -> Iterator[tuple[str, str]]:
    delivery = parcel.delivery
    by = read.t + evidence.doubt_s
    if read.state == State.DELIVERED:
        if not delivery or delivery.t > by:
            yield "untrue", _whereabouts(parcel)
    elif read.state == State.CANCELLED:
        if not parcel.cancel or parcel.cancel.t > by:
            yield "unasked cancel", "no client had asked for that"
        elif parcel.handovers:
            yield "untrue", _whereabouts(parcel)
    else:
        eject = name_of(submit.eject)
        if not read.reason:
            yield "no reason", "no reason is given"
        if read.reason != UNCONFIRMED and delivery:
            yield "untrue", _whereabouts(parcel)
        if read.reason == UNCONFIRMED and not _evidence_lost(evidence, parcel, submit, by):
            yield UNCONFIRMED, f"{eject} was neither gone nor had lost its disk"
        on_belt = not parcel.handover or parcel.handover.t > by
        if on_belt and not _stranded(evidence, submit, min(by, parcel.divert.t if parcel.divert else by)):
            yield "fetchable", f"it was on the belt, a robot could fetch it and {eject} was in service"


def _gone(evidence: Evidence, node: NodeId, start: float, end: float) -> bool:
    """Outages with no more than a moment between them count as one."""
    since = until = -float("inf")
    for outage in evidence.outages.during(node, start - GONE_S, end + GONE_S):
        if outage.start > until + 1.0:
            since = outage.start
        until = max(until, outage.end)
        if until - since >= GONE_S and since <= end and until >= start:
            return True
    return False


def _evidence_lost(evidence: Evidence, parcel: Parcel, submit: Submit, by: float) -> bool:
    return _gone(evidence, submit.eject, submit.t, by) or any(
        outage.disk != "kept"
        or (outage.kind == "crash" and _unloading(evidence, parcel, submit, outage.start))
        for outage in evidence.outages.during(submit.eject, submit.t, by)
    )


def _unloading(evidence: Evidence, parcel: Parcel, submit: Submit, t: float) -> bool:
    """Whether the eject station may just then have been taking this parcel.

    It can't take a parcel and write that down in one step. If it dies between the two, no disk says which.
    """
    if parcel.drops and parcel.drops[0].t <= t:
        return parcel.drops[0].t > t - _TAKING_S and parcel.delivery is not None
    if not (handover := parcel.handover) or handover.t > t or not evidence.setup:
        return False
    stops = [outage for outage in evidence.outages.during(handover.robot, t, t) if outage.kind in STOPS]
    if any(stop.start < t - _TAKING_S for stop in stops):
        return False
    ejects = [cell for cell, letter in enumerate("".join(evidence.setup.rows)) if letter == "S"]
    near = (seen.arrays() for seen in evidence.history.of(Positions) if abs(seen.t - t) <= _TAKING_S)
    return any(
        ejects[number_of(submit.eject)] in cells[robots == handover.robot] for robots, cells, _ in near
    )


def _stranded(evidence: Evidence, submit: Submit, by: float) -> bool:
    retired = {event.node for event in evidence.history.of(Retire) if event.t <= by}
    if retired & {submit.induct, submit.eject} or _gone(evidence, submit.eject, submit.t, by):
        return True
    robots = evidence.roster.nodes[: evidence.roster.robots].tolist()
    return bool(robots) and all(
        any(outage.kind in (*STOPS, "drain") for outage in evidence.outages.during(robot, by, by))
        for robot in robots
    )


def _said(read: Outcome) -> str:
    return f"read as {read.state}" + (f" ({read.reason})" if read.reason else "")


def _whereabouts(parcel: Parcel) -> str:
    if parcel.drops:
        drop = parcel.drops[0]
        place = "a reject lane" if drop.at is None else name_of(drop.at)
        return f"{name_of(drop.robot)} dropped it at {place} at {drop.t:.3f} s"
    if handover := parcel.handover:
        return f"{name_of(handover.robot)} picked it up at {handover.t:.3f} s and never dropped it"
    return "it was never picked up"

"""Promise 1: a saved task gets an outcome that a client can read, and the outcome is true and final.

What the client read is compared with what the world saw. The `undeliverable` module has the causes that
justify giving a parcel up.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from skerry.model.node_names import name_of
from skerry.model.tasks import OUTCOMES, State
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.promises.undeliverable import UndeliverableCauses
from skerry_testbed.checker.promises.unseen import pick_may_have_missed, was_unseen
from skerry_testbed.history.events import OutcomeRead, Submit

RETAINED_S = 1800.0
"""A finished task must stay readable for this long after its submission. Then it may be pruned.
Only a scenario that sets the stations' retention to less makes it less."""

UNCONFIRMED = "unconfirmed"
NO_ROBOT = "no_robot"
CHUTE_FULL = "chute_full"

Breach = tuple[str, float, str]  # the clause, the time and the story


def check(evidence: Evidence) -> Finding:
    finding = Finding(1, "Saved", {"saved tasks": 0, "outcomes read": 0})
    on_their_way = unfetchable = 0
    for parcel in evidence.parcels.values():
        if not parcel.submit:
            continue
        for clause, t, story in _breaches(evidence, parcel, parcel.submit):
            finding.add(clause, t, parcel.task, story)
        outcomes = parcel.outcomes
        finding.judged["outcomes read"] += len(outcomes)
        if parcel.ack and not outcomes and not evidence.drained:
            on_their_way += 1
        elif parcel.ack and not outcomes and not parcel.handovers and _fleet_is_flat(evidence, parcel):
            unfetchable += 1
        elif parcel.ack:
            finding.judged["saved tasks"] += 1
            if not outcomes:
                finding.add("no outcome", evidence.end, parcel.task, f"saved, but {_whereabouts(parcel)}")
    if on_their_way:
        finding.not_judged = f"{on_their_way:,} tasks still on their way when the run was cut short"
    elif unfetchable:
        finding.not_judged = f"{unfetchable:,} parcels that wait on a belt, since no robot can drive any more"
    return finding


def _fleet_is_flat(evidence: Evidence, parcel: Parcel) -> bool:
    """Whether the run ended with some of its robots flat, and all others down. It can then only wait."""
    robots, end = evidence.robots_for(parcel) if evidence.setup else (), evidence.end
    stops = [{outage.kind for outage in evidence.outages.during(robot, end, end)} for robot in robots]
    return any("flat" in kinds for kinds in stops) and all(kinds & {"flat", *STOPS} for kinds in stops)


def _breaches(evidence: Evidence, parcel: Parcel, submit: Submit) -> Iterator[Breach]:
    known: OutcomeRead | None = None
    retained_s = min(RETAINED_S, evidence.start.retention_s)
    for read in parcel.reads:
        if read.state == "missing":
            must_know = read.t < submit.t + retained_s if known else parcel.ack and parcel.ack.t <= read.t
            if must_know:
                yield "lost", read.t, "saved, but its station does not know it"
                return
        elif not known or (read.state, read.reason) != (known.state, known.reason):
            if known and not (known.reason == UNCONFIRMED and read.state in OUTCOMES and parcel.drops):
                story = f"read as {known.words} at {known.t:.3f} s, and then as {read.words}"
                yield "not final", read.t, story
                return
            if read.state in OUTCOMES:
                known = read
                for clause, story in _untruths(evidence, parcel, submit, read):
                    yield clause, read.t, f"read as {read.words}, but {story}"


def _untruths(
    evidence: Evidence, parcel: Parcel, submit: Submit, read: OutcomeRead
) -> Iterator[tuple[str, str]]:
    delivery = parcel.delivery
    by = read.t + evidence.clock_error_s
    if read.state == State.DELIVERED:
        if not delivery or delivery.t > by or read.eject not in (None, delivery.at):
            yield "untrue", _whereabouts(parcel)
    elif read.state == State.CANCELLED:
        if not submit.outside and (not parcel.cancel or parcel.cancel.t > by):
            yield "unasked cancel", "no client had asked for that"
        elif parcel.handovers:
            yield "untrue", _whereabouts(parcel)
    else:
        yield from unjustified(evidence, parcel, submit, read)


def unjustified(
    evidence: Evidence, parcel: Parcel, submit: Submit, read: OutcomeRead
) -> Iterator[tuple[str, str]]:
    """What is wrong with a reading of `undeliverable`."""
    if read.eject not in (None, *parcel.destinations) and not submit.outside:
        yield "untrue", f"for {name_of(read.eject or 0)}, which no client had asked for"
    # What excuses it is the state of the eject station that it was going to in the end.
    label = parcel.label if parcel.handover else None
    named = read.eject if read.eject in parcel.destinations else None
    submit = replace(submit, eject=named or label or read.eject or submit.eject)
    eject = name_of(submit.eject)
    if not read.reason:
        yield "no reason", "no reason is given"
    if read.reason != UNCONFIRMED and parcel.delivery:
        yield "untrue", _whereabouts(parcel)
    causes = UndeliverableCauses(evidence, parcel, submit, read)
    if read.reason == UNCONFIRMED and (
        causes.was_sealed()
        or causes.pick_went_wrong()
        or causes.left_in_doubt()
        or causes.may_have_come_and_gone()
        or was_unseen(evidence, parcel, submit.induct)
    ):
        return
    lost = causes.handover if read.reason == UNCONFIRMED and not parcel.delivery else None
    is_unshown = lost and pick_may_have_missed(evidence, lost)
    if lost and is_unshown and (causes.held_up(lost) or causes.chutes_stayed_closed()):
        return
    if read.reason == UNCONFIRMED and not causes.evidence_lost():
        yield UNCONFIRMED, f"{eject} was neither gone nor had lost its disk"
    if read.reason == CHUTE_FULL:
        if not causes.chutes_stayed_closed():
            yield CHUTE_FULL, "it had a chute that was not full or drained, or not for long"
    elif read.reason == NO_ROBOT:
        if parcel.handovers:
            yield "untrue", _whereabouts(parcel)
        elif not (causes.unfetched() or causes.left_waiting() or causes.never_came()):
            yield "fetchable", "it had not waited for `no_robot_s`, or a robot was free to fetch it"
    elif not (handover := causes.handover):
        if not causes.stranded():
            yield "fetchable", f"it was on the belt, a robot could fetch it and {eject} was in service"
    elif read.reason != UNCONFIRMED and not causes.held_up(handover):
        yield "hasty", f"nothing had held up {name_of(handover.robot)}, or not for long"


def _whereabouts(parcel: Parcel) -> str:
    if parcel.drops:
        drop = parcel.drops[0]
        return f"{name_of(drop.robot)} dropped it at {drop.place} at {drop.t:.3f} s"
    if handover := parcel.handover:
        return f"{name_of(handover.robot)} picked it up at {handover.t:.3f} s and never dropped it"
    return "it was never picked up"

"""When may a parcel that was picked up end `unconfirmed`, because no sensor has seen it (docs/hardware.md)?

Its vehicle has no load sensor, and its chute's sensor was kept from showing the drop. If any station has no
sensor, a run trusts the vehicle's word. Then its belt's sensor must have been kept from showing the pick too.
A scenario with stands trusts no vehicle, since its picks may miss.
An orderly stop of a station waits for its lift, so it hides only one that another fault has held up.
"""

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS, Outage
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.intervals import Span, covered_s, gaps
from skerry_testbed.history.events import Agreed, Handover, Note

_RESTART = "controller_down"
_ASKING_S = 10.0  # for a station to ask a robot that is back, and then to order a lift
_READ_S = 2.0  # by then a station has read its sensor, and stored what that showed


def was_unseen(evidence: Evidence, parcel: Parcel, induct: NodeId) -> bool:
    handover, delivery = parcel.handover, parcel.delivery
    trusts_nobody = _trusts_nobody(evidence)
    if (
        not handover
        or senses(evidence, handover.robot, "load")
        or not (trusts_nobody or senses(evidence, induct, "gate", "tracks"))
    ):
        return False

    def was_blinded(station: NodeId, lifted: float, by: tuple[str, ...] = (*STOPS, _RESTART)) -> bool:
        ordered = max((one.t for one in parcel.agreed if one.t <= lifted), default=lifted)
        outages = evidence.outages.during(station, ordered, lifted + _READ_S)
        was_held_up = covered_s([*_faults_of(evidence, handover.robot), *evidence.freezes], ordered, lifted)
        return any(one.kind in by and (was_held_up or not _was_orderly(evidence, one)) for one in outages)

    chute = delivery.at if delivery else None
    if delivery and chute and senses(evidence, chute, "gate") and not was_blinded(chute, delivery.t):
        return False
    if delivery and (trusts_nobody or _every_station_senses(evidence)):
        return True
    retire, read_at = evidence.retired.get(induct), parcel.outcomes[0].t
    has_forgotten = (retire and retire.t <= read_at) or any(
        one.disk != "kept" for one in evidence.outages.during(induct, handover.began, read_at)
    )
    if has_forgotten and was_blinded(induct, handover.t):
        return True
    return was_blinded(induct, handover.t, (_RESTART,)) or _had_a_rival(evidence, induct, handover)


def pick_may_have_missed(evidence: Evidence, handover: Handover) -> bool:
    """A task that is given up after this pick ends `unconfirmed`, whatever the cause."""
    return _trusts_nobody(evidence) and not senses(evidence, handover.robot, "load")


def _trusts_nobody(evidence: Evidence) -> bool:
    return evidence.setup is not None and "stand" in evidence.setup.scenario


def senses(evidence: Evidence, node: NodeId, *any_of: str) -> bool:
    """Hardware has every sensor, unless the history lists its own."""
    notes = (note for note in evidence.history.of(Note) if (note.node, note.what) == (node, "sensors"))
    return all(not set(any_of).isdisjoint(note.fields["has"]) for note in notes)


def _every_station_senses(evidence: Evidence) -> bool:
    notes = (note for note in evidence.history.of(Note) if note.what == "sensors")
    stations = (note for note in notes if kind_of(note.node) is not Kind.ROBOT)
    return all({"gate", "tracks"}.intersection(note.fields["has"]) for note in stations)


def _was_orderly(evidence: Evidence, stop: Outage) -> bool:
    notes = (note for note in evidence.history.of(Note) if note.what == "stopped_in_order")
    return stop.kind == "crash" and any((note.node, note.t) == (stop.node, stop.start) for note in notes)


def _faults_of(evidence: Evidence, *nodes: NodeId) -> list[Span]:
    return [outage.span for node in nodes for outage in evidence.outages.of(node) if outage.kind != "drain"]


def _had_a_rival(evidence: Evidence, induct: NodeId, handover: Handover) -> bool:
    """In another berth, a vehicle whose last pick there was given up might have lifted the parcel."""
    orders = evidence.history.of(Agreed)
    last_picks = {one.robot: one for one in orders if one.at == induct and one.t < handover.t}
    last_picks.pop(handover.robot, None)
    return evidence.start.berths > 1 and any(
        _might_still_lift(evidence, pick, handover) for pick in last_picks.values()
    )


def _might_still_lift(evidence: Evidence, pick: Agreed, during: Handover) -> bool:
    """Once a pick is made or given up, its robot tells the station so in a few seconds without a fault."""
    parcel, faults = evidence.parcels[pick.task], _faults_of(evidence, pick.robot, pick.at)
    given_up = [read.t for read in parcel.outcomes if read.reason in ("unconfirmed", "no_robot")]
    if not given_up or not covered_s(faults, during.began - _ASKING_S, during.t):
        return False
    made = [lift.t for lift in parcel.handovers if lift.robot == pick.robot]
    return all(until - since < _ASKING_S for since, until in gaps(faults, min(given_up + made), during.began))

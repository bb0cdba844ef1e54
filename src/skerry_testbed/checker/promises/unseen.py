"""When may a parcel that was picked up end `unconfirmed`, because no sensor has seen it (docs/hardware.md)?

Its vehicle has no load sensor, and its chute's sensor was kept from showing the drop. If any station has no
sensor, a run trusts the vehicle's word. Then its belt's sensor must have been kept from showing the pick too.
"""

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.outages import STOPS
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.history.events import Agreed, Handover, Note

_RESTART = "controller_down"
_ASKING_S = 10.0  # for a station to ask a robot that is back, and then to order a lift
_READ_S = 2.0  # by then a station has read its sensor, and stored what that showed


def was_unseen(evidence: Evidence, parcel: Parcel, induct: NodeId) -> bool:
    handover, delivery = parcel.handover, parcel.delivery
    if (
        not handover
        or senses(evidence, handover.robot, "load")
        or not senses(evidence, induct, "gate", "tracks")
    ):
        return False

    def was_blinded(station: NodeId, lifted: float, by: tuple[str, ...] = (*STOPS, _RESTART)) -> bool:
        ordered = max((one.t for one in parcel.agreed if one.t <= lifted), default=lifted)
        outages = evidence.outages.during(station, ordered, lifted + _READ_S)
        return any(outage.kind in by for outage in outages)

    chute = delivery.at if delivery else None
    if delivery and chute and senses(evidence, chute, "gate") and not was_blinded(chute, delivery.t):
        return False
    if delivery and _every_station_senses(evidence):
        return True
    retire, read_at = evidence.retired.get(induct), parcel.outcomes[0].t
    has_forgotten = (retire and retire.t <= read_at) or any(
        one.disk != "kept" for one in evidence.outages.during(induct, handover.began, read_at)
    )
    if has_forgotten and was_blinded(induct, handover.t):
        return True
    return was_blinded(induct, handover.t, (_RESTART,)) or _had_a_rival(evidence, induct, handover)


def senses(evidence: Evidence, node: NodeId, *any_of: str) -> bool:
    """Hardware has every sensor, unless the history lists its own."""
    notes = (note for note in evidence.history.of(Note) if (note.node, note.what) == (node, "sensors"))
    return all(not set(any_of).isdisjoint(note.fields["has"]) for note in notes)


def _every_station_senses(evidence: Evidence) -> bool:
    notes = (note for note in evidence.history.of(Note) if note.what == "sensors")
    stations = (note for note in notes if kind_of(note.node) is not Kind.ROBOT)
    return all({"gate", "tracks"}.intersection(note.fields["has"]) for note in stations)


def _had_a_rival(evidence: Evidence, induct: NodeId, handover: Handover) -> bool:
    """In another berth, a vehicle whose last pick there was given up might have lifted the parcel.

    That ends once its robot and the station have had a few seconds without a fault.
    """
    since = handover.began - _ASKING_S
    orders = evidence.history.of(Agreed)
    last_picks = {one.robot: one.task for one in orders if one.at == induct and one.t < handover.t}
    return evidence.start.berths > 1 and any(
        read.reason in ("unconfirmed", "no_robot")
        for robot, task in last_picks.items()
        if robot != handover.robot
        if any(
            outage.kind != "drain"
            for node in (robot, induct)
            for outage in evidence.outages.during(node, since, handover.t)
        )
        for read in evidence.parcels[task].outcomes
    )

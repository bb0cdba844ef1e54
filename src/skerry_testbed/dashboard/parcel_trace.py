"""One parcel in words: what became of it step by step, and where it stands at a given time."""

from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from skerry.client import Place
from skerry.console.page_model import ParcelState, Step
from skerry.console.trends import NEAR_CUTOFF_S
from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.dashboard.playback import Playback, arrived_at, ended_at

_LISTED = 200


def steps(playback: Playback, parcel: Parcel, claims: Sequence[tuple[float, NodeId]]) -> list[Step]:
    return sorted(_steps(playback, parcel, claims), key=lambda step: step.t)


def _steps(playback: Playback, parcel: Parcel, claims: Sequence[tuple[float, NodeId]]) -> Iterator[Step]:
    if submit := parcel.submit:
        ejects = " or ".join(map(name_of, submit.ejects))
        yield Step(submit.t, f"submitted to {name_of(submit.induct)}, for {ejects}")
    if parcel.admit:
        yield Step(parcel.admit.t, f"saved, and on the belt of {name_of(parcel.admit.induct)}")
    if refuse := parcel.refuse:
        yield Step(refuse.t, f"refused with {refuse.status}" if refuse.status else "no answer came")
    left = parcel.handover or parcel.divert
    named = NOBODY
    for t, robot in claims:
        last = robot == NOBODY and left and t >= left.t
        if robot != named and not last:
            yield Step(t, "open again" if robot == NOBODY else f"claimed by {name_of(robot)}")
        named = robot
    if parcel.cancel:
        yield Step(parcel.cancel.t, "a client asked to cancel it")
    if parcel.divert:
        yield Step(parcel.divert.t, "taken off the belt")
    for handover in parcel.handovers:
        waited_s = handover.began - arrived_at(parcel)
        yield Step(handover.t, f"picked up by {name_of(handover.robot)} after {waited_s:.1f} s")
    for note in playback.notes.get(parcel.task, ()):
        yield Step(note.t, f"{name_of(note.node)}: {note.what.replace('_', ' ')}")
    for drop in parcel.drops:
        yield Step(drop.t, f"dropped at {drop.place}")
    told = None
    for read in parcel.outcomes:
        if told != (told := read.words):
            yield Step(read.t, f"the client read: {told}")


def state_at(
    playback: Playback, parcel: Parcel, t: float, claims: Sequence[tuple[float, NodeId]] = ()
) -> ParcelState:
    """As far as the history shows. In a live fleet the station's own answer is preferred."""
    now = ParcelState(parcel.task, State.WAITING if arrived_at(parcel) <= t else "not yet submitted")
    now.induct = None if parcel.induct is None else name_of(parcel.induct)
    now.eject = name_of(parcel.label or parcel.submit.eject) if parcel.submit else None
    if (robot := next((robot for at, robot in reversed(claims) if at <= t), NOBODY)) != NOBODY:
        now.state, now.robot = State.CLAIMED, name_of(robot)
    if parcel.refuse and parcel.refuse.t <= t and not parcel.admit:
        now.state = "refused"
    if (handover := parcel.handover) and handover.t <= t and playback.setup:
        now.state, now.robot = State.PICKED_UP, name_of(handover.robot)
        cell = int(playback.snapshot(min([t, *(drop.t for drop in parcel.drops)])).cells[handover.robot])
        now.last_seen = Place(*playback.floor.xy(cell))
    if parcel.delivery and parcel.delivery.t <= t:
        now.state, now.eject = State.DELIVERED, parcel.delivery.place
    for read in parcel.outcomes:
        if read.t <= t:
            now.state, now.reason = read.state, read.reason
    notes = playback.notes.get(parcel.task, ())
    now.overdue = now.state == State.PICKED_UP and any(n.what == "overdue" and n.t <= t for n in notes)
    return now


def troubles(playback: Playback, t: float) -> list[ParcelState]:
    """The overdue and the undeliverable."""
    suspects = (
        state_at(playback, parcel, t)
        for parcel in playback.parcels.values()
        if parcel.task in playback.notes or any(read.state == State.UNDELIVERABLE for read in parcel.reads)
    )
    return [now for now in suspects if now.overdue or now.state == State.UNDELIVERABLE][:_LISTED]


def near_cutoff(playback: Playback, t: float, listed: Collection[str]) -> list[ParcelState]:
    """Parcels on a belt or a robot whose cutoff is near or past, the nearest first."""
    found = []
    for parcel in playback.parcels.values():
        if (submit := parcel.submit) and submit.cutoff_s is not None and parcel.admit and submit.t <= t:
            left_s = submit.t + submit.cutoff_s - t
            if left_s < NEAR_CUTOFF_S and t < ended_at(parcel) and parcel.task not in listed:
                found.append(replace(state_at(playback, parcel, t), cutoff_in_s=round(left_s)))
    return sorted(found, key=lambda near: near.cutoff_in_s or 0)[:_LISTED]


def search(playback: Playback, text: str, t: float, limit: int) -> list[ParcelState]:
    """The newest first, after an exact match. With no text, those that had come by then."""
    found = [playback.parcels[text]] if text in playback.parcels else []
    for task in reversed(playback.parcels):
        if len(found) == limit:
            break
        matches = text.lower() in task.lower() if text else arrived_at(playback.parcels[task]) <= t
        if matches and task != text:
            found.append(playback.parcels[task])
    return [state_at(playback, parcel, t) for parcel in found]

"""Whether the chassis bears out the deck's file, and what is left of a file that it doesn't.

The file can come back old or empty. So after a restart it counts only if the vehicle has been given no lift
that the file doesn't know, or has forgotten its lifts and gives the same unique name for its load. Otherwise
the robot believes only what the file says has ended. Whatever is aboard then goes to a reject lane, unless a
scanner on the deck reads its label.

The same happens if a load that the sensor has shown may no longer be the parcel. But a vehicle that only says
nothing of its load may still have it. That one may unload at a chute whose own sensor will tell.
"""

from msgspec.structs import replace

from skerry.model.ports import UNKNOWN_PARCEL
from skerry.transfer.deck import Deck
from skerry.transfer.hardware import UNKNOWN_LIFT, Lift, Pose


def sensor_agrees(deck: Deck, pose: Pose) -> bool:
    """As far as the vehicle's load sensor can tell."""
    return pose.loaded is None or pose.loaded == (deck.label is not None)


def may_have_made(pick: Lift, pose: Pose) -> bool:
    """By the word of a vehicle with no load sensor, of a pick whose parcel has left the belt.

    Only a list of finished picks tells one that was made from one that was cut short.
    """
    made = (pose.last_lift,) if pose.finished_picks is None else pose.finished_picks
    return pose.loaded is None and pick.id in made


def is_behind(deck: Deck, pose: Pose) -> bool:
    """Whether the vehicle may have been given a lift that the file doesn't know."""
    return pose.last_lift not in (deck.last_lift, deck.lift and deck.lift.id)


def was_lost(deck: Deck, pose: Pose) -> bool:
    """Whether the vehicle, at the robot's start, fails to bear out the file."""
    lift, behind = deck.lift, is_behind(deck, pose)
    if deck.load_id and pose.load_id:
        has_forgotten = pose.last_lift.startswith(UNKNOWN_LIFT)
        return deck.load_id != pose.load_id or (behind and not (has_forgotten and pose.unique_load_id))
    if behind:
        return True
    if lift is None:
        return not sensor_agrees(deck, pose)
    if lift.action == "pick" and pose.loaded is False:
        return False
    return lift.cell != pose.cell or (pose.drove_on and pose.last_lift == lift.id)


def is_unaccounted(deck: Deck, pose: Pose) -> bool:
    """Whether something may have come onto the deck, or left it, other than by the lift under way."""
    picks = pose.finished_picks
    if pose.loaded and picks and any(one.hex() in picks for one, begun in deck.holds if not begun):
        return True  # the vehicle has made a pick that it had reported as failed
    if deck.lift:
        return pose.handled_elsewhere
    if is_missing(deck, pose):
        return deck.was_missed if pose.loaded is False else deck.needs_showing and pose.done
    return bool(pose.loaded) and (deck.label is None or _may_be_another(deck, pose))


def is_missing(deck: Deck, pose: Pose) -> bool:
    """The sensor has shown the parcel, and now doesn't. Some vehicles say nothing while they are empty."""
    is_carried = deck.label not in (None, UNKNOWN_PARCEL) and deck.lift is None
    is_read = pose.loaded is not None or pose.done or pose.finished_picks is not None
    return is_carried and deck.was_shown and is_read and not pose.loaded


def _may_be_another(deck: Deck, pose: Pose) -> bool:
    if pose.unique_load_id and deck.load_id and pose.load_id:
        return deck.load_id != pose.load_id
    return deck.was_missed


def has_vanished(deck: Deck, pose: Pose) -> bool:
    """A person has taken the parcel off, or else the sensor has failed. Only a drop makes sure."""
    was_aboard = deck.label not in (None, UNKNOWN_PARCEL) and deck.lift is None
    return pose.loaded is False and (deck.has_vanished or was_aboard)


def salvaged(deck: Deck, pose: Pose, *, knows_every_lift: bool) -> Deck:
    """What is true of a file of any age: the lifts that had ended.

    If the file knows every lift, only the one that was under way is in doubt, so unused holds stay too.
    """
    under_way = deck.lift and deck.lift.id
    others = ((one, begun) for one, begun in deck.holds if one.hex() != under_way)
    holds = tuple((one, begun) for one, begun in others if begun or knows_every_lift)
    vanished = has_vanished(deck, pose) or bool(pose.loaded)
    is_empty = pose.loaded is False and not (pose.may_hide_a_load or vanished)
    label = None if is_empty else pose.label or UNKNOWN_PARCEL
    kept = Deck(label, None, deck.cell, deck.rejected, holds, dropped=deck.dropped, doubt=deck.doubt)
    given_up = under_way if under_way and deck.goes_by_order else deck.given_up
    return replace(kept, has_vanished=vanished, given_up=given_up, loading=deck.loading)


def undone(deck: Deck, lift: Lift, pose: Pose) -> Deck:
    """Takes a lift for one that never began, so that its station can order it again.

    A pick at a blind stand may have knocked its parcel off, and a repeat would get the next. It is given up.
    """
    if lift.action == "pick" and deck.goes_by_order:
        return salvaged(deck, pose, knows_every_lift=True)
    label = None if lift.action == "pick" else deck.label or pose.label or UNKNOWN_PARCEL
    label = UNKNOWN_PARCEL if pose.loaded is None else label
    holds = tuple((one, begun and one.hex() != lift.id) for one, begun in deck.holds)
    needs_a_drop = lift.station == "reject" and bool(deck.has_vanished or pose.loaded)
    return replace(deck, label=label, lift=None, holds=holds, has_vanished=needs_a_drop)

"""Whether the chassis bears out the deck's file, and what is left of a file that it doesn't.

The file can come back old or empty. So after a restart it counts only if the vehicle has been given no lift
that the file doesn't know, or has forgotten its lifts and gives the same unique name for each load. Otherwise
the robot believes only what the file says has ended. Whatever is aboard then goes to a reject lane, unless a
scanner on the deck reads its label.

The same happens if a load that the sensor has shown may no longer be the parcel. But a vehicle that only says
nothing of its one load may still have it. That one may unload at a chute whose own sensor will tell.

A chute's sensor can't tell which of several parcels it has got. So each position of a vehicle with several
has to be shown, and a change on one that no lift explains puts all in doubt that show no unique name.
"""

from msgspec.structs import replace

from skerry.model.evidence import ParcelEvidence
from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.model.task_id import barcode_of
from skerry.transfer.deck import Deck, Position
from skerry.transfer.hardware import UNKNOWN_LIFT, Lift, Pose, Sensor


def numbers(deck: Deck, pose: Pose) -> range:
    """Of the positions that the file or the vehicle has."""
    return range(max(len(deck.positions), len(pose.positions)))


def sensors_agree(deck: Deck, pose: Pose, *, apart_from: int | None = None) -> bool:
    """As far as the vehicle's load sensors can tell."""
    return all(_agrees(deck, pose, number) for number in numbers(deck, pose) if number != apart_from)


def _agrees(deck: Deck, pose: Pose, number: int) -> bool:
    position, loaded = deck.at(number), pose.sensor(number).loaded
    if position.label and deck.has_others(number):  # one that is bound for a reject lane holds no other up
        return bool(loaded) or not position.has_a_known_parcel
    return loaded in (None, position.label is not None)


def room(deck: Deck, pose: Pose, planned: int) -> int:
    """How many more parcels the vehicle can take, if the pick under way goes well.

    It takes none once it has been at a chute, which it may have told that no others are aboard.
    """
    if not pose.positions or is_blind(pose):
        return 0 if deck.labels else 1
    aboard = [number for number, one in enumerate(deck.positions) if one.label]
    has_seen_a_chute = any(deck.at(number).needs_showing for number in aboard)
    if has_seen_a_chute or (aboard and deck.goes_by_order):
        return 0
    is_certain = all(deck.at(number).is_certain or deck.lift_at(number) for number in aboard)
    return max(min(planned, len(pose.positions)) - len(aboard), 0) if is_certain else 0


def is_blind(pose: Pose) -> bool:
    return any(one.loaded is None for one in pose.sensors)


def names_its_parcel(name: str, label: Label, pose: Pose) -> bool:
    """For a vehicle that reads barcodes. It may report more characters than it has promised."""
    barcode = barcode_of(label.task)
    return name in (barcode, barcode[: pose.barcode_chars])


def awaits_a_barcode(deck: Deck, lift: Lift, pose: Pose) -> bool:
    """Whether the vehicle's reader has yet to show that this pick has got the right parcel."""
    label = deck.at(lift.position).label
    if not (pose.barcode_chars and label and lift.action == "pick"):
        return False
    return not names_its_parcel(pose.sensor(lift.position).load_id, label, pose)


def has_ended_well(deck: Deck, lift: Lift, pose: Pose) -> bool:
    """Whether the sensors allow that a lift which is done has moved its parcel, and no other."""
    loaded = pose.sensor(lift.position).loaded
    if loaded is None:
        return not any(one.has_a_known_parcel for n, one in enumerate(deck.positions) if n != lift.position)
    return loaded == (lift.action == "pick") and sensors_agree(deck, pose, apart_from=lift.position)


def has_fumbled(deck: Deck, lift: Lift, pose: Pose) -> bool:
    """Whether a pick has failed, and the sensor has had time, and shows no load. A blind stand can't tell."""
    has_failed = lift.action == "pick" and pose.fumbled_lift == lift.id
    return has_failed and pose.sensor(lift.position).loaded is False and not deck.goes_by_order


def may_have_made(pick: Lift, pose: Pose) -> bool:
    """By the word of a vehicle with no load sensor, of a pick whose parcel has left the belt.

    Only a list of finished picks tells one that was made from one that was cut short.
    """
    made = (pose.last_lift,) if pose.finished_picks is None else pose.finished_picks
    return pose.sensor(pick.position).loaded is None and pick.id in made


def is_behind(deck: Deck, pose: Pose) -> bool:
    """Whether the vehicle may have been given a lift that the file doesn't know."""
    return pose.last_lift not in (deck.last_lift, deck.lift and deck.lift.id)


def lost_positions(deck: Deck, pose: Pose) -> list[int]:
    """Those on which the vehicle, at the robot's start, fails to bear out the file."""
    in_use = [n for n in numbers(deck, pose) if deck.at(n).label or deck.lift_at(n) or pose.sensor(n).loaded]
    return [number for number in in_use or [deck.last_position] if _was_lost(deck, pose, number)]


def _was_lost(deck: Deck, pose: Pose, number: int) -> bool:
    name, sensor = deck.at(number).load_id, pose.sensor(number)
    lift, behind = deck.lift_at(number), is_behind(deck, pose)
    if name and sensor.load_id:
        has_forgotten = pose.last_lift.startswith(UNKNOWN_LIFT)
        return name != sensor.load_id or (behind and not (has_forgotten and sensor.unique_load_id))
    if behind:
        return True
    if lift is None:  # a sensor that can't tell yet gets a few seconds, as at any other time
        return sensor.loaded is not None and not _agrees(deck, pose, number)
    if lift.action == "pick" and sensor.loaded is False:
        return False
    return lift.cell != pose.cell or (pose.drove_on and pose.last_lift == lift.id)


def is_unaccounted(deck: Deck, pose: Pose) -> bool:
    """Whether something may have come onto the deck, or left it, other than by the lift under way."""
    picks = pose.finished_picks and pose.sensor(deck.last_position).loaded and pose.finished_picks
    if picks and any(one.hex() in picks for one, begun in deck.holds if not begun):
        return True  # the vehicle has made a pick that it had reported as failed
    if pose.handled_elsewhere and (deck.lift or any(one.has_a_known_parcel for one in deck.positions)):
        return True
    for number in numbers(deck, pose):
        if not deck.lift_at(number) and _has_changed(deck, pose, number):
            return True
    return False


def _has_changed(deck: Deck, pose: Pose, number: int) -> bool:
    position, sensor = deck.at(number), pose.sensor(number)
    if sensor.loaded:
        # A name that may come again can't show that a load is the same, but it does show one that has moved.
        is_renamed = bool(position.load_id and sensor.load_id) and position.load_id != sensor.load_id
        has_moved_up = is_renamed and deck.has_others(number)
        return position.label is None or has_moved_up or _may_be_another(position, sensor)
    if position.label is None or not is_missing(deck, pose, number):
        return False
    if sensor.loaded is False or deck.has_others(number):
        return position.was_missed
    return position.needs_showing and pose.done


def is_missing(deck: Deck, pose: Pose, number: int) -> bool:
    """The sensor has shown the parcel, and now doesn't. Some vehicles say nothing while they are empty."""
    position, loaded = deck.at(number), pose.sensor(number).loaded
    if loaded or not position.has_a_known_parcel or deck.lift_at(number):
        return False
    is_read = loaded is not None or pose.done or pose.finished_picks is not None
    return is_read and (position.was_shown or deck.has_others(number))


def _may_be_another(position: Position, sensor: Sensor) -> bool:
    if sensor.unique_load_id and position.load_id and sensor.load_id:
        return position.load_id != sensor.load_id
    return position.was_missed


def has_vanished(deck: Deck, pose: Pose, number: int) -> bool:
    """A person has taken the parcel off, or else the sensor has failed. Only a drop makes sure."""
    position = deck.at(number)
    was_aboard = position.has_a_known_parcel and not deck.lift_at(number)
    return pose.sensor(number).loaded is False and (position.has_vanished or was_aboard)


def salvaged(deck: Deck, pose: Pose, *, only_the_lift: bool) -> Deck:
    """What is true of a file of any age: the lifts that had ended.

    If only the lift under way is in doubt, the unused holds and the other positions stay too.
    """
    lift = deck.lift
    under_way = lift.id if lift else ""
    others = ((one, begun) for one, begun in deck.holds if one.hex() != under_way)
    holds = tuple((one, begun) for one, begun in others if begun or only_the_lift)
    positions = tuple(
        deck.at(number) if only_the_lift and not deck.lift_at(number) else _salvaged(deck, pose, number)
        for number in numbers(deck, pose)
    )
    kept = Deck(positions, None, deck.cell, deck.rejected, holds, deck.dropped, "", deck.last_position)
    given_up = under_way if lift and deck.goes_by_order else deck.given_up
    is_emptied = only_the_lift and lift and lift.delivers and has_ended_well(deck, lift, pose)
    return replace(kept, given_up=given_up, emptied=under_way if is_emptied else deck.emptied)


def _salvaged(deck: Deck, pose: Pose, number: int) -> Position:
    position, sensor = deck.at(number), pose.sensor(number)
    if _is_named_in_its_place(deck, pose, number):
        return position
    if position.has_vanished and position.is_mistaken and not sensor.loaded:
        return position  # its ledger may have yet to hear that it can be in a chute
    is_fumbled = (own := deck.lift_at(number)) is not None and own.id == pose.fumbled_lift
    vanished = has_vanished(deck, pose, number) or bool(sensor.loaded) or is_fumbled
    is_empty = sensor.loaded is False and not (pose.may_hide_a_load or vanished)
    label = None if is_empty else sensor.label or UNKNOWN_PARCEL
    kept = Position(label, has_vanished=vanished, doubt=position.doubt, loading=position.loading)
    lift = deck.lift
    if not ((lift.delivers if lift else deck.dropped) and position.label) or is_behind(deck, pose):
        return kept
    if lift and lift.position == number:  # its chute may have counted another parcel, and would wait for ever
        return replace(kept, label=label and UNKNOWN_PARCEL) if deck.has_others(number) else kept
    if position.has_a_known_parcel and not sensor.loaded:  # it may be in that chute, so it is not just lost
        kept = kept.with_doubt(position.label.task, ParcelEvidence.MISTAKEN)
        return replace(kept, label=position.label, has_vanished=True)
    return kept


def _is_named_in_its_place(deck: Deck, pose: Pose, number: int) -> bool:
    """Whether the sensor shows this very parcel, whatever has become of the others."""
    position, sensor = deck.at(number), pose.sensor(number)
    if not (position.has_a_known_parcel and sensor.loaded) or deck.lift_at(number) or is_behind(deck, pose):
        return False
    is_unique = sensor.unique_load_id or 0 < len(sensor.load_id) < pose.barcode_chars
    return is_unique and sensor.load_id == position.load_id != ""


def undone(deck: Deck, lift: Lift, pose: Pose, *, is_unordered: bool = False) -> Deck:
    """Takes a lift for one that never began, so that its station can order it again.

    A pick at a blind stand may have knocked its parcel off, and a repeat would get the next. It is given up.
    With no sensor, the label is kept only if the lift `is_unordered`: the vehicle has never been told of it.
    """
    if lift.action == "pick" and deck.goes_by_order:
        return salvaged(deck, pose, only_the_lift=True)
    position, sensor = deck.at(lift.position), pose.sensor(lift.position)
    label = None if lift.action == "pick" else position.label or sensor.label or UNKNOWN_PARCEL
    label = UNKNOWN_PARCEL if sensor.loaded is None and not is_unordered else label
    holds = tuple((one, begun and one.hex() != lift.id) for one, begun in deck.holds)
    needs_a_drop = lift.station == "reject" and bool(position.has_vanished or sensor.loaded)
    deck = deck.with_position(lift.position, replace(position, label=label, has_vanished=needs_a_drop))
    return replace(deck, lift=None, holds=holds)

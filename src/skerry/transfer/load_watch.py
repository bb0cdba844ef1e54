"""Notes in the deck's file what the load sensors show of each parcel. That stands until its next lift."""

from math import inf

from msgspec.structs import replace

from skerry.model.evidence import ParcelEvidence
from skerry.model.ports import NodeContext
from skerry.transfer.deck import DeckFile
from skerry.transfer.deck_checks import is_missing, names_its_parcel
from skerry.transfer.hardware import SENSOR_LAG_S, Lift, Pose

_FLICKER_S = 5.0  # a sensor may miss its load for so long, as after a restart


class LoadWatch:
    def __init__(self, context: NodeContext, file: DeckFile) -> None:
        self._context = context
        self._file = file
        # By position, when a parcel that is missing now counts as gone.
        self._missed_at: dict[int, float] = {}
        self._kept = (
            "",
            inf,
        )  # a drop that is done with its load still shown, and when that is no longer a lag

    def watch(self, pose: Pose, now: float, *, stands: bool) -> float:
        """Says when it is to be called again."""
        deck, due = self._file.deck, inf
        was_missed_at, self._missed_at = self._missed_at, {}
        for number, position in enumerate(deck.positions):
            if position.label is None:
                continue
            sensor, lift = pose.sensor(number), deck.lift_at(number)
            if not sensor.loaded:
                if not is_missing(deck, pose, number):
                    continue
                self._missed_at[number] = missed_at = was_missed_at.get(number, now + _FLICKER_S)
                if now < missed_at:
                    due = min(due, missed_at)
                    continue
                position = replace(position, was_missed=True)
            elif lift and lift.action == "pick":
                position = replace(position, was_shown=True)
            elif not (lift or position.needs_showing):
                position = replace(position, was_shown=True, load_id=position.load_id or sensor.load_id)
                if stands and self._context.station_at(pose.cell) in self._context.floor.eject_ids:
                    position = replace(position, needs_showing=True)
                    deck = replace(deck, cell=pose.cell)  # its arrival takes one write
            deck = deck.with_position(number, position)
        if deck is not self._file.deck:
            self._file.note(deck)
        return due

    def watch_the_drop(self, drop: Lift, pose: Pose, now: float, *, is_new: bool) -> float:
        """On any chassis, a load has to be there as its drop begins, and to go within a lag of its end.
        `is_new` is for the first pose of a drop that was just ordered. Says when to be called again."""
        deck, loaded = self._file.deck, pose.sensor(drop.position).loaded
        if is_new:
            self._kept = "", inf
        if pose.done and loaded and self._kept[0] != drop.id:
            self._kept = drop.id, now + SENSOR_LAG_S + pose.load_lag_s
        stuck_at = self._kept[1] if self._kept[0] == drop.id else inf
        has_yet_to_begin = not pose.done and (is_new or pose.last_lift not in ("", drop.id))
        if now >= stuck_at or (has_yet_to_begin and deck.was_loaded and loaded is False):
            self._file.note(replace(deck, is_drop_unsound=True))
            return inf
        return stuck_at

    def check_the_barcodes(self, pose: Pose) -> None:
        """If the vehicle reads barcodes, a load is its label's parcel only by an exact match.

        The label stays on any other load, so that its chute tells the ledger, and turns the robot away.
        """
        deck = self._file.deck
        for number, position in enumerate(deck.positions if pose.barcode_chars else ()):
            label, lift = position.label, deck.lift_at(number)
            if not (label and label.task) or position.is_mistaken or (lift and lift.action == "pick"):
                continue
            if not names_its_parcel(name := pose.sensor(number).load_id or position.load_id, label, pose):
                remedy = "look for that parcel in a reject lane, and for its own on the belt"
                self._context.recorder.event("wrong_parcel", task=label.task, load_id=name, remedy=remedy)
                self.note_a_doubt(number, label.task, ParcelEvidence.MISTAKEN)

    def note_a_doubt(self, number: int, task: str, doubt: ParcelEvidence) -> None:
        deck = self._file.deck
        self._file.note(deck.with_position(number, deck.at(number).with_doubt(task, doubt)))

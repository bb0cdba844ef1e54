"""What a robot tells its recorder of its own bids: each new one, each change, and each that it takes back.

Views say who won; only this says whether that was the best bid.
"""

from collections.abc import Sequence

from skerry.auction.entry import Entry
from skerry.hub.ports import Recorder


class Diary:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._told: dict[int, int] = {}
        """The worth last told, by lot."""

    def note(self, before: Sequence[Entry], after: Sequence[Entry], beat_s: float) -> None:
        """Takes the robot's claims on either side of a review: one that is gone was given up, not lost."""
        told, self._told = self._told, {}
        for entry in after:
            if told.get(entry.lot) != entry.worth:
                self._recorder.bid(entry.lot, entry.remaining_s(beat_s), halted=entry.halted)
            self._told[entry.lot] = entry.worth
        for entry in before:
            if entry.lot not in self._told:
                self._recorder.bid(entry.lot, None, halted=entry.halted)

"""What a robot tells its recorder of its own bids: each new one, each change, and each that it takes back.

Views say who won; only this says whether that was the best bid. A plain renewal is not worth a line.
"""

from collections.abc import Sequence

from skerry.auction.entry import Entry
from skerry.hub.ports import Recorder


class Diary:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._told: dict[int, Entry] = {}

    def note(self, before: Sequence[Entry], after: Sequence[Entry], beat_s: float) -> None:
        """Takes the robot's claims on either side of a review: one that is gone was given up, not lost."""
        told, self._told = self._told, {}
        for entry in after:
            last = told.get(entry.lot)
            if last is None or not entry.renews(last):
                cost_s = entry.cost_s if entry.halted else max(0.0, entry.eta_s - beat_s)
                self._recorder.bid(entry.lot, cost_s, halted=entry.halted)
                last = entry
            self._told[entry.lot] = last
        for entry in before:
            if entry.lot not in self._told:
                self._recorder.bid(entry.lot, None, halted=entry.halted)

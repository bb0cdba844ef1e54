"""Keeps a node's roll equal to its neighbours'.

A page with news goes out at once, but no more often than every `roll_gap_s` unless a frame is leaving
anyway: when the whole fleet answers, the answers gather on their way. Every frame carries a digest of the
roll, and a roll is small, so one that differs for no recent reason is answered with all its pages.
"""

from collections.abc import Sequence
from itertools import islice

from skerry.auction.book import NEVER
from skerry.auction.neighbours import Neighbours
from skerry.auction.roll import TITLE_BYTES, Roll
from skerry.auction.tuning import Tuning
from skerry.hub.names import NodeId


class RollCall:
    def __init__(self, roll: Roll, neighbours: Neighbours, tuning: Tuning) -> None:
        self.due_s = NEVER
        self._roll = roll
        self._neighbours = neighbours
        self._gap_s = tuning.roll_gap_s
        self._waiting: dict[bytes, int] = {}
        """The titles of the pages to send, and how many times."""
        self._rest_until_s = 0.0

    def answer(self, robot: NodeId, beat_s: float) -> None:
        self._take(self._roll.answer(robot), 2, beat_s)

    def take(self, pages: Sequence[bytes], beat_s: float) -> None:
        sends = self._neighbours.draw_sends()
        for page in pages:
            self._take(page, sends, beat_s)

    def on_difference(self, in_flight_s: float, beat_s: float) -> None:
        """A neighbour's digest is not this node's."""
        if beat_s > self._roll.changed_s + self._gap_s + in_flight_s:
            # Behind those that wait: if a frame holds few pages, the last must still get their turn.
            self._waiting |= {title: 1 for title in reversed(self._roll.pages) if title not in self._waiting}
            if not self._neighbours.quiet:  # which waits for its beacon
                self.due_s = self._rest_until_s

    def next_pages(self, most: int, beat_s: float) -> list[bytes]:
        """For a frame that is leaving now."""
        pages = []
        for title in list(islice(self._waiting, most)):
            sends = self._waiting.pop(title)
            if page := self._roll.pages.get(title):
                pages.append(page)
                if sends > 1:
                    self._waiting[title] = sends - 1
        if pages or self.due_s <= beat_s:
            self._rest_until_s = beat_s + self._gap_s
        self.due_s = self._rest_until_s if self._waiting else NEVER
        return pages

    def _take(self, page: bytes, sends: int, beat_s: float) -> None:
        if self._roll.merge(page, beat_s) and sends:
            self._waiting[page[:TITLE_BYTES]] = sends
            self.due_s = self._rest_until_s

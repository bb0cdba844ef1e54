"""A robot whose claim is pushed out by a far worse one says its bid again, at once, in the other's round.

A later round wins whatever its bid, so that a robot can take its own bid back. But rounds run up in one
island say nothing of the bids in another. Left to trade its way back, the better robot has to wait for calm,
and by then it has often taken other work. Said in the same round, the better bid wins by the plain rule.
"""

from collections.abc import Iterator, Sequence

from skerry.auction.book import Book
from skerry.auction.entry import Entry, worth_of
from skerry.auction.tuning import Tuning


def defences(book: Book, claims: Sequence[Entry], tuning: Tuning, beat_s: float) -> Iterator[Entry]:
    """`claims` are the robot's own, as it last made them."""
    for mine in claims:
        held = book.parcel(mine.key)
        if held is None or held.robot == mine.robot or held.round <= mine.round or held.lot != mine.lot:
            continue
        margin_s = tuning.narrow_margin_s if mine.halted else tuning.margin_s
        if held.worth < worth_of(mine.remaining_s(beat_s) + margin_s, beat_s, halted=mine.halted):
            yield mine._replace(round=held.round)

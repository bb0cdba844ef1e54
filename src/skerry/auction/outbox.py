"""What a node has yet to pass on. It holds places, not entries: a bid that is beaten meanwhile is never sent."""

from itertools import islice

from skerry.auction.book import NEVER, Book
from skerry.auction.entry import PLACE_BYTES, Place

_REPEAT_GAP_S = 0.012


class Outbox:
    def __init__(self, book: Book) -> None:
        self.waiting: dict[Place, int] = {}
        """Places to send now, and how many times in all."""
        self.repeat_s = NEVER
        self._repeats: dict[Place, int] = {}
        self._book = book

    def recall_repeats(self) -> None:
        self.waiting.update(self._repeats | self.waiting)
        self._repeats, self.repeat_s = {}, NEVER

    def first(self, most: int) -> list[bytes]:
        keys, held = list(islice(self.waiting, most)), self._book.packed
        entries = [held[key] for key in keys if key in held]
        if len(entries) < len(keys):
            for key in keys:
                if key not in held:  # swept away by a new epoch
                    del self.waiting[key]
        return entries

    def on_sent(self, entries: list[bytes], beat_s: float) -> None:
        pop, repeats = self.waiting.pop, self._repeats
        for packed in entries:
            if (sends := pop(key := packed[:PLACE_BYTES])) > 1:
                repeats[key] = sends - 1
        if repeats:
            self.repeat_s = min(self.repeat_s, beat_s + _REPEAT_GAP_S)

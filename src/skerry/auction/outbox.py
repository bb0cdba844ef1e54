"""What a node has yet to pass on: first what nobody has been told, then what is repeated in case of loss.

It holds places, not entries, so a bid that is beaten meanwhile is never sent.
"""

from itertools import islice

from skerry.auction.book import NEVER, Book
from skerry.auction.entry import PLACE_BYTES, Place

_REPEAT_GAP_S = 0.012


class Outbox:
    def __init__(self, book: Book) -> None:
        self.news: dict[Place, int] = {}
        """Places to send, and how many times."""
        self.repeat_s = NEVER
        self._repeats: dict[Place, int] = {}
        self._book = book

    def first(self, most: int) -> list[bytes]:
        news, held = self.news, self._book.packed
        keys = list(islice(news, most))
        keys += islice((key for key in self._repeats if key not in news), most - len(keys))
        entries = [held[key] for key in keys if key in held]
        if len(entries) < len(keys):  # swept away by a new epoch
            for key in set(keys).difference(held):
                news.pop(key, None)
                self._repeats.pop(key, None)
        return entries

    def on_sent(self, entries: list[bytes], beat_s: float) -> None:
        news, repeats = self.news, self._repeats
        for packed in entries:
            key = packed[:PLACE_BYTES]
            if (sends := news.pop(key, repeats.pop(key, 0))) > 1:
                repeats[key] = sends - 1
        self.repeat_s = beat_s + _REPEAT_GAP_S if repeats else NEVER

"""Adverts: soft state that rides on frames which are leaving anyway.

No promise covers them, so they wake no node and are not repaired. While an item waits for a frame,
the node counts the neighbours that send it. If enough have, it is dropped, as in Trickle (RFC 6206).
"""

from collections.abc import Callable, Sequence

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES

_MOST_WAITING = 512


class RelayQueue:
    def __init__(self) -> None:
        self.copies: dict[bytes, int] = {}
        """The items that wait, and how many times each has been heard again meanwhile."""

    def add(self, item: bytes) -> None:
        if len(self.copies) >= _MOST_WAITING:
            del self.copies[next(iter(self.copies))]
        self.copies[item] = 0

    def receive(self, items: Sequence[bytes], held: set[bytes], is_news: Callable[[bytes], bool]) -> None:
        copies = self.copies
        for item in items:
            if item in copies:
                copies[item] += 1
            elif item not in held and is_news(item):
                self.add(item)

    def take(self, room_bytes: int, enough_copies: float, held: set[bytes]) -> list[bytes]:
        """As many as fit, of those that are still held and have not been heard often enough."""
        taken = []
        for item, copies in list(self.copies.items()):
            if copies < enough_copies and item in held:
                room_bytes -= len(item) + ITEM_FRAMING_BYTES
                if room_bytes < 0:
                    break
                taken.append(item)
            del self.copies[item]
        return taken

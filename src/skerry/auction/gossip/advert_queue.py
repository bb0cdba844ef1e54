"""The adverts that wait for a frame which is leaving anyway.

No promise covers adverts, so they wake no node and are not repaired. While one waits, the node counts the
neighbours that send it. If enough have, it is dropped, as in Trickle (RFC 6206).
"""

from collections.abc import Iterable

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES

_MOST_WAITING = 512


class AdvertQueue:
    def __init__(self) -> None:
        self._waiting: dict[bytes, int] = {}
        """How many times each has been heard again."""

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add(self, advert: bytes) -> None:
        if len(self._waiting) >= _MOST_WAITING:
            del self._waiting[next(iter(self._waiting))]
        self._waiting[advert] = 0

    def count_copies(self, heard: Iterable[bytes]) -> None:
        for advert in filter(self._waiting.__contains__, heard):
            self._waiting[advert] += 1

    def take(self, room_bytes: int, current: set[bytes], enough_copies: float) -> list[bytes]:
        """As many as fit, of those that have been neither superseded nor heard often enough."""
        taken = []
        for advert, copies in list(self._waiting.items()):
            if advert in current and copies < enough_copies:
                room_bytes -= len(advert) + ITEM_FRAMING_BYTES
                if room_bytes < 0:
                    break
                taken.append(advert)
            del self._waiting[advert]
        return taken

"""The adverts that wait for a frame which is leaving anyway.

No promise covers adverts, so they wake no node and are not repaired.
"""

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES

_MOST_WAITING = 512


class AdvertQueue:
    def __init__(self) -> None:
        self._waiting: dict[bytes, None] = {}

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add(self, advert: bytes) -> None:
        if len(self._waiting) >= _MOST_WAITING:
            del self._waiting[next(iter(self._waiting))]
        self._waiting[advert] = None

    def take(self, room_bytes: int, current: set[bytes]) -> list[bytes]:
        """As many as fit, of those that have not been superseded while they waited."""
        taken = []
        for advert in list(self._waiting):
            if advert in current:
                room_bytes -= len(advert) + ITEM_FRAMING_BYTES
                if room_bytes < 0:
                    break
                taken.append(advert)
            del self._waiting[advert]
        return taken

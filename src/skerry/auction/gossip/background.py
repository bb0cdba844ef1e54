"""Adverts and status reports: soft state that rides on frames which are leaving anyway.

No promise covers either, so neither wakes a node and neither is repaired. While an item waits for a frame,
the node counts the neighbours that send it. If enough have, it is dropped, as in Trickle (RFC 6206).
"""

from collections.abc import Callable, Sequence

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES

_MOST_WAITING = 512
_REPORTS_REMEMBERED = 256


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


class ReportRelay:
    """Moves robots' status reports towards the nearest induct station, each hop to nodes nearer to one."""

    def __init__(self) -> None:
        self._queue = RelayQueue()
        self._newest: dict[bytes, bytes] = {}
        """By robot, for as many robots as are remembered."""
        self._held: set[bytes] = set()

    def add(self, report: bytes) -> None:
        self._hold(report)
        self._queue.add(report)

    def receive(self, reports: Sequence[bytes], *, nearer: bool) -> None:
        """`nearer` says that this node is nearer to a station than the sender, and so takes them over."""
        if nearer:
            for report in reports:
                if report not in self._held:
                    self.add(report)
        else:
            self._queue.receive(reports, self._held, lambda report: False)

    def take(self, room_bytes: int, enough_copies: float) -> list[bytes]:
        return self._queue.take(room_bytes, enough_copies, self._held) if self._queue.copies else []

    def _hold(self, report: bytes) -> None:
        self._held.discard(self._newest.pop(report[:2], b""))
        if len(self._newest) >= _REPORTS_REMEMBERED:
            self._held.remove(self._newest.pop(next(iter(self._newest))))
        self._newest[report[:2]] = report
        self._held.add(report)

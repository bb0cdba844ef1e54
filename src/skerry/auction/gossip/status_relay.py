"""Moves robots' status reports to the induct stations, on hellos that are leaving anyway.

A report goes down the gradient of hop counts: a node takes it over from a sender that is farther out.
Hearing a nearer node pass it on is the sender's acknowledgement, and without one the sender tries again a few
times. A node that is out of every station's reach keeps its reports until it is back.

A report is opaque but for its head: two bytes name the robot, and the next two are a serial that wraps.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES
from skerry.auction.gossip.neighbours import UNREACHABLE_HOPS

_TRIES = 3
_TRIES_AT_LAST_HOP = 2  # a station passes nothing on, so it acknowledges nothing
_RETRY_S = 1.0
_KEEP_S = 40.0  # by then a report could no longer keep its robot from being called silent
_REMEMBERED = 256
_SERIALS_BEHIND = 1200  # a serial that is farther behind than this comes from a robot that has restarted


@dataclass(slots=True)
class _Pending:
    report: bytes
    expires_s: float
    tries: int = 0
    due_s: float = 0.0


class ReportRelay:
    def __init__(self) -> None:
        self._newest: dict[bytes, bytes] = {}
        """By robot: the last report that this node has taken over. It is not taken over again."""
        self._pending: dict[bytes, _Pending] = {}
        """Those of them that it has yet to pass on."""

    def add(self, report: bytes, logical_now_s: float) -> None:
        robot = report[:2]
        self._newest.pop(robot, None)
        self._newest[robot] = report
        self._pending[robot] = _Pending(report, logical_now_s + _KEEP_S)
        if len(self._newest) > _REMEMBERED:
            oldest = next(iter(self._newest))
            del self._newest[oldest]
            self._pending.pop(oldest, None)

    def receive(
        self, reports: Sequence[bytes], hops: int, sender_hops: int, relays: bool, logical_now_s: float
    ) -> None:
        if hops < sender_hops:
            for report in reports if relays else ():
                known = self._newest.get(report[:2])
                if known != report and (known is None or not _is_behind(report, known)):
                    self.add(report, logical_now_s)
        elif self._pending:
            for report in reports:
                pending = self._pending.get(report[:2])
                # Of two equally near nodes, only one that has not spoken yet may leave it to the other.
                if (
                    pending
                    and (sender_hops < hops or not pending.tries)
                    and not _is_behind(report, pending.report)
                ):
                    del self._pending[report[:2]]

    def take(self, room_bytes: int, hops: int, logical_now_s: float) -> list[bytes]:
        """The reports for a hello that leaves now."""
        if not self._pending or not 0 < hops < UNREACHABLE_HOPS:
            return []
        taken = []
        for robot, pending in list(self._pending.items()):
            if logical_now_s >= pending.expires_s:
                del self._pending[robot]
            elif logical_now_s >= pending.due_s:
                room_bytes -= len(pending.report) + ITEM_FRAMING_BYTES
                if room_bytes < 0:
                    break
                taken.append(pending.report)
                pending.tries, pending.due_s = pending.tries + 1, logical_now_s + _RETRY_S
                if pending.tries >= (_TRIES_AT_LAST_HOP if hops == 1 else _TRIES):
                    del self._pending[robot]
        return taken

    def collect(self) -> list[bytes]:
        """At a station: all that have arrived since the last call."""
        arrived, self._pending = self._pending, {}
        return [pending.report for pending in arrived.values()]


def _is_behind(report: bytes, other: bytes) -> bool:
    return 0 < (int.from_bytes(other[2:4]) - int.from_bytes(report[2:4])) % 0x10000 <= _SERIALS_BEHIND

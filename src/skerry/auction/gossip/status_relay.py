# cython: infer_types=True
"""Moves robots' status reports to the induct stations, on hellos that are leaving anyway.

A report goes down the gradient of hop counts: a node takes it over from a sender that is farther out.
Hearing a nearer node pass it on is the sender's acknowledgement, and without one the sender tries again a few
times. A node that is out of every station's reach keeps its reports until it is back.

A report is opaque but for its head: two bytes name the robot, and the next two are a serial that wraps.
"""

from skerry.auction.gossip.codec import Draft
from skerry.auction.gossip.message_format import ITEM_FRAMING_BYTES, REPORTS
from skerry.auction.gossip.neighbours import UNREACHABLE_HOPS
from skerry.model.flat import FlatTable, cells_for, number_at

_TRIES = 3
_TRIES_AT_LAST_HOP = 2  # a station passes nothing on, so it acknowledges nothing
_RETRY_S = 1.0
_KEEP_S = 40.0  # by then a report could no longer keep its robot from being called silent
_REMEMBERED = 256
_SERIALS_BEHIND = 1200  # a serial that is farther behind than this comes from a robot that has restarted
_HEAD_BYTES, _MOST_BYTES = 4, 23

_SERIAL, _REPORT = 1, 2  # the columns of `_newest`
_EXPIRES_S, _TRIED, _DUE_S = 1, 2, 3  # and of `_pending`


class ReportRelay:
    def __init__(self) -> None:
        self._newest = FlatTable(_REPORT + cells_for(_MOST_BYTES))
        """By robot: the last report that this node has taken over. It is not taken over again."""
        self._pending = FlatTable(_DUE_S + 1)
        """Those of them that it has yet to pass on."""

    def add(self, report: bytes, logical_now_s: float) -> None:
        self._take_over(report, 0, len(report), logical_now_s)

    def receive(
        self, frame: bytes, at: int, end: int, hops: int, sender_hops: int, relays: bool, logical_now_s: float
    ) -> None:
        """Takes the items in `frame[at:end]`."""
        newest, pending = self._newest, self._pending
        while at < end and (relays if hops < sender_hops else pending.count > 0):
            start = at + ITEM_FRAMING_BYTES
            at = start + frame[at]
            robot, serial = number_at(frame, start, 2), number_at(frame, start + 2, 2)
            if hops < sender_hops:
                row = newest.find(robot)
                if not row or (
                    newest.compare_string(row + _REPORT, frame, start, at)
                    and not self._is_behind(serial, row)
                ):
                    self._take_over(frame, start, at, logical_now_s)
            elif row := pending.find(robot):
                # Of two equally near nodes, only one that has not spoken yet may leave it to the other.
                may_leave_it = sender_hops < hops or not pending.ints[row + _TRIED]
                if may_leave_it and not self._is_behind(serial, newest.find(robot)):
                    pending.remove(row)

    def fill(self, draft: Draft, room_bytes: int, hops: int, logical_now_s: float) -> int:
        """Adds the reports for a hello that leaves now. Returns how much of the room they took."""
        if not 0 < hops < UNREACHABLE_HOPS:
            return 0
        pending, taken_bytes, row = self._pending, 0, 0
        while row := pending.after(row):
            if logical_now_s >= pending.floats[row + _EXPIRES_S]:
                pending.remove(row)
            elif logical_now_s >= pending.floats[row + _DUE_S]:
                cell = self._newest.find(pending.ints[row]) + _REPORT
                size = self._newest.string_bytes(cell) + ITEM_FRAMING_BYTES
                if taken_bytes + size > room_bytes:
                    break
                taken_bytes += size
                draft.add_held_item(REPORTS, self._newest, cell)
                pending.ints[row + _TRIED] += 1
                pending.floats[row + _DUE_S] = logical_now_s + _RETRY_S
                if pending.ints[row + _TRIED] >= (_TRIES_AT_LAST_HOP if hops == 1 else _TRIES):
                    pending.remove(row)
        return taken_bytes

    def collect(self) -> list[bytes]:
        """At a station: all that have arrived since the last call."""
        arrived = []
        while row := self._pending.after(0):
            arrived.append(self._newest.string(self._newest.find(self._pending.ints[row]) + _REPORT))
            self._pending.remove(row)
        return arrived

    def _take_over(self, data: bytes, at: int, end: int, logical_now_s: float) -> None:
        if not _HEAD_BYTES <= end - at <= _MOST_BYTES:
            return
        newest, pending, robot = self._newest, self._pending, number_at(data, at, 2)
        newest.discard(robot)
        row = newest.add(robot)
        newest.ints[row + _SERIAL] = number_at(data, at + 2, 2)
        newest.put_string(row + _REPORT, data, at, end)
        row = pending.add(robot)
        pending.floats[row + _EXPIRES_S] = logical_now_s + _KEEP_S
        pending.ints[row + _TRIED], pending.floats[row + _DUE_S] = 0, 0.0
        if newest.count > _REMEMBERED:
            oldest = newest.after(0)
            pending.discard(newest.ints[oldest])
            newest.remove(oldest)

    def _is_behind(self, serial: int, row: int) -> bool:
        return 0 < (self._newest.ints[row + _SERIAL] - serial) & 0xFFFF <= _SERIALS_BEHIND

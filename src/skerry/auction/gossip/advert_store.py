# cython: infer_types=True
"""Adverts as gossip sees them: short strings of soft state, of which a node holds one from each source.

No promise covers adverts, so they wake no node and are not repaired. One that is to be passed on waits for a
frame which is leaving anyway. Meanwhile the node counts the neighbours that send it, and if enough have, it
is dropped, as in Trickle (RFC 6206).

An advert's first two bytes name its source. Of two from one source, the greater string is the newer. What
they mean, and so which are held and passed on, is for a subclass to say.
"""

from skerry.auction.gossip.codec import Draft
from skerry.auction.gossip.message_format import ADVERTS, ITEM_FRAMING_BYTES, LEAST_ITEM_BYTES
from skerry.model.flat import FlatTable, cells_for, filled, number_at
from skerry.model.node_names import NodeId

_MOST_WAITING = 512
_RECENT, _HEAD_BYTES = 127, 7
"""No two adverts begin with the same seven bytes."""
_COPIES = 1  # a column of `_waiting`


class AdvertStore:
    def __init__(self, columns: int, most_bytes: int) -> None:
        """The subclass has the first `columns` of each row, of which the key is the source."""
        self.held = FlatTable(columns + cells_for(most_bytes))
        self._string_column = columns
        self._waiting = FlatTable(_COPIES + 1)
        self._recent = filled(_RECENT, -1)
        """The heads of some adverts whose copies are of no more use. Most that are heard stop at this."""

    def own(self, source: NodeId) -> bytes | None:
        row = self.held.find(source)
        return self.packed(row) if row else None

    def packed(self, row: int) -> bytes:
        return self.held.string(row + self._string_column)

    def merge(self, packed: bytes, logical_now_s: float) -> bool:
        """Takes any bytes. Says whether they are news that this node should pass on."""
        return len(packed) >= LEAST_ITEM_BYTES and self._merge(packed, 0, len(packed), logical_now_s)

    def hear(self, frame: bytes, at: int, end: int, relays: bool, logical_now_s: float) -> None:
        """Takes the items in `frame[at:end]`."""
        while at < end:
            start = at + ITEM_FRAMING_BYTES
            at = start + frame[at]
            if self._merge(frame, start, at, logical_now_s) and relays:
                self._queue(number_at(frame, start, 2))

    def pass_on(self, packed: bytes) -> None:
        """Unless it has been superseded."""
        if self.own(source := number_at(packed, 0, 2)) == packed:
            self._queue(source)

    def fill(self, draft: Draft, room_bytes: int, enough_copies: float) -> None:
        """Adds as many as fit, of those that wait and have not been heard often enough."""
        waiting = self._waiting
        while first := waiting.after(0):
            if waiting.ints[first + _COPIES] < enough_copies and (row := self.held.find(waiting.ints[first])):
                room_bytes -= self.held.string_bytes(row + self._string_column) + ITEM_FRAMING_BYTES
                if room_bytes < 0:
                    break
                draft.add_held_item(ADVERTS, self.held, row + self._string_column)
            waiting.remove(first)

    def forget(self, logical_now_s: float) -> None:
        """Stops believing all that has been heard so far."""
        self.held.clear()
        self._recent = filled(_RECENT, -1)

    def hold(self, data: bytes, at: int, end: int) -> int:
        """Puts an advert in the place of its source's last, and returns the row."""
        source = number_at(data, at, 2)
        self._waiting.discard(source)
        row = self.held.add(source)
        self.held.put_string(row + self._string_column, data, at, end)
        return row

    def _merge(self, data: bytes, at: int, end: int, logical_now_s: float) -> bool:
        source, head = number_at(data, at, 2), number_at(data, at, min(_HEAD_BYTES, end - at))
        if self._recent[source % _RECENT] == head:
            return False
        row = self.held.find(source)
        order = self.held.compare_string(row + self._string_column, data, at, end) if row else 1
        if order > 0:
            return self.weigh(data, at, end, row, logical_now_s)
        if order == 0 and (row := self._waiting.find(source)):
            self._waiting.ints[row + _COPIES] += 1
        elif order == 0:
            self._recent[source % _RECENT] = head
        return False

    def _queue(self, source: NodeId) -> None:
        waiting = self._waiting
        if waiting.count >= _MOST_WAITING:
            waiting.remove(waiting.after(0))
        row = waiting.add(source)
        waiting.ints[row + _COPIES], self._recent[source % _RECENT] = 0, -1

    # What a subclass provides

    def weigh(self, data: bytes, at: int, end: int, row: int, logical_now_s: float) -> bool:
        """Is shown what is newer than the advert in `row`, or has no row. It calls `hold` if that is to be
        believed, and says whether to pass it on."""
        raise NotImplementedError

    def refresher(self, logical_now_s: float) -> list[bytes]:
        """A few old adverts to repeat, for neighbours that have missed them."""
        raise NotImplementedError

    def lease_block(self, logical_now_s: float, quiet: bool) -> bytes:
        """An advert for the frame with a hello that is leaving now, or nothing. It is never queued."""
        raise NotImplementedError

    def expire(self, logical_now_s: float) -> None:
        raise NotImplementedError

    def on_jump(self, jump_s: float, logical_now_s: float) -> None:
        """The logical clock has jumped, though no time has passed."""
        raise NotImplementedError

"""The leases of bids ahead: a bitmap of the robots that still stand by their intents.

A station may tie a parcel to a bid only while that bid's lease lasts, or it could name a robot that crashed
long ago. An intent is sent once and stands for a minute or two, and repeating 600 of them within each lease
would treble the radio's traffic. So a robot that bids ahead sets one bit in each heartbeat interval instead.

The bitmap rides on hellos, which are leaving anyway, and wakes nobody. A relay sends all that it has heard in
this interval, whenever that has grown, and a quiet node only its own bit. So a bit travels for one interval,
which is about as far as a bid is of use. One that doesn't arrive costs only the chance of a tie.
"""

import struct

from skerry.auction.consensus.leases import INTERVAL_S, INTERVALS_KEPT, interval_at
from skerry.model.node_names import CAPACITY, NOBODY, Kind, NodeId

_HEAD = struct.Struct(">HBH")
"""NOBODY as the advert's source, the interval's lowest byte, and the place of the block's first byte."""
_HEAD_BYTES = _HEAD.size
_BITMAP_BYTES = CAPACITY[Kind.ROBOT] // 8
_BLOCK_BYTES = 160
"""A frame has one block, so on a site of over 1,280 robots the blocks take turns."""
_BLOCKS = _BITMAP_BYTES // _BLOCK_BYTES + 1
_RENEWAL_TAKES_S = 1.2


def renewal_due_s(logical_now_s: float) -> float:
    """The start of the latest interval whose bits have had the time to come from robots nearby."""
    return interval_at(logical_now_s - _RENEWAL_TAKES_S) * INTERVAL_S


class BidLeases:
    def __init__(self) -> None:
        self.bidder: NodeId = NOBODY
        """This node, while it bids ahead."""
        self.advanced_s = 0.0
        """The logical time at which a bitmap last came or was wanted, which is several times a second."""
        self._interval = 0
        self._bitmaps = [bytearray() for _ in range(INTERVALS_KEPT)]
        """This interval's, and then the earlier ones. Each ends with its last bit."""
        self._grown = bytearray(_BLOCKS)
        """Whether each block has got a bit since it was last sent."""
        self._next_block = 0

    def renewed_s(self, robot: NodeId) -> float:
        """The start of the last interval in which the robot set its bit; 0 if that is over a lease ago."""
        for age in range(INTERVALS_KEPT):
            bitmap = self._bitmaps[age]
            if robot >> 3 < len(bitmap) and bitmap[robot >> 3] >> (robot & 7) & 1:
                return (self._interval - age) * INTERVAL_S
        return 0.0

    def hear(self, frame: bytes, at: int, end: int, logical_now_s: float) -> None:
        """Takes the advert at `frame[at:end]`, whose source is NOBODY. The rest of it may be any bytes."""
        self._advance(logical_now_s)
        size = end - at - _HEAD_BYTES
        if size <= 0 or frame[at + 2] != self._interval & 0xFF:
            return
        first = frame[at + 3] << 8 | frame[at + 4]
        for number in range(min(size, _BITMAP_BYTES - first)):
            self._add(first + number, frame[at + _HEAD_BYTES + number])

    def block(self, logical_now_s: float, quiet: bool) -> bytes:
        """The advert for a frame that is leaving now, or nothing."""
        self._advance(logical_now_s)
        if self.bidder != NOBODY:
            place = self.bidder >> 3
            if self._add(place, 1 << (self.bidder & 7)) and quiet:
                return self._advert(place, place + 1)
        for turn in range(0 if quiet else _BLOCKS):
            block = (self._next_block + turn) % _BLOCKS
            if self._grown[block]:
                self._grown[block], self._next_block = 0, block + 1
                return self._advert(block * _BLOCK_BYTES, (block + 1) * _BLOCK_BYTES)
        return b""

    def _advert(self, first: int, end: int) -> bytes:
        return _HEAD.pack(NOBODY, self._interval & 0xFF, first) + self._bitmaps[0][first:end].rstrip(b"\0")

    def _add(self, place: int, bits: int) -> bool:
        """Says whether any of the bits was new."""
        bitmap = self._bitmaps[0]
        if bits and place >= len(bitmap):
            bitmap.extend(bytes(place + 1 - len(bitmap)))
        if not bits or not bits & ~bitmap[place]:
            return False
        bitmap[place] |= bits
        self._grown[place // _BLOCK_BYTES] = 1
        return True

    def _advance(self, logical_now_s: float) -> None:
        self.advanced_s, interval = logical_now_s, interval_at(logical_now_s)
        if interval > self._interval:
            for _ in range(min(interval - self._interval, INTERVALS_KEPT)):
                self._bitmaps = [bytearray(), *self._bitmaps[:-1]]
            self._interval, self._grown = interval, bytearray(_BLOCKS)

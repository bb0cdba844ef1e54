# cython: infer_types=True
"""Traffic's frames. They go one hop, and share the radio with the strategy, which never sees them.

    head       8 bytes: MARK, and the sender's time on the traffic clock (see `frame_auth`)
    digest     4 bytes that are copied from the strategy, so that this frame wakes only whom that would wake
    callee     2 bytes, which are copied from the frame that this one rides on, and are otherwise NOBODY
    size       2 bytes: where the tag ends
    sender     2 bytes
    body       see `beacons`
    tag        8 bytes, under the traffic key
    the strategy's whole frame, if this one *rides* on it

Eject stations have the traffic key and not the radio's, so they can take no part in an auction. The same
frames also cross dock links. A replay is let through, since the grants are safe against repeated messages.
Its time shows that it is old.
"""

from collections.abc import Sequence

from skerry.model.flat import FlatTable, number_at
from skerry.model.node_names import NodeId
from skerry.model.ports import DIGEST_AT, Recorder
from skerry.net.radio.frame_auth import SERIAL_BITS, mac_for
from skerry.net.radio.heard import CALLEE_END
from skerry.net.radio.logical_clock import LogicalClock

MARK = b"\xff\xfe"
"""No node has this number, so no other frame or dock packet begins with it."""
NO_DIGEST = b"road"
BODY_AT = 18
OVERHEAD_BYTES = 26

FRAME, SENDER, SENT_S, BODY_END = range(4)
"""The columns of `heard`. The key is the frame's place among those that were given."""

_MARK = 0xFFFE
_SIZE_AT, _SENDER_AT = CALLEE_END, CALLEE_END + 2


class TrafficFrames:
    """Makes a node's frames, and picks out those of others."""

    def __init__(self, me: NodeId, key: bytes, recorder: Recorder) -> None:
        self.clock = LogicalClock()
        """The *traffic clock*. Every frame that is heard sets it, by radio or at a dock."""
        self.heard = FlatTable(4)
        """The authentic frames among those that were last sifted."""
        self._me = me
        self._count = recorder.count
        self.use_key(key)

    def use_key(self, key: bytes) -> None:
        self._mac = mac_for(key)

    def close(self, body: bytes, digest: bytes, now: float) -> bytes:
        """The callee may follow the digest."""
        digest = digest.ljust(CALLEE_END - DIGEST_AT, b"\xff")
        size_and_sender = ((len(body) + OVERHEAD_BYTES) << 16 | self._me).to_bytes(4)
        stamp = int(self.clock.at(now) * 1000) << SERIAL_BITS
        return self._mac.close(_MARK, stamp, digest + size_and_sender + body)

    def sift(self, frames: Sequence[bytes], now: float) -> list[bytes]:
        """Fills `heard`, and gives the frames that are not traffic's, with those that it rode on."""
        heard, others = self.heard, []
        heard.clear()
        for place in range(len(frames)):
            frame = frames[place]
            if len(frame) < OVERHEAD_BYTES or number_at(frame, 0, 2) != _MARK:
                others.append(frame)
                continue
            end, sender = number_at(frame, _SIZE_AT, 2), number_at(frame, _SENDER_AT, 2)
            if end < len(frame):
                others.append(frame[end:])
            if not (OVERHEAD_BYTES <= end <= len(frame) and self._mac.is_authentic(frame[:end])):
                self._count("traffic_forged")
            elif sender != self._me:
                row = heard.add(place)
                heard.ints[row + SENDER], heard.ints[row + BODY_END] = sender, end - OVERHEAD_BYTES + BODY_AT
                heard.floats[row + SENT_S] = sent_s = (number_at(frame, 2, 6) >> 1 + SERIAL_BITS) / 1000
                self.clock.catch_up(sent_s, now)
        return others


def parts_of(frame: bytes) -> list[bytes]:
    """A traffic frame and the one that it rides on, or else only the frame."""
    end = number_at(frame, _SIZE_AT, 2) if frame.startswith(MARK) and len(frame) > OVERHEAD_BYTES else 0
    return [frame[:end], frame[end:]] if 0 < end < len(frame) else [frame]

"""A frame on the air: an 8-byte head, a payload, and an 8-byte keyed BLAKE2b of both.

The head holds the sender, its logical time in milliseconds, a serial number within that millisecond and a
bit that marks a greeting. No sender uses a head twice, so the head also identifies the frame.

Just after a change of key a frame has *two tags*, the former key's and then the new one's.
A hearer checks whichever its own key makes, so no node accepts more than one key. Each of the two is
made in its own way, so that nobody can turn an ordinary frame into such a one by adding bytes to it.
"""

from functools import lru_cache
from hashlib import blake2b
from hmac import compare_digest

from skerry.model.node_names import NodeId

_FORMAT = b"skerry radio 2"  # it goes into the key, so nodes of different formats don't hear each other
_HEAD_BYTES = 8
TAG_BYTES = _TAG_BYTES = 8
OVERHEAD_BYTES = _HEAD_BYTES + _TAG_BYTES
SERIAL_BITS = 6
_AS_FORMER, _AS_NEW = b"former key", b"new key"
_STAMP_MASK = (1 << 47) - 1
_TIME_MASK, _TIME_SHIFT = _STAMP_MASK << 1, SERIAL_BITS + 1


class Opened:
    """An authentic frame, taken apart."""

    __slots__ = ("greeting", "has_newer_key", "head", "payload", "sender", "sent_s")

    def __init__(self, head: int, payload: bytes) -> None:
        self.head = head
        self.sender: NodeId = self.head >> 48
        self.sent_s = ((self.head & _TIME_MASK) >> _TIME_SHIFT) / 1000
        self.greeting = self.head & 1 > 0
        self.payload = payload
        self.has_newer_key = False


class FrameMac:
    def __init__(self, site_key: bytes) -> None:
        self._key = blake2b(site_key, person=_FORMAT).digest()
        self._keyed = blake2b(key=self._key, digest_size=_TAG_BYTES)

    def close(self, sender: NodeId, stamp: int, payload: bytes, *, greeting: bool = False) -> bytes:
        """`stamp` is the logical time in milliseconds, shifted left by SERIAL_BITS, plus a serial number."""
        body = (sender << 48 | (stamp & _STAMP_MASK) << 1 | greeting).to_bytes(_HEAD_BYTES) + payload
        tag = self._keyed.copy()
        tag.update(body)
        return body + tag.digest()

    def with_former_tag(self, frame: bytes, former: "FrameMac") -> bytes:
        body = frame[:-_TAG_BYTES]
        body += former._one_of_two_tags(body, _AS_FORMER)
        return body + self._one_of_two_tags(body, _AS_NEW)

    def open_two_tags(self, frame: bytes) -> Opened | None:
        if len(frame) < OVERHEAD_BYTES + _TAG_BYTES:
            return None
        for role, tagged in ((_AS_NEW, frame), (_AS_FORMER, frame[:-_TAG_BYTES])):
            if compare_digest(self._one_of_two_tags(tagged[:-_TAG_BYTES], role), tagged[-_TAG_BYTES:]):
                opened = Opened(int.from_bytes(frame[:_HEAD_BYTES]), frame[_HEAD_BYTES : -2 * _TAG_BYTES])
                opened.has_newer_key = role == _AS_FORMER
                return opened
        return None

    def _one_of_two_tags(self, body: bytes, role: bytes) -> bytes:
        return blake2b(body, key=self._key, person=role, digest_size=_TAG_BYTES).digest()

    def open(self, frame: bytes) -> Opened | None:
        if len(frame) < OVERHEAD_BYTES:
            return None
        data, tag_at = (
            frame,
            len(frame) - _TAG_BYTES,
        )  # compiled, `data` is a pointer, which is cheap to slice
        tag = self._keyed.copy()
        tag.update(data[:tag_at])
        if not compare_digest(tag.digest(), data[tag_at : tag_at + _TAG_BYTES]):
            return None
        return Opened(int.from_bytes(data[:_HEAD_BYTES]), data[_HEAD_BYTES:tag_at])


@lru_cache(maxsize=4)
def mac_for(site_key: bytes) -> FrameMac:
    return FrameMac(site_key)

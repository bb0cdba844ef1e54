"""A frame on the air: an 8-byte head, a payload, and an 8-byte keyed BLAKE2b of both.

The head holds the sender, its logical time in milliseconds, a serial number within that millisecond and a
bit that marks a greeting. No sender uses a head twice, so the head also identifies the frame.
"""

from functools import lru_cache
from hashlib import blake2b
from hmac import compare_digest
from typing import NamedTuple

from skerry.model.node_names import NodeId

_HEAD_BYTES = 8
_TAG_BYTES = 8
OVERHEAD_BYTES = _HEAD_BYTES + _TAG_BYTES
SERIAL_BITS = 6
_STAMP_MASK = (1 << 47) - 1


class Opened(NamedTuple):
    head: int
    sender: NodeId
    sent_s: float
    greeting: bool
    payload: bytes


class FrameMac:
    def __init__(self, site_key: bytes) -> None:
        self._keyed = blake2b(key=blake2b(site_key, person=b"skerry radio").digest(), digest_size=_TAG_BYTES)

    def close(self, sender: NodeId, stamp: int, payload: bytes, *, greeting: bool = False) -> bytes:
        """`stamp` is the logical time in milliseconds, shifted left by SERIAL_BITS, plus a serial number."""
        body = (sender << 48 | (stamp & _STAMP_MASK) << 1 | greeting).to_bytes(_HEAD_BYTES) + payload
        tag = self._keyed.copy()
        tag.update(body)
        return body + tag.digest()

    def open(self, frame: bytes) -> Opened | None:
        tag = self._keyed.copy()
        tag.update(frame[:-_TAG_BYTES])
        if len(frame) < OVERHEAD_BYTES or not compare_digest(tag.digest(), frame[-_TAG_BYTES:]):
            return None
        head = int.from_bytes(frame[:_HEAD_BYTES])
        sent_s = ((head >> 1 & _STAMP_MASK) >> SERIAL_BITS) / 1000
        return tuple.__new__(Opened, (head, head >> 48, sent_s, head & 1 > 0, frame[_HEAD_BYTES:-_TAG_BYTES]))


@lru_cache(maxsize=4)
def mac_for(site_key: bytes) -> FrameMac:
    return FrameMac(site_key)

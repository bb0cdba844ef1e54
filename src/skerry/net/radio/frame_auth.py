"""A frame on the air: an 8-byte head, a payload, and an 8-byte keyed BLAKE2b of both.

The head holds the sender, its logical time in milliseconds, a serial number within that millisecond and a
bit that marks a greeting. No sender uses a head twice, so the head also identifies the frame.

Just after a change of key a frame has *several tags*: one under each former key, then a byte that counts
those, and then one under the newest key. Each tag is made in its own way, so that nobody can add bytes to a
frame or reorder them.
"""

from collections.abc import Sequence
from functools import lru_cache
from hashlib import blake2b
from hmac import compare_digest

from skerry.model.formats import FORMAT
from skerry.model.node_names import NodeId
from skerry.net.radio.keyed_hash import KeyedHash

_FORMAT = b"skerry radio %d" % FORMAT  # it goes into the key, so other formats are not heard
_HEAD_BYTES = 8
_TAG_BYTES = 8
OVERHEAD_BYTES = _HEAD_BYTES + _TAG_BYTES
SERIAL_BITS = 6
MOST_FORMER_KEYS = 8
"""One hash has enough bytes for a tag in each of this many places."""
_AS_FORMER, _AS_NEW = b"former key", b"new key"
_STAMP_MASK = (1 << 47) - 1


class FrameMac:
    def __init__(self, site_key: bytes) -> None:
        self._key = blake2b(site_key, person=_FORMAT).digest()
        self._hash = KeyedHash(self._key)

    def close(self, sender: NodeId, stamp: int, payload: bytes, *, greeting: bool = False) -> bytes:
        """`stamp` is the logical time in milliseconds, shifted left by SERIAL_BITS, plus a serial number."""
        return self._hash.seal(sender << 48 | (stamp & _STAMP_MASK) << 1 | greeting, payload)

    def with_former_tags(self, frame: bytes, formers: Sequence["FrameMac"]) -> bytes:
        body, count = frame[:-_TAG_BYTES], bytes([len(formers)])
        tags = [former._tags_as_former(body + count)[place] for place, former in enumerate(formers)]
        body += b"".join(tags) + count
        return body + self._tag_as_new(body)

    def check_several_tags(self, frame: bytes) -> int:
        """Where an authentic frame's payload ends, whichever of its keys this is; 0 for any other frame."""
        count = frame[-_TAG_BYTES - 1 : -_TAG_BYTES]
        keys = int.from_bytes(count)
        tags_at = len(frame) - _TAG_BYTES - former_tags_bytes(keys)
        if not 0 < keys <= MOST_FORMER_KEYS or tags_at < _HEAD_BYTES:
            return 0
        if compare_digest(self._tag_as_new(frame[:-_TAG_BYTES]), frame[-_TAG_BYTES:]):
            return tags_at
        expected = self._tags_as_former(frame[:tags_at] + count)
        found = _split_tags(frame[tags_at : -_TAG_BYTES - 1])
        return tags_at if any(map(compare_digest, expected, found)) else 0

    def _tag_as_new(self, body: bytes) -> bytes:
        return blake2b(body, key=self._key, person=_AS_NEW, digest_size=_TAG_BYTES).digest()

    def _tags_as_former(self, body: bytes) -> list[bytes]:
        """One for each place that this key may have among the former ones."""
        size = MOST_FORMER_KEYS * _TAG_BYTES
        return _split_tags(blake2b(body, key=self._key, person=_AS_FORMER, digest_size=size).digest())

    def is_authentic(self, frame: bytes) -> bool:
        return self._hash.is_sealed(frame)


def _split_tags(tags: bytes) -> list[bytes]:
    return [tags[at : at + _TAG_BYTES] for at in range(0, len(tags), _TAG_BYTES)]


def former_tags_bytes(keys: int) -> int:
    """What the tags under so many former keys add to a frame."""
    return keys * _TAG_BYTES + 1 if keys else 0


@lru_cache(maxsize=4)
def mac_for(site_key: bytes) -> FrameMac:
    return FrameMac(site_key)

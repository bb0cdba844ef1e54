"""A frame's tag: the 8-byte keyed BLAKE2b of all that comes before it."""

from hashlib import blake2b
from hmac import compare_digest

_HEAD_BYTES = _TAG_BYTES = 8


class KeyedHash:
    def __init__(self, key: bytes) -> None:
        """The key has 64 bytes."""
        self._keyed = blake2b(key=key, digest_size=_TAG_BYTES)

    def seal(self, head: int, payload: bytes) -> bytes:
        """The head in eight bytes, the payload, and their tag."""
        body = head.to_bytes(_HEAD_BYTES) + payload
        return body + self._tag_of(body)

    def is_sealed(self, frame: bytes) -> bool:
        body, tag = frame[:-_TAG_BYTES], frame[-_TAG_BYTES:]
        return len(body) >= _HEAD_BYTES and compare_digest(self._tag_of(body), tag)

    def _tag_of(self, body: bytes) -> bytes:
        state = self._keyed.copy()
        state.update(body)
        return state.digest()

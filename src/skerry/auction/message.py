"""What one frame says: the sender's digest and number of neighbours, then entries, notices and buckets."""

import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.auction.entry import ENTRY_BYTES
from skerry.auction.notices import NOTICE_BYTES

_HEAD = struct.Struct(">IBBB")
HEAD_BYTES = _HEAD.size
MOST_ITEMS = 255
_BEHIND = 0x80


class Message(NamedTuple):
    digest: int
    degree: int
    behind: bool
    """The sender has more to send, so a digest that differs means nothing yet."""
    entries: Sequence[bytes] = ()
    notices: Sequence[bytes] = ()
    buckets: bytes = b""

    def pack(self) -> bytes:
        flags = min(self.degree, _BEHIND - 1) | _BEHIND * self.behind
        head = _HEAD.pack(self.digest, flags, len(self.entries), len(self.notices))
        return b"".join((head, *self.entries, *self.notices, self.buckets))


@lru_cache(maxsize=256)
def read(payload: bytes) -> Message | None:
    """Memoised for nodes that share a process, like `Seal.open`."""
    if len(payload) < HEAD_BYTES:
        return None
    digest, flags, entries, notices = _HEAD.unpack_from(payload)
    body = _body(entries, notices)
    end = HEAD_BYTES + body.size
    if len(payload) < end:
        return None
    items = body.unpack_from(payload, HEAD_BYTES)
    return Message(
        digest, flags & ~_BEHIND, flags >= _BEHIND, items[:entries], items[entries:], payload[end:]
    )


@lru_cache(maxsize=128)
def _body(entries: int, notices: int) -> struct.Struct:
    return struct.Struct(f"{ENTRY_BYTES}s" * entries + f"{NOTICE_BYTES}s" * notices)

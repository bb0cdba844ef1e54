"""What one frame says: how the sender and its book stand, then entries, notices and perhaps an inventory."""

import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.auction.columns import squeeze, unsqueeze
from skerry.auction.digest import BUCKETS
from skerry.auction.entry import ENTRY_BYTES
from skerry.auction.notices import NOTICE_BYTES
from skerry.hub.names import NOBODY, NodeId

_HEAD = struct.Struct(f">I{BUCKETS}sHBBBH")
HEAD_BYTES = _HEAD.size
MOST_ITEMS = 127
_SQUEEZED = 0x80
_WORTH_SQUEEZING = 8
_BEHIND = 0x80
_QUIET = 0x40


class Message(NamedTuple):
    entries: Sequence[bytes] = ()
    notices: Sequence[bytes] = ()
    digest: int = 0
    buckets: bytes = bytes(BUCKETS)
    spot: int = 0
    """Roughly where the sender is: equal for nodes that stand together."""
    degree: int = 0
    """How many of the sender's neighbours pass news on."""
    quiet: bool = False
    """The sender leaves that to others on its spot."""
    behind: bool = False
    """The sender has more to send, so a digest that differs means nothing yet."""
    asked: NodeId = NOBODY
    """The one neighbour that is to send what the inventory lacks."""
    inventory: bytes = b""

    def pack(self) -> bytes:
        flags = min(self.degree, _QUIET - 1) | _QUIET * self.quiet | _BEHIND * self.behind
        entries, rows = len(self.entries), b"".join(self.entries)
        if entries >= _WORTH_SQUEEZING and len(squeezed := squeeze(b"".join(sorted(self.entries)))) < len(
            rows
        ):
            entries, rows = entries | _SQUEEZED, squeezed
        head = _HEAD.pack(self.digest, self.buckets, self.spot, flags, entries, len(self.notices), self.asked)
        return b"".join((head, rows, *self.notices, self.inventory))


def read(payload: bytes) -> Message | None:
    if len(payload) < HEAD_BYTES:
        return None
    digest, buckets, spot, flags, entries, notices, asked = _HEAD.unpack_from(payload)
    rest = payload[HEAD_BYTES:]
    if entries & _SQUEEZED:
        entries -= _SQUEEZED
        rest = b"".join(unsqueeze(rest, entries) or ())
    body = _body(entries, notices)
    if len(rest) < body.size:
        return None
    items = body.unpack_from(rest)
    standing = flags % _QUIET, flags & _QUIET > 0, flags >= _BEHIND
    fields = items[:entries], items[entries:], digest, buckets, spot, *standing, asked, rest[body.size :]
    return tuple.__new__(Message, fields)


@lru_cache(maxsize=128)
def _body(entries: int, notices: int) -> struct.Struct:
    return struct.Struct(f"{ENTRY_BYTES}s" * entries + f"{NOTICE_BYTES}s" * notices)

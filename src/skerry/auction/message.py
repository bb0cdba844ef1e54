"""What one frame says: how the sender stands, then entries, notices, pages and perhaps an inventory."""

import struct
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

from skerry.auction.columns import squeeze, unsqueeze
from skerry.auction.digest import BUCKETS
from skerry.auction.entry import ENTRY_BYTES
from skerry.auction.notices import NOTICE_BYTES
from skerry.auction.roll import PAGE_BYTES
from skerry.hub.names import NOBODY, NodeId

_HEAD = struct.Struct(f">I{BUCKETS}sHHBBBBHB")
HEAD_BYTES = _HEAD.size
MOST_ITEMS = 127
_SQUEEZED = 0x80
_WORTH_SQUEEZING = 8
_BEHIND = 0x80
_QUIET = 0x40


class Message(NamedTuple):
    entries: Sequence[bytes] = ()
    notices: Sequence[bytes] = ()
    pages: Sequence[bytes] = ()
    digest: int = 0
    buckets: bytes = bytes(BUCKETS)
    roll: int = 0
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
    earshot: bytes = b""

    def pack(self) -> bytes:
        flags = min(self.degree, _QUIET - 1) | _QUIET * self.quiet | _BEHIND * self.behind
        entries, rows = len(self.entries), b"".join(self.entries)
        if entries >= _WORTH_SQUEEZING and len(squeezed := squeeze(self.entries)) < len(rows):
            entries, rows = entries | _SQUEEZED, squeezed
        counts = entries, len(self.notices), len(self.pages)
        head = _HEAD.pack(self.digest, self.buckets, self.roll, self.spot, flags, *counts, self.asked, len(self.earshot) // 2)
        return b"".join((head, self.earshot, rows, *self.notices, *self.pages, self.inventory))


def read(payload: bytes) -> Message | None:
    if len(payload) < HEAD_BYTES:
        return None
    digest, buckets, roll, spot, flags, entries, notices, pages, asked, links = _HEAD.unpack_from(payload)
    earshot, rest = payload[HEAD_BYTES : HEAD_BYTES + 2 * links], payload[HEAD_BYTES + 2 * links :]
    if len(earshot) != 2 * links:
        return None
    told: Sequence[bytes] = ()
    if entries & _SQUEEZED:
        if (squeezed := unsqueeze(rest, entries - _SQUEEZED)) is None:
            return None
        (told, rest), entries = squeezed, 0
    body = _body(entries, notices, pages)
    if len(rest) < body.size:
        return None
    items = body.unpack_from(rest)
    parts = told or items[:entries], items[entries : entries + notices], items[entries + notices :]
    standing = digest, buckets, roll, spot, flags % _QUIET, flags & _QUIET > 0, flags >= _BEHIND
    return tuple.__new__(Message, (*parts, *standing, asked, rest[body.size :], earshot))


@lru_cache(maxsize=128)
def _body(entries: int, notices: int, pages: int) -> struct.Struct:
    return struct.Struct(
        f"{ENTRY_BYTES}s" * entries + f"{NOTICE_BYTES}s" * notices + f"{PAGE_BYTES}s" * pages
    )

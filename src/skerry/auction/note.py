"""What robot and station tell each other over the dock link, so that a dead radio starves neither."""

import struct
from collections.abc import Sequence

from skerry.auction import message
from skerry.auction.entry import ENTRY_BYTES
from skerry.auction.gossip import Gossip
from skerry.auction.message import HEAD_BYTES, Message
from skerry.auction.notices import NOTICE_BYTES
from skerry.auction.roll import CALLS_KEPT, PAGE_BYTES
from skerry.hub.names import NodeId
from skerry.hub.strategy import NOTE_BYTES

_HEAD = struct.Struct(">HQ")  # the writer, and its beat in milliseconds
_MOST_ENTRIES = (NOTE_BYTES - _HEAD.size - HEAD_BYTES - NOTICE_BYTES - CALLS_KEPT * PAGE_BYTES) // ENTRY_BYTES


def write_note(gossip: Gossip, node: NodeId, entries: Sequence[bytes], now: float) -> bytes:
    """The beat, these entries, and the node's own notice and answers to the roll."""
    notice = gossip.notices.packed.get(node)
    said = Message(entries[:_MOST_ENTRIES], [notice] if notice else [], [*gossip.book.roll.pages_of(node)])
    return _HEAD.pack(node, int(gossip.beat.at(now) * 1000)) + said.pack()


def read_note(gossip: Gossip, note: bytes, now: float) -> tuple[NodeId, float] | None:
    """Merges what it says, and gives its writer and the beat at which it was written."""
    if (said := message.read(note[_HEAD.size :])) is None:
        return None
    writer, beat_ms = _HEAD.unpack_from(note)
    gossip.beat.catch_up(beat_ms / 1000, now)
    gossip.take(said, gossip.keep_time(now))
    return writer, beat_ms / 1000

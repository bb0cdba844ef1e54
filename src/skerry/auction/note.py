"""What robot and station tell each other over the dock link, so that a dead radio starves neither."""

import struct
from collections.abc import Sequence

from skerry.auction import message
from skerry.auction.entry import ENTRY_BYTES
from skerry.auction.gossip import Gossip
from skerry.auction.message import HEAD_BYTES, Message
from skerry.auction.notices import NOTICE_BYTES
from skerry.hub.strategy import NOTE_BYTES

_BEAT_MS = struct.Struct(">Q")
_MOST_ENTRIES = (NOTE_BYTES - _BEAT_MS.size - HEAD_BYTES - NOTICE_BYTES) // ENTRY_BYTES


def write_note(gossip: Gossip, node: int, entries: Sequence[bytes], now: float) -> bytes:
    """The beat, these entries, and the node's own notice."""
    notice = gossip.notices.packed.get(node)
    said = Message(entries[:_MOST_ENTRIES], [notice] if notice else [])
    return _BEAT_MS.pack(int(gossip.beat.at(now) * 1000)) + said.pack()


def read_note(gossip: Gossip, note: bytes, now: float) -> None:
    if (said := message.read(note[_BEAT_MS.size :])) is not None:
        gossip.beat.catch_up(_BEAT_MS.unpack_from(note)[0] / 1000, now)
        gossip.take_entries(said.entries, gossip.beat.at(now))
        gossip.take_notices(said.notices, gossip.beat.at(now))

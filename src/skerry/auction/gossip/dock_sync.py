"""What a robot and a station tell each other over the dock link, so that both work with a dead radio."""

import struct
from collections.abc import Sequence

from skerry.auction.gossip import codec
from skerry.auction.gossip.broadcast import Gossip
from skerry.model.node_names import NodeId
from skerry.model.strategy import DOCK_SYNC_BYTES

_HEAD = struct.Struct(">HQ")  # the writer, and its logical time in milliseconds
_ADVERT_BYTES = 128
_ROOM_BYTES = DOCK_SYNC_BYTES - _HEAD.size - codec.FRAMING_BYTES - _ADVERT_BYTES
_MOST_RECORDS = _ROOM_BYTES // codec.MOST_RECORD_BYTES


def write_dock_sync(
    writer: NodeId, records: Sequence[bytes], advert: bytes | None, logical_now_s: float
) -> bytes:
    message = codec.Message(
        records=codec.shorten(records[:_MOST_RECORDS]), adverts=[advert] if advert else ()
    )
    return _HEAD.pack(writer, int(logical_now_s * 1000)) + codec.encode(message)


def read_dock_sync(gossip: Gossip, dock_sync: bytes, now: float) -> tuple[NodeId, float] | None:
    """Merges what the other end wrote. Returns its writer, and the logical time at which it was written."""
    if (message := codec.decode(dock_sync[_HEAD.size :])) is None:
        return None
    writer, written_ms = _HEAD.unpack_from(dock_sync)
    logical_now_s = gossip.catch_up_at_dock(written_ms / 1000, now)
    gossip.merge_rows(message.records, logical_now_s)
    gossip.merge_adverts(message.adverts, logical_now_s, relay=True)
    return writer, written_ms / 1000

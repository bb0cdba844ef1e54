"""What a robot and a station tell each other over the dock link, so that both work with a dead radio."""

import struct
from collections.abc import Sequence

from skerry.auction.gossip.broadcast import Gossip
from skerry.auction.gossip.codec import Draft, Message, shorten
from skerry.auction.gossip.message_format import ADVERTS, FRAMING_BYTES, MOST_RECORD_BYTES, RECORDS
from skerry.model.node_names import NodeId
from skerry.model.strategy import DOCK_SYNC_BYTES
from skerry.net.radio.logical_clock import LAST_TIME_S

_HEAD = struct.Struct(">HQ")  # the writer, and its logical time in milliseconds
_ADVERT_BYTES = 128
_ROOM_BYTES = DOCK_SYNC_BYTES - _HEAD.size - FRAMING_BYTES - _ADVERT_BYTES
_MOST_RECORDS = _ROOM_BYTES // MOST_RECORD_BYTES
_LONGEST_WAY_S = 30.0


def write_dock_sync(
    writer: NodeId, records: Sequence[bytes], advert: bytes | None, logical_now_s: float
) -> bytes:
    draft = Draft(DOCK_SYNC_BYTES)
    draft.add(RECORDS, shorten(list(records[:_MOST_RECORDS])))
    if advert:
        draft.add_item(ADVERTS, advert)
    return _HEAD.pack(writer, int(logical_now_s * 1000)) + draft.finish(0, 0)


def read_dock_sync(
    gossip: Gossip, dock_sync: bytes, now: float, afresh_at: float
) -> tuple[NodeId, float] | None:
    """Merges what the other end wrote. Returns its writer, and the logical time at which it was written.

    The reader last started afresh at `afresh_at`. What was written before that would bring back the end of
    logical time, and the epochs that the fresh start was to be rid of.
    """
    if not (message := Message()).read(dock_sync, _HEAD.size, len(dock_sync)):
        return None
    writer, written_ms = _HEAD.unpack_from(dock_sync)
    if written_ms / 1000 >= LAST_TIME_S - (_LONGEST_WAY_S if now < afresh_at + _LONGEST_WAY_S else 0.0):
        return None
    logical_now_s = gossip.catch_up_at_dock(written_ms / 1000, now)
    gossip.merge_from_dock(message, logical_now_s)
    return writer, written_ms / 1000

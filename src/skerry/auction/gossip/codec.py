"""What one frame says, as a MessagePack array whose empty fields at the end are left out.

Many records are sent column by column (every first byte, then every second byte, ...) and deflated, which
takes a third to a half of the room, because neighbouring records differ in little.
"""

import zlib
from collections.abc import Sequence
from typing import Annotated

import msgspec

from skerry.auction.consensus.records import RECORD_BYTES
from skerry.model.node_names import NodeId

BUSY = 1
"""A flag: the sender has more records to send, so a digest that differs means nothing yet."""
QUIET = 2
"""A flag: the sender leaves relaying to others that stand beside it."""
REPLY = 4
"""A flag: this frame answers `peer`'s summary."""

FRAMING_BYTES = 24
"""The most that a message without records takes beyond its fields' contents."""
ITEM_FRAMING_BYTES = 2
COMPRESSED_RECORD_BYTES = 16
"""What a record seldom exceeds in a full frame."""

_WORTH_COMPRESSING = 10
_MOST_RECORDS = 1024
_RAW_DEFLATE = -10  # no header, and the least window: only runs of one byte are looked for

_Record = Annotated[bytes, msgspec.Meta(min_length=RECORD_BYTES, max_length=RECORD_BYTES)]
_Item = Annotated[bytes, msgspec.Meta(min_length=4, max_length=255)]


class Message(msgspec.Struct, array_like=True, gc=False):
    flags: int = 0
    records: Sequence[_Record] = ()
    adverts: Sequence[_Item] = ()
    hello: bytes = b""
    """See `neighbours`."""
    reports: Sequence[_Item] = ()
    compressed: bytes = b""
    """Stands in for `records` on the air."""
    peer: NodeId | None = None
    """The one neighbour that is to answer the summary, or whose summary is being answered."""
    summary: bytes = b""
    digest: int = 0


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode
_fields_of = msgspec.structs.astuple


def encode(message: Message) -> bytes:
    if len(message.records) >= _WORTH_COMPRESSING:
        compressed = _compress(message.records)
        if len(compressed) < RECORD_BYTES * len(message.records):
            message = msgspec.structs.replace(message, records=(), compressed=compressed)
    fields = _fields_of(message)[:-1]
    used = len(fields)
    while message.peer is None and used and not fields[used - 1]:
        used -= 1
    return message.digest.to_bytes(4) + _encode(fields[:used])


def decode(payload: bytes) -> Message | None:
    try:
        message = _decode(payload[4:])
        message.digest = int.from_bytes(payload[:4])
        if message.compressed:
            message.records = _decompress(message.compressed)
    except (ValueError, zlib.error, msgspec.MsgspecError, RecursionError):
        return None
    return message


def _compress(records: Sequence[bytes]) -> bytes:
    rows = b"".join(sorted(records))
    deflater = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 3, zlib.Z_RLE)
    columns = b"".join([rows[at::RECORD_BYTES] for at in range(RECORD_BYTES)])
    return deflater.compress(columns) + deflater.flush()


def _decompress(data: bytes) -> list[bytes]:
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    columns = inflater.decompress(data, _MOST_RECORDS * RECORD_BYTES)
    count, odd_bytes = divmod(len(columns), RECORD_BYTES)
    if odd_bytes or not inflater.eof:
        raise ValueError("not a whole number of records")
    return [columns[at::count] for at in range(count)]

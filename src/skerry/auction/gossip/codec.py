"""What one frame says: the sender's digest, and then a MessagePack array that leaves out empty last fields.

Every neighbour decodes every frame, and nearly all the records in it are copies of what it has. So records
travel as one byte string, which the hearer compares with its own without taking it apart. Only records that
would not fit in a frame are compressed: column by column (every first byte, then every second, ...) and
deflated, which saves a third, because neighbouring records differ in little.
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
_COMPRESSED = 8

FRAMING_BYTES = 24
"""The most that a message takes beyond its fields' contents and their items' framing."""
ITEM_FRAMING_BYTES = 2
COMPRESSED_RECORD_BYTES = 17
"""What a record seldom exceeds in a full frame."""

_DIGEST_BYTES = 4
_MOST_RECORDS = 1024
_RAW_DEFLATE = -10  # no header, and the least window: only runs of one byte are looked for

_Item = Annotated[bytes, msgspec.Meta(min_length=4, max_length=255)]


class Message(msgspec.Struct, array_like=True, gc=False):
    flags: int = 0
    records: bytes = b""
    """One after another."""
    adverts: Sequence[_Item] = ()
    hello: bytes = b""
    """See `neighbours`."""
    reports: Sequence[_Item] = ()
    peer: NodeId | None = None
    """The one neighbour that is to answer the summary, or whose summary is being answered."""
    summary: bytes = b""
    digest: int = 0
    """It goes ahead of the array, where a radio's filter can find it."""


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Message).decode
_fields_of = msgspec.structs.astuple


def encode(message: Message, *, compress: bool = False) -> bytes:
    if compress:
        flags, records = message.flags | _COMPRESSED, _compress(message.records)
        message = msgspec.structs.replace(message, flags=flags, records=records)
    fields = _fields_of(message)[:-1]
    used = len(fields)
    while message.peer is None and used and not fields[used - 1]:
        used -= 1
    return message.digest.to_bytes(_DIGEST_BYTES) + _encode(fields[:used])


def decode(payload: bytes) -> Message | None:
    try:
        message = _decode(payload[_DIGEST_BYTES:])
        message.digest = int.from_bytes(payload[:_DIGEST_BYTES])
        if message.flags & _COMPRESSED:
            message.flags, message.records = message.flags ^ _COMPRESSED, _decompress(message.records)
    except (ValueError, zlib.error, msgspec.MsgspecError, RecursionError):
        return None
    return None if len(message.records) % RECORD_BYTES else message


def _compress(rows: bytes) -> bytes:
    deflater = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 3, zlib.Z_RLE)
    columns = b"".join([rows[at::RECORD_BYTES] for at in range(RECORD_BYTES)])
    return deflater.compress(columns) + deflater.flush()


def _decompress(data: bytes) -> bytes:
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    columns = bytearray(inflater.decompress(data, _MOST_RECORDS * RECORD_BYTES))
    count, odd_bytes = divmod(len(columns), RECORD_BYTES)
    if odd_bytes or not inflater.eof:
        raise ValueError("not a whole number of records")
    rows = bytearray(len(columns))
    for at in range(RECORD_BYTES):
        rows[at::RECORD_BYTES] = columns[at * count : (at + 1) * count]
    return bytes(rows)

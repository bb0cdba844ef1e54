"""What one frame says: the sender's digest, and then a MessagePack array that leaves out empty last fields.

Every neighbour decodes every frame, and nearly all the records in it are copies of what it has. So a message
holds its records as one byte string, which the hearer compares with its own without taking it apart.

Sorted records differ in little, and on the air each has only the bytes in which it differs from the one
before, after a *mask* of three bytes that says which those are. That halves them, and is cheap to undo.
"""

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
"""The most that a message takes beyond its fields' contents and their items' framing."""
ITEM_FRAMING_BYTES = 2
MOST_RECORD_BYTES = RECORD_BYTES + 3
USUAL_RECORD_BYTES = 12
"""About what a record takes on the air, in a full frame."""

_DIGEST_BYTES = 4
_MASK_BYTES = 3
_SLOT_COLUMN, _ROBOT_COLUMN = 2, 14
"""These bytes of a record are always sent, so that the others need only 24 bits of mask."""

_Item = Annotated[bytes, msgspec.Meta(min_length=4, max_length=255)]


class Message(msgspec.Struct, array_like=True, gc=False):
    flags: int = 0
    records: bytes = b""
    """One after another: shortened on the air, and in full once decoded."""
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


def encode(message: Message) -> bytes:
    """`message.records` must already be shortened."""
    fields = _fields_of(message)[:-1]
    used = len(fields)
    while message.peer is None and used and not fields[used - 1]:
        used -= 1
    return message.digest.to_bytes(_DIGEST_BYTES) + _encode(fields[:used])


def decode(payload: bytes) -> Message | None:
    """Gives the records in full."""
    try:
        message = _decode(payload[_DIGEST_BYTES:])
        if message.records:
            message.records = _restore(message.records)
    except (ValueError, IndexError, msgspec.MsgspecError, RecursionError):
        return None
    message.digest = int.from_bytes(payload[:_DIGEST_BYTES])
    return message


def shorten(records: Sequence[bytes]) -> bytes:
    """What stands for these records on the air."""
    data, former = bytearray(), bytes(RECORD_BYTES)
    for record in sorted(records):
        mask_at, mask, bit = len(data), 0, 1
        data += bytes(_MASK_BYTES)
        for column in range(RECORD_BYTES):
            if column in (_SLOT_COLUMN, _ROBOT_COLUMN):
                data.append(record[column])
                continue
            if record[column] != former[column]:
                data.append(record[column])
                mask |= bit
            bit <<= 1
        data[mask_at], data[mask_at + 1], data[mask_at + 2] = mask >> 16, mask >> 8 & 0xFF, mask & 0xFF
        former = record
    return bytes(data)


def _restore(data: bytes) -> bytes:
    rows, row, at = bytearray(), bytearray(RECORD_BYTES), 0
    while at < len(data):
        mask = data[at] << 16 | data[at + 1] << 8 | data[at + 2]
        at += _MASK_BYTES
        for column in range(RECORD_BYTES):
            if column in (_SLOT_COLUMN, _ROBOT_COLUMN) or mask & 1:
                row[column] = data[at]
                at += 1
            if column not in (_SLOT_COLUMN, _ROBOT_COLUMN):
                mask >>= 1
        rows += row
    return bytes(rows)

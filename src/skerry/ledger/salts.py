"""A task's *salt*: the secret of its row, from which its tokens are made.

The salt of a task that came with a `scanned_at` ends in a digest of that time, which tells a repeat of its
request from a later scan of its barcode. Every release keeps a salt whole, so this needs no protocol level.
"""

import struct
from random import Random
from zlib import crc32

from skerry.model.ledger_rows import Row

_SECRET_BYTES = 16


def new_salt(random: Random, scanned_at: float | None) -> bytes:
    return random.randbytes(_SECRET_BYTES) + _digest(scanned_at)


def is_another_scan(row: Row, scanned_at: float | None) -> bool:
    """False unless both the row and the request have a time."""
    saved, asked = row.salt[_SECRET_BYTES:], _digest(scanned_at)
    return bool(saved and asked) and saved != asked


def _digest(scanned_at: float | None) -> bytes:
    return b"" if scanned_at is None else crc32(struct.pack(">d", scanned_at)).to_bytes(4)

"""Many entries in few bytes. Airtime is what limits a burst, and neighbouring entries differ in little.

Written column by column (every first byte, then every second byte, ...) they deflate to a third or a half.
"""

import zlib

from skerry.auction.entry import ENTRY_BYTES

_RAW_DEFLATE = -10  # no header, and a window of one kilobyte: a frame has no more


def squeeze(rows: bytes) -> bytes:
    deflater = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 3, zlib.Z_RLE)
    return deflater.compress(_transposed(rows, ENTRY_BYTES)) + deflater.flush()


def unsqueeze(data: bytes, entries: int) -> tuple[bytes, bytes] | None:
    """The rows of that many entries, and whatever follows them."""
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    try:
        columns = inflater.decompress(data, entries * ENTRY_BYTES + 1)
    except zlib.error:
        return None
    if not inflater.eof or not entries or len(columns) != entries * ENTRY_BYTES:
        return None
    return _transposed(columns, entries), inflater.unused_data


def _transposed(table: bytes, width: int) -> bytes:
    return memoryview(table).cast("B", (len(table) // width, width)).tobytes("F")

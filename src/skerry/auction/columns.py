"""Many entries in few bytes. Airtime is what limits a burst, and neighbouring entries differ in little.

Written column by column (every entry's first byte, then every second byte, ...) they deflate to about two fifths.
"""

import zlib

from skerry.auction.entry import ENTRY_BYTES

_RAW_DEFLATE = -10  # no header, and a window of one kilobyte: a frame has no more


def squeeze(rows: bytes) -> bytes:
    deflater = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 3, zlib.Z_RLE)
    columns = b"".join([rows[column::ENTRY_BYTES] for column in range(ENTRY_BYTES)])
    return deflater.compress(columns) + deflater.flush()


def unsqueeze(data: bytes, entries: int) -> tuple[bytes, bytes] | None:
    """The rows of that many entries, and whatever follows them."""
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    rows = bytearray(entries * ENTRY_BYTES)
    try:
        columns = inflater.decompress(data, len(rows) + 1)
    except zlib.error:
        return None
    if not inflater.eof or len(columns) != len(rows):
        return None
    for column in range(ENTRY_BYTES):
        rows[column::ENTRY_BYTES] = columns[column * entries : (column + 1) * entries]
    return bytes(rows), inflater.unused_data

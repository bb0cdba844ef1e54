"""Many entries in few bytes. Airtime is what limits a burst, and neighbouring entries differ in little.

Written column by column (every first byte, then every second byte, ...) they deflate to a third or a half.
"""

import zlib
from collections.abc import Iterable

from skerry.auction.entry import ENTRY_BYTES

SQUEEZED_BYTES = 13
"""What an entry seldom exceeds in a full frame."""
_RAW_DEFLATE = -10  # no header, and the least window: only runs of one byte are looked for


def squeeze(entries: Iterable[bytes]) -> bytes:
    rows = b"".join(sorted(entries))
    deflater = zlib.compressobj(1, zlib.DEFLATED, _RAW_DEFLATE, 3, zlib.Z_RLE)
    return (
        deflater.compress(b"".join([rows[at::ENTRY_BYTES] for at in range(ENTRY_BYTES)])) + deflater.flush()
    )


def unsqueeze(data: bytes, entries: int) -> tuple[list[bytes], bytes] | None:
    """That many entries, and whatever follows them."""
    inflater = zlib.decompressobj(_RAW_DEFLATE)
    try:
        columns = inflater.decompress(data, entries * ENTRY_BYTES + 1)
    except zlib.error:
        return None
    if not inflater.eof or len(columns) != entries * ENTRY_BYTES:
        return None
    return [columns[at::entries] for at in range(entries)], inflater.unused_data

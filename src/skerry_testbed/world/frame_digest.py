"""Reads the digest and the callee of a frame, by which both drivers decide whether it wakes its hearer."""

from skerry.model.ports import DIGEST_AT, DIGEST_END
from skerry.net.radio.heard import CALLEE_AT, CALLEE_END


def digest_in(data: bytes, start: int, end: int) -> int:
    """The digest of the frame `data[start:end]`, as a number above 0; or -1 if the frame is too short."""
    if end - start < DIGEST_END:
        return -1
    at = start + DIGEST_AT
    return 1 + (data[at] * 256 + data[at + 1]) * 65536 + data[at + 2] * 256 + data[at + 3]


def callee_in(data: bytes, start: int, end: int) -> int:
    """The node that the frame `data[start:end]` wakes whatever its digest; or -1 if it is too short."""
    if end - start < CALLEE_END:
        return -1
    return data[start + CALLEE_AT] * 256 + data[start + CALLEE_AT + 1]

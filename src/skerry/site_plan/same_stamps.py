"""Drops the stamps that tell a node nothing, since they name its own plan. It hears several a second."""

from collections.abc import Sequence

from skerry.site_plan.transfer import MARK, MARK_BEFORE_DIGEST


def without_same_stamps(frames: Sequence[bytes], plan_digest: bytes) -> Sequence[bytes] | None:
    """The strategy's frames, or None if the exchange of plans has to see any of the others."""
    stamps = 0
    for frame in frames:
        if _begins_with(frame, len(frame), MARK):
            if not _begins_with(frame, len(frame), MARK_BEFORE_DIGEST) or not _has(frame, plan_digest):
                return None
            stamps += 1
    return [frame for frame in frames if not _begins_with(frame, len(frame), MARK)] if stamps else frames


def _has(frame: bytes, part: bytes) -> bool:
    """Compiled, this is cheaper than `in`, whose code is cold."""
    for start in range(len(frame) - len(part) + 1):
        at = 0
        while at < len(part) and frame[start + at] == part[at]:
            at += 1
        if at == len(part):
            return True
    return False


def _begins_with(frame: bytes, size: int, mark: bytes) -> bool:
    """Compiled, this is cheaper than the method."""
    at = 0
    while at < len(mark) and at < size and frame[at] == mark[at]:
        at += 1
    return at == len(mark)

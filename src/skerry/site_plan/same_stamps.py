"""Drops the stamps that tell a node nothing, since they name its own plan. It hears several a second."""

from collections.abc import Sequence

from skerry.site_plan.transfer import MARK, MARK_BEFORE_DIGEST


def without_same_stamps(frames: Sequence[bytes], plan_digest: bytes) -> list[bytes] | None:
    """The strategy's frames, or None if the exchange of plans has to see any of the others."""
    others = []
    for frame in frames:
        data = frame  # compiled, this is a pointer, and its first byte is cheaper to read than a method
        if not frame or data[0] != MARK[0] or not frame.startswith(MARK):
            others.append(frame)
        elif not frame.startswith(MARK_BEFORE_DIGEST) or plan_digest not in frame:
            return None
    return others

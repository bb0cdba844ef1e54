"""Runs shared air to its end."""


def all_ended(air):
    """Each frame that was sent, with the end of its transmission and each hearer's delay."""
    ended = []
    while (sent := air.next_ended(1 << 60)) is not None:
        ended.append((sent.frame, sent.end_us, dict(sent)))
    return ended

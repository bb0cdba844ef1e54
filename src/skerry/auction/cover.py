"""Whether a node's neighbours would hear the news without it."""

from collections.abc import Mapping, Set

from skerry.hub.names import NodeId


def is_covered(neighbours: Set[NodeId], earshots: Mapping[NodeId, Set[NodeId]], times: int) -> bool:
    """Whether some of these speakers hang together, and each neighbour hears that many of them or is one."""
    left = set(earshots)
    while left:
        linked = [left.pop()]
        for speaker in linked:
            linked += (joined := left & earshots[speaker])
            left -= joined
        reached: list[set[NodeId]] = [set() for _ in range(times)]  # at least once, twice, ...
        for speaker in linked:
            hearers = {speaker, *earshots[speaker]}
            for count in range(times - 1, 0, -1):
                reached[count] |= reached[count - 1] & hearers
            reached[0] |= hearers
        if neighbours <= reached[-1]:
            return True
    return False

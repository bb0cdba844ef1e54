"""The longest time for which an unchanged group did not agree on a task. Promise 3 allows 2 s."""

import numpy as np

from skerry_testbed.checker.evidence.indexed_history import Evidence


def longest_disagreement_s(evidence: Evidence) -> float | None:
    """It covers the whole run, as the promise does. A central dispatcher has none."""
    if not evidence.radio:
        return None
    groups = [group for group in evidence.islands.stable_groups(0.0) if len(group.node_indices) > 1]
    group_starts, group_ends = np.array([(group.start, group.end) for group in groups]).reshape(-1, 2).T
    longest_s = 0.0
    for track in evidence.tracks.values():
        first, last = track.span(evidence.end)
        overlaps_s = np.minimum(group_ends, last) - np.maximum(group_starts, first)
        for number in np.flatnonzero(overlaps_s > longest_s):
            group = groups[number]
            starts, ends = track.tally(group.node_indices, group.start, group.end).disagreements(group.end)
            longest_s = float((ends - starts).max(initial=longest_s))
    return longest_s

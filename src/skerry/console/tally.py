"""What the page needs of all the last hour's tasks, which may be 80,000."""

import heapq
from collections import Counter
from collections.abc import Sequence
from math import inf
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from skerry.console.page_model import LISTED
from skerry.console.task_poller import TaskEntry
from skerry.console.trends import Times
from skerry.model.tasks import State


class Tally(NamedTuple):
    times: Times  # three rows: when each task was saved, began to be loaded, and was delivered
    failed: list[TaskEntry]  # the latest first
    by_chute: list[tuple[str, int]]
    by_destination: list[tuple[str, int]]


def tally_of(entries: Sequence[TaskEntry], since: float) -> Tally:
    """Deliveries count from `since`. A parcel whose arrival has no time has no belt wait either."""
    is_delivered = np.array([entry.task.state is State.DELIVERED for entry in entries], bool)
    saved, loading_began, ended = (
        np.fromiter(map(attrgetter(step), entries), float) for step in ("saved", "loading_began", "ended")
    )
    delivered = [entries[at].task for at in np.flatnonzero(is_delivered & (ended > since)).tolist()]
    others = (entries[at] for at in np.flatnonzero(~is_delivered).tolist())
    failed = (entry for entry in others if entry.task.state is State.UNDELIVERABLE)
    return Tally(
        np.array([saved, np.where(saved < inf, loading_began, inf), np.where(is_delivered, ended, inf)]),
        heapq.nlargest(LISTED, failed, key=attrgetter("ended")),
        Counter(map(attrgetter("eject"), delivered)).most_common(),
        Counter(filter(None, map(attrgetter("destination"), delivered))).most_common(LISTED),
    )

"""Requests that can't be answered yet, mostly because a row has still to be committed.

Each request is a generator that yields while it has to wait, and ends once it has answered. All of them are
resumed whenever something has happened at the station, so no request needs a state machine of its own.
"""

from collections.abc import Callable, Iterator
from math import inf
from typing import NamedTuple

PENDING_MAX = 512
_POLL_S = 0.1
_ENDED = True

Steps = Iterator[None]


class _PendingRequest(NamedTuple):
    steps: Steps
    until: float
    give_up: Callable[[], None] | None


class PendingRequests:
    """Resumes each waiting request until it ends or its time is up."""

    def __init__(self) -> None:
        self._pending: list[_PendingRequest] = []

    def __len__(self) -> int:
        return len(self._pending)

    @property
    def is_full(self) -> bool:
        return len(self._pending) >= PENDING_MAX

    def start(self, steps: Steps, until: float, give_up: Callable[[], None] | None = None) -> None:
        """A request with no `give_up` is a node's, which asks again. Those leave half the room to clients."""
        if next(steps, _ENDED):
            return
        if not self.is_full and (give_up or self._nodes_requests() < PENDING_MAX // 2):
            self._pending.append(_PendingRequest(steps, until, give_up))
        elif give_up:
            give_up()

    def _nodes_requests(self) -> int:
        return sum(request.give_up is None for request in self._pending)

    def give_up(self) -> None:
        pending, self._pending = self._pending, []
        for request in pending:
            if request.give_up:
                request.give_up()

    def poll(self, now: float) -> float:
        pending, self._pending = self._pending, []
        for request in pending:
            # Time comes first: after a pause, a client that has long gone must not have its task saved.
            if now >= request.until:
                if request.give_up:
                    request.give_up()
            elif not next(request.steps, _ENDED):
                self._pending.append(request)
        return min(now + _POLL_S, *(request.until for request in self._pending)) if self._pending else inf

"""Requests that can't be answered yet, mostly because a row has still to be committed.

A request is an *attempt*: a function that looks at the station as it is now and either finishes or not. It
is simply tried again whenever something has happened, so no request has a state machine of its own.
"""

from collections.abc import Callable
from math import inf
from typing import NamedTuple

PENDING_MAX = 512
_POLL_S = 0.1


class _PendingRequest(NamedTuple):
    until: float
    attempt: Callable[[float], bool]
    give_up: Callable[[], None]


class PendingRequests:
    def __init__(self) -> None:
        self._pending: list[_PendingRequest] = []

    def __len__(self) -> int:
        return len(self._pending)

    def add(
        self, now: float, for_s: float, attempt: Callable[[float], bool], give_up: Callable[[], None]
    ) -> None:
        if attempt(now):
            return
        if len(self._pending) < PENDING_MAX:
            self._pending.append(_PendingRequest(now + for_s, attempt, give_up))
        else:
            give_up()

    def poll(self, now: float) -> float:
        pending, self._pending = self._pending, []
        for wait in pending:
            # Time comes first: after a pause, a client that has long gone must not have its task saved.
            if now >= wait.until:
                wait.give_up()
            elif not wait.attempt(now):
                self._pending.append(wait)
        return min(now + _POLL_S, *(wait.until for wait in self._pending)) if self._pending else inf

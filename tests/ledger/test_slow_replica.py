"""Bug 536: a station whose disk is slow serves, but is long in getting back into its ledgers."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import pytest

from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import Point
from tests.known_issues import expect, known_issue

SLOW = HOME + 5
SYNCS_A_COMMIT = 2  # the database and its count file


class SlowDiskSite(FakeSite):
    """Its last station does nothing else while it syncs, and what it sends after a commit leaves that late.

    It takes turns as `AsyncStation` does: it takes in all that has come, and then steps once.
    """

    def __init__(self) -> None:
        self.sync_s = self._synced_at = 0.0
        self._barcodes = map(str, range(10**6))
        self._waiting: list[Callable[[Any, float], object]] = []
        self._is_in_turn = self._needs_turn = False
        super().__init__(6, robots=0, fate=self._fate, queue=1000)
        self.run(2)

    def _fate(self, point: Point) -> float:
        if point.node != SLOW:
            return 0.0
        if point.what == "before disk":
            self._synced_at = max(self._synced_at, self.now) + SYNCS_A_COMMIT * self.sync_s
        return max(self._synced_at - self.now, 0.0)

    def call(self, node: NodeId, action: Callable[[Any, float], object] | None = None) -> None:
        if node != SLOW:
            super().call(node, action)
            return
        self._waiting += [action] if action else []
        self._needs_turn = True
        if not self._is_in_turn:
            self._begin_turn()

    def _begin_turn(self) -> None:
        self._is_in_turn, self._needs_turn = self._needs_turn, False
        if self._is_in_turn:
            waiting, self._waiting = self._waiting, []
            self._go_on(waiting)

    def _go_on(self, actions: list[Callable[[Any, float], object]]) -> None:
        while actions and self.now >= self._synced_at:
            action = actions.pop(0)
            if logic := self.nodes.get(SLOW):
                action(logic, self.now + self._origins[SLOW])
        if self.now < self._synced_at:
            self.at(self._synced_at, partial(self._go_on, actions))
        else:
            super().call(SLOW)
            self.at(max(self._synced_at, self.now), self._begin_turn)

    def load(self, seconds: int) -> dict[NodeId, Counter[StatusCode]]:
        """Each station is given a task a second. Returns the answers that have come by the end."""
        sent = []
        for station in self.inducts * seconds:
            sent.append((station, self.send(station, "submit", TaskRequest(next(self._barcodes), EJECT))))
            self.run(1 / len(self.inducts))
        return {
            station: Counter(answer.code for at, answers in sent if at == station for answer in answers)
            for station in self.inducts
        }


@known_issue(536, "a station with a slow disk misses the rounds that would let it in")
@pytest.mark.parametrize("restarted", [SLOW, HOME + 2], ids=["itself", "another"])
def test_a_station_with_a_slow_disk_serves_again_soon_after_a_restart(restarted: NodeId) -> None:
    site = SlowDiskSite()
    site.sync_s = 0.2
    assert all(codes.keys() == {StatusCode.SAVED} for codes in site.load(8).values())
    site.crash(restarted, for_s=1)
    site.load(10)
    answers = site.load(10)
    slow = answers.pop(SLOW)
    assert all(codes.keys() == {StatusCode.SAVED} for codes in answers.values())
    expect(slow.keys() == {StatusCode.SAVED}, slow)

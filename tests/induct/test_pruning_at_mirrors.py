"""A mirror that misses some of its station's messages gives no wrong answer as that station prunes."""

from collections.abc import Callable
from typing import Any

import pytest

from skerry.model.ports import Label
from skerry.model.requests import Query
from skerry.model.tasks import State, StatusCode, TaskRequest
from skerry.net.dock import AskOutcome, Outcome
from skerry.net.wire.messages import UnloadRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite, on_time
from tests.induct.test_quorum_read import LAST, part
from tests.induct.test_tombstones import overwrite_tombstones

ROBOT = 0
WEEKS_S = 14 * 86_400.0


class TestAnOpenTaskIsRenewed:
    """Bug 570. The mirror misses the renewal, and drops the open row when it hears of the new horizon."""

    @pytest.fixture
    def site(self) -> FakeSite:
        """Its station is about to renew the row of "p". The mirror reaches only two others."""
        site = FakeSite(inducts=6, robots=0, retention_s=5.0)
        site.submit("p")
        site.submit("ended")
        site.ask(HOME, "cancel", "ended")
        site.run(2)
        site.parted |= {frozenset((FIRST, other)) for other in (HOME, LAST - 1, LAST)}
        site.run(site.nodes[HOME]._own.role.sequencer._prune_at - site._origins[HOME] - site.now - 0.05)
        return site

    def prune(self, site: FakeSite) -> None:
        """A read of another barcode brings the mirror the horizon."""
        site.run(1.4, until=lambda: site.counts["ledger_pruned"])
        site.run(0.01)
        site.send(FIRST, "read", HOME, "another", may_write=False)
        site.run(0.01)
        assert site.counts["row_renewed"] and site.nodes[FIRST]._held[HOME].ledger.header.horizon
        site.run(3)

    def deliver(self, site: FakeSite, act: Callable[[Any, Label, float], None]) -> None:
        held = site.nodes[FIRST]._held[HOME]
        label = Label(held.ledger.index.find("p", 1), HOME, EJECT)
        site.call(FIRST, lambda _, now: act(held.delivery, label, now))

    @pytest.mark.parametrize(("verb", "arguments"), [("read", (HOME, "p")), ("page", (Query(induct=HOME),))])
    def test_a_request_that_waits_does_not_deny_it(self, site: FakeSite, verb: str, arguments: tuple) -> None:
        assert site.ask(HOME, "prioritise", "p", 1).code is StatusCode.OK
        answers: list[Any] = site.send(
            FIRST, verb, *arguments, **{"may_write": False} if verb == "read" else {}
        )
        self.prune(site)
        [answer] = answers
        assert answer.code is StatusCode.UNAVAILABLE or (answer.status if verb == "read" else answer.tasks)

    def test_a_carrier_is_not_told_that_it_has_ended(self, site: FakeSite) -> None:
        told: list[Outcome] = []

        def ask(delivery: Any, label: Label, now: float) -> None:
            delivery.tell_outcome(AskOutcome(label), now, told.append)

        site.fate = lambda point: 2.0 if point.to == FIRST else 0.0
        self.deliver(site, ask)
        site.run(0.01)
        site.fate = on_time
        label = Label(site.nodes[HOME]._own.ledger.index.find("p", 1), HOME, EJECT)
        self.prune(site)
        site.call(FIRST, lambda node, now: ask(node._held[HOME].delivery, label, now))
        site.run(1)
        assert {one.has_ended for one in told} == {False}

    def test_a_permit_that_waits_is_not_refused_for_an_unknown_task(self, site: FakeSite) -> None:
        def ask(delivery: Any, label: Label, now: float) -> None:
            delivery.on_unload_request(
                EJECT, 1, UnloadRequest(label=label, robot=ROBOT, token="", number=1), now
            )

        self.deliver(site, ask)
        self.prune(site)
        assert not site.counts["clearance_unknown_task"]


class TestABarcodeComesAgain:
    """Bug 571. Even its first task's tombstone is gone, so the next has the same attempt."""

    @pytest.fixture(autouse=True)
    def _patching(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.monkeypatch = monkeypatch

    def with_an_outcome(self, **config: Any) -> FakeSite:
        site = FakeSite(inducts=6, robots=0, **config)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.run(2)
        return site

    def save_again(self, site: FakeSite) -> None:
        site.run(100, until=lambda: not site.nodes[HOME]._own.ledger.index.find("p", 1))
        assert site.submit("p", OTHER_EJECT) is StatusCode.GONE
        site.wall_error_s = WEEKS_S
        overwrite_tombstones(site, self.monkeypatch)
        position = site.nodes[HOME].requests.position
        again = site.ask(HOME, "submit", TaskRequest("p", OTHER_EJECT), position=position)
        assert again.code is StatusCode.SAVED

    def fill(self, site: FakeSite) -> None:
        """The station then prunes before the retention has passed."""
        for number in range(site.config.rows_max - 1):
            assert site.submit(str(number)) is StatusCode.SAVED
            site.ask(HOME, "cancel", str(number))

    @pytest.mark.parametrize("early", [False, True])
    def test_a_mirror_that_is_cut_from_its_station_asks_the_others(self, early: bool) -> None:
        site = self.with_an_outcome(**{"rows_max": 20} if early else {"retention_s": 10.0})
        site.parted.add(frozenset((HOME, FIRST)))
        if early:
            self.fill(site)
        self.save_again(site)
        status = site.ask(FIRST, "read", HOME, "p", attempt=1).status
        assert status and status.state is State.WAITING

    def test_one_that_is_cut_from_all_tells_an_outcome_only_while_no_other_task_can_have_its_name(
        self,
    ) -> None:
        site = self.with_an_outcome(retention_s=10.0)
        part(site, FIRST)
        assert site.ask(FIRST, "read", HOME, "p", attempt=1).code is StatusCode.OK
        self.save_again(site)
        assert site.ask(FIRST, "read", HOME, "p", attempt=1).code is StatusCode.UNAVAILABLE

    def test_so_does_a_station_that_is_cut_off_since_a_spare_may_have_taken_over(self) -> None:
        site = self.with_an_outcome(retention_s=10.0)
        part(site, HOME)
        assert site.ask(HOME, "submit", TaskRequest("p", EJECT)).code is StatusCode.OK
        site.wall_error_s = WEEKS_S
        assert site.ask(HOME, "submit", TaskRequest("p", EJECT)).code is StatusCode.UNAVAILABLE

    @pytest.mark.parametrize(("dead", "after_s"), [(3, 100), (4, 0), (5, 0)])
    def test_the_mirrors_of_a_dead_station_still_tell_an_outcome(self, dead: int, after_s: float) -> None:
        site = self.with_an_outcome(retention_s=10.0)
        for station in site.inducts[:dead]:
            site.crash(station)
        site.run(after_s)
        status = site.ask(LAST, "read", HOME, "p", attempt=1).status
        assert status and status.state is State.CANCELLED

    def test_one_that_is_cut_from_all_tells_no_former_task_s_outcome_though_that_was_pruned_early(
        self,
    ) -> None:
        site = self.with_an_outcome(rows_max=20)
        part(site, FIRST)
        self.fill(site)
        self.save_again(site)
        answer = site.ask(FIRST, "read", HOME, "p", attempt=1)
        assert answer.code is StatusCode.UNAVAILABLE

    def test_they_do_so_with_no_quorum_however_old_it_is(self) -> None:
        """After a day, that takes the task's uid."""
        site = self.with_an_outcome(retention_s=10.0)
        uid = site.status("p").task
        for station in site.inducts[:4]:
            site.crash(station)
        site.run(100)
        assert site.ask(LAST, "read", HOME, "p", attempt=1).code is StatusCode.OK
        site.wall_error_s = WEEKS_S
        assert site.ask(LAST, "read", HOME, "p", attempt=1).code is StatusCode.UNAVAILABLE
        assert site.ask(LAST, "read", HOME, "p", uid=uid).status.state is State.CANCELLED
        assert site.ask(LAST, "read", HOME, "p", uid=uid[:-1] + "ab").code is StatusCode.UNAVAILABLE

    def test_and_a_young_one_whatever_the_age_of_its_earlier_attempts(self) -> None:
        """Bug 612."""
        site = self.with_an_outcome(retention_s=60.0)
        site.run(40)
        site.submit("p", attempt=2)
        site.ask(HOME, "cancel", "p")
        site.run(2)
        for station in site.inducts[:4]:
            site.crash(station)
        site.run(30)
        assert site.ask(LAST, "read", HOME, "p", attempt=2).code is StatusCode.OK

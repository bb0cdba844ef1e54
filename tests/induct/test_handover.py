"""Promise 2, and a dock that never idles. Times are virtual: they count round trips, not speed."""

import math
from itertools import pairwise

import pytest

from skerry.model.strategy import TIE_S
from skerry.model.tasks import StatusCode
from skerry.runtime.drivers.bare_stand import BareStand
from tests.induct.fake_site import FIRST, HANDLING_S, HOME, SECOND, UNIX_S, FakeSite
from tests.induct.fakes import PowerCut
from tests.runtime.transfer_site import Site


class ScanningSite(Site):
    """Its scanner shows which parcels wait, but not their order. No robot may come for them."""

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.labels = {}
        super().__init__(monkeypatch, inducts=1, late=[0, 1])

    def stand(self, station):
        stand = BareStand()
        if station == HOME:
            stand.admit = lambda label: self.labels.update({label.task: label})
            stand.scan = lambda: [label for _, label in sorted(self.labels.items())]
        return stand


def starts(site: FakeSite) -> list[float]:
    return [at for at, *_ in site.handovers]


def test_loading_starts_one_commit_after_the_acknowledgement_and_the_next_as_the_dock_comes_free() -> None:
    site = FakeSite(robots=3)
    submitted = site.now
    for task in "abc":
        site.submit(task)
    site.run(10)
    assert [at - submitted for at in starts(site)] == pytest.approx([0.004, 3.004, 6.004], abs=1e-4)


def test_a_handover_waits_until_its_carrier_is_committed() -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    site.cut |= {FIRST, SECOND}
    site.hardware[HOME].failing = "unwritten"
    site.start(0)
    site.run(2)
    assert not site.handovers
    site.cut.clear()
    site.hardware[HOME].failing = ""
    site.run(10)
    assert len(site.handovers) == 1


def test_a_robot_that_has_vanished_holds_up_the_others_only_briefly() -> None:
    site = FakeSite(robots=2)
    site.pause(0)
    site.submit("p")
    site.run(0.1)
    assert [robot for _, _, robot, _ in site.handovers] == [1]


def test_a_lone_robot_that_has_vanished_does_not_make_the_parcel_churn() -> None:
    site = FakeSite()
    site.crash(0)
    site.submit("p")
    site.run(30)
    assert (site.auctioneers[HOME].offers, site.outcome("p")) == (["p", "p"], "waiting")


@pytest.mark.parametrize(("driver_tells", "within_s"), [(True, 0.011), (False, 0.25)])
def test_a_blocked_dock_is_used_the_moment_it_is_clear(driver_tells: bool, within_s: float) -> None:
    site = FakeSite(robots=5)
    clear_at = site.hardware[HOME].busy_until = site.now + 10
    if driver_tells:
        site.at(clear_at, lambda: site.call(HOME, lambda node, now: node.on_belt(None, now)))
    site.submit("p")
    site.run(11)
    assert starts(site) == pytest.approx([clear_at], abs=within_s)
    assert len(site.auctioneers[HOME].offers) < 20


def test_a_blocked_dock_leaves_the_fleet_seconds_at_a_time_to_agree_on_its_parcel() -> None:
    site = FakeSite(robots=3)
    site.hardware[HOME].busy_until = site.now + 20
    site.submit("p")
    site.run(2)
    offers = len(site.auctioneers[HOME].offers)
    site.run(15)
    assert len(site.auctioneers[HOME].offers) - offers == 3


def test_a_robot_whose_grant_was_lost_gets_the_same_token_again_even_from_the_next_incarnation() -> None:
    site = FakeSite()
    site.fate = lambda point: math.inf if point.to == 0 else 0.0
    site.submit("p")
    site.run(0.1)
    site.fate = lambda point: 0.0
    site.restart(HOME, "empty")
    site.run(HANDLING_S)
    [(_, _, _, token)] = site.handovers
    assert token.encode() in site.hardware[0].table["pocket"]


def test_a_crash_in_the_act_of_handing_over_leads_to_no_second_handover() -> None:
    site = FakeSite(robots=2)

    def cut_after_the_handover(point: object) -> float:
        if site.handovers:
            site.fate = lambda point: 0.0
            raise PowerCut("empty")
        return 0.0

    site.fate = cut_after_the_handover
    site.submit("p")
    site.run(30)
    assert (len(site.handovers), site.outcome("p")) == (1, "delivered")


def offered(site: FakeSite) -> list[str]:
    """In the order in which they are to leave. No two may be tied."""
    ranks = site.auctioneers[HOME].ranks
    assert all(later - sooner > TIE_S for sooner, later in pairwise(sorted(ranks.values())))
    return sorted(ranks, key=ranks.__getitem__)


@pytest.mark.parametrize("wall_error_s", [0.0, -1e6, 1e6])
def test_a_belt_that_has_lost_its_list_keeps_its_order_whatever_the_clock_says(
    monkeypatch: pytest.MonkeyPatch, wall_error_s: float
) -> None:
    """Bug 496, as are the next two."""
    site = Site(monkeypatch, late=[0, 1])
    for task in "cadb":
        site.submit(task)
    site.belt_memory.table, site.wall_error_s = {}, wall_error_s
    site.restart(HOME, "empty")
    site.run(5)
    assert offered(site) == list("cadb")


def test_a_restart_does_not_forget_how_long_a_parcel_has_waited() -> None:
    site = FakeSite(late=[0])
    site.submit("old")
    site.run(site.config.priority_s + 30)
    site.submit("new", priority=1)
    site.submit("urgent", priority=2)
    site.restart(HOME)
    site.run(5)
    assert offered(site) == ["urgent", "old", "new"]


def test_a_lone_station_that_has_lost_its_ledger_takes_the_order_from_its_belt(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    site = ScanningSite(monkeypatch)
    for task in "cadb":
        site.submit(task)
    site.belt_memory.table = dict(sorted(site.belt_memory.table.items()))
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(5)
    assert offered(site) == list("cadb")


def test_without_a_scanner_it_offers_none_of_them(monkeypatch: pytest.MonkeyPatch) -> None:
    """Bug 1681. It can't tell that its belt's list is not as old as the ledger."""
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    for task in "cadb":
        site.submit(task)
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(5)
    assert (offered(site), {site.read(task) for task in "cadb"}) == ([], {"unconfirmed"})


@pytest.mark.parametrize("wall_error_s", [0.0, -5.0, 1e6])
def test_a_restart_keeps_a_bursts_order_and_the_lead_that_a_cutoff_gave(wall_error_s: float) -> None:
    """Bug 583."""
    site = FakeSite(late=[0])
    burst = list("hgfedcba")
    for task in burst:
        site.submit(task)
    site.submit("urgent", cutoff=UNIX_S + site.now + site.config.urgent_s - 10)
    site.wall_error_s = wall_error_s
    site.restart(HOME)
    site.run(5)
    seems_too_late = wall_error_s > site.config.urgent_s
    assert offered(site) == ([*burst, "urgent"] if seems_too_late else ["urgent", *burst])


@pytest.mark.parametrize("wall_error_s", [-2.5, 3600.0])
def test_a_clock_that_was_wrong_for_a_moment_changes_no_order_at_a_restart(wall_error_s: float) -> None:
    """Bug 600."""
    site = FakeSite(late=[0])
    site.submit("a")
    site.run(3)
    site.wall_error_s = wall_error_s
    site.submit("b")
    site.submit("first", priority=1)
    site.wall_error_s = 0.0
    site.restart(HOME)
    site.run(5)
    assert offered(site) == ["first", "a", "b"]


def test_a_cutoff_that_draws_near_ends_the_tie_of_a_bursts_first_parcel() -> None:
    """Bug 584."""
    site = FakeSite(late=[0])
    site.submit("near", cutoff=UNIX_S + site.now + site.config.urgent_s + 20)
    site.submit("plain")
    site.run(40)
    site.start(0)
    site.run(120)
    assert site.auctioneers[HOME].offers == ["near", "plain", "near"]


def test_so_do_two_that_have_the_same_cutoff() -> None:
    """Bug 601."""
    site = FakeSite(late=[0])
    cutoff = UNIX_S + site.now + site.config.urgent_s + 20
    for task in "uv":
        site.submit(task, cutoff=cutoff)
    site.submit("plain")
    site.run(40)
    site.start(0)
    site.run(180)
    assert site.auctioneers[HOME].offers == ["u", "v", "plain", "u", "v"]


def test_parcels_whose_times_are_lost_are_not_tied_once_they_have_one_priority(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """Bug 609."""
    site = ScanningSite(monkeypatch)
    for task in "cadb":
        site.submit(task)
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(5)
    for task in "abcd":
        site.ask(HOME, "prioritise", task, 1)
    assert offered(site) == list("cadb")

"""A robot is loaded only with a parcel whose requirements it meets, whatever the strategy does."""

import pytest

from skerry.model.capabilities import Capabilities
from skerry.model.task_id import barcode_of
from skerry.model.tasks import Redirect, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, UNIX_S, FakeSite
from tests.induct.fakes import HOME, FakeAuctioneer
from tests.induct.test_fifo_belt import FifoSite

PLAIN, BIG, COLD = range(3)
BITS = ("chilled", "oversize")
OVERSIZE = ("oversize",)


def site_with_a_plain_robot():
    capabilities = Capabilities(BITS, {BIG: OVERSIZE, COLD: ["chilled"]})
    return FakeSite(robots=3, late=[BIG, COLD], capabilities=capabilities)


def carriers(site):
    return {barcode_of(task): robot for _, task, robot, _ in site.handovers}


def replan(site, by_robot):
    site.nodes[HOME]._context.capabilities = Capabilities(BITS, by_robot)
    site.call(HOME, lambda node, now: node._handover.on_plan(now))


def test_a_parcel_waits_for_a_capable_robot_and_holds_up_no_other():
    site = site_with_a_plain_robot()
    site.submit("big", requires=OVERSIZE)
    site.submit("small")
    site.start(COLD)
    site.run(5)
    site.restart(HOME, "empty")
    site.run(60)
    assert (carriers(site), site.auctioneers[HOME].requires) == ({"small": PLAIN}, {"big": 0b10})
    site.start(BIG)
    site.run(5)
    assert carriers(site)["big"] == BIG


def test_a_cutoff_that_draws_near_counts_while_a_special_parcel_waits_ahead():
    """Bug 1320."""
    site = site_with_a_plain_robot()
    site.crash(PLAIN)
    site.submit("big", requires=OVERSIZE, priority=1)
    site.submit("early")
    site.run(5)
    site.submit("urgent", cutoff=UNIX_S + site.now + site.config.urgent_s + 20)
    site.run(25)
    site.start(PLAIN)
    site.run(5)
    assert list(carriers(site)) == ["urgent"]


@pytest.mark.parametrize("capable", [{BIG: OVERSIZE}, {}], ids=["dead", "removed"])
def test_a_parcel_whose_only_capable_robot_is_gone_waits_no_longer_than_no_robot_s(capable):
    site = FakeSite(robots=2, late=[BIG], capabilities=Capabilities(BITS, {BIG: OVERSIZE}), no_robot_s=20)
    site.submit("big", requires=OVERSIZE)
    replan(site, capable)
    site.run(18)
    assert site.outcome("big") != "no_robot"
    site.run(7)
    assert site.outcome("big") == "no_robot"


def test_a_strategy_that_knows_nothing_of_requirements_is_overruled(monkeypatch):
    monkeypatch.setattr(FakeAuctioneer, "award_among", lambda self, allowed, now: self.award([PLAIN], now))
    site = site_with_a_plain_robot()
    site.submit("big", requires=OVERSIZE)
    site.submit("small")
    site.run(5)
    assert "big" not in carriers(site) and site.counts["award_overruled"]


def test_only_a_robot_that_can_take_none_of_the_waiting_parcels_is_told_to_make_way():
    site = site_with_a_plain_robot()
    handover = site.nodes[HOME]._handover
    assert not handover.needs_another_robot(PLAIN)
    site.submit("big", requires=OVERSIZE)
    assert handover.needs_another_robot(PLAIN) and not handover.needs_another_robot(BIG)


def test_requirements_that_no_one_robot_meets_are_refused():
    site = site_with_a_plain_robot()
    for requires in (("fragile",), BITS):
        answer = site.ask(HOME, "submit", TaskRequest(requires[0], EJECT, requires=requires))
        assert answer.code is StatusCode.INVALID and answer.detail.endswith("Robots have: chilled; oversize")


def test_a_redirect_changes_what_is_required():
    site = site_with_a_plain_robot()
    site.submit("p", requires=OVERSIZE)
    assert site.ask(HOME, "redirect", "p", Redirect((EJECT,), requires=("chilled",))).code is StatusCode.OK
    site.start(BIG)
    site.run(5)
    site.start(COLD)
    site.run(5)
    assert carriers(site) == {"p": COLD}


def test_a_parcel_whose_last_capable_robot_leaves_the_plan_draws_none_until_another_comes():
    site = site_with_a_plain_robot()
    site.submit("p", requires=OVERSIZE)
    replan(site, {})
    site.start(BIG)
    site.run(5)
    assert (site.auctioneers[HOME].ranks, carriers(site)) == ({}, {})
    assert site.submit("p", requires=OVERSIZE) is StatusCode.OK
    replan(site, {PLAIN: OVERSIZE})
    site.run(5)
    assert carriers(site) == {"p": PLAIN}


def test_a_parcel_whose_only_row_was_lost_goes_to_a_robot_that_can_take_anything():
    site = FakeSite(1, robots=2, late=[BIG], capabilities=Capabilities(BITS, {BIG: OVERSIZE}))
    site.submit("p", requires=OVERSIZE)
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(30)
    assert site.counts["parcel_adopted"] and not carriers(site)
    site.start(BIG)
    site.run(5)
    assert carriers(site) == {"p": BIG}


def test_parcels_behind_a_head_that_no_capable_robot_fetches_are_not_given_up_with_it(monkeypatch):
    site = FifoSite(
        monkeypatch, capabilities=Capabilities(BITS, {BIG: OVERSIZE}), no_robot_s=20, standstill_max_s=5
    )
    site.conveyor.line += ["big", "small"]
    site.submit("big", requires=OVERSIZE)
    site.submit("small")
    site.start(PLAIN)
    assert site.follow("big", "small", for_s=70) == ["no_robot", "delivered"]


def test_a_requirement_that_the_earlier_release_refuses_waits_for_level_2():
    """Bug 4281."""
    names = ("hazardous-materi", "hazardous-materia")
    site = FakeSite(robots=1, late=[0], capabilities=Capabilities(names, {0: names}))
    for level, saving, redirecting in (
        (1, StatusCode.INVALID, StatusCode.INVALID),
        (2, StatusCode.SAVED, StatusCode.OK),
    ):
        site.plan.protocol_level = level
        assert site.submit(f"short-{level}", requires=names[:1]) is StatusCode.SAVED
        assert site.submit(f"long-{level}", requires=names[1:]) is saving
        to = Redirect((EJECT,), requires=names[1:])
        assert site.ask(HOME, "redirect", f"short-{level}", to).code is redirecting

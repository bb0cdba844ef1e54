"""Two clients change one parcel at the same moment."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite


@pytest.mark.parametrize(
    ("verb", "field", "first", "second"),
    [("redirect", "eject", OTHER_EJECT, EJECT), ("prioritise", "priority", 9, 1)],
)
def test_a_change_that_a_read_has_shown_is_not_refused(
    verb: str, field: str, first: int, second: int
) -> None:
    for gap_ms in range(8):
        site = FakeSite(late=[0])
        site.submit("p")
        site.run(1)
        answers = site.send(HOME, verb, "p", first)
        reads = site.send(HOME, "read", HOME, "p")
        site.run(gap_ms / 1000)
        assert site.ask(HOME, verb, "p", second).code is StatusCode.OK
        site.start(0)
        site.run(3)
        assert reads[0].status
        was_shown = getattr(reads[0].status.task_request, field) == first
        assert not (was_shown and answers[0].code is StatusCode.CONFLICT), f"409, {gap_ms} ms apart"


def test_a_redirect_is_not_refused_because_its_chute_is_given_up_before_the_answer() -> None:
    def site_with_a_dead_chute() -> FakeSite:
        site = FakeSite(robots=0, give_up_s=30.0)
        site.crash(OTHER_EJECT)
        site.submit("q", OTHER_EJECT)
        site.submit("p")
        return site

    rehearsal, site = site_with_a_dead_chute(), site_with_a_dead_chute()
    rehearsal.run(60, until=lambda: rehearsal.counts["eject_down"])
    site.run(rehearsal.now - site.now - 0.001)
    answer = site.ask(HOME, "redirect", "p", OTHER_EJECT)
    assert (site.status("p").task_request.eject, site.outcome("p")) == (OTHER_EJECT, "eject_down")
    assert answer.code is StatusCode.OK


def test_a_repeated_redirect_is_not_refused_because_the_carrier_has_been_lost_since() -> None:
    site = FakeSite(late=[0], give_up_s=30.0)
    site.submit("p")
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.OK
    site.start(0)
    site.run(5)
    site.crash(0)
    site.run(400)
    assert site.outcome("p") == "carrier_lost"
    assert [site.ask(HOME, "redirect", "p", eject).code for eject in (EJECT, OTHER_EJECT)] == [409, 200]

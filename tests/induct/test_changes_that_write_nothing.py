"""A change that asks for what a task already has still stops the late copies of earlier ones."""

import pytest

from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.chute_site import FAR, MIDDLE, NEAR
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT
from tests.induct.test_evacuation import with_parcels
from tests.induct.test_late_redirects import on_its_way


@pytest.mark.parametrize(
    ("verb", "wanted", "given_up"), [("redirect", OTHER_EJECT, EJECT), ("prioritise", 5, 9)]
)
def test_a_late_copy_does_not_overtake_a_change_that_waits_for_its_quorum(verb, wanted, given_up):
    """Bug 1315."""
    site = with_parcels("p")
    assert site.ask(HOME, verb, "p", wanted).code is StatusCode.OK
    before, stamp = site.status("p"), site.nodes[HOME].requests.stamps.latest
    answers = [site.send(HOME, verb, "p", value, stamp=stamp) for value in (wanted, given_up)]
    site.run(3)
    assert [answer.code for (answer,) in answers] == [StatusCode.OK, StatusCode.STALE]
    assert site.status("p") == before


def test_nor_does_it_redirect_a_parcel_that_is_being_carried():
    site = with_parcels("p", trip_m=200)
    site.start(0)
    site.run(10)
    stamp = site.nodes[HOME].requests.stamps.latest
    answers = [
        site.send(HOME, "redirect", "p", chute, stamp=stamp, attempt=1) for chute in (EJECT, OTHER_EJECT)
    ]
    site.run(3)
    assert [answer.code for (answer,) in answers] == [StatusCode.OK, StatusCode.STALE]
    assert (site.outcome("p"), site.status("p").task_request.eject) == ("picked_up", EJECT)


def test_an_answer_about_the_newest_attempt_stops_a_bare_copy_of_a_higher_one():
    """Bug 1319."""
    site = with_parcels("p")
    assert site.ask(HOME, "cancel", "p", stamp=BARE).code is StatusCode.OK
    site.restart(HOME)
    site.run(5)
    assert (
        site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=2), stamp=BARE).code
        is StatusCode.NEEDS_STAMP
    )


def test_the_repeat_of_a_redirect_that_is_still_proposed_is_not_refused():
    site = on_its_way(NEAR)
    listed_by_a_mirror = site.row(FIRST).with_permit(NEAR, 1, 1)
    site.call(FIRST, lambda node, now: node._held[HOME].ledger.write(listed_by_a_mirror))
    assert [site.ask(HOME, "redirect", "p", chute).code for chute in (FAR, FAR, MIDDLE)] == [503, 503, 503]
    assert site.row(HOME).proposed.eject == FAR, "it may yet act, so not even another write is refused"

"""An operator evacuates a silent station, which may be dead, paused, cut off, or about to return."""

import pytest

from skerry.induct.saving.refusals import LATE_S
from skerry.model.equipment import Equipment
from skerry.model.ledger_rows import LedgerHeader
from skerry.model.tasks import BARE, NO_STAMP, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, SECOND, FakeSite

SILENCES = {
    "crash": (lambda site: site.crash(HOME), lambda site: site.start(HOME)),
    "old disk": (lambda site: site.crash(HOME, "old"), lambda site: site.start(HOME)),
    "empty disk": (lambda site: site.crash(HOME, "empty"), lambda site: site.start(HOME)),
    "pause": (lambda site: site.pause(HOME), lambda site: site.resume(HOME)),
    "cut": (lambda site: site.cut.add(HOME), lambda site: site.cut.clear()),
}


def with_parcels(*barcodes, inducts=6, **more):
    site = FakeSite(inducts, late=[0], **more)
    site.run(2)
    for barcode in barcodes:
        assert site.submit(barcode) is StatusCode.SAVED
    return site


def barcodes(statuses):
    return [status.task_request.barcode for status in statuses]


def evacuate(site, at=FIRST):
    report = site.ask(at, "evacuate", HOME)
    assert report.code is StatusCode.OK, report
    return barcodes(report.cancelled), barcodes(report.in_doubt)


def cut_from_the_mirrors(site):
    site.parted = {frozenset((HOME, other)) for other in site.inducts[1:]}


@pytest.mark.parametrize("inducts", [4, 6, 7])
@pytest.mark.parametrize("silence", SILENCES)
def test_a_station_that_returns_loads_no_cancelled_parcel_and_takes_new_tasks(silence, inducts):
    site, (fall_silent, come_back) = with_parcels("a", "b", inducts=inducts), SILENCES[silence]
    site.back_up()
    fall_silent(site)
    site.start(0)
    assert evacuate(site) == (["a", "b"], [])
    told = site.status("a", SECOND)
    site.run(40)
    come_back(site)
    site.run(10)
    assert site.status("a") == told and site.outcome("b") == "cancelled" and not site.hardware[HOME].belt
    assert site.submit("a", attempt=2) is StatusCode.SAVED
    site.run(60, until=lambda: site.delivered)
    assert site.delivered == ["a"] and len(site.handovers) == 1
    assert site.get(FIRST, "health").retired == ()


def test_the_parcel_of_a_lift_that_goes_on_behind_a_cut_is_in_doubt_and_is_delivered():
    site = with_parcels("lifted", "left")
    site.as_the_next_lift_starts(lambda: site.cut.add(HOME))
    site.start(0)
    site.run(10, until=lambda: site.handovers)
    assert evacuate(site) == (["left"], ["lifted"])
    site.run(30)
    assert site.outcome("lifted", FIRST) == "delivered"
    site.cut.clear()
    site.run(30)
    assert (site.outcome("lifted"), site.outcome("left"), len(site.handovers)) == (
        "delivered",
        "cancelled",
        1,
    )


def test_a_pickup_that_only_the_station_had_written_is_found_again_on_its_belt():
    site = with_parcels("p", trip_m=200)
    site.as_the_next_lift_starts(lambda: site.cut.add(HOME))
    site.start(0)
    site.run(10, until=lambda: site.handovers)
    assert evacuate(site) == ([], ["p"])
    site.cut.clear()
    site.run(5)
    assert site.outcome("p") == "picked_up"


def test_a_loading_that_is_held_back_when_the_cut_heals_never_starts():
    site = with_parcels("p")
    site.cut.add(HOME)
    assert evacuate(site) == (["p"], [])
    site.start(0)
    site.run(10, until=lambda: site.hardware[HOME].ordered)
    assert site.hardware[HOME].ordered
    site.cut.clear()
    site.run(20)
    assert not site.handovers and site.outcome("p") == "cancelled" and len(site.hardware[HOME].diverted) == 1


def test_a_save_that_only_the_station_held_is_dropped_since_the_report_lacks_it():
    site = with_parcels()
    cut_from_the_mirrors(site)
    assert site.submit("unsaved") is StatusCode.UNAVAILABLE
    assert evacuate(site) == ([], [])
    site.parted.clear()
    site.run(10)
    assert site.ask(HOME, "read", HOME, "unsaved").code is StatusCode.NOT_FOUND


@pytest.mark.parametrize("belt", ["any", "fifo"])
def test_parcels_that_staff_took_off_hold_nothing_up(belt):
    site = with_parcels("a", "b", queue=2, equipment=Equipment(belt=belt))
    site.crash(HOME)
    evacuate(site)
    site.hardware[HOME].parcels.clear()
    assert site.ask(FIRST, "submit", TaskRequest("a", EJECT)).code is StatusCode.SAVED
    site.start(HOME)
    site.start(0)
    site.run(5)
    assert site.get(HOME, "health").waiting == 0 and site.submit("c") is StatusCode.SAVED
    site.run(30)
    assert site.delivered == ["c"] and site.outcome("a") == "cancelled"


def test_a_repeat_at_any_mirror_lists_the_same_and_forms_no_generation():
    site = with_parcels("by a client", "b")
    site.ask(HOME, "cancel", "by a client")
    site.crash(HOME)
    assert evacuate(site) == (["b"], [])
    site.restart(SECOND)
    site.run(5)
    formed = site.counts["generation_formed"]
    assert evacuate(site, SECOND) == (["b"], []) and site.counts["generation_formed"] == formed


def test_two_mirrors_that_are_asked_at_once_agree():
    site = with_parcels("p")
    site.crash(HOME)
    answers = [site.send(mirror, "evacuate", HOME) for mirror in (FIRST, SECOND)]
    site.run(5)
    final = site.ask(FIRST, "evacuate", HOME)
    assert barcodes(final.cancelled) == ["p"]
    assert all(one == final or one.code is StatusCode.UNAVAILABLE for (one,) in answers)


def test_a_station_can_be_evacuated_again_after_its_return():
    site = with_parcels()
    for barcode in "ab":
        assert site.submit(barcode) is StatusCode.SAVED
        site.cut.add(HOME)
        assert evacuate(site) == ([barcode], [])
        site.cut.clear()
        site.run(5)


def test_it_is_refused_for_a_station_that_answers_or_is_retired_and_by_one_that_is_no_mirror():
    site = with_parcels("p", inducts=7)
    assert [site.ask(at, "evacuate", HOME).code for at in (HOME, FIRST, HOME + 6)] == [409, 409, 422]
    site.run(10)
    assert site.outcome("p") == "waiting"
    site.crash(HOME)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(5)
    assert "is retired" in site.ask(SECOND, "evacuate", HOME).detail


def test_a_late_copy_changes_nothing():
    site = with_parcels("p")
    stamp = site.nodes[FIRST].requests.stamps.latest
    site.crash(HOME)
    site.run(3)
    codes = [site.ask(FIRST, "evacuate", HOME, stamp=one).code for one in (stamp, NO_STAMP, BARE)]
    site.run(5)
    assert codes == [412, 412, 428] and site.outcome("p", FIRST) == "waiting"


def test_a_request_that_found_no_quorum_does_not_act_once_there_is_one():
    site = with_parcels("p", inducts=4)
    site.crash(HOME)
    site.cut.add(SECOND)
    report = site.ask(FIRST, "evacuate", HOME)
    assert report.code is StatusCode.UNAVAILABLE and "too few replicas" in report.detail
    site.run(10)
    site.cut.clear()
    site.run(20)
    assert site.outcome("p", FIRST) == "waiting"


def test_a_task_whose_row_may_have_lost_its_carrier_is_in_doubt():
    site = with_parcels("p")
    ledger = site.nodes[HOME]._own.ledger
    site.call(HOME, lambda *_: ledger.write_header(LedgerHeader(lasting_doubt_epoch=ledger.header.epoch)))
    site.run(1)
    site.crash(HOME)
    assert evacuate(site) == ([], ["p"])


@pytest.mark.parametrize("after_ms", range(14))
def test_an_evacuation_whose_mirror_dies_takes_effect_wholly_or_not_at_all(after_ms):
    site = with_parcels("a", "b")
    site.cut.add(HOME)
    site.start(0)
    site.send(FIRST, "evacuate", HOME)
    site.run(2, until=lambda: site.nodes[FIRST]._held[HOME].ledger._proposer)
    site.run(after_ms / 1000)
    site.crash(FIRST, for_s=5)
    site.cut.clear()
    site.run(90)
    assert (site.outcome("a"), site.outcome("b"), len(site.handovers)) in (
        ("cancelled", "cancelled", 0),
        ("delivered", "delivered", 2),
    )


def test_a_cancelled_parcel_that_the_belts_file_lacks_is_diverted_too(monkeypatch):
    """Fuzz seed 700013539. It would stand at the head of a belt that has no scanner."""
    site, diverted = with_parcels("p"), []
    site.crash(HOME)
    evacuate(site)
    task, _ = site.hardware[HOME].parcels.popitem()
    monkeypatch.setattr(site.hardware[HOME], "divert", diverted.append)
    site.start(HOME)
    site.run(3)
    assert diverted == [task]


def test_a_chute_that_was_silent_before_the_evacuation_gets_parcels_again():
    """Fuzz seed 700000118. The new epoch knows of no silence, so it would never note its end."""
    site = with_parcels("a")
    site.cut.add(HOME)
    site.nodes[HOME]._handover.withhold(EJECT, True)
    evacuate(site)
    site.cut.clear()
    site.run(10)
    assert site.submit("b") is StatusCode.SAVED
    site.start(0)
    site.run(60)
    assert site.delivered == ["b"]


@pytest.mark.parametrize("is_bare", [False, True])
@pytest.mark.parametrize("silence", SILENCES)
@pytest.mark.parametrize("late_s", [0, 30])
def test_a_submission_from_before_an_evacuation_is_not_saved_after_it(silence, is_bare, late_s):
    """Bug 1104."""
    site, (fall_silent, come_back) = with_parcels("saved"), SILENCES[silence]
    stamp = BARE if is_bare else site.nodes[HOME].requests.stamps.latest
    site.back_up()
    fall_silent(site)
    assert evacuate(site) == (["saved"], [])
    come_back(site)
    site.run(late_s)
    site.send(HOME, "submit", TaskRequest("moved", EJECT), stamp=stamp)
    site.run(10)
    assert site.ask(HOME, "read", HOME, "moved").code is StatusCode.NOT_FOUND
    fresh = site.nodes[HOME].requests.stamps.latest
    assert site.ask(HOME, "submit", TaskRequest("new", EJECT), stamp=fresh).code is StatusCode.SAVED


def test_bare_submissions_need_a_stamp_for_ten_minutes_after_an_evacuation_and_only_once():
    site = with_parcels(inducts=4)
    site.pause(HOME)
    evacuate(site)
    site.resume(HOME)
    for wait_s, code in ((10, StatusCode.NEEDS_STAMP), (LATE_S, StatusCode.SAVED)):
        site.run(wait_s)
        site.restart(HOME)
        site.run(10)
        assert site.ask(HOME, "submit", TaskRequest("p", EJECT), stamp=BARE).code is code

"""A mirror's stream of outcomes skips none, and shows none that could be undone."""

import pytest

from skerry.model.ledger_rows import OutcomeKind, RowOutcome
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, UNIX_S
from tests.induct.test_evacuation import cut_from_the_mirrors, evacuate, with_parcels


def stream(site, at, after=0, limit=50, told=()):
    listing = site.ask(at, "outcomes", after, limit, induct=HOME, told=told)
    assert listing.code is StatusCode.OK, listing
    return listing.outcomes


def words(outcomes):
    return [one.status.task_request.barcode + " early" * one.is_early for one in outcomes]


def with_one_cancelled_and_one_carried():
    site = with_parcels("cancelled", "carried")
    site.ask(HOME, "cancel", "cancelled")
    site.start(0)
    site.run(10, until=lambda: site.handovers)
    site.run(2)
    return site


def test_a_delivery_after_the_stations_death_comes_early_and_then_in_its_turn():
    site = with_one_cancelled_and_one_carried()
    site.crash(HOME)
    (first,) = stream(site, FIRST)
    has_outcomes = site.nodes[FIRST].requests.has_outcomes
    assert not has_outcomes(first.cursor, HOME)
    site.run(30)
    (early,) = stream(site, FIRST, first.cursor)
    assert has_outcomes(first.cursor, HOME) and (early.cursor, words([early])) == (
        first.cursor,
        ["carried early"],
    )
    told = {(early.status.task, None)}
    assert not stream(site, FIRST, first.cursor, told=told) and not has_outcomes(first.cursor, HOME, told)
    site.start(HOME)
    site.run(3)
    (numbered,) = stream(site, HOME, early.cursor)
    assert numbered.status == early.status and numbered.cursor > early.cursor
    assert stream(site, SECOND) == stream(site, HOME) == (first, numbered)


def test_the_cursor_never_passes_an_outcome_that_only_the_station_holds():
    site = with_parcels("held back", "committed")
    cut_from_the_mirrors(site)
    site.send(HOME, "cancel", "held back")
    site.parted.clear()
    assert site.ask(HOME, "cancel", "committed").code is StatusCode.OK
    site.crash(HOME)
    (early,) = stream(site, FIRST)
    assert words([early]) == ["committed early"]
    site.start(HOME)
    site.run(3)
    assert words(stream(site, HOME, early.cursor)) == ["held back", "committed"]


def test_a_mirror_that_has_missed_an_outcome_fetches_it_first():
    site = with_parcels("missed", "seen")
    site.parted = {frozenset((HOME, FIRST))}
    site.ask(HOME, "cancel", "missed")
    site.parted.clear()
    site.ask(HOME, "cancel", "seen")
    site.submit("next")
    site.crash(HOME)
    assert words(stream(site, FIRST)) == ["missed", "seen"]


def test_an_outcome_that_too_few_replicas_hold_is_not_streamed():
    site = with_parcels("p")
    site.cut.update(site.inducts[3:])
    site.send(HOME, "cancel", "p")
    site.run(0.1)
    assert site.ask(FIRST, "outcomes", 0, 50, induct=HOME).code is StatusCode.UNAVAILABLE


def test_an_evacuations_cancellations_keep_their_cursors_when_the_station_returns():
    site = with_parcels("a", "b")
    site.crash(HOME)
    evacuate(site)
    at_a_mirror = stream(site, SECOND)
    assert words(at_a_mirror) == ["a", "b"] and stream(site, SECOND, limit=1) == at_a_mirror[:1]
    site.start(HOME)
    site.run(3)
    assert stream(site, HOME) == at_a_mirror


def test_a_mirror_says_when_outcomes_have_been_pruned_unread():
    site = with_parcels("p", retention_s=5.0)
    site.ask(HOME, "cancel", "p")
    site.run(30)
    site.crash(HOME)
    gap = site.ask(FIRST, "outcomes", 1, 50, induct=HOME)
    assert gap.code is StatusCode.GONE and not stream(site, FIRST, gap.first_cursor)
    assert site.ask(FIRST, "outcomes", 2**62, 50, induct=HOME).code is StatusCode.GONE


def test_a_cursor_whose_outcome_was_corrected_repeats_nothing_and_a_foreign_one_skips_nothing():
    site = with_parcels("a")
    site.ask(HOME, "cancel", "a")
    site.run(2)
    (last,) = stream(site, HOME)
    for at in (HOME, FIRST):
        assert not stream(site, at, last.cursor + 1)
        assert words(stream(site, at, last.cursor + 100_000)) == ["a"]


@pytest.mark.parametrize("owner_is_dead", [False, True])
def test_a_receipt_that_only_adds_the_time_to_a_carriers_report_is_no_second_outcome(owner_is_dead):
    site = with_parcels("p")
    (task,) = site.hardware[HOME].parcels

    def deliver(at, time):
        ledger = site.nodes[at]._held[HOME].ledger
        row = ledger.rows[task].with_end(RowOutcome(OutcomeKind.DELIVERED, at=time))
        site.call(at, lambda *_: ledger.write(row))

    site.cut.add(SECOND)
    deliver(SECOND, UNIX_S)
    deliver(HOME, 0.0)
    site.run(3)
    (told,) = stream(site, HOME)
    if owner_is_dead:
        site.crash(HOME)
    site.cut.clear()
    site.run(10)
    assert stream(site, FIRST) == (told,)
    site.restart(HOME)
    site.run(3)
    assert stream(site, HOME) == (told,)


def test_an_owner_that_has_yet_to_learn_of_its_evacuation_does_not_take_its_cursors_for_foreign():
    """Fuzz seed 700013595."""
    site = with_parcels("a", "b")
    site.ask(HOME, "cancel", "a")
    cut_from_the_mirrors(site)
    evacuate(site)
    last = stream(site, FIRST)[-1]
    assert site.ask(HOME, "outcomes", last.cursor, 50).code is StatusCode.UNAVAILABLE


def write_outcome(site, at, task, kind):
    ledger = site.nodes[at]._held[HOME].ledger
    site.call(at, lambda *_: ledger.write(ledger.rows[task].with_end(RowOutcome(kind, at=UNIX_S))))
    site.run(6)


def test_a_correction_repeats_nothing_though_its_cursor_was_the_only_number_of_an_epoch():
    """Bug 1184."""
    site = with_parcels("old", "late")
    site.ask(HOME, "cancel", "old")
    task, cursor = site.status("late").task, stream(site, HOME)[-1].cursor
    for kind in (OutcomeKind.UNCONFIRMED, OutcomeKind.DELIVERED):
        site.restart(HOME)
        site.run(5)
        write_outcome(site, HOME, task, kind)
        assert words(stream(site, HOME, cursor)) == words(stream(site, FIRST, cursor)) == ["late"]
        cursor = stream(site, HOME)[-1].cursor


def test_early_outcomes_come_in_the_order_that_their_station_will_give_them():
    """Bug 1196."""
    site = with_parcels("z", "a")
    tasks = [site.status(barcode).task for barcode in "za"]
    site.crash(HOME)
    for task in tasks:
        write_outcome(site, FIRST, task, OutcomeKind.DELIVERED)
    assert words(stream(site, FIRST)) == ["z early", "a early"]
    site.start(HOME)
    site.run(5)
    assert words(stream(site, HOME)) == ["z", "a"]

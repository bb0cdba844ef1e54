"""Forgetting leaves a trace: a pruned task gets 410 with its outcome, and is never saved again."""

import math

import pytest
from msgspec.structs import replace

from skerry.ledger.forgotten_tasks import CLOCKS_DIFFER_S
from skerry.ledger.skipped_numbers import SKIPPED_NUMBERS
from skerry.ledger.tombstones import PAGE_PREFIX, PER_PAGE, Tombstone
from skerry.model.ledger_rows import OutcomeKind, RowOutcome
from skerry.model.tasks import BARE, GoneTask, State, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, UNIX_S, FakeSite, on_time
from tests.induct.fakes import PowerCut

P = TaskRequest("p", EJECT)
CANCELLED = GoneTask("p", HOME, 1, State.CANCELLED, None, EJECT, next_attempt=2)


def end(site, *barcodes, attempt=1):
    for barcode in barcodes:
        assert site.submit(barcode, attempt=attempt) is StatusCode.SAVED
        assert site.ask(HOME, "cancel", barcode, attempt=attempt).code is StatusCode.OK


def await_pruning(site):
    site.run(200, until=lambda: not site.nodes[HOME]._own.ledger.task_count)
    assert not site.nodes[HOME]._own.ledger.task_count


def with_a_pruned_task(inducts=3):
    site = FakeSite(inducts, robots=0, retention_s=5.0)
    end(site, "p")
    await_pruning(site)
    return site


def write_tombstones(site, tombstones):
    site.call(HOME, lambda node, now: node._own.role.sequencer.write_tombstones(tombstones))
    site.run(2)


def overwrite_tombstones(site, monkeypatch):
    """As weeks of other tasks would."""
    monkeypatch.setattr("skerry.ledger.tombstones.TOMBSTONES_KEPT", PER_PAGE)
    write_tombstones(
        site, [Tombstone(f"other-{n}", 1, OutcomeKind.DELIVERED, EJECT) for n in range(2 * PER_PAGE)]
    )


@pytest.mark.parametrize(
    "request_",
    [
        ("submit", P),
        ("submit", TaskRequest("p", OTHER_EJECT, priority=3)),
        ("read", HOME, "p"),
        ("cancel", "p"),
        ("prioritise", "p", 5),
        ("redirect", "p", OTHER_EJECT),
    ],
)
@pytest.mark.parametrize("stamp", [None, BARE, "an old one"])
def test_every_request_about_a_pruned_task_gets_its_outcome_and_the_next_attempt(
    monkeypatch, request_, stamp
):
    site = with_a_pruned_task()
    answer = site.ask(HOME, *request_, stamp=stamp)
    assert (answer.code, answer.gone) == (StatusCode.GONE, CANCELLED)
    assert not site.hardware[HOME].parcels
    again = TaskRequest("p", EJECT, attempt=2)
    assert site.ask(HOME, "submit", again, stamp=BARE).code is StatusCode.NEEDS_STAMP  # it may be a late copy
    monkeypatch.setattr("skerry.induct.saving.recent_writes.LATE_S", 0.0)
    site.restart(HOME)
    assert site.ask(HOME, "submit", again, stamp=BARE).code is StatusCode.SAVED
    assert site.ask(HOME, "read", HOME, "p", attempt=1).gone.next_attempt == 3


def test_a_tombstone_has_the_chute_of_a_redirect_and_the_reason():
    site = FakeSite(late=[0], retention_s=5.0, no_robot_s=30.0)
    site.submit("p")
    site.ask(HOME, "redirect", "p", OTHER_EJECT)
    await_pruning(site)
    expected = GoneTask("p", HOME, 1, State.UNDELIVERABLE, "no_robot", OTHER_EJECT, 2)
    assert [site.ask(at, "read", HOME, "p").gone for at in site.inducts] == [expected] * 3


def test_an_attempt_below_a_pruned_one_is_refused_though_it_was_never_saved():
    site = FakeSite(robots=0, retention_s=5.0)
    end(site, "p", attempt=3)
    await_pruning(site)
    assert [site.submit("p", attempt=attempt) for attempt in (1, 3, 4)] == [409, 410, 201]


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_tombstones_outlast_each_disk_in_turn(disk):
    site = FakeSite(6, robots=0, retention_s=5.0)
    for station in site.inducts:
        site.back_up(station)
    end(site, "p")
    await_pruning(site)
    for station in site.inducts:
        site.restart(station, disk)
        site.run(3)
    assert [site.ask(at, "read", HOME, "p").gone for at in site.inducts] == [CANCELLED] * 6
    assert site.submit("p") is StatusCode.GONE


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("points", range(1, 16))
def test_no_crash_in_the_midst_of_pruning_frees_the_name(points, disk):
    site = FakeSite(6, robots=0, retention_s=5.0)
    end(site, "p")
    ledger, passed = site.nodes[HOME]._own.ledger, []

    def fate(point):
        if point.node == HOME and len(ledger.index.tombstones):
            passed.append(point)
            if len(passed) == points:
                site.fate = on_time
                raise PowerCut(disk, 1.0)
        return 0.0

    site.fate = fate
    for _ in range(40):
        site.run(1)
        assert site.submit("p") is not StatusCode.SAVED
    assert len(passed) == points and site.ask(HOME, "submit", P).gone == CANCELLED


def test_a_row_stays_until_its_tombstone_is_committed():
    site = FakeSite(robots=0, retention_s=5.0)
    end(site, "p")
    ledger = site.nodes[HOME]._own.ledger
    site.fate = lambda point: math.inf if point.what == "wire" and len(ledger.index.tombstones) else 0.0
    site.run(60)
    assert (len(ledger.index.tombstones), ledger.task_count) == (1, 1)


@pytest.mark.parametrize("attempt", [0, 1])
def test_a_mirror_that_missed_the_task_and_its_tombstone_does_not_deny_it(attempt):
    site = FakeSite(6, robots=0, retention_s=5.0, replace_after_s=1000.0)
    site.run(2)
    site.cut.add(SECOND)
    end(site, "p")
    await_pruning(site)
    site.crash(HOME)
    site.cut.clear()
    assert site.ask(SECOND, "read", HOME, "p", attempt=attempt, may_write=False).gone == CANCELLED


def test_a_mirror_that_missed_the_next_attempt_does_not_offer_it():
    site = with_a_pruned_task(6)
    site.run(2)
    site.cut.add(SECOND)
    assert site.submit("p", attempt=2) is StatusCode.SAVED
    site.crash(HOME)
    site.cut.clear()
    assert site.ask(SECOND, "read", HOME, "p", attempt=1).gone.next_attempt == 3


def test_the_heir_of_a_retired_station_leaves_tombstones_too():
    site = FakeSite(6, robots=0, retention_s=5.0)
    site.submit("p")
    site.crash(HOME)
    site.run(5)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(60)
    assert site.ask(SECOND, "read", HOME, "p").gone.reason == "induct_retired"


def test_an_unknown_tombstone_refuses_a_repeat_and_tells_no_outcome():
    site = FakeSite(robots=0)
    site.run(2)
    write_tombstones(site, [Tombstone("p", 1, OutcomeKind.OPEN, EJECT)])
    assert site.ask(HOME, "submit", P).gone == GoneTask("p", HOME, 1, None, "written_off", None, 2)


def test_scanned_at_refuses_a_repeat_that_is_older_than_the_tombstones(monkeypatch):
    site = with_a_pruned_task()
    assert site.ask(HOME, "submit", TaskRequest("early", EJECT), scanned_at=1.0).code is StatusCode.SAVED
    overwrite_tombstones(site, monkeypatch)
    site.wall_error_s = 10 * CLOCKS_DIFFER_S
    for clock_error_s in (0, 0.9 * CLOCKS_DIFFER_S):
        answer = site.ask(HOME, "submit", P, scanned_at=UNIX_S + clock_error_s)
        assert (answer.code, answer.gone.reason) == (StatusCode.GONE, "scanned_too_long_ago")
    assert site.ask(HOME, "submit", P, scanned_at=UNIX_S + site.wall_error_s).code is StatusCode.SAVED


def test_a_pruned_task_takes_no_room_among_the_refusals():
    site = with_a_pruned_task()
    assert site.nodes[HOME]._own.ledger.index.pages == {f"{PAGE_PREFIX}0", SKIPPED_NUMBERS}


class TestTheStream:
    def outcomes(self, site, after):
        listing = site.get(HOME, "outcomes", after, 50)
        return listing.code, [one.status.task_request.barcode for one in listing.outcomes]

    @pytest.mark.parametrize(
        "setting", [{"retention_s": 60.0}, {"rows_max": 10}], ids=["slow", "at its bound"]
    )
    def test_a_follower_is_told_of_a_gap_and_how_to_go_on(self, setting):
        site = FakeSite(robots=0, **setting)
        end(site, "seen", "missed")
        [seen] = site.get(HOME, "outcomes", 0, 1).outcomes
        site.run(45)
        end(site, *map(str, range(8)))
        site.run(30)
        assert site.submit("open") is StatusCode.SAVED
        if "rows_max" in setting:
            site.run(12)
        gap = site.get(HOME, "outcomes", seen.cursor, 50)
        assert gap.code is StatusCode.GONE and str(gap.first_cursor) in gap.detail
        assert self.outcomes(site, gap.first_cursor) == (StatusCode.OK, list("01234567"))

    @pytest.mark.parametrize("disk", ["kept", "empty"])
    def test_one_that_has_missed_nothing_is_not(self, disk):
        site = FakeSite(robots=0, retention_s=5.0)
        site.submit("open")
        end(site, "seen")
        [seen] = site.get(HOME, "outcomes", 0, 1).outcomes
        site.run(60)
        site.restart(HOME, disk)
        assert site.ask(HOME, "read", HOME, "seen").code is StatusCode.GONE
        site.ask(HOME, "cancel", "open")
        assert self.outcomes(site, seen.cursor) == (StatusCode.OK, ["open"])

    def test_one_that_has_had_no_outcome_yet_has_a_cursor_too(self):
        site = FakeSite(robots=0, retention_s=5.0)
        site.run(2)
        cursor = site.get(HOME, "outcomes", 0, 1).first_cursor
        end(site, "missed")
        assert self.outcomes(site, cursor) == (StatusCode.OK, ["missed"])
        await_pruning(site)
        assert [self.outcomes(site, after)[0] for after in (cursor, 0)] == [410, 200]

    def test_a_cursor_from_a_history_that_was_lost_may_be_behind(self):
        assert self.outcomes(with_a_pruned_task(), 2**62)[0] is StatusCode.GONE

    def test_an_outcome_that_an_earlier_release_has_renewed_is_pruned_in_its_cursor_s_turn(self):
        site = FakeSite(robots=0, retention_s=30.0)
        end(site, "renewed", "other")
        own = site.nodes[HOME]._own
        row = own.ledger.rows[site.status("renewed").task]
        site.call(HOME, lambda *_: own.ledger.write(replace(row, renewed=own.role.sequencer._number())))
        site.restart(HOME)
        cursor = site.get(HOME, "outcomes", 0, 50).outcomes[-1].cursor
        await_pruning(site)
        assert self.outcomes(site, cursor) == (StatusCode.OK, [])


@pytest.mark.parametrize("moment", ["long before", "as it expires", "once it has a tombstone"])
def test_no_tombstone_lacks_a_late_receipt_of_which_a_mirror_has_told(moment):
    site = FakeSite(6, robots=0, retention_s=30.0, replace_after_s=1000.0)
    site.submit("p")
    task, own = site.status("p").task, site.nodes[HOME]._own
    site.call(HOME, lambda *_: own.role.sequencer.end(task, OutcomeKind.UNCONFIRMED))
    site.run(3)
    if moment != "long before":
        has_come = (
            own.ledger.index.tombstones.__len__
            if "tombstone" in moment
            else lambda: own.ledger.rows[task].expiring
        )
        site.run(60, until=has_come)
    site.parted.add(frozenset((HOME, FIRST)))
    mirror = site.nodes[FIRST]._held[HOME].ledger
    receipt = replace(mirror.rows[task], end=RowOutcome(OutcomeKind.DELIVERED, at=UNIX_S))
    site.call(FIRST, lambda *_: mirror.write(receipt))
    told = site.ask(FIRST, "read", HOME, "p").status
    assert told or moment != "long before"
    await_pruning(site)
    assert told is None or site.ask(HOME, "read", HOME, "p").gone.state is told.state is State.DELIVERED

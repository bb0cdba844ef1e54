"""A task is not its barcode: each use of one has its own pickup and its own true outcome."""

from itertools import groupby

import pytest

from skerry.model.ledger_rows import Row
from skerry.model.requests import Query
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, UNIX_S, FakeSite
from tests.induct.fakes import DiskFate, Point, PowerCut
from tests.induct.test_tombstones import overwrite_tombstones


@pytest.mark.parametrize("barcode", ["p", "a#1@0", "a#2@1/0abc", " /@#"])
def test_any_barcode_can_be_read_back_from_an_id(barcode: str) -> None:
    for task in (TaskId(barcode, 3, FIRST), TaskId(barcode, 3, FIRST, "00ff")):
        assert parse_task(str(task)) == task


@pytest.mark.parametrize("victim", ["eject station", "robot"])
def test_one_barcode_at_two_stations_is_two_tasks(victim: str) -> None:
    """The same robot carries both, so whatever it remembers of the first must not pass for the second."""
    site = FakeSite()
    site.submit("twin")
    site.run(30)

    def fate(point: Point) -> float:
        if (victim, point.what) == ("eject station", "after chute"):
            site.fate = lambda point: 0.0
            raise PowerCut
        if (victim, point.what) == ("robot", "before belt"):
            site.fate = lambda point: 0.0
            site.at(site.now + 0.0005, lambda: site.crash(0, for_s=1))
        return 0.0

    site.fate, site.bidders[0].goal = fate, FIRST
    site.ask(FIRST, "submit", TaskRequest("twin", OTHER_EJECT))
    site.run(400)
    states = [site.ask(at, "read", at, "twin").status.state for at in (HOME, FIRST)]
    assert (site.delivered, states) == (["twin", "twin"], ["delivered", "delivered"])


@pytest.mark.parametrize("attempt", [1, 2])
def test_a_barcode_that_comes_again_after_pruning_has_its_own_pickup_and_outcome(
    attempt: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    site = FakeSite(retention_s=20.0)
    site.submit("tote")
    site.run(60)
    assert site.ask(HOME, "read", HOME, "tote").code is StatusCode.GONE
    if attempt == 1:
        overwrite_tombstones(site, monkeypatch)
    position = site.nodes[HOME].requests.position
    again = site.ask(HOME, "submit", TaskRequest("tote", EJECT, attempt=attempt), position=position)
    assert again.code is StatusCode.SAVED
    site.run(5)
    assert (len(site.handovers), site.outcome("tote")) == (2, "picked_up")
    site.run(15)
    assert (site.delivered, site.outcome("tote")) == (["tote", "tote"], "delivered")


def test_a_read_gives_the_newest_attempt_and_lists_the_earlier_ones() -> None:
    site = FakeSite(robots=0)
    for attempt in (1, 2, 4):
        site.ask(HOME, "cancel", "p")
        assert site.submit("p", attempt=attempt) is StatusCode.SAVED
    for at in (HOME, FIRST):
        answer = site.ask(at, "read", HOME, "p")
        told = [(status.task_request.attempt, status.state) for status in (answer.status, *answer.earlier)]
        assert told == [(4, "waiting"), (2, "cancelled"), (1, "cancelled")]
        assert site.ask(at, "read", HOME, "p", attempt=2).status.state == "cancelled"
        assert site.ask(at, "read", HOME, "p", attempt=3).code is StatusCode.NOT_FOUND
    first = site.get(HOME, "page", Query(limit=2))
    rest = site.get(HOME, "page", Query(after=first.next))
    assert [status.task_request.attempt for status in first.tasks + rest.tasks] == [1, 2, 4]


def test_a_late_repeat_is_never_a_new_task_and_a_late_cancel_spares_the_new_one() -> None:
    site = FakeSite(robots=0, retention_s=20.0)
    site.submit("p")
    site.ask(HOME, "cancel", "p")
    site.submit("p", OTHER_EJECT, attempt=2)
    assert (site.submit("p"), site.ask(HOME, "cancel", "p", attempt=1).code) == (200, 200)
    site.run(60)
    assert (site.submit("p"), site.ask(HOME, "cancel", "p", attempt=1).code) == (410, 410)
    assert (len(site.hardware[HOME].parcels), site.outcome("p")) == (1, "waiting")


def test_a_mirror_that_missed_the_new_attempt_does_not_answer_with_the_old_one() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.ask(HOME, "cancel", "p")
    site.run(1)
    site.cut.add(SECOND)
    assert site.submit("p", attempt=2) is StatusCode.SAVED
    site.crash(HOME)
    site.cut.clear()
    assert site.status("p", SECOND).task_request.attempt == 2


def test_of_two_rows_for_one_request_only_the_later_one_is_a_task() -> None:
    """Only the loss of too many disks can bring back the first, so it is planted here."""
    site = FakeSite()
    site.submit("p")
    site.run(30)
    ledger = site.nodes[HOME]._own.ledger
    [row] = (row for row in ledger.rows.values() if not row.is_page)
    ghost = Row(str(TaskId("p", 1, HOME, "00")), row.terms, row.serial - 1, row.salt)
    site.call(HOME, lambda station, now: ledger.write(ghost))
    site.run(30)
    streamed = site.get(HOME, "outcomes", 0, 9).outcomes
    assert (site.delivered, site.outcome("p"), len(streamed)) == (["p"], "delivered", 1)


def test_a_task_that_stays_open_neither_fills_the_ledger_nor_loses_its_outcome_early() -> None:
    site = FakeSite(robots=0, rows_max=40)
    site.submit("old")
    for number in range(100):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        site.ask(HOME, "cancel", f"p{number}")
        site.run(6)
    site.restart(HOME, "empty")
    assert site.ask(HOME, "cancel", "old").code is StatusCode.OK
    for number in range(100, 130):
        site.run(20)
        assert site.submit(f"p{number}") is StatusCode.SAVED
        site.ask(HOME, "cancel", f"p{number}")
    assert [site.outcome("old", at) for at in site.inducts] == ["cancelled"] * 3


def test_a_uid_names_its_own_attempt_and_no_other_task() -> None:
    """Bug 547."""
    site = FakeSite(robots=0)
    site.submit("p")
    site.submit("q")
    first = site.status("p").task
    assert site.ask(HOME, "cancel", "p", uid=first).code is StatusCode.OK
    site.submit("p", attempt=2)
    assert site.ask(HOME, "cancel", "p", uid=first).code is StatusCode.OK
    assert site.ask(HOME, "cancel", "p", attempt=2, uid=first).code is StatusCode.NOT_FOUND
    assert site.ask(HOME, "cancel", "q", uid=first).code is StatusCode.NOT_FOUND
    assert [site.outcome("p"), site.outcome("q")] == ["waiting"] * 2


def test_a_flooded_ledger_refuses_sooner_than_forget_a_fresh_outcome() -> None:
    site = FakeSite(robots=0, rows_max=10)
    for number in range(10):
        site.submit(f"p{number}")
        site.ask(HOME, "cancel", f"p{number}")
    site.run(50)
    assert (site.submit("more"), site.outcome("p0")) == (StatusCode.UNAVAILABLE, "cancelled")
    site.run(25)
    assert site.submit("more") is StatusCode.SAVED


def test_nor_does_it_forget_one_because_it_has_restarted() -> None:
    site = FakeSite(robots=0, rows_max=10)
    for number in range(10):
        site.submit(f"p{number}")
        site.ask(HOME, "cancel", f"p{number}")
    site.restart(HOME)
    site.run(40)
    assert site.outcome("p0") == "cancelled"


def newest(site: FakeSite, at: int = HOME) -> tuple[StatusCode, int, list[int]]:
    """How a read of "p" is answered, and with which attempt and earlier ones."""
    answer = site.ask(at, "read", HOME, "p")
    attempt = answer.gone.attempt if answer.gone else answer.status.task_request.attempt
    return answer.code, attempt, [status.task_request.attempt for status in answer.earlier]


def test_a_barcode_never_reads_as_an_older_attempt_because_its_newest_was_pruned() -> None:
    site = FakeSite(robots=0, retention_s=20.0)
    for attempt in (1, 2):
        assert site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=attempt)).code is StatusCode.SAVED
    site.ask(HOME, "cancel", "p")
    read = []
    for second in range(140):
        if second == 60:
            assert site.ask(HOME, "cancel", "p", attempt=1).code is StatusCode.OK
        if second % 20 == 0:
            site.submit(f"q{second}")
            site.ask(HOME, "cancel", f"q{second}")
        site.run(1)
        read += [newest(site), newest(site, FIRST)]
    assert [told for told, _ in groupby(read[::2])] == [(200, 2, [1]), (410, 2, [1]), (410, 2, [])]
    assert {attempt for _, attempt, _ in read} == {2}
    assert site.ask(HOME, "read", HOME, "q0").code is StatusCode.GONE


def test_nor_because_the_sequencer_lost_its_disk_as_the_older_one_ended() -> None:
    """Bug 445. The ledger is nearly full, so it prunes only its oldest row."""
    site = FakeSite(robots=0, rows_max=10)
    for attempt in (1, 2):
        assert site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=attempt)).code is StatusCode.SAVED
    site.ask(HOME, "cancel", "p")
    for number in range(8):
        site.submit(f"q{number}")
        site.ask(HOME, "cancel", f"q{number}")
    site.send(HOME, "cancel", "p", attempt=1)
    site.run(0.01)
    site.restart(HOME, "empty")
    site.run(90)
    assert site.nodes[HOME]._own.ledger.task_count < 10
    assert newest(site) == (410, 2, [1])


def test_pruning_keeps_up_though_a_barcode_s_attempts_keep_ending_out_of_order() -> None:
    site = FakeSite(robots=0, retention_s=10.0)
    for first in range(1, 120, 2):
        for attempt in (first, first + 1):
            site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=attempt))
        for attempt in (first + 1, first):
            assert site.ask(HOME, "cancel", "p", attempt=attempt).code is StatusCode.OK
        site.submit(f"q{first}")
        site.ask(HOME, "cancel", f"q{first}")
        site.run(2)
    assert site.nodes[HOME]._own.ledger.task_count <= 36


def test_the_end_of_a_task_is_little_work_however_many_later_attempts_have_ended() -> None:
    """Bug 441, as is the next."""
    site = FakeSite(robots=0)
    site.submit("p")
    for attempt in range(2, 202):
        site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=attempt))
        assert site.ask(HOME, "cancel", "p", attempt=attempt).code is StatusCode.OK
    rows = site.nodes[HOME]._own.ledger.rows
    before = dict(rows)
    site.send(HOME, "cancel", "p", attempt=1)
    site.run(0.002)
    assert sum(row.open for row in rows.values()) == 0
    assert sum(row != before.get(task) for task, row in rows.items()) == 1


def test_an_open_attempt_keeps_no_other_from_being_pruned() -> None:
    site = FakeSite(robots=0, retention_s=10.0)
    for attempt in range(1, 21):
        site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=attempt))
        if attempt not in (1, 7):
            assert site.ask(HOME, "cancel", "p", attempt=attempt).code is StatusCode.OK
    site.run(60)
    assert list(site.nodes[HOME]._own.ledger.index.attempts("p")) == [1, 7]
    assert site.ask(HOME, "submit", TaskRequest("p", EJECT, attempt=5)).code is StatusCode.GONE
    read = []
    for second in range(90):
        if attempt := {0: 7, 30: 1}.get(second, 0):
            assert site.ask(HOME, "cancel", "p", attempt=attempt).code is StatusCode.OK
        site.run(1)
        read.append(newest(site))
    assert [told for told, _ in groupby(read)] == [(410, 20, [7, 1]), (410, 20, [1]), (410, 20, [])]


def test_a_full_ledger_whose_station_keeps_restarting_goes_on_taking_tasks() -> None:
    site = FakeSite(robots=0, rows_max=20)
    for number in range(40):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        site.ask(HOME, "cancel", f"p{number}")
        site.restart(HOME)
        site.run(15)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_task_tells_when_it_was_saved_picked_up_and_ended(disk: DiskFate) -> None:
    site = FakeSite(late=[0])
    site.run(5)
    site.submit("p")
    saved_at = UNIX_S + site.now
    assert (site.status("p").picked_up_at, site.status("p").ended_at) == (None, None)
    site.run(5)
    site.start(0)
    site.run(30, until=lambda: site.delivered)
    expected = (saved_at, UNIX_S + site.handovers[0][0], UNIX_S + site.now)
    site.run(5)
    site.restart(HOME, disk)
    for status in (site.status("p"), site.status("p", FIRST)):
        assert (status.saved_at, status.picked_up_at, status.ended_at) == pytest.approx(expected, abs=0.1)


def test_a_redirected_parcel_goes_to_its_new_chute() -> None:
    site = FakeSite(late=[0, EJECT])
    site.submit("p")
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT + 1).code is StatusCode.INVALID
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT).status.task_request.eject == OTHER_EJECT
    assert site.submit("p") is StatusCode.OK  # a late repeat of the first request changes nothing
    site.start(0)
    site.run(5)
    assert [site.ask(HOME, "redirect", "p", eject).code for eject in (EJECT, OTHER_EJECT)] == [200, 200]
    site.run(30)
    assert (site.outcome("p"), site.status("p").task_request.eject) == ("delivered", OTHER_EJECT)


def test_a_parcel_whose_redirection_has_not_settled_is_not_handed_over() -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    site.cut |= {FIRST, SECOND}
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.UNAVAILABLE
    site.start(0)
    site.run(5)
    assert not site.handovers
    site.cut.clear()
    site.run(30)
    assert (site.outcome("p"), site.status("p").task_request.eject) == ("delivered", OTHER_EJECT)


def test_a_parcel_stays_in_the_views_until_its_redirection_is_committed() -> None:
    """The views of a fleet that stands still must change no sooner than the parcel's label."""
    site = FakeSite(late=[0])
    site.submit("p")
    site.fate = lambda point: 0.3
    answers = site.send(HOME, "redirect", "p", OTHER_EJECT)
    site.run(0.2)
    assert (answers, list(site.auctioneers[HOME].ranks)) == ([], ["p"])
    site.run(2)
    assert (answers[0].code, site.auctioneers[HOME].offers) == (StatusCode.OK, ["p", "p"])


def test_a_mirror_that_missed_a_redirection_does_not_turn_the_parcel_away() -> None:
    site = FakeSite(inducts=6, late=[0], trip_m=8)
    site.submit("p")
    site.run(1)
    site.parted |= {frozenset((FIRST, other)) for other in site.inducts}
    assert site.ask(HOME, "redirect", "p", OTHER_EJECT).code is StatusCode.OK
    site.start(0)
    site.run(2)
    site.parted.add(frozenset((HOME, OTHER_EJECT)))  # so the eject station asks the mirrors
    site.run(20)
    assert (site.delivered, site.rejected) == (["p"], [])


def test_a_redirect_that_a_cancel_overtakes_is_not_called_refused() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    redirected = site.send(HOME, "redirect", "p", OTHER_EJECT)
    assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
    site.run(1)
    assert (redirected[0].code, site.status("p").task_request.eject) == (StatusCode.OK, OTHER_EJECT)
    assert site.ask(HOME, "redirect", "p", EJECT).code is StatusCode.CONFLICT

"""Promise 1, as far as disks go: what was acknowledged is never lost, and nothing is guessed."""

from collections import Counter

import pytest

from skerry.model.requests import Protection, Query
from skerry.model.task_id import barcode_of
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from tests.induct.fakes import DiskFate, Point
from tests.induct.hall import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, Hall


@pytest.mark.parametrize(
    ("inducts", "protection"),
    list(enumerate([Protection.NONE, *[Protection.REDUCED] * 3, *[Protection.FULL] * 2], 1)),
)
def test_a_site_of_any_size_works_and_is_told_what_it_lacks(inducts: int, protection: Protection) -> None:
    hall = Hall(inducts)
    health = hall.get(HOME, "health")
    assert (health.ready, health.protection, bool(health.detail)) == (True, protection, inducts < 5)
    assert hall.submit("p") is StatusCode.SAVED
    hall.run(14)
    assert hall.outcome("p") == "delivered"


def test_a_new_site_waits_for_a_late_station_and_no_longer() -> None:
    hall = Hall(late=[SECOND])
    hall.run(20)
    assert "induct-2" in hall.ask(HOME, "submit", TaskRequest("p", EJECT)).detail
    hall.start(SECOND)
    hall.run(0.1)
    assert all(hall.get(station, "health").ready for station in hall.inducts)


def test_a_task_is_acknowledged_with_one_mirror_but_not_with_none() -> None:
    hall = Hall(robots=0)
    hall.crash(FIRST)
    assert hall.submit("p") is StatusCode.SAVED
    hall.crash(SECOND)
    assert hall.submit("q") is StatusCode.UNAVAILABLE
    assert list(hall.hardware[HOME].belt) == ["p"]
    assert not hall.get(HOME, "health").ready


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_station_that_lost_its_disk_waits_for_both_mirrors(disk: DiskFate) -> None:
    hall = Hall()
    hall.back_up()
    hall.parted.add(frozenset((HOME, SECOND)))
    hall.crash(0)
    hall.submit("p")  # on FIRST only
    hall.crash(FIRST)
    hall.parted.clear()
    hall.restart(HOME, disk)
    hall.start(0)
    assert hall.ask(HOME, "read", HOME, "p").code is StatusCode.UNAVAILABLE
    assert not hall.handovers
    hall.start(FIRST)
    hall.run(15)
    assert (hall.outcome("p"), hall.submit("p")) == ("delivered", StatusCode.OK)
    assert hall.counts[f"disk_found_{disk}"]
    assert hall.auctioneers[HOME].epoch == 2


def test_disks_may_be_lost_one_after_another() -> None:
    hall = Hall(robots=0, queue=100)
    for number in range(50):
        hall.submit(f"p{number:02}")
    for station in (HOME, FIRST, SECOND, HOME):
        hall.restart(station, "empty")
    assert len(hall.get(HOME, "page", Query()).tasks) == 50
    assert not hall.counts["ledger_damaged"]


def test_two_losses_within_one_long_catch_up_of_the_third_replica_are_not_two_at_once() -> None:
    """It judged the first loser by an answer from before that had caught up, and shut the ledger."""
    hall = Hall(robots=0)
    hall.submit("p")
    hall.run(1)
    hall.crash(HOME)
    hall.crash(SECOND)
    hall.restart(FIRST, "empty")
    hall.parted.add(frozenset((HOME, SECOND)))
    hall.restart(HOME)
    hall.restart(SECOND)
    hall.run(2)
    assert hall.get(FIRST, "page", Query(induct=HOME)).tasks
    hall.restart(SECOND, "empty")
    hall.parted.clear()
    hall.run(3)
    assert not hall.counts["ledger_damaged"]
    assert hall.outcome("p") == "waiting"


def test_an_unreadable_disk_counts_as_an_empty_one() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    hall.hardware[HOME].table = dict.fromkeys(hall.hardware[HOME].table, b"\xc1")
    hall.restart(HOME)
    assert hall.outcome("p") == "waiting"


def test_a_write_still_on_its_way_from_a_lost_disk_is_fenced_off() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    hall.run(1)
    hall.fate = lambda point: 5.0
    hall.send(HOME, "cancel", "p")
    hall.fate = lambda point: 0.0
    hall.restart(HOME, "empty")
    hall.run(10)
    assert [hall.outcome("p", at) for at in hall.inducts] == ["waiting"] * 3


def test_a_cut_off_station_hands_out_what_it_has_and_its_belt_settles_the_rest() -> None:
    hall = Hall(late=[0])
    hall.submit("p")
    hall.submit("q")
    hall.cut.add(HOME)
    hall.start(0)
    hall.run(1)
    hall.crash(0)
    hall.cut.clear()
    hall.restart(HOME, "empty")
    assert (hall.outcome("p"), hall.status("p").robot, hall.outcome("q")) == ("picked_up", None, "waiting")
    hall.start(0)
    hall.run(60)
    assert hall.delivered == ["p", "q"]
    assert hall.status("p").robot == 0


@pytest.mark.parametrize("failure", ["unwritten", "written"])
def test_a_failing_disk_means_503(failure: str) -> None:
    hall = Hall(robots=0)
    hall.hardware[HOME].failing = failure
    assert (hall.submit("p"), hall.submit("q")) == (StatusCode.UNAVAILABLE,) * 2
    assert "disk" in hall.get(HOME, "health").detail
    assert not hall.hardware[HOME].belt
    hall.hardware[HOME].failing = ""
    assert (hall.submit("p"), hall.submit("q")) == (StatusCode.SAVED,) * 2


def test_mirrors_clear_file_and_answer_while_the_station_is_down() -> None:
    hall = Hall()
    hall.submit("p")
    hall.run(1)
    hall.crash(HOME)
    assert hall.outcome("p", FIRST) == "picked_up"
    hall.run(14)
    assert [hall.outcome("p", mirror) for mirror in (FIRST, SECOND)] == ["delivered"] * 2
    assert hall.ask(FIRST, "read", HOME, "other").code is StatusCode.NOT_FOUND


def test_a_station_that_wakes_does_not_go_back_on_what_its_mirrors_said() -> None:
    """Found by the fuzzer: it answered from its own rows."""
    hall = Hall()
    hall.submit("p")
    hall.run(1)
    hall.pause(HOME)
    hall.cut.add(HOME)
    hall.run(20)
    assert hall.outcome("p", FIRST) == "delivered"
    hall.cut.clear()
    hall.resume(HOME)
    assert hall.outcome("p") == "delivered"


def test_a_mirror_that_lags_and_is_alone_does_not_guess() -> None:
    hall = Hall()
    hall.submit("p")
    hall.run(1)
    hall.cut.add(SECOND)
    hall.run(20)
    hall.crash(HOME)
    hall.crash(FIRST)
    hall.cut.clear()
    assert hall.ask(SECOND, "read", HOME, "p").code is StatusCode.UNAVAILABLE


def test_beyond_the_bound_a_station_says_so_until_an_operator_accepts_the_loss() -> None:
    hall = Hall()
    hall.submit("known")
    hall.run(30)
    hall.cut.add(SECOND)
    hall.submit("forgotten")
    hall.run(30)
    hall.crash(HOME, "empty", for_s=1)
    hall.crash(FIRST, "empty", for_s=1)
    hall.cut.clear()
    hall.run(3)
    assert hall.get(HOME, "health").phase == "lost"
    assert hall.outcome("known") == "delivered"
    for delivery in hall.inducts:
        assert hall.ask(delivery, "read", HOME, "forgotten").code is StatusCode.UNAVAILABLE
    assert hall.submit("new") is StatusCode.UNAVAILABLE
    assert hall.ask(HOME, "accept_loss").code is StatusCode.OK
    assert hall.submit("new") is StatusCode.SAVED


def test_a_lone_station_with_an_empty_disk_adopts_the_parcels_on_its_belt() -> None:
    hall = Hall(inducts=1, late=[0])
    hall.submit("p", cutoff=2e9)
    hall.restart(HOME, "empty")
    assert hall.submit("p", cutoff=2e9) is StatusCode.OK
    hall.start(0)
    hall.run(15)
    assert hall.outcome("p") == "delivered"


class TestRetirement:
    def test_a_living_station_is_not_retired(self) -> None:
        assert Hall().ask(FIRST, "retire", HOME).code is StatusCode.CONFLICT

    def test_a_station_that_is_cut_off_retires_nobody(self) -> None:
        hall = Hall()
        hall.cut.add(FIRST)
        answers: list[TaskResponse] = []
        hall.call(FIRST, lambda station, now: station.requests.retire(HOME, now, answers.append))
        hall.run(3)
        assert answers[0].code is StatusCode.UNAVAILABLE and "hears no other station" in answers[0].detail
        hall.cut.clear()
        hall.run(5)
        assert hall.submit("p") is StatusCode.SAVED

    def test_the_last_station_that_lives_can_retire_the_others(self) -> None:
        hall = Hall()
        hall.crash(HOME)
        hall.crash(SECOND)
        for dead in (HOME, SECOND):
            assert hall.ask(FIRST, "retire", dead, accept_loss=True).code is StatusCode.OK

    def test_the_last_station_answers_for_a_retired_one_after_a_restart(self) -> None:
        hall = Hall(inducts=2, robots=0)
        hall.submit("p")
        hall.crash(HOME)
        hall.ask(FIRST, "retire", HOME, accept_loss=True)
        hall.run(2)
        hall.restart(FIRST)
        hall.run(30)
        assert hall.outcome("p", FIRST) == "induct_retired"

    def test_it_gives_the_tasks_their_outcomes_and_frees_the_neighbours(self) -> None:
        hall = Hall()
        hall.submit("carried")
        hall.submit("waiting")
        hall.run(1)
        hall.crash(HOME)
        hall.restart(SECOND)
        assert not hall.get(SECOND, "health").ready
        assert hall.ask(SECOND, "retire", HOME).code is StatusCode.OK
        hall.run(20)
        assert [hall.outcome(task, SECOND) for task in ("carried", "waiting")] == [
            "delivered",
            "induct_retired",
        ]
        assert hall.get(SECOND, "health").ready
        assert hall.get(SECOND, "health").protection is Protection.REDUCED

    def test_a_paused_station_that_was_retired_hands_nothing_over(self) -> None:
        hall = Hall(late=[0])
        hall.submit("p")
        hall.pause(HOME)
        hall.cut.add(HOME)
        hall.ask(FIRST, "retire", HOME)
        hall.start(0)
        hall.run(60)
        hall.resume(HOME)
        hall.run(10)
        hall.cut.clear()
        hall.run(2)
        assert (hall.handovers, hall.hardware[HOME].belt) == ([], {})
        assert hall.get(HOME, "health").phase == "retired"
        assert hall.submit("q") is StatusCode.UNAVAILABLE

    def test_it_is_not_forgotten_with_a_disk(self) -> None:
        hall = Hall(inducts=4)
        hall.crash(HOME)
        hall.ask(FIRST, "retire", HOME)
        hall.run(5)
        hall.restart(SECOND, "empty")
        assert hall.get(SECOND, "health").ready
        assert not hall.counts["ledger_damaged"]


def test_finished_tasks_are_pruned_everywhere_and_a_stale_mirror_cannot_revive_them() -> None:
    hall = Hall(retention_s=30.0)
    hall.submit("p")
    hall.run(1)
    hall.crash(SECOND)
    hall.run(70)
    hall.start(SECOND)
    hall.run(3)
    for delivery in hall.inducts:
        assert hall.ask(delivery, "read", HOME, "p").code is StatusCode.NOT_FOUND
        assert not [key for key in hall.hardware[delivery].table if barcode_of(key).endswith("/p")]


def test_a_ledger_stays_within_its_bound() -> None:
    hall = Hall(robots=0, rows_max=20)
    for number in range(100):
        assert hall.submit(f"p{number}") is StatusCode.SAVED
        hall.ask(HOME, "cancel", f"p{number}")
        hall.run(6)
        assert max(hall.nodes[HOME].tables().values()) <= 20


def test_a_mirror_whose_disk_keeps_failing_stops_taking_copies_and_recovers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("skerry.ledger.storage._DELETIONS_MAX", 5)
    hall = Hall(robots=0, retention_s=10.0)
    hall.hardware[SECOND].failing = "unwritten"
    for number in range(100):
        assert hall.submit(f"p{number}") is StatusCode.SAVED
        hall.ask(HOME, "cancel", f"p{number}")
        hall.run(6)
    assert len(hall.nodes[SECOND]._held[HOME].ledger._storage._unwritten) < 20
    hall.hardware[SECOND].failing = ""
    hall.submit("last")
    hall.run(40)
    assert [barcode_of(key) for key in hall.hardware[SECOND].table if key[-1] != "/"] == [f"{HOME}/last"]


def test_idle_stations_send_and_write_nothing() -> None:
    hall = Hall()
    hall.submit("p")
    hall.run(60)
    commits, heard = sum(hardware.commits for hardware in hall.hardware.values()), []

    def listen(point: Point) -> float:
        heard.append(point)
        return 0.0

    hall.fate = listen
    hall.run(600)
    assert {point.what for point in heard} == {"dock", "wire"}
    # Each eject station sends its status once in 10 s, and answers each of its three monitors once in 20 s.
    expected = dict.fromkeys(hall.inducts, 2 * 30) | dict.fromkeys((EJECT, OTHER_EJECT), 60 + 3 * 30)
    assert Counter(point.node for point in heard if point.what == "wire") == expected
    assert sum(hardware.commits for hardware in hall.hardware.values()) == commits

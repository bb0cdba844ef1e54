"""Promise 1, as far as disks go: what was acknowledged is never lost, and nothing is guessed."""

from collections import Counter

import pytest

from skerry.model.ports import DISK_LOST
from skerry.model.requests import Protection, Query
from skerry.model.task_id import barcode_of
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, FakeSite
from tests.induct.fakes import DiskFate, Point


@pytest.mark.parametrize(
    ("inducts", "protection"),
    list(enumerate([Protection.NONE, *[Protection.REDUCED] * 3, *[Protection.FULL] * 2], 1)),
)
def test_a_site_of_any_size_works_and_is_told_what_it_lacks(inducts: int, protection: Protection) -> None:
    site = FakeSite(inducts)
    site.run(0.75 * (inducts < 3))  # so long does a small site listen for a newer plan
    health = site.get(HOME, "health")
    assert (health.ready, health.protection, bool(health.detail)) == (True, protection, inducts < 5)
    assert site.submit("p") is StatusCode.SAVED
    site.run(14)
    assert site.outcome("p") == "delivered"


def test_a_new_site_waits_for_a_late_station_and_no_longer() -> None:
    site = FakeSite(late=[SECOND])
    site.run(20)
    assert "induct-2" in site.ask(HOME, "submit", TaskRequest("p", EJECT)).detail
    site.start(SECOND)
    site.run(0.1)
    assert all(site.get(station, "health").ready for station in site.inducts)


def test_a_task_is_acknowledged_with_two_mirrors_of_three_but_not_with_one() -> None:
    site = FakeSite(4, robots=0)
    site.crash(FIRST)
    assert site.submit("p") is StatusCode.SAVED
    site.crash(SECOND)
    assert site.submit("q") is StatusCode.UNAVAILABLE
    assert list(site.hardware[HOME].belt) == ["p"]
    assert not site.get(HOME, "health").ready


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_station_that_lost_its_disk_waits_for_both_mirrors(disk: DiskFate) -> None:
    site = FakeSite()
    site.back_up()
    site.parted.add(frozenset((HOME, SECOND)))
    site.crash(0)
    site.submit("p")  # on FIRST only
    site.crash(FIRST)
    site.parted.clear()
    site.restart(HOME, disk)
    site.start(0)
    assert site.ask(HOME, "read", HOME, "p").code is StatusCode.UNAVAILABLE
    assert not site.handovers
    site.start(FIRST)
    site.run(15)
    assert (site.outcome("p"), site.submit("p")) == ("delivered", StatusCode.OK)
    assert site.counts[f"disk_found_{disk}"]
    assert site.auctioneers[HOME].epoch == 2


def test_disks_may_be_lost_one_after_another() -> None:
    site = FakeSite(robots=0, queue=100)
    for number in range(50):
        site.submit(f"p{number:02}")
    for station in (HOME, FIRST, SECOND, HOME):
        site.restart(station, "empty")
    assert len(site.get(HOME, "page", Query()).tasks) == 50
    assert not site.counts["ledger_damaged"]


def test_two_losses_within_one_long_catch_up_of_the_third_replica_are_not_two_at_once() -> None:
    """It judged the first loser by an answer from before that had caught up, and shut the ledger."""
    site = FakeSite(robots=0)
    site.submit("p")
    site.run(1)
    site.crash(HOME)
    site.crash(SECOND)
    site.restart(FIRST, "empty")
    site.parted.add(frozenset((HOME, SECOND)))
    site.restart(HOME)
    site.restart(SECOND)
    site.run(2)
    assert site.get(FIRST, "page", Query(induct=HOME)).tasks
    site.restart(SECOND, "empty")
    site.parted.clear()
    site.run(3)
    assert not site.counts["ledger_damaged"]
    assert site.outcome("p") == "waiting"


def test_an_unreadable_disk_counts_as_an_empty_one() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    site.hardware[HOME].table = dict.fromkeys(site.hardware[HOME].table, b"\xc1")
    site.restart(HOME)
    assert site.outcome("p") == "waiting"


def test_a_write_still_on_its_way_from_a_lost_disk_is_fenced_off() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    site.run(1)
    site.fate = lambda point: 5.0
    site.send(HOME, "cancel", "p")
    site.fate = lambda point: 0.0
    site.restart(HOME, "empty")
    site.run(10)
    assert [site.outcome("p", at) for at in site.inducts] == ["waiting"] * 3


def test_a_station_that_is_cut_off_in_a_loading_and_loses_its_disk_loads_that_parcel_once() -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    site.submit("q")
    site.as_the_next_lift_starts(lambda: site.cut.add(HOME))
    site.start(0)
    site.run(1)
    site.crash(0)
    site.cut.clear()
    site.restart(HOME, "empty")
    assert (site.outcome("p"), site.status("p").robot, site.outcome("q")) == ("picked_up", 0, "waiting")
    site.start(0)
    site.run(60)
    assert site.delivered == ["p", "q"]
    assert site.status("p").robot == 0


@pytest.mark.parametrize("failure", ["unwritten", "written"])
def test_a_failing_disk_means_503(failure: str) -> None:
    site = FakeSite(robots=0)
    site.hardware[HOME].failing = failure
    assert (site.submit("p"), site.submit("q")) == (StatusCode.UNAVAILABLE,) * 2
    assert "disk" in site.get(HOME, "health").detail
    assert not site.hardware[HOME].belt
    site.hardware[HOME].failing = ""
    assert (site.submit("p"), site.submit("q")) == (StatusCode.SAVED,) * 2


def test_mirrors_clear_file_and_answer_while_the_station_is_down() -> None:
    site = FakeSite(4)
    site.submit("p")
    site.run(1)
    site.crash(HOME)
    assert site.outcome("p", FIRST) == "picked_up"
    site.run(14)
    assert [site.outcome("p", mirror) for mirror in (FIRST, SECOND)] == ["delivered"] * 2
    assert site.ask(FIRST, "read", HOME, "other", may_write=False).code is StatusCode.NOT_FOUND


def test_a_station_that_wakes_does_not_go_back_on_what_its_mirrors_said() -> None:
    """Found by the fuzzer: it answered from its own rows."""
    site = FakeSite(4)
    site.submit("p")
    site.run(1)
    site.pause(HOME)
    site.cut.add(HOME)
    site.run(20)
    assert site.outcome("p", FIRST) == "delivered"
    site.cut.clear()
    site.resume(HOME)
    assert site.outcome("p") == "delivered"


def test_a_mirror_that_lags_and_is_alone_does_not_guess() -> None:
    site = FakeSite()
    site.submit("p")
    site.run(1)
    site.cut.add(SECOND)
    site.run(20)
    site.crash(HOME)
    site.crash(FIRST)
    site.cut.clear()
    assert site.ask(SECOND, "read", HOME, "p").code is StatusCode.UNAVAILABLE


def test_beyond_the_bound_a_station_says_so_until_an_operator_accepts_the_loss() -> None:
    site = FakeSite(4)
    site.submit("known")
    site.run(30)
    site.cut.add(site.inducts[3])
    assert site.submit("forgotten") is StatusCode.SAVED
    site.run(30)
    for station in (HOME, FIRST, SECOND):
        site.crash(station, "empty", for_s=1)
    site.cut.clear()
    site.run(3)
    assert site.get(HOME, "health").phase == "lost"
    assert site.outcome("known") == "delivered"
    for delivery in site.inducts:
        assert site.ask(delivery, "read", HOME, "forgotten").code is StatusCode.UNAVAILABLE
    assert site.submit("new") is StatusCode.UNAVAILABLE
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.submit("new") is StatusCode.SAVED


@pytest.mark.parametrize(("inducts", "phase", "code"), [(1, "lost", 503), (3, "serving", 200)])
def test_a_corrupt_disk_is_a_loss_only_where_no_mirror_has_the_tasks(
    inducts: int, phase: str, code: int
) -> None:
    site = FakeSite(inducts=inducts)
    site.submit("p")
    site.run(2)
    site.hardware[HOME].backup = {DISK_LOST: b""}
    for disk in ("old", "kept"):
        site.restart(HOME, disk)
        assert site.get(HOME, "health").phase == phase
        assert {site.ask(HOME, "read", HOME, "p").code, site.get(HOME, "page", Query()).code} == {code}
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.restart(HOME)
    assert site.submit("q") is StatusCode.SAVED


def test_a_lone_station_with_an_empty_disk_adopts_the_parcels_on_its_belt() -> None:
    site = FakeSite(inducts=1, late=[0])
    site.submit("p", cutoff=2e9)
    site.restart(HOME, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.submit("p", cutoff=2e9) is StatusCode.OK
    site.start(0)
    site.run(15)
    assert site.outcome("p") == "delivered"


class TestRetirement:
    def test_a_living_station_is_not_retired(self) -> None:
        assert FakeSite().ask(FIRST, "retire", HOME).code is StatusCode.CONFLICT

    def test_a_station_that_is_cut_off_retires_nobody(self) -> None:
        site = FakeSite()
        site.cut.add(FIRST)
        answers: list[TaskResponse] = []
        site.call(FIRST, lambda station, now: station.requests.retire(HOME, now, answers.append))
        site.run(3)
        assert answers[0].code is StatusCode.UNAVAILABLE and "hears no other station" in answers[0].detail
        site.cut.clear()
        site.run(5)
        assert site.submit("p") is StatusCode.SAVED

    def test_the_last_station_that_lives_can_retire_the_others(self) -> None:
        site = FakeSite()
        site.crash(HOME)
        site.crash(SECOND)
        for dead in (HOME, SECOND):
            assert site.ask(FIRST, "retire", dead, accept_loss=True).code is StatusCode.OK

    def test_the_last_station_answers_for_a_retired_one_after_a_restart(self) -> None:
        site = FakeSite(inducts=2, robots=0)
        site.submit("p")
        site.crash(HOME)
        site.ask(FIRST, "retire", HOME, accept_loss=True)
        site.run(2)
        site.restart(FIRST)
        site.run(30)
        assert site.outcome("p", FIRST) == "induct_retired"

    def test_it_gives_the_tasks_their_outcomes_and_frees_the_neighbours(self) -> None:
        site = FakeSite(4)
        site.submit("carried")
        site.submit("waiting")
        site.run(1)
        site.crash(HOME)
        site.crash(FIRST, for_s=0.01)
        site.restart(SECOND)
        assert not site.get(SECOND, "health").ready
        assert site.ask(SECOND, "retire", HOME).code is StatusCode.OK
        site.run(20)
        assert [site.outcome(task, SECOND) for task in ("carried", "waiting")] == [
            "delivered",
            "induct_retired",
        ]
        assert site.get(SECOND, "health").ready
        assert site.get(SECOND, "health").protection is Protection.REDUCED

    def test_a_paused_station_that_was_retired_hands_nothing_over(self) -> None:
        site = FakeSite(4, late=[0])
        site.submit("p")
        site.pause(HOME)
        site.cut.add(HOME)
        site.ask(FIRST, "retire", HOME)
        site.start(0)
        site.run(60)
        site.resume(HOME)
        site.run(10)
        site.cut.clear()
        site.run(2)
        assert (site.handovers, site.hardware[HOME].belt) == ([], {})
        assert site.get(HOME, "health").phase == "retired"
        assert site.submit("q") is StatusCode.UNAVAILABLE

    def test_it_is_not_forgotten_with_a_disk(self) -> None:
        site = FakeSite(inducts=4)
        site.crash(HOME)
        site.ask(FIRST, "retire", HOME)
        site.run(5)
        site.restart(SECOND, "empty")
        assert site.get(SECOND, "health").ready
        assert not site.counts["ledger_damaged"]


def test_finished_tasks_are_pruned_everywhere_and_a_stale_mirror_cannot_revive_them() -> None:
    site = FakeSite(4, retention_s=30.0)
    site.submit("p")
    site.run(1)
    site.crash(SECOND)
    site.run(70)
    site.start(SECOND)
    site.run(3)
    for delivery in site.inducts:
        assert site.ask(delivery, "read", HOME, "p").code is StatusCode.GONE
        assert not [key for key in site.hardware[delivery].table if barcode_of(key).endswith("/p")]


def test_a_ledger_stays_within_its_bound() -> None:
    site = FakeSite(robots=0, rows_max=20)
    for number in range(100):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        site.ask(HOME, "cancel", f"p{number}")
        site.run(6)
        assert max(site.nodes[HOME].tables().values()) <= 20


def test_a_mirror_whose_disk_keeps_failing_stops_taking_copies_and_recovers(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("skerry.ledger.storage._DELETIONS_MAX", 5)
    site = FakeSite(4, robots=0, retention_s=10.0)
    site.hardware[SECOND].failing = "unwritten"
    for number in range(100):
        assert site.submit(f"p{number}") is StatusCode.SAVED
        site.ask(HOME, "cancel", f"p{number}")
        site.run(6)
    assert len(site.nodes[SECOND]._held[HOME].ledger._storage._unwritten) < 20
    site.hardware[SECOND].failing = ""
    site.submit("last")
    site.run(40)
    tasks = [key for key in site.hardware[SECOND].table if "#" in key]
    assert list(map(barcode_of, tasks)) == [f"{HOME}/last"]


def test_idle_stations_send_only_heartbeats_and_write_nothing() -> None:
    site = FakeSite()
    site.submit("p")
    site.run(60)
    commits, heard = sum(hardware.commits for hardware in site.hardware.values()), []

    def listen(point: Point) -> float:
        heard.append(point)
        return 0.0

    site.fate = listen
    site.run(600)
    assert {point.what for point in heard} == {"dock", "wire"}
    # Each eject station sends its status once in 10 s, and answers each of its three monitors once in 20 s.
    # Once in 5 s an induct station asks its two mirrors, and answers the two stations that it mirrors.
    expected = dict.fromkeys(site.inducts, 2 * 30 + 4 * 120) | dict.fromkeys(
        (EJECT, OTHER_EJECT), 60 + 3 * 30
    )
    assert Counter(point.node for point in heard if point.what == "wire") == expected
    assert sum(hardware.commits for hardware in site.hardware.values()) == commits

"""The cases in which a saved task, or the answer that a client has had about it, can still be lost."""

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import cut
from tests.ledger.test_salvage import (
    FAR,
    LEFT,
    NEAR,
    STALE,
    behind_a_cut,
    heal,
    read,
    write_off,
    written_off_after_a_refusal,
)


@known_issue(6, "each side of a cut has told a client its own outcome")
def test_a_task_has_one_outcome_though_its_station_is_written_off_behind_a_cut() -> None:
    site = behind_a_cut()
    assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    write_off(site)
    site.run(60)
    expect((state := read(site, NEAR, "before")) in ("cancelled", "UNAVAILABLE"), f"it reads {state}")


@known_issue(6, "a disk doesn't say whether a cancel on it was committed")
def test_a_cancel_is_taken_back_though_the_written_off_stations_have_restarted() -> None:
    site = behind_a_cut()
    assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    for station in FAR:
        site.crash(station)
    write_off(site)
    site.parted.clear()
    for station in FAR:
        site.start(station)
    heal(site)
    expect((state := read(site, NEAR, "before")) == "cancelled", f"it reads {state}")


@known_issue(150, "no station that knows of the refusal returns, so a stale row is taken back")
def test_a_task_that_was_refused_behind_a_cut_is_not_revived_by_a_mirror_that_returns_alone() -> None:
    site = written_off_after_a_refusal()
    for station in (*FAR, NEAR):
        site.crash(station)
    site.start(STALE)
    heal(site, LEFT)
    expect((state := read(site, LEFT, "refused")) == "NOT_FOUND", f"it reads {state}")


def disks_that_are_left(*, saved: bool) -> list[dict[str, bytes]]:
    """`STALE` writes a row and goes off. The task is then either saved without it, or refused."""
    site = FakeSite(6, robots=0, queue=1)
    site.run(1)
    cut(site, [LEFT])
    lasting_cut = set(site.parted)
    cut(site, FAR[:2])
    site.send(HOME, "submit", TaskRequest("p", EJECT))
    site.run(0.5)
    site.crash(STALE)
    site.parted = lasting_cut
    if not saved:
        site.restart(HOME, "empty")
        site.run(5)
        assert site.submit("other") is StatusCode.SAVED
    assert site.submit("p") is (StatusCode.OK if saved else StatusCode(429))
    for station in (*FAR, NEAR):
        site.crash(station)
    return [site.hardware[station].table for station in (STALE, LEFT)]


def test_the_disks_that_are_left_in_bug_150_are_the_same_as_if_the_task_had_been_saved() -> None:
    """So no rule can leave the refused task out, and take the saved one back."""
    assert disks_that_are_left(saved=True) == disks_that_are_left(saved=False)

"""The cases in which a saved task, or the answer that a client has had about it, can still be lost."""

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import grow, retire, site_of
from tests.ledger.test_salvage import (
    FAR,
    LEFT,
    NEAR,
    STALE,
    behind_a_cut,
    cancelled_with_the_written_off,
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


@known_issue(150, "no station that knows of the refusal returns, so a stale row is taken back")
def test_a_task_that_was_refused_behind_a_cut_is_not_revived_by_a_mirror_that_returns_alone() -> None:
    site = written_off_after_a_refusal()
    for station in (*FAR, NEAR):
        site.crash(station)
    site.start(STALE)
    heal(site, LEFT)
    expect((state := read(site, LEFT, "refused")) == "NOT_FOUND", f"it reads {state}")


@known_issue(263, "a ledger that was never marked as damaged takes nothing back")
def test_a_task_that_a_new_disk_has_saved_with_three_written_off_stations_is_not_lost() -> None:
    site = cancelled_with_the_written_off(FAR[:3])
    site.start(LEFT)
    site.parted.clear()
    site.run(60)
    expect((answer := site.ask(LEFT, "read", LEFT, "p")).code is not StatusCode.NOT_FOUND, answer)


@known_issue(285, "a pruned task that comes again without its outcome looks like one that was lost")
def test_a_ledger_that_has_taken_all_back_does_not_say_lost_when_the_written_off_restart() -> None:
    site = cancelled_with_the_written_off(FAR)
    site.start(LEFT)
    heal(site, LEFT)
    site.run(site.config.retention_s + 60)
    assert site.get(LEFT, "health").phase == "serving"
    site.restart(STALE)
    site.run(30)
    expect((phase := site.get(LEFT, "health").phase) == "serving", f"it says {phase}")


@known_issue(262, "only the proposer's memory says whom it was waiting for")
def test_old_disks_say_lost_though_they_restart_just_as_the_later_stations_are_written_off() -> None:
    site = site_of(1, room_for=2)
    site.back_up()
    grow(site, 1)
    assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
    site.crash(HOME + 1)
    site.crash(HOME, "old", 0.1)
    site.run(5)
    assert retire(site, HOME + 1, accept_loss=True).code is StatusCode.OK
    site.restart(HOME)
    site.run(10)
    expect((state := read(site, HOME, "p")) != "NOT_FOUND", f"it reads {state}")

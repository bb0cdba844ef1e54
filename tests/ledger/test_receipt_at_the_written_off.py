"""Written-off stations acknowledge a receipt for a task of the new volume, which they take to be pruned."""

from tests.induct.fake_site import EJECT, HOME
from tests.ledger.write_offs import ROBOT, WriteOff


def outcome_after_an_absence(of_s: float) -> str:
    """The only station in service dies during the unloading, and the cut then heals."""
    story = WriteOff(5, 4, owner_is_far=False)
    site = story.site
    story.cut()
    site.parted |= {frozenset((EJECT, station)) for station in story.far}
    story.write_off()
    story.accept_loss()
    assert story.save("p") == "waiting"

    def fate(point):
        if point.what == "before chute":
            site.crash(HOME)
        return 0.0

    site.fate = fate
    site.start(ROBOT)
    site.run(120, until=lambda: site.delivered)
    story.heal(of_s)
    assert site.delivered == ["p"] and site.counts["receipt_unmatched"]
    site.start(HOME)
    site.run(500)
    return story.read("p")


def test_the_eject_station_still_has_it_for_a_station_that_is_soon_back() -> None:
    assert outcome_after_an_absence(600) == "delivered"


def test_it_is_kept_past_its_retention_since_nobody_who_knew_the_task_has_acknowledged_it() -> None:
    assert outcome_after_an_absence(1000) == "delivered"


def test_once_it_is_pruned_the_parcel_is_not_called_lost(monkeypatch) -> None:
    monkeypatch.setattr("skerry.eject.receipt_store._UNMATCHED_KEPT_S", 0.0)
    assert outcome_after_an_absence(1000) == "unconfirmed"


def test_a_delivery_that_the_written_off_bring_back_corrects_a_task_that_has_been_pruned() -> None:
    story = WriteOff(owner_is_far=False, retention_s=15.0)
    site = story.site
    assert story.save("p") == "waiting"
    story.pick_up()
    story.cut()
    site.parted |= {frozenset((EJECT, station)) for station in story.near}
    site.resume(ROBOT)
    site.run(60)
    assert story.ask(story.far[0], "read", "p") == "delivered"
    story.write_off()
    story.confirm_plan()
    story.accept_loss()
    site.run(120)
    assert site.ask(HOME, "read", HOME, "p").gone and story.read("p") == "unconfirmed"
    story.heal(8)
    assert story.read("p") == story.follow_stream()["p"] == "delivered"
    site.run(120)
    assert (story.read("p"), site.counts["task_taken_back"]) == ("delivered", 1)
    story.check()


def test_so_does_a_cancellation() -> None:
    story = WriteOff(retention_s=15.0)
    site = story.site
    assert story.save("p") == "waiting"
    site.run(10)
    story.cut()
    assert story.cancel("p") == "cancelled"
    story.write_off()
    story.accept_loss()
    site.run(120)
    assert story.read("p") == "unconfirmed"
    story.heal()
    assert story.read("p") == "cancelled"


def test_so_does_a_cancellation_if_the_survivors_have_pruned_the_task() -> None:
    story = WriteOff(owner_is_far=False, retention_s=15.0)
    site = story.site
    assert story.save("p") == "waiting"
    site.run(10)
    story.cut()
    site.run(3)
    assert site.ask(story.far[0], "evacuate", HOME).cancelled
    story.write_off()
    story.accept_loss()
    site.run(120)
    assert site.ask(HOME, "read", HOME, "p").gone and story.read("p") == "unconfirmed"
    story.heal(8)
    assert story.read("p") == story.follow_stream()["p"] == "cancelled"
    story.check()


def test_so_does_a_delivery_that_the_written_off_have_pruned() -> None:
    story = WriteOff(retention_s=15.0)
    site = story.site
    assert story.save("p") == "waiting"
    site.run(10)
    story.cut()
    site.parted |= {frozenset((EJECT, station)) for station in story.near}
    site.start(ROBOT)
    story.write_off()
    story.confirm_plan()
    story.accept_loss()
    site.run(150)
    assert site.ask(HOME, "read", HOME, "p").gone and story.read("p") == "unconfirmed"
    story.heal()
    assert story.read("p") == story.follow_stream()["p"] == "delivered"
    story.check()

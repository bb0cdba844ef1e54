"""Written-off stations acknowledge a receipt for a task of the new volume, which they take to be pruned."""

from tests.induct.fake_site import EJECT, HOME
from tests.known_issues import expect, known_issue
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


@known_issue(660, "the eject station prunes a receipt that only written-off stations have acknowledged")
def test_once_it_is_pruned_the_parcel_is_not_called_lost() -> None:
    outcome = outcome_after_an_absence(1000)
    assert outcome in ("delivered", "unconfirmed")
    expect(outcome == "delivered", outcome)

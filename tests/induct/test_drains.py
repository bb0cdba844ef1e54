"""A robot's drain that was acknowledged holds, at every station and in the robot, until it is undone."""

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import cut

ROBOT = 0


def acknowledges(site: FakeSite, station: int, *, drained: bool) -> bool:
    """A station that is cut off may well answer 503."""
    code = site.ask(station, "drain_robot", ROBOT, drained).code
    assert code in (StatusCode.OK, StatusCode.UNAVAILABLE)
    site.run(5)
    return code is StatusCode.OK


def held_drained(site: FakeSite) -> list[bool]:
    return [ROBOT in site.nodes[station].drained_robots() for station in site.inducts]


@known_issue(23, "an acknowledged drain loses to requests that were answered before it")
def test_a_drain_outranks_earlier_requests_at_a_station_that_was_cut_off() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    acknowledges(site, HOME, drained=True)
    acknowledges(site, HOME, drained=False)
    assert acknowledges(site, FIRST, drained=True)
    site.parted.clear()
    site.run(30)
    expect(all(held_drained(site)), held_drained(site))


@known_issue(23, "a drain is acknowledged when it is on one disk")
def test_an_acknowledged_drain_outlasts_the_loss_of_one_disk() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    is_saved = acknowledges(site, HOME, drained=True)
    site.restart(HOME, "empty")
    site.parted.clear()
    site.run(30)
    expect(not is_saved or all(held_drained(site)), held_drained(site))


@known_issue(24, "a robot ignores its drain if it has heard another word with the same version")
def test_a_robot_at_a_dock_comes_to_agree_with_the_stations_about_its_drain() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    acknowledges(site, HOME, drained=False)
    assert acknowledges(site, FIRST, drained=True)
    site.parted.clear()
    site.run(60)
    assert all(held_drained(site))
    expect(site.nodes[ROBOT].drained, "the robot holds itself in service, and is never loaded")


@known_issue(24, "a lone station on a new disk counts versions from zero, so the robot ignores it")
def test_a_drain_can_be_undone_after_a_lone_station_has_lost_its_disk() -> None:
    site = FakeSite(1)
    assert acknowledges(site, HOME, drained=True) and site.nodes[ROBOT].drained
    site.restart(HOME, "empty")
    site.run(10)
    assert acknowledges(site, HOME, drained=False)
    site.run(60)
    expect(not site.nodes[ROBOT].drained, "the robot still holds itself drained")

"""A robot's drain that was acknowledged holds, at every station and in the robot, until it is undone."""

import pytest

from skerry.model.ledger_rows import ServiceMode
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite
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


def test_a_drain_outranks_earlier_requests_at_a_station_that_was_cut_off() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    acknowledges(site, HOME, drained=True)
    acknowledges(site, HOME, drained=False)
    assert acknowledges(site, FIRST, drained=True)
    site.parted.clear()
    site.run(30)
    assert all(held_drained(site)), held_drained(site)


def test_an_acknowledged_drain_outlasts_the_loss_of_one_disk() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    is_saved = acknowledges(site, HOME, drained=True)
    site.restart(HOME, "empty")
    site.parted.clear()
    site.run(30)
    assert not is_saved or all(held_drained(site)), held_drained(site)


def test_a_robot_at_a_dock_comes_to_agree_with_the_stations_about_its_drain() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    acknowledges(site, HOME, drained=False)
    assert acknowledges(site, FIRST, drained=True)
    site.parted.clear()
    site.run(60)
    assert all(held_drained(site))
    assert site.nodes[ROBOT].drained, "the robot holds itself in service, and is never loaded"


def test_a_drain_can_be_undone_after_a_lone_station_has_lost_its_disk() -> None:
    site = FakeSite(1)
    assert acknowledges(site, HOME, drained=True) and site.nodes[ROBOT].drained
    site.restart(HOME, "empty")
    site.run(10)
    assert acknowledges(site, HOME, drained=False)
    site.run(60)
    assert not site.nodes[ROBOT].drained, "the robot still holds itself drained"


def test_a_robot_agrees_unasked_with_a_lone_station_that_has_lost_its_disk() -> None:
    site = FakeSite(1)
    assert acknowledges(site, HOME, drained=True) and site.nodes[ROBOT].drained
    site.restart(HOME, "empty")
    site.run_through_next_visit(ROBOT)
    assert (held_drained(site), site.nodes[ROBOT].drained) == ([False], False)


def test_a_station_that_has_missed_a_drain_does_not_overrule_the_robot() -> None:
    site = FakeSite(6)
    site.back_up()
    assert acknowledges(site, HOME, drained=True)
    site.crash(HOME, "old")
    site.parted |= {frozenset((HOME, other)) for other in site.inducts}
    site.start(HOME)
    site.run(30)
    assert site.nodes[ROBOT].drained


def test_an_undoing_outranks_a_drain_that_got_no_further_than_one_disk() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    site.nodes[HOME]._registry.post(ROBOT, ServiceMode.DRAINED)  # it was cut off in the middle of a write
    assert acknowledges(site, FIRST, drained=False)
    site.parted.clear()
    site.run(30)
    assert not any(held_drained(site)) and not site.nodes[ROBOT].drained


def test_a_robots_drain_is_on_enough_disks_when_it_is_acknowledged() -> None:
    site = FakeSite(6)
    assert site.ask(HOME, "drain_robot", ROBOT, True).code is StatusCode.OK
    for station in site.inducts:
        site.crash(station, "empty" if station in (HOME, FIRST) else "kept", for_s=1)
    site.run(30)
    assert all(held_drained(site))


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_stations_own_drain_is_saved_like_a_task(is_cut_off: bool) -> None:
    site = FakeSite(6)
    cut(site, [SECOND] * is_cut_off)
    code = site.ask(SECOND, "drain", True).code
    assert code is (StatusCode.UNAVAILABLE if is_cut_off else StatusCode.OK)
    site.crash(SECOND, "empty", for_s=1)
    site.parted.clear()
    site.run(30, until=lambda: SECOND in site.nodes and site.get(SECOND, "health").phase == "serving")
    assert site.get(SECOND, "health").drained != is_cut_off

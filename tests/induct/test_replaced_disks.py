"""Disks are replaced one after another, each as soon as the runbook allows, and no robot's drain is lost."""

import pytest

from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode
from skerry.net.wire.messages import SERVICE_STATES_A_MESSAGE
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.ledger.test_generations import protections
from tests.ledger.test_saved_retirements import losing_service_states

FLEET = range(3 * SERVICE_STATES_A_MESSAGE + 1)


def with_a_drained_fleet(inducts: int) -> FakeSite:
    site = FakeSite(inducts, robots=len(FLEET), late=FLEET)
    site.run(1)
    for robot in FLEET:
        assert site.ask(HOME, "drain_robot", robot, True).code is StatusCode.OK
    site.run(5)
    return site


def drained_at(site: FakeSite, station: int) -> list[int]:
    return site.nodes[station].drained_robots()


def is_in_step(site: FakeSite) -> bool:
    healths = [site.get(station, "health") for station in site.inducts]
    return all(health.ready and health.mirrors_in_step == len(health.mirrors) for health in healths)


@pytest.mark.parametrize("inducts", [2, 5])
def test_every_drain_outlasts_the_replacement_of_every_disk(inducts: int) -> None:
    """Bug 365."""
    site = with_a_drained_fleet(inducts)
    for station in site.inducts:
        site.crash(station, "empty")
        site.start(station)
        site.run(30, until=lambda: is_in_step(site))
        assert is_in_step(site)
        assert drained_at(site, station) == list(FLEET)


def test_a_station_that_lacks_a_drain_is_not_in_step() -> None:
    site = with_a_drained_fleet(2)
    with losing_service_states():
        site.restart(FIRST, "empty")
        site.run(3)
        health = site.get(HOME, "health")
        assert (health.protection, health.mirrors_in_step) == (Protection.DEGRADED, 0)
    site.run(2)
    assert Protection.DEGRADED not in protections(site)


def test_each_echo_brings_the_next_batch_of_drains() -> None:
    site = with_a_drained_fleet(2)
    site.restart(FIRST, "empty")
    assert drained_at(site, FIRST) == list(FLEET)

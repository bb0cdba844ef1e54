"""A give-up that a fault has kept from being committed is taken back, unless it may have been told."""

import math

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite, on_time
from tests.ledger.write_offs import read

ROBOT = 0


def site_with_a_dead_chute(stations: int, *, carried: bool = False) -> FakeSite:
    site = FakeSite(stations, late=[] if carried else [ROBOT], give_up_s=30.0, withhold_s=10.0)
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED
    if carried:
        site.run(20, until=lambda: site.handovers)
        site.run(1)
        site.pause(ROBOT)
    site.crash(EJECT)
    return site


def is_given_up(site: FakeSite) -> int:
    return site.counts["eject_down"] + site.counts["unconfirmed_eject_gone"]


def split_as_it_is_given_up(site: FakeSite, near: int, *, one_way: bool = False) -> None:
    """The first `near` stations stay together. The eject stations are on the other side."""
    side = site.inducts[:near]

    def fate(at) -> float:
        crosses = at.to is not None and (at.node in side) != (at.to in side)
        return math.inf if is_given_up(site) and crosses and not (one_way and at.node in side) else 0.0

    site.fate = fate
    site.run(100, until=lambda: is_given_up(site))
    assert is_given_up(site)


def told(site: FakeSite) -> set[str]:
    return {read(site, at, "p") for at in site.inducts}


@pytest.mark.parametrize("carried", [False, True])
@pytest.mark.parametrize(("stations", "near"), [(2, 1), (3, 2), (4, 2), (6, 1), (6, 2), (6, 3)])
def test_the_parcel_is_delivered_if_its_chute_is_back(stations, near, carried):
    site = site_with_a_dead_chute(stations, carried=carried)
    split_as_it_is_given_up(site, near)
    site.start(EJECT)
    site.run(20)
    site.fate = on_time
    for at in site.inducts:  # neither a probe nor a read repair may spread it
        site.send(at, "read", HOME, "p")
        site.send(at, "outcomes", 0, 10, induct=HOME)
    site.run(5)
    assert told(site) == {"picked_up" if carried else "waiting"}
    site.start(ROBOT)
    site.resume(ROBOT)
    site.run(60, until=lambda: site.delivered)
    site.run(2)
    assert told(site) == {"delivered"} and not site.counts["ledger_damaged"]
    assert [one.status.state for one in site.get(HOME, "outcomes", 0, 10).outcomes] == ["delivered"]


def test_it_is_given_up_anew_if_its_chute_is_still_dead():
    site = site_with_a_dead_chute(6)
    split_as_it_is_given_up(site, 3)
    site.run(20)
    site.fate = on_time
    site.run(60)
    assert told(site) == {"eject_down"} and len(site.get(HOME, "outcomes", 0, 10).outcomes) == 1


def test_a_give_up_that_only_a_dead_station_has_is_taken_back_at_its_start():
    site = site_with_a_dead_chute(6)
    split_as_it_is_given_up(site, 1)
    site.run(0.1)
    site.crash(HOME, for_s=20)
    site.fate = on_time
    site.start(EJECT)
    site.run(25)
    assert told(site) == {"waiting"}


def test_one_whose_answers_were_lost_stands():
    site = site_with_a_dead_chute(6)
    split_as_it_is_given_up(site, 2, one_way=True)
    site.start(EJECT)
    site.run(20)
    assert read(site, site.inducts[-1], "p") == "eject_down"
    site.fate = on_time
    site.run(5)
    assert told(site) == {"eject_down"} and is_given_up(site) == 1


def test_old_disks_do_not_prove_that_it_was_never_committed():
    site = site_with_a_dead_chute(6)
    site.back_up()
    split_as_it_is_given_up(site, 4)
    assert read(site, HOME, "p") == "eject_down"
    for station, disk in zip(site.inducts, ("kept", "kept", "old", "old"), strict=False):
        site.crash(station, disk, for_s=20)
    site.fate = on_time
    site.start(EJECT)
    site.run(30)
    assert told(site) == {"eject_down"} and not site.counts["ledger_damaged"]

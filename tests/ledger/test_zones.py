"""Where zones put the ledgers, and what happens to ledgers that an earlier plan had put elsewhere."""

from collections import Counter
from random import Random
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from skerry.induct.membership.station_retirement import LedgerCensus
from skerry.ledger.placement import REPLICAS, Placement
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode
from skerry.robot.outcome_trip import stations_to_ask
from tests.induct.fake_site import HOME, FakeSite
from tests.induct.fakes import FakeAuctioneer
from tests.ledger.test_changed_sites import is_refused_amid_silence, retire
from tests.ledger.test_generations import all_take_tasks, code, replicas
from tests.ledger.test_witnesses import save_and_cancel

SIX_ZONES = "aaabbbcccdddeeefff"


def by_station(letters):
    return dict(enumerate(map(str, letters), HOME))


def placement_of(zones, hosts=None):
    return Placement(by_station(hosts or range(len(zones))), by_station(zones))


def random_placement(rng):
    """Zones of any sizes, in any order, and some stations share a host."""
    zone_of_host = [zone for zone in "abcdefgh"[: rng.randint(1, 8)] for _ in range(rng.choice((1, 2, 3, 9)))]
    hosts = [*range(len(zone_of_host)), *rng.choices(range(len(zone_of_host)), k=rng.choice((0, 0, 5)))]
    hosts = rng.choice((sorted(hosts), rng.sample(hosts, len(hosts))))
    return placement_of([zone_of_host[host] for host in hosts], hosts)


def test_three_zones_of_two_hosts_are_enough_for_no_zone_to_hold_over_two_replicas():
    roomy = 0
    for placement in map(random_placement, map(Random, range(300))):
        hosts_in = Counter(zone for zone, _ in {(placement.zones[n], h) for n, h in placement.hosts.items()})
        is_roomy = sum(count >= 2 for count in hosts_in.values()) >= 3
        roomy += is_roomy
        for owner in placement.hosts:
            planned = placement.planned(owner)
            assert planned[0] == owner
            assert len(planned) == Placement(placement.hosts).size()
            if is_roomy:
                assert len({placement.hosts[station] for station in planned}) == REPLICAS
                assert max(Counter(map(placement.zones.get, planned)).values()) <= 2
    assert 100 < roomy < 300


def test_a_retirement_takes_no_ledger_off_a_station_that_it_was_planned_on():
    for rng in map(Random, range(100)):
        placement, retired = random_placement(rng), set()
        before = {owner: set(placement.planned(owner)) for owner in placement.hosts}
        for station in rng.sample(list(placement.hosts), len(placement.hosts)):
            retired.add(station)
            left = placement.hosts.keys() - retired
            if len({placement.hosts[one] for one in left}) < 3:
                break
            after = {owner: set(placement.choose(owner, retired, left.__contains__)) for owner in before}
            assert all(before[owner] - retired <= after[owner] for owner in before)
            before = after


def test_forty_stations_in_six_zones_have_one_replica_in_each_and_share_the_work():
    placement = placement_of([number * 6 // 40 for number in range(40)])
    ledgers = list(map(placement.planned, placement.hosts))
    assert all(len(set(map(placement.zones.get, ledger))) == 6 for ledger in ledgers)
    assert max(Counter(station for ledger in ledgers for station in ledger).values()) <= 10


def test_a_zone_of_one_station_does_not_get_every_ledger():
    placement = placement_of([*"abcde" * 20, "f"])
    assert sum(HOME + 100 in placement.planned(owner) for owner in placement.hosts) <= 2 * REPLICAS


def test_with_two_zones_a_ledger_keeps_a_quorum_in_its_own():
    assert placement_of("aaaabbbb").stopped_by_zone() == {}
    assert placement_of("aaabbbbb").stopped_by_zone() == {"b": [HOME, HOME + 1, HOME + 2]}


@pytest.mark.parametrize("hosts", ["123456", "1122334455", "112"])
def test_zones_move_nothing_on_up_to_six_hosts(hosts):
    zoned, plain = placement_of([int(host) % 2 for host in hosts], hosts), Placement(by_station(hosts))
    assert list(map(zoned.planned, zoned.hosts)) == list(map(plain.planned, plain.hosts))


def test_a_carrier_that_goes_to_ask_about_its_task_tries_the_mirrors_first():
    placement = placement_of(SIX_ZONES)
    plan = SimpleNamespace(hosts=lambda: placement.hosts, zones=placement.zones)
    context = SimpleNamespace(plan_port=plan, floor=SimpleNamespace(induct_ids=placement.hosts))
    assert stations_to_ask(context, HOME + 3)[:REPLICAS] == sorted(
        placement.planned(HOME + 3), key=lambda one: (one < HOME + 3, one)
    )


def give_zones(site, zones):
    """Running stations adopt the plan in place."""
    plan = site.plan
    plan.zones, plan.has_had_zones = by_station(zones), True
    plan.version = plan.hosts_since = plan.version + 1
    with patch.object(FakeAuctioneer, "on_plan", create=True):
        for station in site.inducts:
            site.call(station, lambda node, now: node._on_plan(now))
    site.run(6)


@pytest.fixture
def site():
    site = FakeSite(len(SIX_ZONES), robots=0)
    site.run(1)
    site.back_up()
    save_and_cancel(site)
    return site


def test_without_a_zone_all_others_save_at_once_and_its_stations_can_be_retired(site):
    give_zones(site, SIX_ZONES)
    for station in site.inducts[:3]:
        site.crash(station)
    assert all_take_tasks(site, "q")
    for station in site.inducts[:3]:
        assert retire(site, station, HOME + 4).code is StatusCode.OK
    site.run(5)
    assert site.outcome("p", HOME + 3) == "cancelled" and not site.counts["ledger_sealed"]


def test_former_mirrors_that_are_all_restored_do_not_bring_the_ledger_back_as_it_was(site):
    """No ledger, as the zones now place it, has lost more than two disks."""
    give_zones(site, SIX_ZONES)
    assert replicas(site, HOME) == set(site.inducts[::3])
    for station in site.inducts:
        site.crash(station, *(("old", 0.1) if station in site.inducts[:6] else ("kept", 8)))
    site.run(5)
    assert code(site, HOME, "p") is StatusCode.UNAVAILABLE
    site.run(10)
    assert site.outcome("p") == "cancelled"


def test_a_station_is_not_retired_while_a_ledger_may_be_where_it_was_before_the_zones(site):
    for station in site.inducts[:6]:
        site.crash(station)
    give_zones(site, SIX_ZONES)
    with patch.object(LedgerCensus, "_owners", lambda census: [HOME]):  # other ledgers need it too
        assert is_refused_amid_silence(retire(site, HOME, HOME + 9))


def test_a_new_disk_whose_mirrors_from_before_the_zones_are_written_off_says_that_it_is_lost(site):
    for station in site.inducts[:6]:
        site.crash(station, "empty")
    for station in site.inducts[1:6]:
        assert retire(site, station, HOME + 9, accept_loss=True).code is StatusCode.OK
    give_zones(site, SIX_ZONES)
    site.start(HOME)
    site.run(10)
    assert (site.get(HOME, "health").phase, code(site, HOME, "p")) == ("lost", StatusCode.UNAVAILABLE)


def test_a_station_says_which_zones_it_can_t_do_without():
    site = FakeSite(6, robots=0)
    give_zones(site, "aabbbc")
    health = site.get(HOME, "health")
    assert (health.needs_zones, health.protection) == (("b",), Protection.REDUCED)
    assert "the loss of zone b would stop it" in health.detail
    assert site.get(HOME + 2, "health").needs_zones == ()
    site.crash(HOME + 5)
    site.run(10)
    assert site.get(HOME + 2, "health").needs_zones == ("a",)

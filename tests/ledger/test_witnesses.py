"""Neither silence nor an empty disk is evidence. `tests/site_plan/test_grown_sites.py` has old plan files."""

from typing import Any

import pytest

from skerry.ledger.witnesses import one_may_be_silent
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.replication import Polled
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import DiskFate
from tests.ledger.test_changed_sites import grow, retire, site_of
from tests.ledger.test_generations import all_take_tasks, code, protections, replicas, restart_all
from tests.ledger.test_rules import hosts_of


def save_and_cancel(site: FakeSite, at: NodeId = HOME) -> None:
    assert site.ask(at, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    assert site.ask(at, "cancel", "p").code is StatusCode.OK
    site.run(5)


@pytest.mark.parametrize("inducts", [2, 6])
def test_a_mirror_that_has_greeted_is_not_in_step_until_it_holds_the_ledger(
    inducts: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The ledger is idle, and what is said of it in answer to each greeting is lost."""
    site, send = FakeSite(inducts, robots=0), Channel.send

    def send_or_lose(wire: Any, to: NodeId, message: object) -> None:
        if not (isinstance(message, Polled) and message.owner == HOME != to and not message.nonce):
            send(wire, to, message)

    site.run(1)
    save_and_cancel(site)
    for station in reversed(site.inducts):
        with monkeypatch.context() as patch:
            patch.setattr(Channel, "send", send_or_lose)
            site.restart(station, "empty")
        if station != HOME:
            assert site.get(HOME, "health").protection is Protection.DEGRADED, "an empty mirror is in step"
        site.run(5)
        assert Protection.DEGRADED not in protections(site)
    assert site.outcome("p") == "cancelled"


def test_a_site_is_not_fully_protected_while_the_greetings_of_an_empty_mirror_are_lost() -> None:
    site, mirror = FakeSite(11, robots=0), HOME + 5  # its own mirrors are the five after it
    site.run(1)
    site.parted.update(frozenset((owner, mirror)) for owner in site.inducts[:5])
    site.crash(mirror, "empty", 0.1)
    site.run(0.8)
    health = site.get(mirror, "health")
    assert health.ready and HOME not in (ledger.induct for ledger in health.ledgers)
    assert site.get(HOME, "health").protection is Protection.FULL, "it can't know"
    assert health.protection is Protection.DEGRADED and "mirror of induct-0" in health.detail
    site.parted.clear()
    site.run(3)
    assert set(protections(site)) == {Protection.FULL}


@pytest.mark.parametrize("first_station", ["off", "restored"])
def test_former_mirrors_with_new_disks_do_not_vouch_for_the_generation_that_they_were_in(
    first_station: str,
) -> None:
    site, owner = site_of(5, room_for=10), HOME + 4
    site.back_up()
    if first_station == "off":
        site.crash(HOME)
    grow(site, 5)
    assert replicas(site, owner, owner) == set(site.inducts[4:])
    save_and_cancel(site, owner)
    for station in (HOME + 1, HOME + 2):
        site.restart(station, "empty")
        site.run(5)
    for station in site.inducts:
        disk: DiskFate = "old" if station in (HOME, owner) else "kept"
        site.crash(station, disk, 0.1 if station in (HOME, HOME + 1, HOME + 2, owner) else 20)
    site.run(10)
    assert site.ask(owner, "read", owner, "p").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(20)
    assert site.ask(owner, "read", owner, "p").status.state == "cancelled" and all_take_tasks(site, "q")


def move(site: FakeSite, hosts: str) -> None:
    site.replan(hosts)
    site.plan.version = site.plan.hosts_since = site.plan.version + 1


@pytest.mark.parametrize("first_station", ["off", "restored"])
def test_a_new_plan_that_puts_the_ledger_back_on_former_mirrors_does_not_make_them_witnesses(
    first_station: str,
) -> None:
    site, owner = site_of(5, room_for=10), HOME + 4
    site.back_up()
    if first_station == "off":
        site.crash(HOME)
    grow(site, 5)
    save_and_cancel(site, owner)
    for station in (HOME + 1, HOME + 2):
        site.restart(station, "empty")
        site.run(5)
    move(site, "abcdeeeeee")
    for station in site.inducts:
        disk: DiskFate = "old" if station in (HOME, owner) else "kept"
        site.crash(station, disk, 0.1 if station in (HOME, HOME + 1, HOME + 2, owner) else 20)
    site.run(10)
    assert site.ask(owner, "read", owner, "p").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(20)
    assert site.ask(owner, "read", owner, "p").status.state == "cancelled" and all_take_tasks(site, "q")


@pytest.mark.parametrize("moved", [False, True])
def test_one_dead_station_of_six_stops_no_other_though_one_has_a_new_disk(moved: bool) -> None:
    site = FakeSite(6, robots=0)
    if moved:
        site.run(1)
        move(site, "abcdeg")
        for station in site.inducts:
            site.call(station, lambda node, now: node._ledgers.on_plan(site.config.hosts, 20))
    save_and_cancel(site)
    site.crash(dead := HOME + 5)
    site.crash(HOME, "empty")
    restart_all(site, dead)
    site.run(3)
    assert site.outcome("p") == "cancelled" and all_take_tasks(site, "q")


def test_retired_stations_do_not_make_up_for_a_silent_one_at_a_founding() -> None:
    site = site_of(5, room_for=8)
    for station in reversed(site.inducts[2:]):
        site.crash(station)
        site.run(0.01)  # or its last datagram could arrive after the request, and show that it is alive
        assert retire(site, station, accept_loss=station == HOME + 2).code is StatusCode.OK
        site.run(3)
    save_and_cancel(site)
    site.crash(HOME, "empty")
    grow(site, 3)
    site.pause(HOME + 1)
    site.start(HOME)
    site.run(10)
    assert code(site, HOME, "p") is StatusCode.UNAVAILABLE, "it founded a second ledger"
    assert "waiting for induct-1" in site.get(HOME, "health").detail
    site.resume(HOME + 1)
    site.run(10)
    assert site.outcome("p") == "cancelled"


def test_a_ledger_whose_replicas_share_a_host_waits_for_the_eject_stations_before_it_moves() -> None:
    """The plan that spreads the site has also moved one of its six replicas to a third host."""
    site = FakeSite(9, robots=0, hosts="aaaaaaaaa")
    site.run(3)
    before, site.plan.earlier_eject_counts = replicas(site, HOME), [1]
    site.crash(EJECT)
    site.replan("aaabbcdef")
    restart_all(site)
    site.run(10)
    assert replicas(site, HOME) == before
    site.start(EJECT)
    site.run(5)
    assert replicas(site, HOME) != before


def test_a_retirement_that_gives_a_ledger_more_replicas_spares_no_silent_station() -> None:
    """Without host c it is planned on five stations, but it may still be on three."""
    hosts = hosts_of("aaabbc")
    assert not one_may_be_silent(hosts, hosts, {max(hosts)})

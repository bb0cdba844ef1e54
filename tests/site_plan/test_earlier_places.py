"""A new plan moves no data by itself, so what was saved may still be where an earlier plan put it."""

from math import inf
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from skerry.induct.membership.station_retirement import LedgerCensus
from skerry.model.ledger_rows import ServiceMode
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.messages import ServiceStates
from skerry.site_plan import successor
from skerry.site_plan.succession import draft_of
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, grow, is_refused_amid_silence, retire, site_of
from tests.ledger.test_generations import all_take_tasks, code, replicas
from tests.ledger.test_witnesses import move, save_and_cancel
from tests.site_plan.sites import signed

ROBOT = 0


def plan_after(*hosts):
    """Each version has a letter for each induct station's host."""
    everyone, plans = draft_of(signed(**{f"induct_{n}": n for n in range(9)}).plan), []
    for letters in hosts:
        nodes = {node: member for node, member in everyone.nodes.items() if not HOME <= node < EJECT}
        for number, host in enumerate(letters):
            nodes[HOME + number] = replace(everyone.nodes[HOME + number], wire=f"{host}:1")
        plans = [successor(everyone._replace(nodes=nodes), plans)]
    return plans[0]


@pytest.mark.parametrize(
    ("hosts", "regrouped"),
    [
        (["abcabc", "abcdef"], 6),
        (["abcabc", "abcdef", "abcdefgh"], 6),
        (["aaabbc", "aaabb"], 6),
        (["aaaaaa", "abcdef", "abcdeg"], 0),
        (["abcabc", "abcabc"], 0),
        (["abcabc", "abcabcde"], 6),
        (["aaaaa", "aaaaabc", "aaaaabcde"], 7),
        (["aabcde", "aabcdef", "aabcdefg"], 0),
        (["aabcde", "aabcdef", "abbcdef"], 7),
        (["aabcde", "aabcd"], 6),
    ],
)
def test_a_plan_says_which_stations_may_have_smaller_ledgers_than_their_hosts_suggest(hosts, regrouped):
    assert plan_after(*hosts).inducts_regrouped == regrouped


def spread_while_stopped():
    """Two of the three disks of a ledger are lost meanwhile. The third is returned, and is still off."""
    site = FakeSite(6, robots=0, hosts="abcabc")
    site.run(1)
    save_and_cancel(site)
    emptied, late = sorted(replicas(site, HOME) - {HOME})
    for station in site.inducts:
        site.crash(station, "empty" if station in (HOME, emptied) else "kept", inf if station == late else 1)
    move(site, "abcdef")
    site.plan.inducts_regrouped = len(site.inducts)
    site.run(15)
    return site, late


def test_a_station_founds_no_second_ledger_after_its_site_has_got_more_hosts():
    """Bug 467."""
    site, late = spread_while_stopped()
    assert code(site, HOME, "p") is StatusCode.UNAVAILABLE, "it founded a second ledger"
    assert f"waiting for induct-{late - HOME}. Start" in site.get(HOME, "health").detail
    site.start(late)
    site.run(10)
    assert site.outcome("p") == "cancelled"


def test_nor_is_the_silent_one_retired_meanwhile():
    site, late = spread_while_stopped()
    with patch.object(LedgerCensus, "_owners", lambda census: [HOME]):  # other ledgers need it too
        assert is_refused_amid_silence(retire(site, late))


def with_hosts_added_while_stopped():
    """The third host made the ledger smaller. Two of its three disks are lost, and the third is still off."""
    versions = ["aaaaa", "aaaaabc", "aaaaabcde"]
    site = FakeSite(9, robots=0, late=range(HOME, HOME + 9))

    def adopt(*hosts):
        site.inducts = [HOME + number for number in range(len(hosts[-1]))]
        site.plan.sizes = [len(letters) for letters in hosts]
        site.plan.inducts_regrouped = plan_after(*hosts).inducts_regrouped
        site.config = replace(site.config, hosts=dict(zip(site.inducts, hosts[-1], strict=True)))

    adopt(*versions[:2])
    for station in site.inducts:
        site.start(station)
    site.run(3)
    save_and_cancel(site)
    emptied, late = sorted(replicas(site, HOME) - {HOME})
    for station in site.inducts:
        site.crash(station, "empty" if station in (HOME, emptied) else "kept", inf if station == late else 1)
    adopt(*versions)
    for station in site.inducts[7:]:
        site.start(station)
    site.run(15)
    return site, late


def test_a_station_founds_no_second_ledger_after_hosts_have_only_been_added():
    """Bug 524."""
    site, late = with_hosts_added_while_stopped()
    assert code(site, HOME, "p") is StatusCode.UNAVAILABLE, "it founded a second ledger"
    site.start(late)
    site.run(10)
    assert site.outcome("p") == "cancelled"


def test_nor_is_the_last_holder_of_that_ledger_retired():
    site, late = with_hosts_added_while_stopped()
    with patch.object(LedgerCensus, "_owners", lambda census: [HOME]):  # other ledgers need it too
        assert is_refused_amid_silence(retire(site, late, FIRST))


def test_a_station_that_was_added_a_plan_ago_does_not_wait_for_one_dead_station_of_six():
    """Bug 544."""
    versions = ["aabcde", "aabcdef", "aabcdefg"]
    site = FakeSite(8, robots=0, late=range(HOME, HOME + 8))

    def start(hosts, stations):
        site.inducts = [HOME + number for number in range(len(hosts[-1]))]
        site.plan.sizes = [len(letters) for letters in hosts]
        site.plan.inducts_regrouped = plan_after(*hosts).inducts_regrouped
        site.config = replace(site.config, hosts=dict(zip(site.inducts, hosts[-1], strict=True)))
        for number in stations:
            site.start(HOME + number)
        site.run(15)

    start(versions[:1], range(6))
    for station in site.inducts:
        site.crash(station)
    start(versions, {*range(8)} - {2})
    assert saves(site, HOME + 7)
    assert saves(site, HOME + 6), site.get(HOME + 6, "health").detail


def test_a_station_founds_no_second_ledger_where_retirements_had_left_three_hosts_of_five():
    """The plans keep no record of that, and the owner's first plan had five stations on one host."""
    versions = ["aaaaa", "aaaaabcde", "aaaaabcdefg"]
    site = FakeSite(11, robots=0, late=range(HOME, HOME + 11))
    site.inducts, site.plan.sizes = site.inducts[:9], [5, 9]
    site.config = replace(site.config, hosts=dict(zip(site.inducts, versions[1], strict=True)))
    for station in site.inducts:
        site.start(station)
    site.run(3)
    for station in (HOME + 7, HOME + 8):
        site.crash(station)
        site.run(0.1)
        assert retire(site, station).code is StatusCode.OK
        site.run(5)
    save_and_cancel(site)
    emptied, late = sorted(replicas(site, HOME) - {HOME})
    for station in site.inducts[:7]:
        site.crash(station, "empty" if station in (HOME, emptied) else "kept", inf if station == late else 1)
    site.inducts, site.plan.sizes = [HOME + number for number in range(11)], [5, 9, 11]
    site.config = replace(site.config, hosts=dict(zip(site.inducts, versions[2], strict=True)))
    for station in site.inducts[9:]:
        site.start(station)
    site.run(15)
    assert code(site, HOME, "p") is StatusCode.UNAVAILABLE, "it founded a second ledger"
    site.start(late)
    site.run(10)
    assert site.outcome("p") == "cancelled"


def test_a_station_is_not_retired_while_it_may_hold_the_only_copy_of_its_ledger():
    """Bug 468."""
    site = site_of(1, room_for=5)
    save_and_cancel(site)
    site.crash(HOME)
    grow(site, 4)
    answer = retire(site, HOME, FIRST)
    assert answer.code is StatusCode.CONFLICT and "--accept-loss" in answer.detail
    site.start(HOME)
    site.run(10)
    site.crash(HOME)
    site.run(0.1)
    assert retire(site, HOME, FIRST).code is StatusCode.OK
    site.run(5)
    assert site.outcome("p", FIRST) == "cancelled"


def test_an_added_station_that_has_never_started_is_retired_with_no_loss():
    site = site_of(1, room_for=6)
    with patch.object(site, "start", lambda node, start=site.start: node == HOME + 5 or start(node)):
        grow(site, 5)
    assert retire(site, HOME + 5).code is StatusCode.OK


def with_a_drain(stations, *, room_for):
    site = site_of(stations, room_for=room_for)
    site.vehicles[ROBOT] = None  # the plan has it, and it is switched off
    assert site.ask(HOME, "drain_robot", ROBOT, True).code is StatusCode.OK
    return site


def saves(site, station):
    return site.ask(station, "submit", TaskRequest("q", EJECT)).code is StatusCode.SAVED


def knows_the_drain(site, station):
    return site.nodes[station]._registry.about(ROBOT).service is ServiceMode.DRAINED


@pytest.mark.parametrize("then", ["returns", "is written off"])
def test_added_stations_wait_for_the_only_one_that_knows_the_drains(then):
    """Bug 469."""
    site = with_a_drain(1, room_for=5)
    site.crash(HOME)
    grow(site, 4)
    assert not saves(site, FIRST), "it would load a drained robot"
    assert site.ask(FIRST, "drain_robot", ROBOT, False).code is StatusCode.UNAVAILABLE
    assert "waiting for induct-0. Start them, or retire" in site.get(FIRST, "health").detail
    if then == "returns":
        site.start(HOME)
    else:
        assert retire(site, HOME, FIRST, accept_loss=True).code is StatusCode.OK
        site.run(3)
        assert site.get(FIRST, "health").phase == "lost"  # their disks look like replaced ones
        assert site.ask(FIRST, "accept_loss").code is StatusCode.OK
    site.run(3)
    assert saves(site, FIRST) and knows_the_drain(site, FIRST) == (then == "returns")


@pytest.mark.parametrize("first", [2, 3])
def test_they_wait_for_one_of_two_or_three_since_the_others_may_be_on_old_disks(first):
    site = site_of(first, room_for=6)
    site.back_up()
    site.vehicles[ROBOT] = None
    assert site.ask(HOME, "drain_robot", ROBOT, True).code is StatusCode.OK
    site.crash(HOME)
    for station in site.inducts[1:]:
        site.crash(station, "old", 0.1)
    site.run(1)
    grow(site, 6 - first)
    assert not saves(site, HOME + 5), "it would load a drained robot"
    site.start(HOME)
    site.run(3)
    assert saves(site, HOME + 5) and knows_the_drain(site, HOME + 5)


def test_nor_does_a_second_growth_make_witnesses_of_those_that_still_wait():
    site = with_a_drain(1, room_for=6)
    site.crash(HOME)
    grow(site, 3)
    grow(site, 2)
    assert not saves(site, HOME + 5), "it would load a drained robot"


def test_an_added_station_serves_only_once_the_drains_have_reached_it():
    site, send = with_a_drain(1, room_for=14), Channel.send

    def send_or_lose(wire, to, message):
        if not isinstance(message, ServiceStates):
            send(wire, to, message)

    with patch.object(Channel, "send", send_or_lose):
        grow(site, 13)
        assert not any(site.get(station, "health").ready for station in site.inducts[1:])
    site.run(3)
    assert all_take_tasks(site, "q") and all(knows_the_drain(site, station) for station in site.inducts)


def test_added_stations_make_no_quorum_with_one_that_has_missed_a_drain():
    site = site_of(6, room_for=16)
    site.vehicles[ROBOT] = None
    cut(site, [HOME])
    assert site.ask(FIRST, "drain_robot", ROBOT, True).code is StatusCode.OK
    for station in site.inducts[1:]:
        site.crash(station)
    with patch("tests.ledger.test_changed_sites.restart_all"):
        grow(site, 10)
    site.call(HOME, lambda node, now: node._ledgers.on_plan(site.config.hosts, 20))
    for station in site.inducts[6:]:
        site.start(station)
    site.run(3)
    assert site.ask(HOME, "drain_robot", ROBOT, False).code is StatusCode.UNAVAILABLE


def test_once_a_site_has_grown_its_first_station_is_needed_no_more_than_any_other():
    site = with_a_drain(1, room_for=7)
    grow(site, 5)
    site.crash(HOME)
    grow(site, 1)
    assert all(saves(site, station) and knows_the_drain(site, station) for station in site.inducts[1:])
    assert site.ask(FIRST, "drain_robot", ROBOT, False).code is StatusCode.OK


def test_an_added_station_learns_that_others_have_founded_their_ledgers_since_they_answered_it():
    """Bug 525."""
    site = with_a_drain(3, room_for=6)
    with patch.object(site, "start", lambda node, start=site.start: node > HOME + 3 or start(node)):
        grow(site, 3)
    site.crash(HOME)
    for station in site.inducts[4:]:
        site.start(station)
        site.run(6)
    assert all(saves(site, station) and knows_the_drain(site, station) for station in site.inducts[3:])

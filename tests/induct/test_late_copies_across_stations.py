"""A late copy of an operator's request undoes no answer that another station has given since."""

import math
from collections.abc import Callable
from itertools import product

import pytest

from skerry.model.ledger_rows import ServiceMode
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, SECOND, FakeSite, on_time
from tests.induct.fakes import Point, PowerCut
from tests.induct.test_late_copies import stamp
from tests.ledger.test_changed_sites import cut

GIVEN_UP_AFTER_S = 5.0


def test_a_late_drain_at_a_station_that_is_cut_off_leaves_a_later_undoing_in_force() -> None:
    site = FakeSite(6)
    sent_with = stamp(site)
    cut(site, [HOME])
    site.run(GIVEN_UP_AFTER_S)
    assert site.ask(FIRST, "drain_robot", 0, False).code is StatusCode.OK
    site.ask(HOME, "drain_robot", 0, True, stamp=sent_with)
    site.parted.clear()
    site.run(30)
    assert not site.nodes[FIRST].drained_robots(), "the robot is drained"


def test_a_late_retirement_does_not_retire_a_station_that_is_only_restarting() -> None:
    site, station = FakeSite(6, robots=0), HOME + 5
    sent_with = stamp(site)
    site.run(GIVEN_UP_AFTER_S)
    assert site.ask(FIRST, "retire", station).code is StatusCode.CONFLICT
    site.run(10)
    site.crash(station, for_s=5)
    site.ask(HOME, "retire", station, stamp=sent_with)
    site.run(30)
    assert site.get(station, "health").phase != "retired", "it was retired for good"


def test_a_stamp_serves_a_robots_drain_only_while_its_client_still_waits() -> None:
    site = FakeSite(6)
    sent_with = stamp(site)
    site.run(GIVEN_UP_AFTER_S / 2)
    assert site.ask(HOME, "drain_robot", 0, True, stamp=sent_with).code is StatusCode.STALE
    assert site.ask(HOME, "drain_robot", 0, True, stamp=stamp(site)).code is StatusCode.OK


def test_a_drain_that_was_given_up_early_leaves_a_later_undoing_in_force() -> None:
    site = FakeSite(6)
    sent_with = stamp(site)
    cut(site, [HOME])
    assert site.ask(FIRST, "drain_robot", 0, False).code is StatusCode.OK
    site.send(HOME, "drain_robot", 0, True, stamp=sent_with)
    site.parted.clear()
    site.run(30)
    assert not site.nodes[FIRST].drained_robots(), "the robot is drained"


def is_undone(undoing_after_ms: int, cut_after_ms: int) -> bool:
    """Whether a drain that is cut off in the middle beats an undoing that was sent and answered after it."""
    site = FakeSite(6)
    site.send(HOME, "drain_robot", 0, True, stamp=stamp(site))
    site.at(site.now + cut_after_ms / 1000, lambda: cut(site, [HOME]))
    site.run(undoing_after_ms / 1000)
    is_answered = any(site.ask(FIRST, "drain_robot", 0, False).code is StatusCode.OK for _ in range(2))
    site.parted.clear()
    site.run(3)
    return is_answered and bool(site.nodes[FIRST].drained_robots())


def test_a_drain_that_is_cut_off_in_the_middle_leaves_a_later_undoing_in_force() -> None:
    assert not [moments for moments in product(range(8), repeat=2) if is_undone(*moments)]


@pytest.mark.parametrize("has_leftover", [False, True])
@pytest.mark.parametrize("drained", [True, False])
def test_a_slow_request_undoes_no_later_one_that_it_ties_with(drained: bool, has_leftover: bool) -> None:
    """The two stations don't hear each other, and the others hear the later request's first post first."""
    site = FakeSite(6)
    site.parted.add(frozenset((HOME, FIRST)))
    site.fate = lambda point: 0.0005 if (point.node, point.what) == (HOME, "wire") else 0.0
    if has_leftover:  # of a write that got no further than one disk, and said what the later request says
        site.nodes[HOME]._registry.post(0, ServiceMode.IN_SERVICE if drained else ServiceMode.DRAINED)
    site.send(HOME, "drain_robot", 0, drained, stamp=stamp(site))
    site.run(0.00025)
    assert any(site.ask(FIRST, "drain_robot", 0, not drained).code is StatusCode.OK for _ in range(2))
    site.parted.clear()
    site.run(3)
    assert bool(site.nodes[FIRST].drained_robots()) != drained


def test_an_undoing_that_a_station_learns_from_a_reply_stops_a_late_drain_too() -> None:
    site = FakeSite(6)
    cut(site, [HOME])
    first_copy = site.send(HOME, "drain_robot", 0, True, stamp=stamp(site))
    sent_with = stamp(site)
    assert site.ask(FIRST, "drain_robot", 0, False).code is StatusCode.OK
    site.run(0.05)
    site.parted.clear()
    site.run(1, until=lambda: site.nodes[HOME]._registry.about(0).version)
    site.send(HOME, "drain_robot", 0, True, stamp=sent_with)
    site.run(3)
    assert first_copy[0].code is StatusCode.STALE and not site.nodes[FIRST].drained_robots()


def is_retired_after_a_refusal(mishap: Callable[[FakeSite, Point], float]) -> bool:
    """The mishap strikes once `HOME` has granted a retirement. Then its station comes back."""
    site, station = FakeSite(6, robots=0), HOME + 5
    site.crash(station)
    site.send(HOME, "retire", station, stamp=stamp(site))
    site.fate = lambda point: mishap(site, point) if site.counts["station_retired"] else 0.0
    site.run(GIVEN_UP_AFTER_S)
    assert site.parted or len(site.nodes) < 7
    site.fate = on_time
    site.start(station)
    site.run(5)
    told = site.ask(FIRST, "retire", station).code
    site.parted.clear()
    for node in site.inducts:
        site.start(node)
    site.run(30)
    return told is StatusCode.CONFLICT and site.get(station, "health").phase == "retired"


def dies_as_it_writes(site: FakeSite, point: Point, node: int = HOME) -> float:
    if (point.node, point.what) == (node, "after disk"):
        raise PowerCut("kept", math.inf)
    return 0.0


def is_cut_off(site: FakeSite, point: Point) -> float:
    cut(site, [HOME])
    return math.inf if point.node == HOME else 0.0


@pytest.mark.parametrize("mishap", [dies_as_it_writes, is_cut_off])
def test_a_retirement_that_was_refused_does_not_take_effect(
    mishap: Callable[[FakeSite, Point], float],
) -> None:
    assert not is_retired_after_a_refusal(mishap)


def test_a_retirement_that_was_refused_does_not_take_effect_after_two_faults() -> None:
    def mishap(site: FakeSite, point: Point) -> float:
        if point.node == HOME and point.to != SECOND:
            return math.inf
        return dies_as_it_writes(site, point, SECOND)

    assert not is_retired_after_a_refusal(mishap)


def granted_behind_a_cut() -> FakeSite:
    """Only `HOME` and `SECOND` know that the last station is retired, and that one is back."""
    site, station = FakeSite(6, robots=0), HOME + 5
    site.crash(station)
    site.send(HOME, "retire", station, stamp=stamp(site))
    holders = (HOME, SECOND)
    site.fate = lambda point: (
        math.inf if site.counts["station_retired"] and (point.node in holders) != (point.to in holders) else 0
    )
    site.run(GIVEN_UP_AFTER_S)
    site.start(station)
    site.run(5.1)
    return site


def test_a_retirement_is_not_refused_just_as_the_holders_of_its_grant_are_connected_again() -> None:
    site = granted_behind_a_cut()
    site.fate = on_time
    assert site.ask(FIRST, "retire", HOME + 5).code is StatusCode.OK


def test_no_refusal_is_final_while_stations_that_may_hold_a_grant_are_silent() -> None:
    told = granted_behind_a_cut().ask(FIRST, "retire", HOME + 5)
    assert told.code is StatusCode.UNAVAILABLE and "induct-0, induct-2 did not answer" in told.detail
    assert FakeSite(6, robots=0).ask(FIRST, "retire", HOME).detail == "induct-0 is alive: drain it instead"

"""The relay of robots' status reports, step by step. A node's place is its count of hops to a station."""

from skerry.auction.gossip.codec import Draft
from skerry.auction.gossip.neighbours import UNREACHABLE_HOPS as SHADOW
from skerry.auction.gossip.status_relay import ReportRelay
from tests.frames import decode

ROOM = 600


def report(robot: int, serial: int = 0) -> bytes:
    return robot.to_bytes(2) + serial.to_bytes(2) + bytes(6)


def take(relay: ReportRelay, room_bytes: int, hops: int, now_s: float) -> list[bytes]:
    relay.fill(draft := Draft(2 * ROOM), room_bytes, hops, now_s)
    return decode(draft.finish(0, 0)).reports


def receive(relay: ReportRelay, reports: list[bytes], *circumstances) -> None:
    items = b"".join(bytes([len(one)]) + one for one in reports)
    relay.receive(items, 0, len(items), *circumstances)


def holding(*reports: bytes) -> ReportRelay:
    relay = ReportRelay()
    for one in reports:
        relay.add(one, 0.0)
    return relay


def said(relay: ReportRelay, hops: int, from_s: float = 0.0, for_s: float = 10.0) -> list[bytes]:
    """All that it sends on two hellos a second."""
    return [one for n in range(int(2 * for_s)) for one in take(relay, ROOM, hops, from_s + n / 2)]


def test_a_report_goes_down_the_gradient_and_hearing_it_go_on_is_the_acknowledgement() -> None:
    far, near, beside, station = holding(report(1)), ReportRelay(), ReportRelay(), ReportRelay()
    hello = take(far, ROOM, 2, 0.0)
    receive(near, hello, 1, 2, True, 0.0)
    receive(beside, hello, 2, 2, True, 0.0)
    hello = take(near, ROOM, 1, 0.5)
    receive(far, hello, 2, 1, True, 0.5)
    receive(station, hello, 0, 1, True, 0.5)
    assert said(station, 0) == said(far, 2) == said(beside, 2) == []
    assert (station.collect(), station.collect()) == ([report(1)], [])


def test_without_an_acknowledgement_it_is_tried_a_few_times() -> None:
    assert said(holding(report(1)), 2) == [report(1)] * 3


def test_two_equally_near_nodes_never_both_leave_a_report_to_the_other() -> None:
    one, two, three = (holding(report(1)) for _ in range(3))
    hellos = take(one, ROOM, 2, 0.0), take(two, ROOM, 2, 0.0)
    for relay, hello in ((one, hellos[1]), (two, hellos[0]), (three, hellos[0])):
        receive(relay, hello, 2, 2, True, 0.1)
    assert [bool(said(relay, 2, 1.0)) for relay in (one, two, three)] == [True, True, False]


def test_a_robot_carries_its_reports_through_a_shadow_until_they_are_too_old() -> None:
    soon, late = holding(report(1)), holding(report(1))
    assert said(soon, SHADOW, for_s=25) == said(late, SHADOW, for_s=60) == []
    assert (take(soon, ROOM, 3, 25.0), take(late, ROOM, 3, 60.0)) == ([report(1)], [])


def test_an_older_report_never_replaces_a_newer_one_but_a_restarted_robot_s_does() -> None:
    relay = holding(report(1, 10))
    receive(relay, [report(1, 65_500)], 0, 1, True, 0.0)
    assert relay.collect() == [report(1, 10)]
    receive(relay, [report(1, 10), report(1, 40_000)], 0, 1, True, 0.0)
    assert relay.collect() == [report(1, 40_000)]


def test_what_a_node_holds_and_sends_is_bounded() -> None:
    relay = holding(*map(report, range(5000)), b"", b"x", bytes(200))
    assert len(relay._newest) == len(relay._pending) == 256
    assert 0 < sum(map(len, take(relay, 100, 2, 10.0))) <= 100

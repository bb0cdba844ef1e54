"""What is said under one stolen key stops no node, fills no table, and does not outlast a revocation."""

import math
from collections.abc import Callable
from random import Random
from typing import Any
from unittest.mock import Mock

import pytest
from hypothesis import example, given
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from skerry.eject.receipt_store import ENTRIES_MAX, REPORTS_A_ROBOT, ReceiptEntry
from skerry.induct.pending_requests import PENDING_MAX
from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Label
from skerry.net import dock as said
from skerry.net.authenticated_channel import _SUPERSEDED, BODY_BYTES, Channel
from skerry.net.wire import messages as wired
from tests.contexts import context_of
from tests.induct.fake_site import EJECT, HOME, KEY, OTHER_EJECT, FakeSite
from tests.induct.fakes import Point

THIEF = 1


def channel_of(site: FakeSite, node: NodeId, link: str) -> Channel[Any]:
    """Takes the place of a node that is not running."""
    context = context_of(node, site.floor, 3.0, KEY, Random(0), Mock(), Mock())

    def send(to: NodeId, packet: bytes) -> None:
        site.at(site.now, lambda: site.call(to, lambda peer, now: getattr(peer, f"on_{link}")(packet, now)))

    port = Mock(send=send)
    channel = said.open_dock(context, port, 8) if link == "dock" else wired.open_wire(context, port)
    site.nodes[node] = Mock(step=lambda now, frames: now + 60, **{f"on_{link}": channel.receive})
    site._origins[node] = -site.now
    return channel


def pose_as(site: FakeSite, node: NodeId, link: str, gap_s: float = 0.01) -> Callable[[NodeId, Any], None]:
    """Gives the means to speak in that node's name."""
    channel = channel_of(site, node, link)

    def tell(to: NodeId, message: Any) -> None:
        channel.advance(site.now)
        channel.send(to, message)
        site.run(gap_s)

    return tell


def thief_at(station: NodeId, **config: Any) -> tuple[FakeSite, Callable[[NodeId, Any], None]]:
    site = FakeSite(robots=2, late=[THIEF], **config)
    site.vehicles[THIEF].cell = site.floor.cell_of(station)
    return site, pose_as(site, THIEF, "dock")


def revoke_the_thief(site: FakeSite) -> None:
    site.crash(THIEF)
    del site.vehicles[THIEF]  # the nodes' set of robots is a view of this table
    for tracker in (held.overdue_tracker for held in site.nodes[HOME]._held.values()):
        if tracker:
            site.call(HOME, lambda node, now, tracker=tracker: (node._wake_up(now), tracker.on_plan()))


def lose_all_from_the_eject_station(point: Point) -> float:
    return math.inf if (point.node, point.what) == (EJECT, "wire") else 0.0


def test_a_label_that_is_longer_than_any_task_id_is_not_stored() -> None:
    """Its receipt would be too long to send, and so would never be committed."""
    site, tell = thief_at(EJECT)
    drops = (said.Dropped(Label("x" * length, HOME, EJECT)) for length in range(BODY_BYTES, 0, -1))
    tell(EJECT, next(drop for drop in drops if len(msgpack.encode(drop)) <= BODY_BYTES))
    assert (len(site.nodes[EJECT]._receipts), site.counts["dock_malformed"]) == (0, 1)


def test_false_reports_have_a_bound_of_their_own_and_go_with_their_robot() -> None:
    site, tell = thief_at(EJECT)
    site.fate = lose_all_from_the_eject_station
    for number in range(20):
        tell(EJECT, said.Dropped(Label(str(number), HOME, EJECT)))
    assert len(site.nodes[EJECT]._receipts) == REPORTS_A_ROBOT
    revoke_the_thief(site)
    site.restart(EJECT)
    assert len(site.nodes[EJECT]._receipts) == 0


def test_false_reports_that_the_ledger_has_seen_displace_no_other_entry() -> None:
    site, tell = thief_at(EJECT)
    for number in range(20):
        tell(EJECT, said.Dropped(Label(str(number), HOME, EJECT)))
    site.run(1)
    assert len(site.nodes[EJECT]._receipts) == 0


def test_a_false_report_does_not_keep_the_true_carrier_from_the_chute() -> None:
    site, tell = thief_at(EJECT)
    site.submit("p")
    site.run(1)
    label = site.vehicles[0].deck
    site.fate = lose_all_from_the_eject_station
    tell(EJECT, said.Dropped(label))
    site.run(20)
    assert site.bidders[0].availability.available, "it takes the eject station for dead"


def test_a_disk_that_was_filled_with_overlong_reports_is_cleared_of_them() -> None:
    site = FakeSite(robots=2, late=[EJECT, THIEF])
    labels = [Label(str(number).ljust(1100, "x"), HOME, EJECT) for number in range(ENTRIES_MAX)]
    entries = [ReceiptEntry(label, THIEF, reported_by_robot=True) for label in labels]
    entries.append(ReceiptEntry(true := Label("true", HOME, EJECT), void=True))
    site.hardware[EJECT].table = {f"{HOME}/{one.label.task}": msgpack.encode(one) for one in entries}
    site.start(EJECT)
    site.submit("p")
    site.run(20)
    assert (site.outcome("p"), site.nodes[EJECT]._receipts[true].void) == ("delivered", True)
    assert len(site.hardware[EJECT].table) < 5


def stolen_at(speed_m_s: float, trip_m: int) -> FakeSite:
    """The thief has been loaded, and is never heard of again."""
    site = FakeSite(robots=2, late=[0], trip_m=trip_m)
    site.vehicles[THIEF].speed_m_s = speed_m_s
    site.vehicles[THIEF].report()
    site.restart(HOME)
    site.submit("p")
    site.run(5, until=lambda: site.handovers)
    site.crash(THIEF)
    site.run(5)
    return site


def test_no_speed_that_a_robot_states_puts_an_outcome_off_for_hours() -> None:
    site = stolen_at(0.01, trip_m=30)
    site.run(500)
    assert site.outcome("p") == "carrier_lost"


def test_nor_does_one_that_would_take_for_ever_to_reach() -> None:
    site = stolen_at(1e300, trip_m=30)
    site.crash(HOME)
    site.start(HOME)
    context = site.nodes[HOME]._context
    context.equipment = type(context.equipment)(accel_m_s2=1.0)
    site.run(500)
    assert site.outcome("p") == "carrier_lost"


@pytest.mark.parametrize("restart", [False, True])
def test_a_revoked_carrier_is_given_no_time_for_its_trip(restart: bool) -> None:
    site = stolen_at(0.1, trip_m=200)
    revoke_the_thief(site)
    if restart:
        site.restart(HOME)
    site.run(320)
    assert site.outcome("p") == "carrier_lost"


def test_a_report_about_a_ledger_that_the_plan_lacks_is_not_remembered() -> None:
    site, tell = thief_at(HOME)
    planned = site.nodes[HOME]._ledgers.placement._planned
    for owner in (7, HOME + 100, EJECT, 1 << 20):
        tell(HOME, said.Dropped(Label("x", owner, EJECT)))
    assert set(planned) <= set(site.inducts)


def test_an_eject_station_cannot_drain_a_robot() -> None:
    site = FakeSite(late=[OTHER_EJECT])
    site.vehicles[0].cell = site.floor.cell_of(OTHER_EJECT)
    pose_as(site, OTHER_EJECT, "dock")(0, said.Welcome(False, b"", 1 << 60, True))
    assert not site.nodes[0].drained


@pytest.mark.parametrize(("victim", "link"), [(HOME, "wire"), (HOME, "dock"), (EJECT, "wire"), (0, "dock")])
def test_an_eject_station_cannot_stop_a_node_by_calling_it_an_old_copy(victim: NodeId, link: str) -> None:
    """The incarnation that it has to name is in the head of each of the node's packets."""
    site = FakeSite(late=[OTHER_EJECT])
    incarnation = getattr(site.nodes[victim], f"_{link}").incarnation
    channel = channel_of(site, OTHER_EJECT, link)
    for counter in range(3):
        channel._emit(victim, _SUPERSEDED, incarnation, 0, counter)
    site.submit("p")
    site.run(30)
    assert site.outcome("p") == "delivered"


def test_nor_can_a_sites_only_one_stop_its_lone_induct_station() -> None:
    """Bug 1167."""
    site = FakeSite(1, chutes="S")
    site.nodes[EJECT]._wire._emit(HOME, _SUPERSEDED, site.nodes[HOME]._wire.incarnation, 0, 0)
    site.run(2)
    assert site.nodes[HOME].plan_confirmation.confirmed


def test_a_lone_station_that_really_is_an_old_copy_lets_no_client_in() -> None:
    site = FakeSite(1, chutes="S")
    site.run(2)
    confirmation, peer = site.nodes[HOME].plan_confirmation, site.nodes[EJECT]._wire._peer(HOME)
    assert confirmation.confirmed
    site.nodes[EJECT]._wire._accept_incarnation(HOME, peer, peer.incarnation + 1)
    site.call(HOME, lambda node, now: node._wire.send(EJECT, wired.Ping()))
    for _ in range(600):
        site.run(0.1)
        assert not confirmation.confirmed


def carried_to(site: FakeSite, eject: NodeId) -> Label:
    site.submit("p", eject)
    site.run(1)
    return site.vehicles[0].deck


def test_a_request_that_was_forged_with_a_high_number_does_not_block_the_true_ones() -> None:
    """It stays in the row when the key is replaced, and so does the eject station's incarnation."""
    site = FakeSite()
    forged = wired.UnloadRequest(carried_to(site, EJECT), 0, "", 1 << 62)
    site.call(EJECT, lambda node, now: (node._wire.advance(now), node._wire.send(HOME, forged)))
    site.run(30)
    assert site.outcome("p") == "delivered"


def test_an_eject_station_s_requests_leave_room_for_the_clients() -> None:
    """Each waits for a commit, and here the mirrors are slow."""
    site = FakeSite(late=[OTHER_EJECT])
    label, tell = carried_to(site, OTHER_EJECT), pose_as(site, OTHER_EJECT, "wire", gap_s=0.0001)
    tell(HOME, wired.Ping())
    site.run(0.1)
    site.fate = lambda point: 0.3 if point.what == "wire" and point.node in site.inducts else 0.0
    for number in range(1, PENDING_MAX + 10):
        tell(HOME, wired.UnloadRequest(label, 0, "", number))
    site.run(0.01)
    assert site.submit("q").value == 201


def test_a_revoked_robot_s_notice_of_a_trip_keeps_no_task_open() -> None:
    site, tell = thief_at(EJECT)
    label = carried_to(site, EJECT)
    site.crash(0)
    for _ in range(4):
        tell(EJECT, said.Arrived(label, "", away_s=1800.0))
    revoke_the_thief(site)
    site.run(300)
    assert site.outcome("p") == "carrier_lost"


def test_no_robot_takes_back_the_notice_that_another_has_given() -> None:
    """The carrier leaves a jammed chute to ask about its task, and is away for twice `give_up_s`."""
    site, tell = thief_at(EJECT, trip_m=600)
    site.hardware[EJECT].busy_until = 900
    label = carried_to(site, EJECT)
    site.run(900, until=lambda: site.vehicles[0].goal == site.floor.cell_of(HOME))
    site.run(5)
    for _ in range(4):
        tell(EJECT, said.Arrived(label, ""))
    site.run(700)
    assert site.outcome("p") == "delivered"


def test_a_robot_that_claims_to_wait_with_a_lost_parcel_does_not_keep_its_task_open() -> None:
    site, tell = thief_at(EJECT)
    label = carried_to(site, EJECT)
    site.crash(0)
    for _ in range(600):
        tell(EJECT, said.Arrived(label, ""))
        site.run(1)
    assert site.outcome("p") != "picked_up", "the task is still open"


def test_nor_does_an_eject_station_that_speaks_but_answers_no_question() -> None:
    site = FakeSite(late=[OTHER_EJECT])
    tell = pose_as(site, OTHER_EJECT, "wire")
    carried_to(site, OTHER_EJECT)
    site.crash(0)
    for _ in range(600):
        tell(HOME, wired.Ping())
        site.run(1)
    assert site.outcome("p") != "picked_up", "the task is still open"


def test_nor_one_that_answers_just_often_enough_and_voids_nothing() -> None:
    site = FakeSite(late=[OTHER_EJECT], overdue_s=5.0, grace_s=10.0, give_up_s=28.0, standstill_max_s=100.0)
    tell = pose_as(site, OTHER_EJECT, "wire")
    label = carried_to(site, OTHER_EJECT)
    site.crash(0)
    for _ in range(25):
        tell(HOME, wired.Report(HOME, (), (), (label.task,)))
        site.run(20)
    assert site.outcome("p") == "unconfirmed"


numbers = st.integers(-(2**63), 2**63)
nodes = st.one_of(st.sampled_from([0, HOME, EJECT, OTHER_EJECT, Kind.INDUCT + 9, 0xFFFF]), numbers)
tasks = st.one_of(st.just("p"), st.text(max_size=4), st.just("x" * 1000))
labels = st.builds(Label, tasks, nodes, nodes)
some_tasks = st.lists(tasks, max_size=2).map(tuple)
from_an_eject_station = st.one_of(
    st.builds(wired.UnloadRequest, labels, nodes, tasks, numbers),
    st.builds(wired.Receipt, labels, nodes, st.booleans()),
    st.builds(wired.RejectReport, labels, nodes),
    st.builds(wired.ReceiptAck, labels, nodes),
    st.builds(wired.Report, nodes, some_tasks, some_tasks),
    st.builds(wired.Voided, labels, st.lists(st.tuples(numbers, numbers), max_size=2).map(tuple)),
    st.builds(wired.AskGenerations, st.lists(nodes, max_size=2).map(tuple)),
    st.builds(wired.EjectStatus, numbers, st.tuples(st.tuples(st.binary(max_size=20), st.floats()))),
    st.builds(wired.Suspect, nodes),
)


@given(st.lists(from_an_eject_station, min_size=1, max_size=4))
@example([wired.ReceiptAck(Label("any", HOME, OTHER_EJECT), 65536)])
@example([wired.UnloadRequest(Label("p", HOME, OTHER_EJECT), 65536, "", 1)])
def test_nothing_that_an_eject_station_says_stops_an_induct_station(nonsense: list[Any]) -> None:
    site = FakeSite(late=[0, OTHER_EJECT])
    site.submit("p", OTHER_EJECT)
    [task] = site.hardware[HOME].parcels
    tell = pose_as(site, OTHER_EJECT, "wire")
    for message in nonsense:
        if (label := getattr(message, "label", None)) and label.task == "p":
            message = replace(message, label=replace(label, task=task))
        tell(HOME, message)
    assert site.submit("q").value == 201

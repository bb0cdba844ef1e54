"""Nodes on different plans understand nothing of each other but the way to the newer plan."""

from collections import Counter, deque
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.msgpack import Decoder

from skerry.model.errors import MustStop
from skerry.model.node_names import id_of
from skerry.model.ports import Datagram
from skerry.net.authenticated_channel import Channel
from skerry.site_plan import PlanExchange, transfer
from tests.contexts import SharedKey, context_of
from tests.site_plan.sites import FIRST, OTHER_KEY, signed

SECOND = signed(FIRST, eject_2=3)
_random = Random()


@pytest.fixture(autouse=True)
def _seeded():
    """Every node's timing and every loss comes from this, so no test may depend on those before it."""
    _random.seed(0)


class Node:
    """Its line, radio and recorder too. What it sends goes to `peer`, whatever the address."""

    def __init__(self, name, plan, in_flight):
        self.me, self.peer, self.in_flight = id_of(name), None, in_flight
        self.heard, self.frames, self.events, self.counts = [], [], [], Counter()
        self.cell = self.ticks = 0
        self.keyring = SharedKey(self.me, b"key")
        self.start(plan)

    def start(self, plan):
        self.plan, rng = plan, Random(_random.random())
        self.exchange = PlanExchange(self.me, plan, self.keyring, self, rng, self.install)
        self.exchange.use_radio(Radio(self.frames))
        context = context_of(
            self.me, plan.plan.floor(), 1.0, b"key", rng, float, self, plan_port=self.exchange
        )
        self.channel = Channel(context, self, "link", Decoder(str), 8)

    def install(self, plan):
        self.plan = plan
        return self.keyring

    def send(self, to, message):
        datagram = Datagram(message)
        datagram.reply = lambda answer, peer=self.peer: peer.send(self.me, answer)
        self.in_flight.append((self.peer, datagram))

    def count(self, counter, by=1):
        self.counts[counter] += by

    def event(self, ev, **fields):
        self.events.append(f"{ev}: {fields['difference']}: {fields['remedy']}")

    def say(self, peer, message, lose=lambda: False):
        self.peer, peer.peer = peer, self
        self.channel.send(peer.me, message)
        while self.in_flight:
            receiver, datagram = self.in_flight.popleft()
            if not lose() and (received := receiver.channel.receive(datagram, 0.0)):
                receiver.heard.append(received.message)
            receiver.adopt()

    def adopt(self):
        if self.exchange.adopt(self.cell):
            self.channel.on_plan()


class Radio:
    kbit_s = FIRST.plan.settings.radio.kbit_s

    def __init__(self, frames):
        self.frames = frames

    def send(self, frame):
        assert len(frame) <= FIRST.plan.settings.radio.mtu
        self.frames.append(frame)


def nodes(*names_and_plans):
    in_flight = deque()
    return [Node(name, plan, in_flight) for name, plan in names_and_plans]


def on_the_air(fleet, neighbours, seconds, loss=0.3):
    """Returns how many bytes were sent."""
    rng, sent = _random, 0
    for _ in range(5 * seconds):
        frames = [[*node.frames] for node in fleet]
        for place, node in enumerate(fleet):
            sent += sum(map(len, node.frames))
            node.frames.clear()
            heard = [frame for other in neighbours(place) for frame in frames[other] if rng.random() > loss]
            assert node.exchange.step(node.ticks / 5, [*heard, b"a bid"]) == [b"a bid"]
            node.adopt()
            node.ticks += 1  # its clock runs on from one call to the next
    return sent


@pytest.mark.parametrize("speaker", ["behind", "ahead"])
def test_nothing_is_heard_across_plans_and_the_one_behind_catches_up(speaker):
    robot, station = nodes(("robot-0", FIRST), ("eject-0", signed(SECOND, eject_2=3, robot_2=None)))
    a, b = (robot, station) if speaker == "behind" else (station, robot)
    a.say(b, "across")
    a.say(b, "within")
    assert (robot.plan.version, station.plan.version, b.heard) == (3, 3, ["within"])


def test_a_station_learns_of_a_new_robot_from_that_robot():
    robot, station = nodes(("robot-2", signed(FIRST, robot_2=None)), ("eject-0", FIRST))
    robot.say(station, "first")
    robot.say(station, "again")
    assert station.heard == ["again"]


def test_a_transfer_resumes_after_a_loss():
    robot, station = nodes(("robot-0", FIRST), ("eject-0", SECOND))
    rng = Random(0)
    for _ in range(200):
        robot.say(station, "hello", lose=lambda: rng.random() < 0.4)
    assert robot.plan == SECOND and robot.counts["plan_fetched"] == 1


def test_a_removed_robot_is_not_heard_even_on_the_plan_that_removed_it():
    without = signed(FIRST, robot_1=False)
    robot, station = nodes(("robot-1", without), ("eject-0", without))
    robot.say(station, "hello")
    assert (station.heard, station.counts["link_not_in_plan"]) == ([], 1)


@pytest.mark.parametrize(
    ("theirs", "words"),
    [
        (signed(SECOND, key=OTHER_KEY, eject_2=3), "robot-0 belongs to site"),
        (signed(FIRST, eject_2=4), "also version 2: run `skerry plan apply`"),
        (signed(signed(FIRST, eject_2=4), eject_2=4), "plan_refused: a peer's plan: nodes.eject-2.at"),
    ],
)
def test_a_peer_of_another_site_or_lineage_is_named_once_and_never_heard(theirs, words):
    robot, station = nodes(("robot-0", theirs), ("eject-0", SECOND))
    for _ in range(3):
        robot.say(station, "hello")
    assert (station.plan, station.heard, len(station.events)) == (SECOND, [], 1)
    assert words in station.events[0]


def test_a_stamp_that_lies_about_its_plan_gains_nothing():
    """It claims this site and a high version, for another site's plan and for an old one of this site."""
    (station,) = nodes(("eject-0", SECOND))
    for plan in (signed(SECOND, key=OTHER_KEY, eject_2=3), FIRST):
        pieces = (transfer.piece_of(plan, transfer.FetchPiece(plan.digest, index)) for index in range(9))
        lie = transfer.PlanStamp(SECOND.site, 0, 99, plan.digest, "", False)
        station.exchange.step(0.0, [transfer.encode(message) for message in (lie, *filter(None, pieces))])
        station.adopt()
    assert station.counts["plan_refused"] == 2


@given(st.data())
def test_a_damaged_datagram_raises_nothing(data):
    (station,) = nodes(("eject-0", FIRST))
    stamp, fetch = transfer.stamp_of(SECOND, 0, is_reply=False), transfer.FetchPiece(FIRST.digest, 0)
    for message in (stamp, fetch, transfer.piece_of(SECOND, transfer.FetchPiece(SECOND.digest, 0))):
        packet = bytearray(transfer.encode(message))
        packet[data.draw(st.integers(0, len(packet) - 1))] = data.draw(st.integers(0, 255))
        datagram = Datagram(packet)
        datagram.reply = len
        assert station.channel.receive(datagram, 0.0) is None
        station.exchange.step(0.0, [bytes(packet)])
        station.adopt()


@pytest.mark.parametrize("seed", range(50))
def test_a_plan_crosses_ten_lossy_hops_to_robots_that_never_dock(seed):
    _random.seed(seed)
    fleet = nodes(("induct-0", SECOND), *[("robot-0", FIRST)] * 10)
    on_the_air(fleet, lambda place: [other for other in (place - 1, place + 1) if 0 <= other <= 10], 60)
    assert [node.plan.version for node in fleet] == [2] * 11


def test_a_crowd_does_not_answer_one_latecomer_all_at_once():
    def bytes_sent(latecomers_plan):
        fleet = nodes(("robot-0", latecomers_plan), *((f"robot-{n}", SECOND) for n in range(1, 41)))
        sent = on_the_air(fleet, lambda place: set(range(41)) - {place}, 2, loss=0.0)
        assert fleet[0].plan == SECOND
        return sent

    assert bytes_sent(FIRST) - bytes_sent(SECOND) < 10 * len(SECOND.data)


def test_a_crowd_on_a_slow_radio_takes_turns_to_ask_for_a_plan_and_to_answer_another_key():
    stamp = transfer.encode(transfer.stamp_of(SECOND, id_of("induct-0"), is_reply=False))
    sent = Counter()
    for node in nodes(*[("robot-0", FIRST)] * 60):
        node.exchange.use_radio(radio := Radio(node.frames))
        radio.kbit_s = 1000
        node.exchange.on_neighbours(60)
        for tick in range(100):
            node.exchange.on_unauthentic_frame(tick / 100)
            node.exchange.step(tick / 100, [stamp])
            sent.update((type(transfer.decode(frame)), tick < 5) for frame in node.frames)
            node.frames.clear()
    assert sent[transfer.AskHolder, True] < 10
    assert 60 < sent[transfer.AskHolder, False] < 3 * 60 and sent[transfer.PlanStamp, False] < 3 * 60


def test_a_node_asks_to_be_woken_to_repeat_a_request_and_to_announce_a_new_plan():
    behind, ahead = nodes(("robot-0", FIRST), ("induct-0", SECOND))
    behind.exchange.step(0.0, [ahead.exchange.stamp])
    assert 0 < behind.exchange.due_at < 0.1
    ahead.exchange.step(0.0, behind.frames)
    behind.exchange.step(0.01, ahead.frames)
    behind.adopt()
    assert behind.plan == SECOND and behind.exchange.due_at == 0.01
    behind.exchange.step(0.01, [])
    assert behind.exchange.due_at == float("inf")


def test_a_robot_in_an_aisle_that_is_closed_keeps_its_old_plan_until_it_is_out():
    closing = signed(FIRST, rows=("E..@@...S", "........."))
    fleet = _, robot = nodes(("induct-0", closing), ("robot-0", FIRST))
    for robot.cell, version in ((3, 1), (None, 1), (5, 2)):
        on_the_air(fleet, lambda place: [1 - place], 10)
        assert robot.plan.version == version


def test_a_robot_that_does_not_know_where_it_is_adopts_a_plan_that_closes_no_cell():
    """Bug 2350."""
    fleet = _, robot = nodes(("induct-0", SECOND), ("robot-0", FIRST))
    robot.cell = None
    on_the_air(fleet, lambda place: [1 - place], 10)
    assert robot.plan == SECOND


@pytest.mark.parametrize(
    ("name", "names", "plan"),
    [
        *((name, ["induct-1"], signed(induct_1=9)) for name in ("induct-0", "eject-1", "robot-0")),
        *((name, ["eject-2", "eject-0"], SECOND) for name in ("induct-0", "eject-1", "robot-0")),
    ],
)
def test_stations_stop_a_copy_that_has_been_superseded(name, names, plan):
    old, new, *stations = nodes((name, plan), (name, plan), *((other, plan) for other in names))
    for station in stations:
        old.say(station, "old")
        new.say(station, "new")
    for station in stations[:-1]:
        old.say(station, "old again")
    with pytest.raises(MustStop, match=f"a second copy of {name} is running, and {names[-1]} has gone over"):
        old.say(stations[-1], "old again")
    for station in stations:
        new.say(station, "new again")
        assert station.heard == ["old", "new", "new again"]


def test_a_robot_reports_two_copies_of_a_station_but_stops_neither():
    old, new, robot = nodes(("induct-0", FIRST), ("induct-0", FIRST), ("robot-0", FIRST))
    for copy in (old, new, old):
        copy.say(robot, "hello")
    assert robot.events == ["second_copy: two copies of induct-0 are running: switch the old one off"]


def test_a_deeply_nested_datagram_from_anybody_crashes_no_node():
    """It needs no key. Skipping the unknown field at its end used to exhaust Python's stack."""
    node, stranger = nodes(("induct-0", FIRST), ("robot-0", FIRST))
    fetch = transfer.encode(transfer.FetchPiece(b"", 0))
    nested = transfer.MARK + b"\x94" + fetch[len(transfer.MARK) + 1 :] + b"\x91" * 1100 + b"\x00"
    assert node.exchange.step(0.0, [nested]) == []
    stranger.peer = node
    stranger.send(node.me, nested)
    assert node.channel.receive(node.in_flight.pop()[1], 0.0) is None
    assert node.counts["link_forged"] == 1

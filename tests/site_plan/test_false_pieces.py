"""Somebody with no key can send any stamp and any piece. The plan gets through all the same."""

import itertools
import zlib
from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.formats import FORMAT
from skerry.model.node_names import NOBODY, Kind
from skerry.model.ports import WIRE_MTU, Datagram
from skerry.site_plan import LabelledDisk, PlanAcceptor, seal, transfer
from skerry.site_plan.plan_vote import PlanBallot, SignedBallot
from skerry.site_plan.signed_plan import SignedPlan, digest_of
from skerry.site_plan.succession import describe, draft_of, successor
from skerry.site_plan.transfer import Downloads, FetchPiece, Piece
from tests.site_plan import test_exchange
from tests.site_plan.sites import FIRST, KEY, OTHER_KEY, signed
from tests.site_plan.test_exchange import SECOND, nodes, on_the_air
from tests.site_plan.test_labelled_disk import Table
from tests.site_plan.test_link_keys import planned, ring


def sealed(contents, room=1024):
    return seal.sealed(seal.PLAN_MARK, contents, 1, room, KEY)


DATA = sealed(Random(0).randbytes(56_000))
OTHER_DATA = sealed(DATA[::-1])
DIGEST = digest_of(DATA)


def false_counts(downloads, true, random):
    for index in range(4):
        downloads.add(Piece(DIGEST, index, 4096, b"x"))
    downloads.add(replace(true, count=true.count + 1))


def false_contents(downloads, true, random):
    downloads.add(replace(true, data=random.randbytes(len(true.data))))


def false_offers(downloads, true, random):
    for _ in range(100):
        downloads.resume(digest := random.randbytes(16))
        for index in range(3):
            downloads.add(transfer.cut(OTHER_DATA, FetchPiece(digest, index)))


@pytest.mark.parametrize("stranger", [false_counts, false_contents, false_offers])
def test_a_download_ends_though_a_stranger_gets_in_before_every_piece(stranger):
    downloads, random = Downloads(), Random(1)
    outcome = downloads.resume(DIGEST)
    while isinstance(outcome, FetchPiece):
        true = transfer.cut(DATA, outcome)
        stranger(downloads, true, random)
        outcome = downloads.add(true)
    assert outcome == DATA


def pieces_of(data, digest=None):
    fetches = (FetchPiece(digest or digest_of(data), index) for index in itertools.count())
    return list(itertools.takewhile(bool, (transfer.cut(data, fetch) for fetch in fetches)))


def flood_for(data):
    """More than there is room for: the pieces of a seal by another key, and of one with a false signature."""
    messages, random = [], Random(1)
    for key in (OTHER_KEY, KEY):
        large = random.randbytes(160_000)
        false = seal.sealed(data[: len(seal.PLAN_MARK)], large, 99, 208, key)
        messages += pieces_of(
            false[: seal.SEAL_BYTES - 8] + bytes(8) + large if key is KEY else false, DIGEST
        )[:-1]
    offers = [transfer.PlanStamp(FIRST.site, NOBODY, 99, DIGEST, "", True), transfer.RequestVote(DIGEST)]
    return offers + messages


@pytest.mark.parametrize("link", ["radio", "dock"])
def test_a_plan_arrives_though_a_stranger_fills_the_room_before_every_piece(link):
    (robot,) = nodes(("robot-0", FIRST))
    flood = flood_for(SECOND.data)
    for index in range(transfer.piece_of(SECOND, FetchPiece(SECOND.digest, 0)).count):
        offer = transfer.stamp_of(SECOND, NOBODY, is_reply=True)
        for message in (offer, *flood, offer, transfer.piece_of(SECOND, FetchPiece(SECOND.digest, index))):
            datagram = Datagram(transfer.encode(message))
            datagram.reply = len
            if link == "radio":
                robot.exchange.step(0.0, [datagram])
            else:
                robot.exchange.on_unauthentic(datagram)
    robot.adopt()
    assert robot.plan == SECOND


def test_so_does_a_ballot():
    acceptor = PlanAcceptor(Kind.INDUCT, LabelledDisk(Table(), FIRST.site, Kind.INDUCT), Mock(), Random(0))
    ballot = SignedBallot.sign(PlanBallot(2, 1, Random(0).randbytes(3000)), KEY)
    for piece in pieces_of(ballot.data):
        for message in (*flood_for(ballot.data), transfer.RequestVote(ballot.digest), piece):
            answer = acceptor.answer(message, FIRST)
    assert answer.promised == ballot.digest


def test_recordings_of_older_plans_do_not_take_the_room_of_the_newest():
    downloads = Downloads(lambda _: True)
    *old, new = (seal.sealed(seal.PLAN_MARK, DATA[n:], n, 208, KEY) for n in range(12))
    first, *rest = pieces_of(new)
    for piece in (first, *(piece for data in old for piece in pieces_of(data)[:-1]), *rest):
        outcome = downloads.add(piece)
        assert downloads._size <= 4097
    assert outcome == new


def test_pieces_that_overtake_their_seal_are_kept():
    downloads, data = Downloads(lambda _: True), seal.sealed(seal.PLAN_MARK, DATA, 1, 1024, KEY)
    downloads.resume(digest_of(data))
    assert [downloads.add(piece) for piece in reversed(pieces_of(data))][-1] == data
    assert downloads._size == 0


def signed_by_0_1_0(plan):
    head, body = b"skerry site plan\n\x01", zlib.compress(msgpack.encode(replace(plan.plan, format=1)))
    return head + KEY.public_key().public_bytes_raw() + KEY.sign(head + body) + body


def test_an_unsealed_plan_is_read_but_not_passed_on_and_its_sealed_successor_is():
    old = SignedPlan.read(signed_by_0_1_0(SECOND), FIRST.site)
    with pytest.raises(BadInput, match="fails its signature"):
        SignedPlan.read(old.data + b"x")
    robot, station = nodes(("robot-0", FIRST), ("eject-0", old))
    robot.say(station, "hello")
    assert robot.plan == FIRST
    downloads = Downloads(lambda _: True)
    downloads.resume(old.digest)
    assert downloads.add(Piece(old.digest, 0, 1, old.data)) is None
    resigned = SignedPlan.sign(successor(draft_of(old.plan), [old.plan]), KEY)
    assert describe(old.plan, resigned.plan) == [f"sign the plan in format {FORMAT}"]
    robot, station = nodes(("robot-0", old), ("eject-0", resigned))
    robot.say(station, "hello")
    assert robot.plan == resigned


def test_an_unsealed_ballot_is_no_ballot():
    contents = msgpack.encode(PlanBallot(2, 1, b"a", SECOND.body))
    data = KEY.public_key().public_bytes_raw() + KEY.sign(b"skerry ballot\n" + contents) + contents
    assert SignedBallot.read(data, FIRST.site) is None


def test_a_plan_that_0_2_0_proposed_is_signed_as_that_release_would_have():
    old = SignedPlan.sign(replace(SECOND.plan, format=2), KEY)
    assert old.data.startswith(b"skerry site plan\n\x02") and SignedPlan.sign_body(old.body, KEY) == old


def test_false_downloads_are_bounded():
    downloads, random = Downloads(), Random(1)
    for _ in range(30):
        false_offers(downloads, None, random)
    assert sum(1 + len(pieces) for pieces in downloads._pieces.values()) <= 4097


@pytest.mark.parametrize("mtu", [256, 1200])
@pytest.mark.parametrize("size", [1, 208, 209, 1024, 1025, 56_000, 250_000])
def test_pieces_fit_the_radio_and_come_together_in_any_order(mtu, size):
    data, downloads = sealed(Random(size).randbytes(size), mtu - 48), Downloads()
    first = transfer.cut(data, downloads.resume(digest := digest_of(data)))
    pieces = [transfer.cut(data, FetchPiece(digest, index)) for index in range(first.count)]
    assert max(len(transfer.encode(piece)) for piece in pieces) <= mtu
    assert [downloads.add(piece) for piece in reversed(pieces)][-1] == data


def test_a_stranger_who_poses_as_an_answering_neighbour_does_not_silence_the_true_one():
    test_exchange._random.seed(0)
    fleet = _, robot = nodes(("induct-0", SECOND), ("robot-0", FIRST))
    stamp = transfer.PlanStamp(SECOND.site, NOBODY, SECOND.version, SECOND.digest, "", True)
    recorded = transfer.piece_of(SECOND, FetchPiece(SECOND.digest, 0))

    class Stranger:
        """It is heard after the robot, in every step."""

        def __init__(self):
            self.frames, self.ticks, self.exchange = [], 0, self
            self.adopt()

        def step(self, now, frames):
            return [b"a bid"]

        def adopt(self):
            self.frames += map(transfer.encode, (stamp, recorded))

    on_the_air([*fleet, Stranger()], lambda place: sorted({0, 1, 2} - {place}), 120, loss=0.0)
    assert robot.plan == SECOND


def test_a_plan_that_is_sent_to_a_robots_dock_link_does_not_shut_it_in_an_aisle():
    robot, sender = nodes(("robot-0", FIRST), ("eject-0", signed(FIRST, rows=("E..@@...S", "........."))))
    for robot.cell, version in ((3, 1), (5, 2)):
        sender.say(robot, "hello")
        assert robot.plan.version == version


def test_a_stranger_s_requests_and_false_frames_cost_a_node_only_a_share_of_the_air():
    (station,) = nodes(("induct-0", SECOND))
    ask = transfer.encode(transfer.AskHolder(SECOND.digest, station.me, b""))
    for tick in range(10_000):
        station.exchange.on_unauthentic_frame(tick / 1000)
        station.exchange.step(tick / 1000, [ask])
    stamps = [frame for frame in station.frames if isinstance(transfer.decode(frame), transfer.PlanStamp)]
    assert len(stamps) < 50 and sum(map(len, station.frames)) < 0.12 * 10 * 6e6 / 8


def test_no_stamp_makes_a_node_send_a_frame_that_is_too_long():
    """A radio raises at such a frame, as this one does."""
    (robot,) = nodes(("robot-0", FIRST))
    stamp = transfer.PlanStamp(FIRST.site, NOBODY, 99, bytes(1300), "", True)
    robot.exchange.step(0.0, [transfer.encode(stamp)])
    assert max(map(len, robot.frames)) < 100


def share_of_the_air(crowd, forged, seconds):
    """That nodes with one large plan take, which all hear each other, and these messages once a second."""
    test_exchange._random.seed(0)
    large = SignedPlan.sign(replace(SECOND.plan, wrapper_key=DATA[:30_000]), KEY)
    fleet, sent = nodes(*((f"robot-{n}", large) for n in range(crowd))), 0
    for node in fleet:
        node.exchange.on_neighbours(crowd - 1)
    for tick in range(10 * seconds):
        air = [(node, frame) for node in fleet for frame in node.frames]
        sent += sum(len(frame) for _, frame in air)
        air += [(None, transfer.encode(message)) for message in forged(large) if tick % 10 == 0]
        for node in fleet:
            node.frames.clear()
            node.exchange.step(tick / 10, [frame for sender, frame in air if sender is not node])
    return sent / (seconds * 6e6 / 8)


def test_a_crowd_shares_that_part_of_the_air_though_a_stranger_asks_each_of_them():
    assert (
        share_of_the_air(10, lambda plan: [transfer.AskHolder(plan.digest, n, b"") for n in range(10)], 5)
        < 0.14
    )


def test_pieces_of_one_plan_are_not_taken_for_those_of_the_next_when_a_node_asks():
    third = signed(SECOND, eject_2=3, eject_3=4)
    (robot,) = nodes(("robot-0", FIRST))
    seal_of_second = transfer.piece_of(SECOND, FetchPiece(SECOND.digest, 0))
    for now, message in enumerate((seal_of_second, transfer.stamp_of(third, 1, is_reply=False))):
        robot.exchange.step(now, [transfer.encode(message)])
    assert transfer.AskHolder(third.digest, 1, b"") in map(transfer.decode, robot.frames)


def test_a_crowd_takes_turns_to_answer_a_false_older_stamp_that_goes_on():
    """The stranger's piece passes for a neighbour's answer, so only the nodes that insist are left."""
    stamps = 20 * [transfer.stamp_of(FIRST, 0, is_reply=False)]
    assert share_of_the_air(60, lambda plan: [*stamps, Piece(plan.digest, 0, 1, b"")], 20) < 0.1


def test_no_challenge_draws_an_answer_that_is_too_long_for_the_wire():
    (station,), answers = nodes(("induct-0", FIRST)), []
    station.keyring = ring(Kind.INDUCT, planned())
    station.start(FIRST)
    request = transfer.encode(FetchPiece(FIRST.digest, 0))
    for key_bytes in (32, 1100):
        datagram = Datagram(transfer.encode(transfer.Challenge(bytes(key_bytes), request)))
        datagram.reply = answers.append
        station.exchange.on_unauthentic(datagram)
    assert answers and max(map(len, answers)) <= WIRE_MTU

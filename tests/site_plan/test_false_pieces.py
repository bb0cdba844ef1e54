"""Somebody with no key can send any stamp and any piece. The plan gets through all the same."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from skerry.model.node_names import NOBODY
from skerry.site_plan import transfer
from skerry.site_plan.signed_plan import digest_of
from skerry.site_plan.transfer import Downloads, FetchPiece, Piece
from tests.known_issues import expect, known_issue
from tests.site_plan import test_exchange
from tests.site_plan.sites import FIRST, signed
from tests.site_plan.test_exchange import SECOND, nodes, on_the_air

DATA = Random(0).randbytes(56_000)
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
            downloads.add(transfer.cut(DATA[::-1], FetchPiece(digest, index)))


@pytest.mark.parametrize("stranger", [false_counts, false_contents, false_offers])
def test_a_download_ends_though_a_stranger_gets_in_before_every_piece(stranger):
    downloads, random = Downloads(), Random(1)
    outcome = downloads.resume(DIGEST)
    while isinstance(outcome, FetchPiece):
        true = transfer.cut(DATA, outcome)
        stranger(downloads, true, random)
        outcome = downloads.add(true)
    assert outcome == DATA


@known_issue(130, "one large false download, which is never idle, pushes the true one out")
def test_a_download_ends_though_a_stranger_keeps_filling_the_room():
    downloads, false_digest, indices, outcome = Downloads(), bytes(16), itertools.cycle(range(4096)), None
    for _ in range(300):
        true = transfer.cut(DATA, outcome or downloads.resume(DIGEST))
        downloads.resume(false_digest)
        for index in itertools.islice(indices, 100):
            downloads.add(Piece(false_digest, index, 4096, b"x"))
        if (outcome := downloads.add(true)) == DATA:
            break
    expect(outcome == DATA, "it starts again and again")


def test_false_downloads_are_bounded():
    downloads, random = Downloads(), Random(1)
    for _ in range(30):
        false_offers(downloads, None, random)
    assert sum(1 + len(pieces) for pieces in downloads._pieces.values()) <= 4097


@pytest.mark.parametrize("mtu", [256, 1200])
@pytest.mark.parametrize("size", [1, 208, 209, 1024, 1025, 56_000, 250_000])
def test_pieces_fit_the_radio_and_come_together_in_any_order(mtu, size):
    data, downloads = Random(size).randbytes(size), Downloads()
    first = transfer.cut(data, downloads.resume(digest := digest_of(data)), mtu - 48)
    pieces = [transfer.cut(data, FetchPiece(digest, index), mtu - 48) for index in range(first.count)]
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


def test_pieces_without_paths_from_an_earlier_release_still_come_together():
    downloads = Downloads()
    outcome = downloads.resume(DIGEST)
    while isinstance(outcome, FetchPiece):
        outcome = downloads.add(replace(transfer.cut(DATA, outcome), path=b""))
    assert outcome == DATA

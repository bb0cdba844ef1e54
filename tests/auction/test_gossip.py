"""Naps, and what keeps a node at the edge of a crowd up to date."""

from random import Random

import pytest

from skerry.auction.consensus.records import RecordStore
from skerry.auction.gossip.anti_entropy import AntiEntropy
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.message_format import QUIET
from skerry.auction.gossip.naps import Naps
from skerry.auction.gossip.neighbours import Neighbours
from skerry.model.node_names import NOBODY
from tests.auction.rig import Member
from tests.auction.test_radio_abuse import tape
from tests.auction.test_stories import hall
from tests.frames import decode, open_frame

CONFIG = GossipConfig()


def hear(neighbours: Neighbours, sender: int, hello: bytes, quiet: bool, now: float) -> None:
    neighbours.on_frame(sender, hello, 0, len(hello), quiet, now)


def nap_s(delay_s: float, *, quiet: bool = False, weak: bool = False) -> float:
    naps = Naps(CONFIG, Random(1))
    for tick in range(100):
        naps.on_news(10, tick - delay_s, tick)
    return naps.take(99, quiet=quiet, weak=weak)


def test_a_relay_naps_less_than_a_quiet_node_and_least_beside_a_weak_link() -> None:
    assert 0 < nap_s(0.003, weak=True) < nap_s(0.003) < nap_s(0.003, quiet=True)


def test_a_station_that_is_late_because_it_is_busy_naps_no_longer() -> None:
    naps = Naps(CONFIG, Random(1), is_station=True)
    for tick in range(100):
        naps.on_news(10, tick - 0.1, tick)
    assert naps.take(99, quiet=False, weak=False) == nap_s(0.003)


@pytest.mark.parametrize(("calm_delay_s", "are_late"), [(0.003, True), (0.012, False)])
def test_frames_are_late_only_beside_the_radios_own_delay(calm_delay_s: float, are_late: bool) -> None:
    naps = Naps(CONFIG, Random(1))
    for tick in range(300):
        naps.on_news(1, tick - calm_delay_s, tick)
    for tick in range(300, 400):
        naps.on_news(10, tick - 0.013, tick)
    assert (naps.round_trip_s > 4 * 0.013) == are_late


def test_naps_grow_when_frames_are_late_but_not_without_end() -> None:
    assert 3 * nap_s(0.003) < nap_s(0.03) == nap_s(0.03, weak=True) < nap_s(0.1) == nap_s(0.9) < 0.25


def test_a_node_that_goes_quiet_keeps_its_share_of_the_air() -> None:
    """At a quarter of it, a quiet node that met another island took over 2 s to pass its table on."""
    neighbours, shares = Neighbours(0, CONFIG, 6000, Random(1)), {}
    for _ in range(30):
        for other in range(1, 9):
            hear(neighbours, other, bytes([1, *range(1, 9)]), False, 0.0)
        neighbours.hello(100, 0.0)
        shares[neighbours.quiet] = neighbours.bytes_s
    assert shares[True] == pytest.approx(6000 * 125 * CONFIG.airtime_share / 8)


def test_relays_whose_hellos_are_lost_still_count_against_a_nodes_share_of_the_air() -> None:
    neighbours = Neighbours(0, CONFIG, 1000, Random(1))
    for other in range(1, 41):
        hear(neighbours, other, b"", False, 0.0)
    neighbours.hello(100, 0.0)
    assert neighbours.count == 40 and 40 * neighbours.bytes_s < 1000 * 125 * CONFIG.airtime_share
    neighbours.hello(100, 2.0)
    assert neighbours.count == 0


def test_a_node_stops_asking_a_crowd_of_which_it_hears_nothing_more() -> None:
    random = Random(1)
    neighbours = Neighbours(0, CONFIG, 1000, random)
    anti_entropy = AntiEntropy(RecordStore(), neighbours, Naps(CONFIG, random), CONFIG, random)
    for neighbour in range(1, 41):
        anti_entropy.compare(neighbour, neighbour, 0, 100.0, to_me=False)
    asked = [ms for ms in range(2000) if anti_entropy.question(100, 100 + ms / 1000)[0] != NOBODY]
    assert asked and max(asked) < 500


def test_a_crowd_that_hears_few_senders_asks_within_a_quarter_of_a_slow_radio() -> None:
    random = Random(1)
    neighbours = Neighbours(0, CONFIG, 1000, random)
    for neighbour in range(1, 61):
        hear(neighbours, neighbour, bytes([1]), True, 100.0)
    neighbours.hello(100, 100.0)
    anti_entropy = AntiEntropy(RecordStore(), neighbours, Naps(CONFIG, random), CONFIG, random)
    anti_entropy.compare(1, 1, 0, 100.0, to_me=False)
    asked = sum(anti_entropy.question(100, 100 + ms / 1000)[0] != NOBODY for ms in range(1000))
    assert 0 < 60 * asked * 100 < 1000 * 125 / 4


def questions(hellos: dict[int, bytes], seed: int) -> list[tuple[int, int]]:
    """In which millisecond a node asks whom, if all these neighbours differ from it and none replies."""
    random, asked = Random(seed), []
    neighbours = Neighbours(0, CONFIG, 6000, random)
    for neighbour, hello in hellos.items():
        hear(neighbours, neighbour, hello, False, 100.0)
    neighbours.hello(100, 100.0)
    anti_entropy = AntiEntropy(RecordStore(), neighbours, Naps(CONFIG, random), CONFIG, random)
    for ms in range(1000):
        now_s = 100 + ms / 1000
        for neighbour in hellos if ms % 50 == 0 else ():
            anti_entropy.compare(neighbour, neighbour, 0, now_s, to_me=False)
        if (peer := anti_entropy.question(100, now_s)[0]) != NOBODY:
            asked.append((ms, peer))
    return asked


def test_two_nodes_that_begin_to_ask_together_do_not_stay_in_step() -> None:
    """Found by the fuzzer: on shared air, their questions to a third node collided for over 2 s."""
    one, other = (set(questions({1: bytes([1, 2])}, seed)) for seed in (1, 2))
    assert len(one & other) < len(one) / 4


def test_questions_to_deaf_neighbours_do_not_put_off_the_one_that_can_answer() -> None:
    """Found by the fuzzer: each of them made a strong link wait for an answer that could never come."""
    deaf = {neighbour: bytes([1]) for neighbour in range(2, 12)}
    asked = questions({**deaf, 1: bytes([1, *deaf])}, seed=1)
    assert 1 in [peer for ms, peer in asked if ms < 300]


def in_a_crowd(*, rush: bool = False) -> AntiEntropy:
    random = Random(1)
    neighbours, naps = Neighbours(0, CONFIG, 6000, random), Naps(CONFIG, random)
    for other in range(1, 9):
        hear(neighbours, other, bytes([1, *range(1, 9)]), other == 8, 100.0)
    neighbours.hello(100, 100.0)
    naps.on_news(20 * rush, 100.0, 100.0)
    return AntiEntropy(RecordStore(), neighbours, naps, CONFIG, random)


def test_a_robot_that_has_driven_out_of_a_crowd_asks_the_one_that_it_still_hears() -> None:
    """It asked each of the others a dozen times first."""
    anti_entropy, asked = in_a_crowd(), []
    for gone in (1, 2):
        anti_entropy.compare(gone, gone, 0, 100.0, to_me=False)
    for ms in range(200):
        if ms == 150:
            anti_entropy.compare(8, 8, QUIET, 100.15, to_me=False)
        asked.append(anti_entropy.question(100, 100 + ms / 1000)[0])
    assert 8 in asked and {1, 2} <= set(asked[:100])


@pytest.mark.parametrize("rush", [False, True])
def test_in_a_rush_nobody_asks_a_quiet_neighbour_that_has_relays_of_its_own(rush: bool) -> None:
    anti_entropy = in_a_crowd(rush=rush)
    for relay in range(1, 8):
        anti_entropy.compare(relay, 0, 0, 100.0, to_me=False)
    anti_entropy.compare(8, 8, QUIET, 100.0, to_me=False)
    assert anti_entropy.question(100, 100.099)[0] == (NOBODY if rush else 8)


def test_naps_are_shorter_in_a_surge() -> None:
    naps = Naps(CONFIG, Random(1))
    naps.on_news(100, 98.997, 99)
    assert naps.take(99, quiet=False, weak=False) == pytest.approx(nap_s(0.003) / 2)


def test_a_node_with_few_neighbours_says_hello_in_every_frame_even_when_it_asks() -> None:
    """It never said hello while it was asking, so a crowd did not know that it was there."""
    rig = hall(10, 50)
    rig.split([1])
    rig.offer(*"abc")
    rig.run(1)
    rig.hears = lambda sender, hearer: True
    opened = [
        opened for opened in map(open_frame, tape(rig, 1)) if opened.sender == 1 and not opened.greeting
    ]
    messages = [decode(frame.payload) for frame in opened]
    assert any(message.summary for message in messages) and all(message.hello for message in messages)


def test_a_robot_that_restarts_in_a_crowd_does_not_echo_the_table(monkeypatch: pytest.MonkeyPatch) -> None:
    """That took its whole share of the air, so it could not ask for the rest."""
    monkeypatch.setattr(Member, "mtu", 300)
    rig = hall(*range(10, 50), beacon_s=0.02)  # as loud as a busy fleet
    rig.offer(*map(str, range(80)))
    rig.run(1)
    rig.robot(40, 60)
    own = [one for one in map(open_frame, tape(rig, 0.5)) if one.sender == 40 and not one.greeting]
    assert len(rig.agreed()) >= 40
    assert own and sum(len(decode(frame.payload).records) for frame in own) < 20


def test_two_robots_that_restart_side_by_side_do_not_take_each_other_for_the_crowd(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(Member, "mtu", 300)
    rig = hall(*range(10, 50), beacon_s=0.02)
    rig.offer(*map(str, range(80)))
    rig.run(1)
    rig.robot(40, 60)
    rig.robot(41, 61)
    rig.split({40, 41})
    rig.run(0.2)  # their empty tables agree
    rig.split(())
    own = [one for one in map(open_frame, tape(rig, 0.5)) if one.sender == 40]
    without_nonces = [one.payload[: -1 - 8 * one.payload[-1]] if one.greeting else one.payload for one in own]
    assert len(rig.agreed()) >= 40
    assert own and sum(len(decode(payload).records) for payload in without_nonces if payload) < 20

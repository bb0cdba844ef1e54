"""Shared air against each sentence of scenarios/FORMAT.md."""

from collections import Counter
from random import Random

import numpy as np
import pytest
from scipy import stats

from skerry_testbed.world.csma import SharedAir, airtime_us
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.radio_model import FrameTooLong
from tests.world.floors import fleet_setup_of, open_rows
from tests.world.shared_air import all_ended

CLEAN = "fade_share = 0\nloss = 0\nedge_loss = 0\n"
FULL_US = 1712  # a frame of 1,200 bytes at 6,000 kbit/s
SHORT_US = 244  # and one of 100


class Backoffs(Random):
    """Gives these numbers of slots first, in order."""

    def __init__(self, *slots):
        super().__init__(1)
        self.draws = [(count + 0.5) / 16 for count in slots]

    def random(self):
        return self.draws.pop(0) if self.draws else 0.0


def air_in_a_row(*xs, radio=CLEAN, rng=None, changes=(), shelf_at=None):
    """Robots out of the induct station's range. Without `rng`, no sender backs off."""
    rows = open_rows(80, 30)
    if shelf_at:
        rows[28] = rows[28][:shelf_at] + "@" + rows[28][shelf_at + 1 :]
    fleet_setup = fleet_setup_of(rows, f'[radio]\nmac = "csma"\n{radio}', [(x, 28) for x in xs])
    links, air = (
        Links(fleet_setup),
        SharedAir(fleet_setup.scenario.radio, len(fleet_setup.radios), rng or Backoffs()),
    )
    for change in changes:
        links.apply(change)
    air.tune(links.at(0.0))
    return air


def play(air, *offers):
    """Each offer is a sender, a time and a size. For each frame sent: its start, and who got it."""
    for number, (sender, at_us, size) in enumerate(offers):
        air.offer(sender, size, at_us, number)
    return [
        (end_us - airtime_us(offers[number][2], 6000), sorted(hearers))
        for number, end_us, hearers in sorted(all_ended(air), key=lambda sent: sent[0])
    ]


@pytest.mark.parametrize(
    ("size", "kbit_s", "us"),
    [(100, 6000, SHORT_US), (1200, 6000, FULL_US), (0, 6000, 112), (100, 54_000, 48)],
)
def test_airtime(size, kbit_s, us):
    assert airtime_us(size, kbit_s) == us


def test_a_lone_sender_waits_34_us_and_then_0_to_15_slots():
    sent = play(air_in_a_row(0, 5, rng=Random(1)), *((0, 1000 * n, 100) for n in range(4000)))
    waits = Counter(start_us % 1000 for start_us, _ in sent)
    assert sorted(waits) == [34 + 9 * slots for slots in range(16)]
    assert stats.chisquare(list(waits.values())).pvalue > 0.01
    assert all(hearers == [1] for _, hearers in sent)


def test_a_countdown_stands_still_during_a_neighbours_frame_and_for_34_us_more():
    sent = play(air_in_a_row(0, 5, rng=Backoffs(3, 10)), (0, 0, 100), (1, 0, 100))
    assert sent == [(34 + 27, [1]), (34 + 27 + SHORT_US + 34 + 63, [0])]


@pytest.mark.parametrize(("later_us", "expected"), [(3, [(34, []), (37, [])]), (4, [(34, [1]), (312, [0])])])
def test_a_frame_is_noticed_after_4_us_and_nobody_hears_while_sending(later_us, expected):
    assert play(air_in_a_row(0, 5), (0, 0, 100), (1, later_us, 100)) == expected


def test_a_deaf_node_does_not_give_way():
    air = air_in_a_row(0, 5, changes=[FaultChange(0.0, 0, "deaf", (1,))])
    assert play(air, (0, 0, 1200), (1, 100, 100)) == [(34, []), (134, [])]


@pytest.mark.parametrize(
    ("xs", "first_heard"),
    [
        ((10, 20, 31), False),  # 11 m against 10
        ((10, 20, 33), True),  # 13 m against 10
        ((6, 20, 36), False),  # 16 m against 14: out of range, and yet it interferes
        ((6, 20, 37), True),
    ],
)
def test_a_hidden_sender_spoils_a_frame_if_it_is_under_1_2_times_as_far(xs, first_heard):
    air = air_in_a_row(*xs)
    sent = play(air, (0, 0, 1200), (2, 500, 100))
    assert sent == [(34, [1] * first_heard), (534, [])]
    assert air.lost_to_airtime == (not first_heard) + (xs[2] - xs[1] <= 15)


def test_interference_that_began_earlier_counts_too_until_it_ends():
    offers = (2, 0, 1200), (0, 500, 100), (0, FULL_US, 100)
    assert play(air_in_a_row(6, 20, 36), *offers) == [(34, []), (534, []), (34 + FULL_US, [1])]


def test_a_receiver_keeps_to_the_first_frame_even_if_a_later_one_is_much_nearer():
    assert play(air_in_a_row(5, 20, 22), (0, 0, 1200), (2, 500, 100)) == [(34, []), (534, [])]


def test_shelving_counts_in_the_interferers_distance():
    assert play(air_in_a_row(10, 20, 28), (0, 0, 1200), (2, 500, 100))[0] == (34, [])
    assert play(air_in_a_row(10, 20, 28, shelf_at=24), (0, 0, 1200), (2, 500, 100))[0] == (34, [1])


def test_no_sender_counts_as_nearer_than_1_m():
    assert play(air_in_a_row(20, 20, 21), (0, 0, 100), (2, 1, 100))[0] == (34, [])
    assert play(air_in_a_row(20, 20, 22), (0, 0, 100), (2, 1, 100))[0] == (34, [1])


def test_a_faded_link_still_interferes():
    fleet_setup = fleet_setup_of(
        open_rows(9, 1), '[radio]\nmac = "csma"\nfade_share = 0.5', [(x, 0) for x in range(1, 8)]
    )
    starts, _, _, loss = Links(fleet_setup).at(0.0).reach_by_sender
    assert np.diff(starts).tolist() == [7] * 8
    assert 0 < (loss < 0).sum() < loss.size


@pytest.mark.parametrize("kind", ["mute", "split"])
def test_nothing_comes_from_a_mute_node_or_across_a_split(kind):
    air = air_in_a_row(10, 20, 21, changes=[FaultChange(0.0, 0, kind, (2,))])
    assert play(air, (2, 0, 1200), (0, 500, 100))[1] == (534, [1])


def test_a_queue_holds_64_frames_and_drops_the_newest():
    air = air_in_a_row(0, 5)
    for number in range(70):
        air.offer(0, 100, 0, number)
    sent = [(number, end_us) for number, end_us, _ in all_ended(air)]
    assert sent == [(number, (number + 1) * (34 + SHORT_US)) for number in range(64)]
    assert (air.dropped_unsent, air.is_idle()) == (6, True)


def test_a_frame_that_has_waited_half_a_second_is_dropped():
    air = air_in_a_row(0, 5, radio=CLEAN + "kbit_s = 100")  # 101 ms a frame
    for number in range(10):
        air.offer(0, 1200, 0, number)
    assert [number for number, _, _ in all_ended(air)] == [0, 1, 2, 3, 4]
    assert air.dropped_unsent == 5


def test_loss_and_delay_then_apply_as_before():
    air = air_in_a_row(20, 35, radio="fade_share = 0", rng=Random(1))
    for number in range(20_000):
        air.offer(0, 100, 1000 * number, None)
    delays_s = [hearers[1] for _, _, hearers in all_ended(air) if hearers]
    assert stats.binomtest(len(delays_s), 20_000, 0.7).pvalue > 0.01
    assert stats.kstest(delays_s, "uniform", args=(0.002, 0.002)).pvalue > 0.01
    assert air.lost_to_airtime == 0


def test_a_frame_above_the_mtu_is_the_senders_error():
    with pytest.raises(FrameTooLong):
        air_in_a_row(0, 5).offer(0, 1201, 0, None)

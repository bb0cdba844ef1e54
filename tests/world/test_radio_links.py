"""The emulator against the formulas of scenarios/FORMAT.md. Every figure rests on it."""

import math
from itertools import combinations, groupby
from random import Random

import numpy as np
import pytest
from scipy import stats

from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_fades import TICK_S, Fades
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.radio_model import FrameTooLong, RadioModel
from tests.world.floors import fleet_setup_of, open_rows

STEADY = "radio.fade_share = 0\n"
CLEAN = STEADY + "radio.loss = 0\nradio.edge_loss = 0\n"


def pairs(mesh):
    starts, receivers, _ = mesh.by_sender
    return {(s, int(r)) for s in range(len(starts) - 1) for r in receivers[starts[s] : starts[s + 1]]}


def in_a_row(*xs, toml=STEADY):
    """Robots out of the induct station's range."""
    return fleet_setup_of(open_rows(80, 30), toml, [(x, 29) for x in xs])


def air_of(fleet_setup, **options):
    air = RadioModel(fleet_setup, Random(1), **options)
    air.tune(Links(fleet_setup).at(0))
    return air


@pytest.mark.parametrize("cell_m", [1.0, 0.7, 2.0])
def test_range_shelving_and_loss_agree_with_a_slow_walk_along_each_line(cell_m):
    rng = Random(3)
    rows = ["".join("@" if rng.random() < 0.1 else "." for _ in range(30)) for _ in range(18)]
    fleet_setup = fleet_setup_of(
        ["E" + "." * 28 + "S", *rows], STEADY + f"fleet.robots = 50\nfloor.cell_m = {cell_m}"
    )
    mesh = Links(fleet_setup).at(0)
    loss = dict(zip(zip(mesh.a.tolist(), mesh.b.tolist(), strict=True), mesh.loss, strict=True))
    spots = [fleet_setup.floor.xy(cell) for cell in (*fleet_setup.start_cells, *fleet_setup.floor.inducts)]
    along, blocked = (np.arange(5000) + 0.5) / 5000, 0
    for (a, (ax, ay)), (b, (bx, by)) in combinations(enumerate(spots), 2):
        ys, xs = np.rint(ay + along * (by - ay)).astype(int), np.rint(ax + along * (bx - ax)).astype(int)
        line_m = math.dist((ax, ay), (bx, by)) * cell_m
        used_m = line_m * (1 + 5 * (~fleet_setup.floor.free[ys, xs]).mean())
        if used_m < 14.9:
            assert loss[a, b] == pytest.approx(0.05 + 0.25 * (used_m / 15) ** 2, abs=0.003)
        elif used_m > 15.1:
            assert (a, b) not in loss
            blocked += line_m < 15
    assert blocked > 20 and len(loss) > 20


def test_the_edge_of_the_range_is_in_it():
    assert pairs(Links(in_a_row(0, 15, 31)).at(0)) == {(0, 1), (1, 0)}


def test_links_follow_a_robot_between_cells():
    fleet_setup = in_a_row(0, 14)
    links = Links(fleet_setup)
    Physics(fleet_setup, links.apply).drive(1, 29 * 80 + 40, 0.0)
    assert links.at(0.4).loss == pytest.approx([0.05 + 0.25 * (14.6 / 15) ** 2])
    assert not pairs(links.at(0.7))


def fade_tape(ticks=3000):
    fleet_setup = fleet_setup_of(open_rows(9, 9), "fleet.robots = 200")
    fades = Fades(fleet_setup)
    return np.array(
        [[fades.clear(a, (a * 7 + 1) % 200, tick * TICK_S) for a in range(200)] for tick in range(ticks)]
    )


def test_fades_have_their_share_and_exponential_lengths():
    clear = fade_tape()
    assert 1 - clear.mean() == pytest.approx(0.10, abs=0.01)
    outages_s = np.array([len(list(run)) * TICK_S for link in clear.T for up, run in groupby(link) if not up])
    assert outages_s.mean() == pytest.approx(3.0, rel=0.06)
    for means in (0.5, 1, 2, 3):
        assert (outages_s > means * 3.0).mean() == pytest.approx(math.exp(-means), abs=0.03)


def test_links_fade_independently():
    down = (~fade_tape()).sum(axis=1)
    assert down.var() == pytest.approx(200 * 0.1 * 0.9, rel=0.3)


def test_shards_agree_whatever_they_were_asked_before():
    fleet_setup = fleet_setup_of(open_rows(30, 30), "fleet.robots = 40")
    busy, late = Links(fleet_setup), Links(fleet_setup)
    seen = [pairs(busy.at(tick * TICK_S)) for tick in range(100)]
    assert pairs(late.at(99 * TICK_S)) == seen[-1] != seen[0]


def test_a_freeze_holds_the_fades_and_they_go_on_from_there():
    fleet_setup = fleet_setup_of(open_rows(30, 30), "fleet.robots = 40")
    frozen, free = Links(fleet_setup), Links(fleet_setup)
    frozen.apply(FaultChange(5.0, 0, "freeze", ()))
    assert pairs(frozen.at(50.0)) == pairs(free.at(5.0))
    frozen.apply(FaultChange(60.0, 0, "freeze", (), on=False))
    assert pairs(frozen.at(63.0)) == pairs(free.at(8.0)) != pairs(free.at(5.0))


@pytest.mark.parametrize(
    ("kind", "nodes", "left", "groups"),
    [
        ("crash", (1,), set(), [0, -1, 2]),
        ("pause", (1,), set(), [0, -1, 2]),
        ("mute", (1,), set(), [0, 1, 2]),
        ("deaf", (1,), {(1, 0), (1, 2)}, [0, 1, 2]),
        ("split", (0, 1), {(0, 1), (1, 0)}, [0, 0, 2]),
        ("clock_jump", (1,), {(0, 1), (1, 0), (1, 2), (2, 1)}, [0, 0, 0]),
    ],
)
def test_faults_cut_links_and_groups_need_both_ways(kind, nodes, left, groups):
    links = Links(in_a_row(0, 10, 20))
    links.apply(FaultChange(1.0, 0, kind, nodes))
    links.apply(FaultChange(1.0, 1, kind, nodes))
    links.apply(FaultChange(2.0, 0, kind, nodes, on=False))
    assert pairs(links.at(2.0)) == left
    assert links.at(2.0).groups()[:3].tolist() == groups
    links.apply(FaultChange(3.0, 1, kind, nodes, on=False))
    assert links.at(3.0).groups()[:3].tolist() == [0, 0, 0]


@pytest.mark.parametrize("robots", [30, 300])
def test_groups_are_the_connected_sets(robots):
    mesh = Links(fleet_setup_of(open_rows(robots // 2 + 60, 100), f"fleet.robots = {robots}")).at(0)
    expected = list(range(robots + 1))
    for _ in range(robots):
        for a, b in pairs(mesh):
            expected[a] = min(expected[a], expected[b])
    assert mesh.groups().tolist() == expected
    assert 1 < len(set(expected)) < robots


def test_a_machine_works_out_exactly_the_links_that_touch_its_own_radios():
    rows = ["E" + "." * 58 + "S", *(["." * 60] * 3 + ["..@@@@@@.." * 6]) * 10]
    links = Links(fleet_setup_of(rows, "fleet.robots = 300"))
    mine = np.random.default_rng(1).random(301) < 0.1

    def losses(mesh):
        return sorted(zip(mesh.a.tolist(), mesh.b.tolist(), mesh.loss.tolist(), strict=True))

    expected = [(a, b, loss) for a, b, loss in losses(links.at(7.0)) if mine[a] or mine[b]]
    assert losses(links.mesh(links.layout(7.0), mine)) == expected
    assert any(mine[a] and mine[b] for a, b, _ in expected)


def test_loss_and_delay_of_frames():
    air = air_of(in_a_row(20, 21, 35))
    heard = [delivery for frame in range(20_000) for delivery in air.carry(0, 100, frame / 100)]
    for receiver, loss in ((1, 0.05 + 0.25 / 225), (2, 0.30)):
        delays_s = [delay_s for who, delay_s in heard if who == receiver]
        assert stats.binomtest(len(delays_s), 20_000, 1 - loss).pvalue > 0.01
        assert stats.kstest(delays_s, "uniform", args=(0.002, 0.002)).pvalue > 0.01


def test_a_frame_above_the_mtu_is_the_senders_error():
    air = air_of(in_a_row(0, 1))
    air.carry(0, 1200, 0.0)
    with pytest.raises(FrameTooLong):
        air.carry(0, 1201, 0.0)


def test_airtime_is_counted_at_each_receiver_with_overhead_over_100_ms():
    air = air_of(in_a_row(0, 10, 20, 30, toml=CLEAN))
    # 6,000 kbit/s is 75,000 bytes in 100 ms. Robot 1 hears both senders, robot 3 only one.
    heard = [who for _ in range(60) for sender in (0, 2) for who, _ in air.carry(sender, 940, 1.0)]
    assert (heard.count(1), heard.count(3), air.lost_to_airtime) == (75, 60, 45)
    assert not air.carry(0, 940, 1.099)
    assert air.carry(0, 940, 1.106)


@pytest.mark.parametrize(("share_of_cap", "share_heard"), [(0.9, 1.0), (1.1, 0.0)])
def test_a_steady_stream_is_lost_while_it_is_above_the_cap(share_of_cap, share_heard):
    air, gap_s = air_of(in_a_row(0, 10, toml=CLEAN)), 1000 / 750_000 / share_of_cap
    heard = [bool(air.carry(0, 940, frame * gap_s)) for frame in range(1000)]
    assert np.mean(heard[100:]) == share_heard


def test_a_shard_carries_frames_to_its_own_radios_only():
    air = air_of(in_a_row(0, 1, 2, 3, toml=CLEAN), receivers=[1, 3])
    assert [sorted(who for who, _ in air.carry(sender, 10, 0.0)) for sender in (0, 1)] == [[1, 3], [3]]

"""Radios, the ingress and a shard, over real shared memory, on a clock that the test turns by hand."""

import math
import os
import signal
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from skerry.model.ports import DIGEST_AT
from skerry_testbed.link_emulator.air import Air, rings_for
from skerry_testbed.link_emulator.ingress import RadioIngress
from skerry_testbed.link_emulator.node_radio import EmulatedRadio
from skerry_testbed.link_emulator.processes import emulator_processes
from skerry_testbed.link_emulator.shard import RadioShard
from skerry_testbed.link_emulator.traffic_stats import LOST_MS, TrafficStats
from skerry_testbed.machine.child_process import await_data, fork
from skerry_testbed.machine.shared_memory import SharedMemory
from skerry_testbed.world.radio_links import Links, Mesh, Unlinked
from tests.process.tiny_floor import eventually, run_context_in


@pytest.fixture(autouse=True)
def gap_of_10_ms(monkeypatch: pytest.MonkeyPatch) -> None:
    """The times in these tests are worked out for this gap between a node's wake-ups."""
    monkeypatch.setattr("skerry_testbed.link_emulator.shard._GAP_SLOTS", 10)


class Bench:
    """Robot 0 has a link to robot 1, and none to robot 2."""

    def __init__(
        self, folder: Path, patch: pytest.MonkeyPatch, radio: str = "", loss: float = 0.0, apart: bool = False
    ) -> None:
        """`apart`: the shard takes its turns by itself, as if it were a process of its own."""
        self.now = 0.0
        patch.setattr(SharedMemory, "true_clock", lambda _: lambda: self.now)
        self.run_context = run_context = run_context_in(folder, f"[radio]\n{radio}")
        run_context.shared_memory.origin[0], run_context.shared_memory.serving[0] = 0.0, True
        batches = rings_for(1)
        self.air, self.shard = Air(run_context, batches), RadioShard(run_context, batches, 0)
        self.ingress = RadioIngress(run_context, self.air, None if apart else self.shard)
        self.radios = [EmulatedRadio(run_context, robot) for robot in range(3)]
        everyone = np.ones(len(run_context.fleet_setup.radios), bool)
        nothing = Unlinked(np.zeros(0, int), np.zeros(0, int), np.zeros(0))
        self.mesh = Mesh(
            np.array([0]), np.array([1]), np.array([loss]), everyone, everyone, np.ones(1), nothing
        )
        self.air.tune(self.mesh)

    def advance(self, to: float, reads: bool = True) -> list[bytes]:
        """Robot 1 takes a step if it `reads`, or if it is woken."""
        self.now = to
        self.ingress.turn()
        self.shard.turn()
        self.woken = await_data(self.radios[1].fileno(), 0)
        return self.radios[1].drain() if self.woken or reads else []

    def delays_ms(self, size: int = 20) -> list[float]:
        """Of frames that are far enough apart to find their receiver awake, at every phase of the wheel."""
        delays_ms = []
        for number in range(1000):
            self.advance(sent_s := number * 0.020_1 + 1e-7)
            self.radios[0].send(bytes(size))
            slot = math.ceil(1000 * sent_s)
            delays_ms += [at - 1000 * sent_s for at in range(slot, slot + 8) if self.advance(at / 1000)]
        assert len(delays_ms) == 1000
        return delays_ms


@pytest.mark.parametrize("apart", [False, True])
def test_delays_fill_the_scenarios_range_evenly(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, apart: bool
) -> None:
    bench = Bench(tmp_path, monkeypatch, apart=apart)
    delays_ms = bench.delays_ms()
    assert 2.0 - 1e-6 <= min(delays_ms) < 2.15
    assert 3.85 < max(delays_ms) <= 4.0 + 1e-6
    assert np.mean(delays_ms) == pytest.approx(3.0, abs=0.1)
    assert not bench.radios[2].drain()


def test_frames_are_lost_as_the_link_says(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench, heard = Bench(tmp_path, monkeypatch, loss=0.3), 0
    for step in range(200):
        for _ in range(20):
            bench.radios[0].send(b"x")
        heard += len(bench.advance(0.01 * (step + 1)))
    assert heard / 4000 == pytest.approx(0.7, abs=0.05)


def test_the_airtime_cap_loses_frames_and_counts_them(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "kbit_s = 800")  # 10,000 bytes in 100 ms
    for _ in range(25):
        bench.radios[0].send(bytes(940))
    assert len(bench.advance(0.005)) == 10
    assert (bench.shard.stats(1.0)[0].frames_heard, bench.ingress.stats(1.0)[0].lost_to_airtime) == (10, 15)


def test_lag_counts_from_the_senders_stamp(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(b"left waiting in its outbox")
    bench.now = 0.5
    bench.air.tune(bench.mesh)
    assert bench.advance(0.5)
    _, lag = bench.shard.stats(1.0)
    assert lag.counts == [1]
    assert 496 <= lag.ms[0] <= 550


def test_stale_links_count_as_lag(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.now = 0.595
    bench.radios[0].send(b"on time, over links that were due to change half a second ago")
    assert bench.advance(0.6)
    assert 499 <= bench.shard.stats(1.0)[1].ms[0] <= 550


def test_a_frame_above_the_mtu_is_the_senders_error(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(bytes(1200))
    assert bench.advance(0.005) == [bytes(1200)]
    with pytest.raises(ValueError, match="MTU"):
        bench.radios[0].send(bytes(1201))


def hear(bench: Bench, sends: dict[int, bytes], timed_steps=()) -> list[tuple[int, bool, list[int]]]:
    """Sends each digest at its millisecond. Says when frames came, whether they woke, and when they left."""
    heard = []
    for ms in range(800):
        if frames := bench.advance(ms / 1000, reads=ms in timed_steps):
            heard.append((ms, bench.woken, [int(frame[:DIGEST_AT]) for frame in frames]))
        if ms in sends:
            bench.now -= 1e-6
            bench.radios[0].send(str(ms).encode().ljust(DIGEST_AT) + sends[ms])
    return heard


def test_frames_with_the_hearers_digest_wake_nobody_and_come_with_one_that_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    heard = hear(bench, {0: b"same", 30: b"same", 400: b"same", 410: b"news", 412: b"same", 750: b"sam"})
    assert heard == [(412, True, [0, 30, 400, 410]), (752, True, [412, 750])]


def test_a_frame_whose_callee_is_the_hearer_wakes_it_whatever_its_digest(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    assert hear(bench, {0: b"same\0\2", 30: b"same\0\1"}) == [(32, True, [0, 30])]


def test_frames_that_wake_nobody_are_there_for_a_timed_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    heard = hear(bench, {0: b"same", 20: b"same", 29: b"same"}, timed_steps=(30, 31))
    assert heard == [(30, False, [0, 20]), (31, False, [29])]


def test_a_frame_that_a_timed_step_has_read_rings_no_bell_but_a_later_one_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    heard = hear(bench, dict.fromkeys((0, 3, 6), b"news"), timed_steps=(6,))
    assert heard == [(2, True, [0]), (6, False, [3]), (12, True, [6])]
    bench.radios[1].nap(0.05)
    bench.radios[1].rest_s(True, 1.0)
    bench.radios[0].send(b"read during the nap")
    assert bench.advance(0.81) and not bench.woken
    assert not bench.advance(0.9) and not bench.woken


def test_a_restarted_node_gets_nothing_that_came_for_the_last_incarnation(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(b"old")
    bench.now = 0.01
    bench.ingress.turn()
    bench.radios[1] = EmulatedRadio(bench.run_context, 1)
    assert not bench.advance(0.02) and not bench.woken
    bench.radios[0].send(b"new")
    assert bench.advance(0.03, reads=False) == [b"new"]


def test_frames_that_an_outbox_or_a_shard_has_no_room_for_count_as_a_minute_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("skerry_testbed.link_emulator.air._BACKLOG_BYTES", 1 << 17)
    bench = Bench(tmp_path, monkeypatch, "kbit_s = 54000", apart=True)
    for _ in range(300):
        bench.radios[0].send(bytes(1200))
    heard = len(bench.advance(0.01))
    lag = bench.ingress.stats(1.0)[1]
    assert 0 < heard < 200 and lag.ms == [LOST_MS] and 300 <= heard + lag.counts[0] <= 303


def test_a_digest_is_judged_when_its_frame_arrives(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    bench.radios[0].send(bytes(DIGEST_AT) + b"same")
    assert not bench.advance(0.001)
    bench.radios[1].sleep_through(b"news")
    assert bench.advance(0.002) and bench.woken


def test_frames_wait_for_the_end_of_a_nap(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].nap(0.05)
    assert bench.radios[1].rest_s(True, 1.0) == 0
    assert hear(bench, {0: b"news", 30: b"news"}) == [(50, True, [0, 30])]


def test_a_radio_is_woken_at_once_and_then_no_more_often_than_the_gap(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench, heard = Bench(tmp_path, monkeypatch, "jitter_ms = 0"), []
    for ms in range(60):
        if frames := bench.advance(ms / 1000, reads=False):
            heard.append((ms, [frame[0] for frame in frames]))
        if ms in (0, 3, 6, 12, 40):
            bench.now -= 1e-6
            bench.radios[0].send(bytes([ms]))
    assert heard == [(2, [0]), (12, [3, 6]), (22, [12]), (42, [40])]


def test_a_slow_node_reads_everything_that_has_piled_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "kbit_s = 54000")
    for step in range(3):
        for number in range(60):
            bench.radios[0].send(bytes([number]) * 1200)
        bench.now = 0.02 * (step + 1)
        bench.ingress.turn()
    assert sorted(frame[0] for frame in bench.radios[1].drain()) == sorted([*range(60)] * 3)


def test_on_shared_air_a_frame_is_as_late_as_on_virtual_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    delays_ms = Bench(tmp_path, monkeypatch, 'mac = "csma"').delays_ms(1200)
    assert min(delays_ms) >= 0.034 + 1.712 + 2.0 - 1e-3
    assert np.mean(delays_ms) == pytest.approx(0.034 + 7.5 * 0.009 + 1.712 + 3.0, abs=0.1)


def test_on_shared_air_collisions_and_full_queues_are_counted(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, 'mac = "csma"\nkbit_s = 54000')
    for step in range(20):
        for radio in bench.radios[:2] * 70:
            radio.send(b"x")
        bench.advance(0.05 * (step + 1))
    traffic, _ = bench.ingress.stats(1.0)
    traffic.frames_heard = bench.shard.stats(1.0)[0].frames_heard
    assert traffic.dropped_unsent == 20 * 2 * 6
    assert traffic.frames_heard + traffic.lost_to_airtime == 20 * 2 * 64
    # Two saturated senders pick the same slot once in 16 rounds, and then both frames are lost.
    assert traffic.lost_to_airtime / (20 * 2 * 64) == pytest.approx(2 / 17, abs=0.06)


def test_on_shared_air_senders_that_one_tick_woke_collide_no_more_than_on_virtual_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Two frames of 244 µs that start anywhere in one millisecond overlap 43% of the time."""
    bench, heard = Bench(tmp_path, monkeypatch, 'mac = "csma"'), 0
    hidden = replace(bench.mesh, a=np.array([0, 2]), b=np.ones(2, int), loss=np.zeros(2), metres=np.ones(2))
    for step in range(1000):
        bench.air.tune(hidden)
        for radio in bench.radios[::2]:
            radio.send(bytes(100))
        heard += len(bench.advance(0.02 * (step + 1)))
    assert 1 - heard / 2000 == pytest.approx(0.43, abs=0.08)


@pytest.mark.parametrize("shards", [1, 3])
def test_every_frame_gets_through_shards_that_are_processes(tmp_path: Path, shards: int) -> None:
    run_context = run_context_in(tmp_path, "[radio]\nloss = 0\nedge_loss = 0\nfade_share = 0")
    run_context.shared_memory.origin[0], run_context.shared_memory.serving[0] = time.monotonic(), True
    sender, *hearers = (EmulatedRadio(run_context, node) for node in run_context.fleet_setup.radios)
    hearers[0].sleep_through(bytes([39]) * 4)
    processes = emulator_processes(run_context, shards)
    pids = [fork(name, tmp_path, body, run_context.bell_fds) for name, body in processes.items()]
    run_context.shared_memory.links.post(Links(run_context.fleet_setup).at(0.0))
    heard: Counter[bytes] = Counter()

    def all_heard() -> bool:
        heard.update(frame for radio in hearers for frame in radio.drain())
        return heard.total() >= 40 * len(hearers)

    try:
        for number in range(40):
            sender.send(bytes([number]) * 1200)
        eventually(all_heard)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
    assert heard == {bytes([number]) * 1200: len(hearers) for number in range(40)}


@pytest.mark.parametrize("mac", ["cap", "csma"])
def test_in_a_large_fleet_the_model_s_process_delivers_nothing_and_each_shard_only_its_share(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mac: str
) -> None:
    """Bug 2042: on shared air, one process read every frame from a socket, and packed every delivery."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    monkeypatch.setattr("skerry_testbed.link_emulator.processes._RADIOS_IN_THE_INGRESS", 2)
    monkeypatch.setattr("skerry_testbed.link_emulator.processes._RADIOS_A_SHARD", 2)
    bench = Bench(tmp_path, monkeypatch, f'mac = "{mac}"\nloss = 0\nedge_loss = 0\nfade_share = 0')
    run_context, batches = bench.run_context, rings_for(5)
    assert list(emulator_processes(run_context)) == [*(f"shard-{n}" for n in range(5)), "emulator"]
    radios = [EmulatedRadio(run_context, node) for node in run_context.fleet_setup.radios]
    run_context.shared_memory.links.post(Links(run_context.fleet_setup).at(0.0))

    def woken() -> list[int]:
        return [
            place for place, radio in enumerate(radios) if await_data(radio.fileno(), 0) and radio.drain()
        ]

    radios[0].send(b"news")
    bench.now = 0.01
    assert RadioIngress(run_context, Air(run_context, batches)).turn() == 1
    assert not any(radio.drain() for radio in radios)
    shares = [RadioShard(run_context, batches, number).turn() or woken() for number in range(5)]
    assert shares == [[1], [2, 3], [4, 5], [6, 7], [8, 9]]


class Stop(Exception):
    pass


@pytest.mark.parametrize("mac", ["cap", "csma"])
def test_an_emulator_that_stays_behind_loses_frames_and_keeps_the_rest_fresh(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mac: str
) -> None:
    """A frame takes it an eighth longer than the radios need to send one, so each turn is longer."""
    bench, ages_s, recorded = Bench(tmp_path, monkeypatch, f'mac = "{mac}"'), [], []
    monkeypatch.setattr(TrafficStats, "record", lambda _, *amounts: recorded.extend(amounts))

    class SlowIngress(RadioIngress):
        def turn(self) -> int:
            collected = super().turn()
            ages_s.extend(bench.now - float(frame) for frame in bench.radios[1].drain())
            if bench.now > 6:
                raise Stop
            for number in range(max(collected * 9 // 8, 160)):
                bench.radios[2 if number % 80 else 0].send(b"%f" % bench.now)
                bench.now += 1 / 5760
            return collected

    with pytest.raises(Stop):
        SlowIngress(bench.run_context, bench.air, bench.shard).serve()
    assert len(ages_s) > 100 and max(ages_s) < 0.2
    assert sum(sum(one.counts) for one in recorded if getattr(one, "ms", None) == [LOST_MS]) > 3000

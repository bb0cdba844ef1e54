"""Radios, the ingress and a shard, over real sockets, on a clock that the test turns by hand."""

import math
import os
import pickle
import select
import signal
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from skerry.model.ports import DIGEST_AT
from skerry.runtime.drivers.udp_link import bind_udp
from skerry_testbed.link_emulator import egress
from skerry_testbed.link_emulator.downlink import unpack
from skerry_testbed.link_emulator.ingress import RadioIngress
from skerry_testbed.link_emulator.node_radio import EmulatedRadio
from skerry_testbed.link_emulator.processes import emulator_processes
from skerry_testbed.link_emulator.shard import RadioShard
from skerry_testbed.link_emulator.traffic_stats import LOST_MS, TrafficStats
from skerry_testbed.machine.child_process import fork
from skerry_testbed.machine.peer_transport import with_large_buffers
from skerry_testbed.machine.run_context import LOOPBACK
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
        """`apart`: the shard gets its frames over a socket, as if it were a process of its own."""
        self.now = 0.0
        patch.setattr(SharedMemory, "true_clock", lambda _: lambda: self.now)
        self.run_context = run_context = run_context_in(folder, f"[radio]\n{radio}")
        run_context.shared_memory.origin[0], run_context.shared_memory.serving[0] = 0.0, True
        sock = with_large_buffers(bind_udp(LOOPBACK))
        self.shard = RadioShard(run_context, sock, range(len(run_context.fleet_setup.radios)))
        self.ingress = RadioIngress(run_context, [sock.getsockname()] if apart else self.shard)
        self.radios = [EmulatedRadio(run_context, robot) for robot in range(3)]
        everyone = np.ones(len(run_context.fleet_setup.radios), bool)
        nothing = Unlinked(np.zeros(0, int), np.zeros(0, int), np.zeros(0))
        self.mesh = Mesh(
            np.array([0]), np.array([1]), np.array([loss]), everyone, everyone, np.ones(1), nothing
        )
        self.shard.tune(pickle.dumps(self.mesh))

    def advance(self, to: float) -> list[bytes]:
        self.now = to
        self.ingress.turn()
        self.shard.receive()
        self.shard.deliver()
        self.woken = bool(select.select([self.radios[1]], [], [], 0)[0])
        return self.radios[1].drain()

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
    traffic, _ = bench.shard.stats(1.0)
    assert (traffic.frames_heard, traffic.lost_to_airtime) == (10, 15)


def test_lag_counts_from_the_senders_stamp(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(b"left waiting in the ingress's socket")
    bench.now = 0.5
    bench.shard.tune(pickle.dumps(bench.mesh))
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


def hear(bench: Bench, sends: dict[int, bytes]) -> list[tuple[int, bool, list[int]]]:
    """Sends each digest at its millisecond. Says when frames came, whether they woke, and when they left."""
    heard = []
    for ms in range(800):
        if frames := bench.advance(ms / 1000):
            heard.append((ms, bench.woken, [int(frame[:DIGEST_AT]) for frame in frames]))
        if ms in sends:
            bench.now -= 1e-6
            bench.radios[0].send(str(ms).encode().ljust(DIGEST_AT) + sends[ms])
    return heard


def test_frames_with_the_hearers_digest_wake_nobody_and_come_within_300_ms_or_with_one_that_does(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    heard = hear(bench, {0: b"same", 30: b"same", 400: b"same", 410: b"news", 412: b"same", 750: b"sam"})
    assert heard == [(302, False, [0, 30]), (412, True, [400, 410]), (714, False, [412]), (752, True, [750])]


def test_frames_that_wake_nobody_are_there_for_a_timed_step(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch, "jitter_ms = 0")
    bench.radios[1].sleep_through(b"same")
    bench.radios[1].rest_s(False, 0.0305)
    assert hear(bench, {0: b"same", 20: b"same"}) == [(28, False, [0, 20])]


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
        if frames := bench.advance(ms / 1000):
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
    traffic, _ = bench.shard.stats(1.0)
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
        bench.shard.tune(pickle.dumps(hidden))
        for radio in bench.radios[::2]:
            radio.send(bytes(100))
        heard += len(bench.advance(0.02 * (step + 1)))
    assert 1 - heard / 2000 == pytest.approx(0.43, abs=0.08)


@pytest.mark.parametrize(("shards", "senders"), [(1, 2), (2, 1)])
def test_every_frame_gets_through_shards_and_senders_that_are_processes(
    tmp_path: Path, shards: int, senders: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(egress, "_OWN_DATAGRAMS", 0)
    run_context = run_context_in(tmp_path, "[radio]\nloss = 0\nedge_loss = 0\nfade_share = 0")
    run_context.shared_memory.origin[0], run_context.shared_memory.serving[0] = time.monotonic(), True
    sender, *hearers = (EmulatedRadio(run_context, node) for node in run_context.fleet_setup.radios)
    hearers[0].sleep_through(bytes([39]) * 4)
    processes = emulator_processes(run_context, shards, senders)
    pids = [fork(name, tmp_path, body, [sock.fileno() for sock in keep]) for name, body, keep in processes]
    run_context.shared_memory.links.post(pickle.dumps(Links(run_context.fleet_setup).at(0.0)))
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


class Stop(Exception):
    pass


@pytest.mark.parametrize("mac", ["cap", "csma"])
def test_an_emulator_that_stays_behind_loses_frames_and_keeps_the_rest_fresh(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, mac: str
) -> None:
    """Each turn takes 50 ms, in which 288 frames are sent, of which it reads 256."""
    bench, ages_s, recorded = Bench(tmp_path, monkeypatch, f'mac = "{mac}"'), [], []
    monkeypatch.setattr(TrafficStats, "record", lambda _, *amounts: recorded.extend(amounts))

    class SlowIngress(RadioIngress):
        def turn(self) -> int:
            ages_s.extend(bench.now - float(frame) for frame in bench.radios[1].drain())
            if bench.now > 6:
                raise Stop
            for radio in (bench.radios[0], *[bench.radios[2]] * 287):
                radio.send(b"%f" % bench.now)
            bench.now += 0.05
            return super().turn()

    with pytest.raises(Stop):
        SlowIngress(bench.run_context, bench.shard).serve()
    assert len(ages_s) > 100 and max(ages_s) < 0.2
    assert sum(sum(one.counts) for one in recorded if getattr(one, "ms", None) == [LOST_MS]) > 3000


def test_a_stray_datagram_on_a_radio_s_port_gives_no_frame() -> None:
    for stray in (b"", b"short", bytes(8) + b"\x09\x00cut", b"\xff" * 8):
        assert (unpack(stray, frames := []), frames) == (-1, [])

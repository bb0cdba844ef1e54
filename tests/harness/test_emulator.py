"""An antenna, the mast and a shard, over real sockets, on a clock that the test turns by hand."""

import pickle
import time
from pathlib import Path

import numpy as np
import pytest

from skerry.harness.drivers import Antenna
from skerry.harness.mast import Mast
from skerry.harness.shard import Shard
from skerry.harness.stage import LOOPBACK
from skerry.harness.trunk import roomy
from skerry.site.udp import bind_udp
from skerry.world.links import Mesh
from tests.harness.corner import stage_in


class Bench:
    """Robot 0 has a link to robot 1, and none to robot 2."""

    def __init__(self, folder: Path, patch: pytest.MonkeyPatch, radio: str = "", loss: float = 0.0) -> None:
        self.now = 0.0
        patch.setattr(time, "monotonic", lambda: self.now)
        stage = stage_in(folder, f"[radio]\n{radio}")
        stage.panel.origin[0] = 0.0
        sock = roomy(bind_udp(LOOPBACK))
        self.mast = Mast(stage, [sock.getsockname()])
        self.shard = Shard(stage, sock, range(len(stage.cast.radios)))
        self.radios = [Antenna(stage, robot) for robot in range(3)]
        everyone = np.ones(len(stage.cast.radios), bool)
        self.mesh = Mesh(np.array([0]), np.array([1]), np.array([loss]), everyone, everyone)
        self.shard.tune(pickle.dumps(self.mesh))

    def advance(self, to: float) -> list[bytes]:
        self.now = to
        self.mast.turn()
        self.shard.receive()
        self.shard.deliver()
        return self.radios[1].drain()


def test_delays_fill_the_scenarios_range_evenly(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench, delays_ms = Bench(tmp_path, monkeypatch), []
    for step in range(4000):
        now = step * 0.000_1 + 1e-7
        delays_ms += [1000 * (now - float(frame)) for frame in bench.advance(now)]
        bench.radios[0].send(repr(now).encode())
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
    traffic, _ = bench.shard.tally(1.0)
    assert (traffic.frames_heard, traffic.lost_to_airtime) == (10, 15)


def test_lag_counts_from_the_senders_stamp(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(b"left waiting in the mast's socket")
    bench.now = 0.5
    bench.shard.tune(pickle.dumps(bench.mesh))
    assert bench.advance(0.5)
    _, lag = bench.shard.tally(1.0)
    assert lag.counts == [1]
    assert 496 <= lag.ms[0] <= 550


def test_stale_links_count_as_lag(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.now = 0.595
    bench.radios[0].send(b"on time, over links that were due to change half a second ago")
    assert bench.advance(0.6)
    assert 499 <= bench.shard.tally(1.0)[1].ms[0] <= 550


def test_a_frame_above_the_mtu_is_the_senders_error(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(bytes(1200))
    assert bench.advance(0.005) == [bytes(1200)]
    with pytest.raises(ValueError, match="MTU"):
        bench.radios[0].send(bytes(1201))


def test_a_background_frame_goes_to_the_socket_that_nobody_waits_on(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    bench = Bench(tmp_path, monkeypatch)
    bench.radios[0].send(b"no hurry", urgent=False)
    assert bench.advance(0.001) == bench.radios[1].drain_background() == []
    assert bench.advance(0.1) == []
    assert bench.radios[1].drain_background() == [b"no hurry"]

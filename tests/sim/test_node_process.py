"""A host must step its node as the real loop would, or figures from virtual time mean nothing."""

import math

import numpy as np
import pytest

from skerry.model.node_names import Kind
from skerry.model.ports import DIGEST_AT, DISK_RESTORED
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.network import Network
from skerry_testbed.sim.node_process import NodeFailed
from skerry_testbed.sim.timeline import Timeline
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import Links, Mesh, Unlinked
from tests.world.floors import fleet_setup_of

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


@pytest.fixture(autouse=True)
def gap_of_10_ms(monkeypatch: pytest.MonkeyPatch) -> None:
    """The times in these tests are worked out for this gap between a node's wake-ups."""
    monkeypatch.setattr("skerry_testbed.sim.node_process._GAP_MS", 10)


class Probe:
    def __init__(self, timeline, period_s):
        self.timeline, self.period_s, self.wake_s = timeline, period_s, -math.inf
        self.steps, self.messages = [], []

    def step(self, now, frames):
        self.steps.append((self.timeline.ms, list(frames)))
        if now >= self.wake_s:
            self.wake_s = now + self.period_s
        return self.wake_s

    def on_dock(self, message, now):
        self.messages.append((self.timeline.ms, message))

    on_wire = on_dock


class Bench:
    """Robot 0 stands on the induct station, and robot 1 beside it."""

    def __init__(self, toml="", period_s=math.inf):
        self.timeline = Timeline()
        self.physics = Physics(fleet_setup_of(["E.S"], toml, [(0, 0), (1, 0)]), lambda fact: None)
        self.network = Network(self.physics, self.timeline, Failpoints(), pytest.fail)
        self.hosts = self.network.hosts
        for host in self.hosts.values():
            host.boot(lambda: Probe(self.timeline, period_s), 1000.0)

    def until(self, until_ms):
        while self.timeline.ms < until_ms:
            ms = self.timeline.advance(until_ms)
            for call in self.timeline.calls.take(ms):
                call()
            self.network.run(ms)


def test_a_frame_wakes_a_quiet_node_and_further_frames_gather_for_the_gap():
    bench = Bench()
    for at_ms in (4, 6, 9, 40):
        bench.until(at_ms)
        bench.network.beam(bench.hosts[0], bytes([at_ms]))
    bench.until(100)
    assert bench.hosts[0].node.steps == [(0, []), (5, [b"\x04"]), (15, [b"\x06", b"\x09"]), (41, [b"\x28"])]


def test_a_frame_with_the_hearers_digest_wakes_nobody_and_starts_no_rest():
    bench = Bench("radio = {loss = 0.0, edge_loss = 0.0, fade_share = 0.0, jitter_ms = 0.0}", period_s=0.1005)
    bench.network.air.tune(Links(bench.physics.fleet_setup).at(0.0))
    bench.hosts[0].sleep_through(b"same")
    for at_ms, digest in ((10, b"same"), (102, b"news"), (150, b"same"), (160, b"sam")):
        bench.until(at_ms)
        bench.network.broadcast(1, bytes([at_ms]) * DIGEST_AT + digest)
    bench.until(190)
    heard = [(ms, [frame[0] for frame in frames]) for ms, frames in bench.hosts[0].node.steps if frames]
    assert heard == [(101, [10]), (104, [102]), (162, [150, 160])]


def test_a_frame_whose_callee_is_the_hearer_wakes_it_whatever_its_digest():
    bench = Bench("radio = {loss = 0.0, edge_loss = 0.0, fade_share = 0.0, jitter_ms = 0.0}", period_s=0.1005)
    bench.network.air.tune(Links(bench.physics.fleet_setup).at(0.0))
    bench.hosts[0].sleep_through(b"same")
    for at_ms, callee in ((10, 2), (20, 0)):
        bench.until(at_ms)
        bench.network.broadcast(1, bytes(DIGEST_AT) + b"same" + callee.to_bytes(2))
    bench.until(90)
    assert [(ms, len(frames)) for ms, frames in bench.hosts[0].node.steps if frames] == [(22, 2)]


def test_timers_run_on_the_nodes_own_drifting_clock():
    bench = Bench("clocks.drift_ppm = 100000", period_s=10.0)
    bench.until(12_000)
    woken_ms = math.ceil(10_000 / bench.physics.fleet_setup.clocks[0].rate)
    assert [ms for ms, _ in bench.hosts[0].node.steps] == [0, woken_ms] != [0, 10_000]


def test_what_comes_for_a_paused_node_waits_and_what_comes_for_a_crashed_one_is_lost():
    bench = Bench(period_s=0.1)
    bench.hosts[0].paused = True
    bench.hosts[EJECT].crash()
    bench.network.dock(INDUCT, 0, b"dock")
    bench.network.wire(INDUCT, EJECT, b"wire")
    bench.until(500)
    assert len(bench.hosts[0].node.steps) == 1
    bench.hosts[0].resume()
    bench.hosts[EJECT].boot(lambda: Probe(bench.timeline, 1), 0.0)
    assert (bench.hosts[0].node.messages, bench.hosts[EJECT].node.messages) == ([(500, b"dock")], [])


def test_the_dock_link_ends_at_the_cell_and_a_cut_wire_carries_nothing_either_way():
    bench = Bench()
    bench.physics.apply(FaultChange(0.0, 0, "wire_cut", (INDUCT,)))
    bench.network.dock(1, INDUCT, b"beside")
    bench.network.dock(0, EJECT, b"elsewhere")
    bench.network.wire(EJECT, INDUCT, b"in")
    bench.network.wire(INDUCT, EJECT, b"out")
    bench.network.dock(0, INDUCT, b"docked")
    bench.until(10)
    assert [message for host in bench.hosts.values() for _, message in host.node.messages] == [b"docked"]


def test_an_exception_in_a_node_ends_the_run_and_says_where():
    with pytest.raises(
        NodeFailed, match=r"robot-1 failed at 0\.000 s, in sim/test_node_process\.py:\d+: ZeroDiv"
    ):
        Bench().hosts[1].call(lambda node, now: 1 / 0)


@pytest.mark.parametrize(
    ("fate", "left"), [("kept", {"a": b"3", "c": b"3"}), ("old", {"a": b"1", "b": b"1"}), ("empty", {})]
)
def test_an_old_disk_is_as_it_was_60_s_before_the_crash(fate, left):
    timeline = Timeline()
    disk = MemoryDisk(0, timeline, Failpoints())
    for at_ms, changes in (
        (39_000, {"a": b"1", "b": b"1"}),
        (41_000, {"a": b"2", "b": None}),
        (99_500, {"a": b"3", "c": b"3"}),
    ):
        timeline.advance(at_ms)
        disk.commit(changes)
    timeline.advance(100_000)
    disk.suffer(fate)
    assert disk.load() == left


@pytest.mark.parametrize(("fate", "more"), [("backup", {DISK_RESTORED: b""}), ("old", {})])
def test_an_induct_station_notices_a_backup_but_no_snapshot(fate, more):
    timeline = Timeline()
    disk = MemoryDisk(Kind.INDUCT, timeline, Failpoints())
    disk.commit({"a": b"1"})
    timeline.advance(100_000)
    disk.commit({"a": b"2"})
    disk.suffer(fate)
    assert disk.load() == {"a": b"1", **more}


def test_on_shared_air_a_frame_is_late_by_its_backoff_its_airtime_and_the_scenarios_delay():
    bench = Bench('radio = {mac = "csma", loss = 0.0, edge_loss = 0.0, fade_share = 0.0}')
    bench.network.air.tune(Links(bench.physics.fleet_setup).at(0.0))
    for number in range(2000):
        bench.network.broadcast(1, bytes(1200))
        bench.until(20 * number + 20)
    delays_ms = [ms % 20 for ms, frames in bench.hosts[0].node.steps if frames]
    assert len(delays_ms) == 2000
    assert sum(delays_ms) / 2000 == pytest.approx(0.034 + 7.5 * 0.009 + 1.712 + 3.0, abs=0.06)


def test_on_shared_air_senders_that_step_in_one_millisecond_send_anywhere_within_it():
    """Two frames of 244 µs that start anywhere in one millisecond overlap 43% of the time."""
    bench, everyone = Bench('radio.mac = "csma"'), np.ones(3, bool)
    nothing = Unlinked(np.zeros(0, int), np.zeros(0, int), np.zeros(0))
    bench.network.air.tune(
        Mesh(np.arange(2), np.full(2, 2), np.zeros(2), everyone, everyone, np.ones(2), nothing)
    )
    for number in range(1000):
        bench.network.broadcast(0, bytes(100))
        bench.network.broadcast(1, bytes(100))
        bench.until(20 * number + 20)
    assert bench.network.traffic().lost_to_airtime / 2000 == pytest.approx(0.43, abs=0.05)

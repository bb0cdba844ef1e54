"""The two loops, round a node that only takes notes."""

import asyncio
import socket
import time
from unittest.mock import Mock

import pytest

from skerry.model.ports import RADIO_GAP_S
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers.interfaces import Napping
from skerry.runtime.drivers.udp_link import UdpInbox
from skerry.runtime.event_loop import Feed, run_loop


class Enough(Exception):
    pass


class Link(UdpInbox, Napping):
    quiet = ()

    def drain(self):
        frames, self.quiet = self.quiet, ()
        return [*frames, *super().drain()]


def link():
    near, far = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    return Link(near), far


def on_poll(node, radio, feeds):
    run_loop(node, radio, feeds, time.monotonic)


def on_asyncio(node, radio, feeds):
    async_station = AsyncStation(time.monotonic)

    async def main():
        async_station.start(node, radio, feeds)
        await async_station.failure

    async_station.run(main())


both_loops = pytest.mark.parametrize("run", [on_poll, on_asyncio])


@both_loops
def test_frames_gather_for_the_gap_and_none_is_lost(run):
    radio, air = link()
    steps = []

    class Echo:
        def step(self, now, frames):
            if frames:
                steps.append((now, list(frames)))
            if len(steps) == 5:
                raise Enough
            if frames or not steps:
                air.send(b"a")
                air.send(b"b")
            return float("inf")

    with pytest.raises(Enough):
        run(Echo(), radio, [])
    assert [frames for _, frames in steps] == [[b"a", b"b"]] * 5
    assert steps[-1][0] - steps[0][0] >= 4 * RADIO_GAP_S * 0.999


@both_loops
def test_no_frame_wakes_a_node_that_naps(run):
    radio, air = link()
    air.send(b"first")
    heard_at = []

    class Node:
        def step(self, now, frames):
            heard_at.extend(now for _ in frames)
            if len(heard_at) == 3:
                raise Enough
            radio.nap(0.05)
            air.send(b"next")
            return float("inf")

    with pytest.raises(Enough):
        run(Node(), radio, [])
    assert heard_at[2] - heard_at[1] >= 0.05 * 0.999


@both_loops
def test_a_radio_that_fell_quiet_wakes_the_node_again(run):
    radio, air = link()
    air.send(b"first")

    class Node:
        speak_at = float("inf")

        def step(self, now, frames):
            if b"second" in frames:
                raise Enough
            if frames:
                self.speak_at = now + 5 * RADIO_GAP_S
            elif now >= self.speak_at:
                self.speak_at = float("inf")
                air.send(b"second")
            return self.speak_at

    with pytest.raises(Enough):
        run(Node(), radio, [])


@both_loops
def test_every_message_is_followed_by_a_step(run):
    (radio, _air), (dock, station) = link(), link()
    station.send(b"hello")
    heard = []

    class Node:
        def step(self, now, frames):
            if heard:
                raise Enough
            return float("inf")

    with pytest.raises(Enough):
        run(Node(), radio, [Feed(dock, lambda message, now: heard.append(message))])
    assert heard == [b"hello"]


@both_loops
def test_frames_that_wake_nobody_come_with_the_next_step_whatever_causes_it(run):
    radio, air = link()
    steps = []

    class Node:
        def step(self, now, frames):
            if frames:
                steps.append(list(frames))
            if len(steps) == 2:
                raise Enough
            radio.quiet = [b"quiet"]
            if not steps:
                return now + RADIO_GAP_S
            air.send(b"waking")
            return float("inf")

    with pytest.raises(Enough):
        run(Node(), radio, [])
    assert steps == [[b"quiet"], [b"quiet", b"waking"]]


@both_loops
def test_no_frame_is_newer_than_the_time_of_its_step(run):
    """A process may lose its processor just before it reads the radio."""
    near, air = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    ages_s = []

    class SlowToRead(Link):
        def drain(self):
            time.sleep(0.002)
            air.send(repr(time.monotonic()).encode())
            return super().drain()

    class Node:
        def step(self, now, frames):
            ages_s.extend(now - float(frame) for frame in frames)
            if ages_s:
                raise Enough
            return now

    with pytest.raises(Enough):
        run(Node(), SlowToRead(near), [])
    assert min(ages_s) >= 0


def test_a_station_whose_alarms_keep_ringing_late_leaves_gaps_between_its_polls():
    stepped_at = []

    class Poller:
        def step(self, now, frames):
            stepped_at.append(now)
            if len(stepped_at) == 5:
                raise Enough
            asyncio.get_running_loop().call_soon(time.sleep, 0.04)  # as if another process had the processor
            return now

    with pytest.raises(Enough):
        on_asyncio(Poller(), link()[0], [])
    assert stepped_at[4] - stepped_at[3] >= 0.14


def test_a_station_takes_no_step_for_a_message_that_its_follow_up_has_settled():
    (radio, _air), (wire, peer) = link(), link()
    runner, heard, stepped_after = AsyncStation(time.monotonic), [], []

    class Node:
        def step(self, now, frames):
            stepped_after.append(len(heard))
            if heard:
                raise Enough
            peer.send(b"routine")
            return float("inf")

    def follow_up(now):
        peer.send(b"news")
        return now if b"news" in heard else float("inf")

    async def main():
        runner.start(Node(), radio, [Feed(wire, lambda message, _: heard.append(message))], follow_up)
        await runner.failure

    with pytest.raises(Enough):
        runner.run(main())
    assert stepped_after == [0, 2]


def test_a_station_that_sleeps_does_its_syncs_and_chores_and_lets_requests_go_on():
    (radio, _air), runner, chores = link(), AsyncStation(time.monotonic), []

    async def main():
        runner.start(Mock(step=lambda now, frames: float("inf")), radio, [])
        synced, done_twice = (asyncio.get_running_loop().create_future() for _ in range(2))
        runner.offload(0.01, lambda: "written", synced.set_result)
        assert await synced == "written"
        runner.every(0.01, lambda: chores.append(1) or (len(chores) == 2 and done_twice.set_result(None)))
        await done_twice
        runner.offload(0.0, Mock(side_effect=Enough), Mock())
        await runner.failure

    with pytest.raises(Enough):
        runner.run(main())

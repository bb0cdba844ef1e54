"""The second half of the link emulator: it delivers frames to its share of the radios on this machine.

It sees every frame, and asks the same model as `sim` does (`RadioModel` or `SharedAir`) who gets it and how
late. Each delivery then waits twice:

1. In a wheel of 1 ms slots, until it is *due*. Jitter is drawn on the wheel's own grid: a frame is due at one
   of the slots' instants within the scenario's range of delays. Senders don't keep time with the wheel, so
   delays are as uniform as the scenario asks, and rounding adds nothing to a hop.
2. In its receiver's queue, until that queue is *released* as one datagram. An urgent frame is released at
   once, unless the receiver was woken less than `RADIO_GAP_S` ago: a node would not look at it before then
   anyway. Background frames go along with urgent ones, or on their own after `BACKGROUND_HOLD_S`. So no frame
   comes early, and the number of datagrams is bounded however much a radio hears.

On shared air the wheel would do harm: it wakes nodes together, so their answers would collide more often than
they should. So each sender's frames contend for the air a random part of a slot late, and that *phase* is
taken off again afterwards.

*Lag* runs from the instant at which a queue should have been released, which is reckoned from the senders'
own timestamps, to the end of the batch of sends in which it left. While the links are overdue, frames count
as that late too. Lag is recorded, and never subtracted from anything.
"""

import gc
import math
import pickle
import socket
import time
from collections import defaultdict
from collections.abc import Iterable, Sequence
from random import Random

import numpy as np

from skerry.model.ports import RADIO_GAP_S
from skerry_testbed.history import events
from skerry_testbed.link_emulator.egress import Batch, RadioEgress
from skerry_testbed.link_emulator.node_radio import DATAGRAM_BYTES, SENT, Datagram, Downlink
from skerry_testbed.link_emulator.traffic_stats import Overflows, TrafficStats
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world import radio_links
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.csma_native import shared_air
from skerry_testbed.world.radio_model import RadioModel

TICK_S = 0.001
BACKGROUND_HOLD_S = 0.040
GC_THRESHOLD = 200_000  # the wheel is full of short-lived tuples, and there are no cycles to find

_SLOTS_A_SECOND = 1 / TICK_S
_GAP_SLOTS = round(RADIO_GAP_S / TICK_S)
_HOLD_SLOTS = round(BACKGROUND_HOLD_S / TICK_S)
_READ_FOR_S = 0.002  # then what is due goes out, however much more has come


class _Slot:
    """What happens in one millisecond. Queues go by `socket_number`: odd ones are urgent."""

    __slots__ = ("due", "released")

    def __init__(self) -> None:
        self.due: list[tuple[int, bytes]] = []
        self.released: list[int] = []


class RadioShard:
    def __init__(
        self,
        run_context: RunContext,
        sock: socket.socket,
        receivers: Sequence[int],
        senders: Sequence[socket.socket] = (),
    ) -> None:
        """On shared air there is one shard, with every radio. `senders` are for its `RadioEgress`."""
        spec, radios = run_context.fleet_setup.scenario.radio, len(run_context.fleet_setup.radios)
        self._run_context = run_context
        self._sock = sock
        self._air: RadioModel | SharedAir[tuple[bytes, bool, int]] = (
            shared_air(spec, radios, Random())
            if spec.mac == "csma"
            else RadioModel(run_context.fleet_setup, Random(), receivers)
        )
        self._downlink = Downlink(run_context)
        self._egress = RadioEgress(run_context, sock, senders)
        self._now = run_context.shared_memory.true_clock()
        self._news_of_links = run_context.shared_memory.links.news
        self._links_due_s = math.inf
        self._delay_s = spec.delay_ms / 1000
        # Unless the jitter is a whole number of slots, the slot drawn may lie beyond the range.
        self._grid_lag_s = 0.0 if spec.jitter_ms and not spec.jitter_ms % (1000 * TICK_S) else TICK_S
        self._wheel: defaultdict[int, _Slot] = defaultdict(_Slot)
        self._queues: list[list[bytes]] = [[] for _ in range(2 * radios)]
        self._release_at = [-1 << 62] * (2 * radios)  # for an empty urgent queue: no sooner than this slot
        self._frames_heard = 0
        self._rng = np.random.default_rng()
        self._phases_us = [0] * radios

    def serve(self) -> None:
        """As a process of its own, to which the ingress sends batches."""
        gc.set_threshold(GC_THRESHOLD)
        while not self._run_context.shared_memory.serving[0]:
            time.sleep(0.01)
        stats, overflows = TrafficStats(self._run_context, "shard"), Overflows(self._sock)
        while True:
            self.deliver()
            more = self.receive()
            self.deliver()
            now = self._now()
            if over_s := stats.due_after_s(now):
                stats.record(*self.stats(over_s), overflows.take())
            if not self._wheel:
                await_data(self._sock.fileno(), 1.0)
            elif not more:
                time.sleep(-now % TICK_S)

    def receive(self) -> bool:
        """True if more may be waiting."""
        until = self._now() + _READ_FOR_S
        try:
            while self._now() < until:
                self.accept(self._sock.recv(DATAGRAM_BYTES))
        except BlockingIOError:
            return False
        return True

    def idle_s(self, now: float) -> float:
        """For how long it can do without a turn, if no frame is sent."""
        if isinstance(self._air, SharedAir) and not self._air.idle:
            return 0.0
        return max(0.0, (min(self._wheel) - 2) * TICK_S - now) if self._wheel else 1.0

    def tune(self, notice: bytes) -> None:
        self._air.tune(pickle.loads(notice))
        self._links_due_s = self._now() + radio_links.TICK_S
        if isinstance(self._air, SharedAir):
            self._phases_us = self._rng.integers(0, round(1e6 * TICK_S), len(self._phases_us)).tolist()

    def accept(self, batch: bytes, complete_until_s: float | None = None) -> None:
        """Takes a run of records. No frame that was sent before `complete_until_s` is still to come."""
        if notice := self._news_of_links():
            self.tune(notice)
        air, now, unpack, at = self._air, self._now(), SENT.unpack_from, 0
        sent_s = None
        while at < len(batch):
            sender, length, urgent, sent_s = unpack(batch, at)
            at += SENT.size + length
            if sent_s > now:  # a clock on another machine may be ahead
                sent_s = now
            if isinstance(air, SharedAir):
                phase_us = self._phases_us[sender]
                air.offer(
                    sender, length, int(sent_s * 1e6) + phase_us, (batch[at - length : at], urgent, phase_us)
                )
            elif hearers := air.carry(sender, length, sent_s):
                self._file(batch[at - length : at], urgent, sent_s, hearers)
        if isinstance(air, SharedAir) and (until_s := complete_until_s or sent_s):
            for (frame, urgent, phase_us), end_us, reached in air.advance(int(until_s * 1e6)):
                self._file(frame, urgent, (end_us - phase_us) / 1e6, reached.items())

    def _file(self, frame: bytes, urgent: bool, sent_s: float, hearers: Iterable[tuple[int, float]]) -> None:
        wheel, delay_s = self._wheel, self._delay_s
        first = math.ceil((sent_s + delay_s) * _SLOTS_A_SECOND) - delay_s * _SLOTS_A_SECOND + 1e-6
        for receiver, after_s in hearers:
            wheel[int(first + after_s * _SLOTS_A_SECOND)].due.append((2 * receiver + urgent, frame))

    def deliver(self) -> None:
        wheel, current = self._wheel, math.floor(self._now() * _SLOTS_A_SECOND + 1e-9)
        if not wheel or min(wheel) > current:
            return
        if notice := self._news_of_links():
            self.tune(notice)
        queues, release_at = self._queues, self._release_at
        for number in sorted(number for number in wheel if number <= current):
            for queue, frame in wheel[number].due:
                if not queues[queue]:
                    at = max(number, release_at[queue]) if queue & 1 else number + _HOLD_SLOTS
                    release_at[queue] = at
                    wheel[at].released.append(queue)
                queues[queue].append(frame)
        datagrams: list[Datagram] = []
        batch = Batch(datagrams, [])
        for number in sorted(number for number in wheel if number <= current):
            if frames := self._release(number, wheel.pop(number).released, current, datagrams):
                batch.due.append((min(number * TICK_S, self._links_due_s) - self._grid_lag_s, frames))
                self._frames_heard += frames
        self._egress.send(batch)

    def _release(self, number: int, released: list[int], current: int, datagrams: list[Datagram]) -> int:
        """Says how many frames it added to the datagrams."""
        queues, release_at, pack, count = self._queues, self._release_at, self._downlink.pack, 0
        for queue in released:
            frames = queues[queue]
            if not frames or release_at[queue] != number:  # its background frames went with urgent ones
                continue
            queues[queue] = []
            if queue & 1:
                release_at[queue] = current + _GAP_SLOTS
                if background := queues[queue - 1]:
                    frames, queues[queue - 1] = background + frames, []
            pack(queue, frames, datagrams)
            count += len(frames)
        return count

    def stats(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        traffic, self._frames_heard = events.Traffic(over_s, frames_heard=self._frames_heard), 0
        traffic.lost_to_airtime, traffic.dropped_unsent = self._air.take_losses()
        return traffic, self._egress.lags.take()

"""The second half of the link emulator: it delivers frames to its share of the radios on this machine.

It sees every frame, and asks the same model as `sim` does (`RadioModel` or `SharedAir`) who gets it and how
late. Each delivery then waits twice:

1. In a wheel of 1 ms slots, until it is *due*. Jitter is drawn on the wheel's own grid: a frame is due at one
   of the slots' instants within the scenario's range of delays. Senders don't keep time with the wheel, so
   delays are as uniform as the scenario asks, and rounding adds nothing to a hop.
2. In its receiver's queue, until that queue is *released* as one datagram. A frame that wakes its receiver is
   released at once, unless the receiver naps or was woken less than `RADIO_GAP_S` ago: a node would not look
   at it before then anyway. Frames that it sleeps through go along with one that wakes it. Otherwise they go
   to its quiet socket just before its next timed step, or after `QUIET_HOLD_S`. So no frame comes early, and
   the number of datagrams is bounded however much a radio hears.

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
from skerry_testbed.link_emulator.node_radio import DATAGRAM_BYTES, SENT, Datagram, Downlink, digest_in
from skerry_testbed.link_emulator.traffic_stats import Overflows, TrafficStats
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world import radio_links
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.csma_native import shared_air
from skerry_testbed.world.radio_model import RadioModel

TICK_S = 0.001
QUIET_HOLD_S = 0.100
GC_THRESHOLD = 200_000  # the wheel is full of short-lived tuples, and there are no cycles to find

_SLOTS_A_SECOND = 1 / TICK_S
_GAP_SLOTS = round(RADIO_GAP_S / TICK_S)
_HOLD_SLOTS = round(QUIET_HOLD_S / TICK_S)
_LEAD_SLOTS = 2  # quiet frames leave this long before a timed step
_READ_FOR_S = 0.002  # then what is due goes out, however much more has come
_NEVER = 1 << 62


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
        self._air: RadioModel | SharedAir[tuple[bytes, int]] = (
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
        self._digests = run_context.shared_memory.radio_digest
        self._naps_until_s = run_context.shared_memory.radio_nap_until_s
        self._next_steps_s = run_context.shared_memory.radio_next_step_s
        self._wheel: defaultdict[int, list[tuple[int, int, bytes]]] = defaultdict(list)
        self._queues: dict[int, list[bytes]] = {}  # by receiver; none is empty
        # These are slots, by receiver.
        self._queued_at = [0] * radios
        self._waking_at = [_NEVER] * radios  # when the first frame in its queue that wakes it was due
        self._gap_ends_at = [-_NEVER] * radios
        self._delivered_at = -_NEVER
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
            if not (self._wheel or self._queues):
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
        if self._queues or (isinstance(self._air, SharedAir) and not self._air.idle):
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
            sender, length, sent_s = unpack(batch, at)
            at += SENT.size + length
            if sent_s > now:  # a clock on another machine may be ahead
                sent_s = now
            if isinstance(air, SharedAir):
                phase_us = self._phases_us[sender]
                air.offer(sender, length, int(sent_s * 1e6) + phase_us, (batch[at - length : at], phase_us))
            elif hearers := air.carry(sender, length, sent_s):
                self._file(batch[at - length : at], sent_s, hearers)
        if isinstance(air, SharedAir) and (until_s := complete_until_s or sent_s):
            for (frame, phase_us), end_us, reached in air.advance(int(until_s * 1e6)):
                self._file(frame, (end_us - phase_us) / 1e6, reached.items())

    def _file(self, frame: bytes, sent_s: float, hearers: Iterable[tuple[int, float]]) -> None:
        wheel, delay_s = self._wheel, self._delay_s
        first = math.ceil((sent_s + delay_s) * _SLOTS_A_SECOND) - delay_s * _SLOTS_A_SECOND + 1e-6
        digest = digest_in(frame, 0, len(frame))
        for receiver, after_s in hearers:
            wheel[int(first + after_s * _SLOTS_A_SECOND)].append((receiver, digest, frame))

    def deliver(self) -> None:
        wheel, current = self._wheel, math.floor(self._now() * _SLOTS_A_SECOND + 1e-9)
        due = sorted(slot for slot in wheel if slot <= current)
        if current == self._delivered_at and not due:
            return
        self._delivered_at = current
        if notice := self._news_of_links():
            self.tune(notice)
        queues, waking_at, digests = self._queues, self._waking_at, self._digests
        for slot in due:
            for receiver, digest, frame in wheel.pop(slot):
                if receiver in queues:
                    queues[receiver].append(frame)
                else:
                    queues[receiver], self._queued_at[receiver] = [frame], slot
                if slot < waking_at[receiver] and digest != digests[receiver]:
                    waking_at[receiver] = slot
        self._egress.send(self._release(current))

    def _release(self, current: int) -> Batch:
        datagrams: list[Datagram] = []
        released: defaultdict[int, int] = defaultdict(int)
        for receiver in list(self._queues):
            waking = self._waking_at[receiver] != _NEVER
            if waking:
                nap_ends_at = math.ceil(self._naps_until_s[receiver] * _SLOTS_A_SECOND)
                slot = max(self._waking_at[receiver], self._gap_ends_at[receiver], nap_ends_at)
            else:
                slot = self._quiet_slot(receiver)
            if slot > current:
                continue
            if waking:
                self._waking_at[receiver], self._gap_ends_at[receiver] = _NEVER, current + _GAP_SLOTS
            frames = self._queues.pop(receiver)
            self._downlink.pack(2 * receiver + waking, frames, datagrams)
            released[slot] += len(frames)
            self._frames_heard += len(frames)
        due = [(min(at * TICK_S, self._links_due_s) - self._grid_lag_s, n) for at, n in released.items()]
        return Batch(datagrams, due)

    def _quiet_slot(self, receiver: int) -> int:
        queued_at = self._queued_at[receiver]
        step_at = self._next_steps_s[receiver] * _SLOTS_A_SECOND - _LEAD_SLOTS
        return int(step_at) if queued_at <= step_at < queued_at + _HOLD_SLOTS else queued_at + _HOLD_SLOTS

    def stats(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        traffic, self._frames_heard = events.Traffic(over_s, frames_heard=self._frames_heard), 0
        traffic.lost_to_airtime, traffic.dropped_unsent = self._air.take_losses()
        return traffic, self._egress.lags.take()

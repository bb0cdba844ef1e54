"""The second half of the link emulator: a process that delivers frames to its share of the radios here.

It sees every frame, asks the world's `Air` who gets it and how late, and files it in a wheel of 1 ms slots.
What falls due for one radio in one tick goes as one datagram. So a shard that falls behind sends fewer and
fuller datagrams, and catches up the faster.

Jitter is drawn on the wheel's own grid: a frame is due at one of the slots' instants within the scenario's
range of delays. Senders don't keep time with the wheel, so delays are as uniform as the scenario asks, and
rounding adds nothing to a hop. *Lag* runs from that instant, which is reckoned from the sender's own
timestamp, to the end of the batch of sends in which the frame left. While the keeper is late with the links,
frames count as that late too. Lag is recorded, and never subtracted from anything.
"""

import bisect
import math
import pickle
import socket
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from random import Random

import msgspec

from skerry.harness.children import await_data
from skerry.harness.mast import LOST_MS, SENT, TALLY_S, TICK_S, Tally, dropped
from skerry.harness.stage import LOOPBACK, Stage
from skerry.history import events
from skerry.world import links
from skerry.world.air import Air

_LAG_MS = (*(round(0.1 * 1.1**step, 2) for step in range(130)), LOST_MS, math.inf)
_DATAGRAM_BYTES = 65_000
_READ_FOR_S = 0.002  # then what is due goes out, however much more has come

_encode = msgspec.msgpack.Encoder().encode

_Slot = defaultdict[int, list[bytes]]


class Shard:
    def __init__(self, stage: Stage, sock: socket.socket, receivers: Sequence[int]) -> None:
        radio = stage.cast.scenario.radio
        self._stage = stage
        self._sock = sock
        self._air = Air(stage.cast, Random(), receivers)
        self._now = stage.panel.true_clock()
        self._delay_s = radio.delay_ms / 1000
        self._frames_a_datagram = _DATAGRAM_BYTES // (radio.mtu + 5)
        # Unless the jitter is a whole number of slots, the slot drawn may lie beyond the range.
        self._grid_lag_ms = (
            0.0 if radio.jitter_ms and not radio.jitter_ms % (1000 * TICK_S) else 1000 * TICK_S
        )
        self._wheel: defaultdict[int, _Slot] = defaultdict(lambda: defaultdict(list))
        self._lags = [0] * len(_LAG_MS)
        self._drops = 0
        self._links_due_s = math.inf

    def serve(self) -> None:
        panel = self._stage.panel
        while not panel.serving[0]:
            time.sleep(0.01)
        tally, tallied_at = Tally(self._stage, "shard"), self._now()
        while True:
            self.deliver()
            if notice := panel.links.news():
                self.tune(notice)
            more = self.receive()
            self.deliver()
            now = self._now()
            if now >= tallied_at + TALLY_S:
                tally.record(*self.tally(now - tallied_at))
                tallied_at = now
            if not self._wheel:
                await_data(self._sock.fileno(), 1.0)
            elif not more:
                time.sleep(-now % TICK_S)

    def tune(self, notice: bytes) -> None:
        self._air.tune(pickle.loads(notice))
        self._links_due_s = self._now() + links.TICK_S

    def receive(self) -> bool:
        """True if more may be waiting."""
        carry, wheel, delay_s = self._air.carry, self._wheel, self._delay_s
        unpack, head_bytes, slots_a_second = SENT.unpack_from, SENT.size, 1 / TICK_S
        until = self._now() + _READ_FOR_S
        with suppress(BlockingIOError):
            while (now := self._now()) < until:
                batch, at = self._sock.recv(_DATAGRAM_BYTES), 0
                while at < len(batch):
                    sender, length, urgent, sent_at = unpack(batch, at)
                    at += head_bytes + length
                    # A clock on another machine may be ahead, but no frame comes before it is sent.
                    sent_at = min(sent_at, now)
                    if deliveries := carry(sender, length, sent_at):
                        frame = batch[at - length : at]
                        first = math.ceil((sent_at + delay_s) * slots_a_second) - delay_s * slots_a_second
                        for receiver, after_s in deliveries:
                            slot = wheel[int(first + after_s * slots_a_second + 1e-6)]
                            slot[receiver if urgent else ~receiver].append(frame)
            return True
        return False

    def deliver(self) -> None:
        current = self._now() / TICK_S
        due = sorted(slot for slot in self._wheel if slot <= current)
        if not due:
            return
        slots = [self._wheel.pop(slot) for slot in due]
        counts = [sum(map(len, slot.values())) for slot in slots]
        post = slots[0]
        for slot in slots[1:]:
            for receiver, frames in slot.items():
                post[receiver] += frames
        send, most = self._sock.sendto, self._frames_a_datagram
        host, panel = LOOPBACK[0], self._stage.panel
        for receiver, frames in post.items():
            port = panel.radio_port[receiver] if receiver >= 0 else panel.background_port[~receiver]
            try:
                while len(frames) > most:
                    send(_encode(frames[:most]), (host, port))
                    del frames[:most]
                send(_encode(frames), (host, port))
            except OSError:
                self._lags[-2] += len(frames)
        now = self._now()
        for number, count in zip(due, counts, strict=True):
            late_s = now - min(number * TICK_S, self._links_due_s)
            self._lags[bisect.bisect_left(_LAG_MS, 1000 * late_s + self._grid_lag_ms)] += count

    def tally(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        traffic = events.Traffic(
            over_s, frames_heard=sum(self._lags), lost_to_airtime=self._air.lost_to_airtime
        )
        drops = dropped(self._sock)
        self._lags[-2] += drops - self._drops + self._lags[-1]
        filled = [(ms, count) for ms, count in zip(_LAG_MS[:-1], self._lags, strict=False) if count]
        self._lags, self._drops, self._air.lost_to_airtime = [0] * len(_LAG_MS), drops, 0
        return traffic, events.Lag([ms for ms, _ in filled], [count for _, count in filled])

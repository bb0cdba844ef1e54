"""Shared air: 802.11 broadcast, as scenarios/FORMAT.md defines it for `mac = "csma"`.

This is a discrete-event model in whole microseconds, and both drivers run it unchanged. A driver offers
each frame with the time at which its node sent it, and calls `advance` to learn which transmissions have
ended and who got them. There are three kinds of event:

    offer   a frame joins its sender's queue; a sender that was idle draws a backoff and starts to count down
    fire    a countdown may have run out; if it was frozen meanwhile, the event is put back for later
    end     a transmission is over, and those receivers that nothing disturbed have it

All the deciding happens when a transmission starts, in one pass over the radios that it reaches. Two
transmissions overlap at a radio exactly if one starts while the other is on the air there, so it is enough to
compare the new one with those that have not ended.
"""

import math
from collections import deque
from heapq import heappop, heappush
from itertools import count
from random import Random
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from skerry_testbed.world.radio_model import FrameTooLong
from skerry_testbed.world.scenario import CAPTURE_RATIO, RadioSpec

if TYPE_CHECKING:
    from skerry_testbed.world.radio_links import Mesh

T = TypeVar("T")

DIFS_US = 34
"""The silence that a sender waits for before it counts slots."""
SLOT_US = 9
BACKOFF_SLOTS = 16
SENSING_US = 4
QUEUE_FRAMES = 64
QUEUE_US = 500_000

Hearers = dict[int, float]
"""Receivers, each with its delay in seconds after the transmission's end."""

# In the order in which events of the same microsecond happen.
_END, _OFFER, _FIRE = range(3)


def airtime_us(size: int, kbit_s: float) -> int:
    return 20 + 4 * math.ceil((22 + 8 * (size + 64)) / (4 * kbit_s / 1000))


class _Radio(Generic[T]):
    __slots__ = (
        "busy_until_us", "capture_m", "count_from_us", "hearers", "index",
        "queue", "quiet_at_us", "receiving_until_us", "signals", "slots",
    )  # fmt: skip

    def __init__(self, index: int) -> None:
        self.index = index
        # As a sender. It is counting down exactly if its queue is not empty.
        self.queue: deque[tuple[int, int, T]] = deque()  # offered at, size, frame
        self.slots = 0
        self.count_from_us = 0
        self.busy_until_us = 0  # the end of the last transmission that it sensed or made
        # As a receiver.
        self.signals: list[tuple[int, float]] = []  # the end and the distance of what may be on the air here
        self.quiet_at_us = 0  # the latest of those ends
        self.receiving_until_us = 0  # it takes no frame that starts earlier
        self.hearers: Hearers = {}  # of the frame that it took last: it leaves them if that frame is spoilt
        self.capture_m = 0.0  # an overlapping sender that is nearer than this spoils that frame


class SharedAir(Generic[T]):
    def __init__(self, spec: RadioSpec, radios: int, rng: Random) -> None:
        self.lost_to_airtime = 0
        """Frames that collided, or came while the receiver was sending: one for each receiver."""
        self.dropped_unsent = 0
        """Frames for which their sender's queue had no room, or that waited in it for too long."""
        self._spec = spec
        self._delay_s, self._jitter_s = spec.delay_ms / 1000, spec.jitter_ms / 1000
        self._random = rng.random
        self._radios = [_Radio[T](index) for index in range(radios)]
        self._events: list[tuple[int, int, int, Any]] = []
        self._serials = count()
        self._now_us = 0
        self._starts = [0] * (radios + 1)
        self._reached: list[tuple[_Radio[T], float, float]] = []
        self._running = [True] * radios

    @property
    def idle(self) -> bool:
        return not self._events

    def tune(self, mesh: "Mesh") -> None:
        starts, receivers, metres, loss = mesh.reach_by_sender
        self._starts, self._running = starts.tolist(), mesh.running.tolist()
        radios = map(self._radios.__getitem__, receivers.tolist())
        self._reached = list(zip(radios, metres.tolist(), loss.tolist(), strict=True))

    def take_losses(self) -> tuple[int, int]:
        """`lost_to_airtime` and `dropped_unsent` since the last call."""
        losses = self.lost_to_airtime, self.dropped_unsent
        self.lost_to_airtime = self.dropped_unsent = 0
        return losses

    def offer(self, sender: int, size: int, at_us: int, frame: T) -> None:
        """A frame that is offered for a time that `advance` has passed counts as offered now."""
        if size > self._spec.mtu:
            raise FrameTooLong(f"a frame of {size} bytes, with an MTU of {self._spec.mtu}")
        at_us = max(at_us, self._now_us)
        heappush(self._events, (at_us, _OFFER, next(self._serials), (self._radios[sender], size, frame)))

    def advance(self, until_us: int) -> list[tuple[T, int, Hearers]]:
        """Runs up to that time, and gives the frames whose transmission ended, each with its end."""
        events, ended = self._events, []
        while events and events[0][0] < until_us:
            now_us, kind, _, subject = heappop(events)
            if kind == _FIRE:
                if (fire_us := subject.count_from_us + SLOT_US * subject.slots) > now_us:
                    heappush(events, (fire_us, _FIRE, subject.index, subject))
                else:
                    self._fire(subject, now_us)
            elif kind == _OFFER:
                self._enqueue(now_us, *subject)
            else:
                frame, hearers, undisturbed = subject
                self.lost_to_airtime += undisturbed - len(hearers)
                ended.append((frame, now_us, hearers))
        self._now_us = max(self._now_us, until_us)
        return ended

    def _enqueue(self, now_us: int, sender: _Radio[T], size: int, frame: T) -> None:
        queue = sender.queue
        if not queue:
            self._back_off(sender, now_us)
        elif len(queue) >= QUEUE_FRAMES:
            self._expire(sender, now_us)
        if len(queue) < QUEUE_FRAMES:
            queue.append((now_us, size, frame))
        else:
            self.dropped_unsent += 1

    def _expire(self, sender: _Radio[T], now_us: int) -> None:
        queue = sender.queue
        while queue and queue[0][0] < now_us - QUEUE_US:
            queue.popleft()
            self.dropped_unsent += 1

    def _back_off(self, sender: _Radio[T], now_us: int) -> None:
        sender.slots = slots = int(self._random() * BACKOFF_SLOTS)
        sender.count_from_us = from_us = max(now_us, sender.busy_until_us) + DIFS_US
        heappush(self._events, (from_us + SLOT_US * slots, _FIRE, sender.index, sender))

    def _fire(self, sender: _Radio[T], now_us: int) -> None:
        self._expire(sender, now_us)
        if not self._running[sender.index]:
            sender.queue.clear()
        if sender.queue:
            _, size, frame = sender.queue.popleft()
            self._transmit(sender, frame, now_us, now_us + airtime_us(size, self._spec.kbit_s))
        if sender.queue:
            self._back_off(sender, now_us)

    def _transmit(self, sender: _Radio[T], frame: T, now_us: int, end_us: int) -> None:
        if sender.receiving_until_us > now_us:
            sender.hearers.pop(sender.index, None)
        sender.hearers, sender.receiving_until_us = {}, end_us
        sender.busy_until_us = max(sender.busy_until_us, end_us)

        random, delay_s, jitter_s = self._random, self._delay_s, self._jitter_s
        sensed_us = now_us + SENSING_US
        hearers: Hearers = {}
        undisturbed = 0  # how many would get it if it were alone on the air
        for radio, metres, loss in self._reached[self._starts[sender.index] : self._starts[sender.index + 1]]:
            nearest_m = math.inf
            if radio.quiet_at_us <= now_us:
                radio.quiet_at_us, radio.signals = end_us, [(end_us, metres)]
            else:
                signals = [(end_us, metres)]
                for signal in radio.signals:
                    if signal[0] > now_us:
                        signals.append(signal)
                        if signal[1] < nearest_m:
                            nearest_m = signal[1]
                radio.signals = signals
                if end_us > radio.quiet_at_us:
                    radio.quiet_at_us = end_us
            receiving = radio.receiving_until_us > now_us
            if receiving and metres < radio.capture_m:
                radio.hearers.pop(radio.index, None)
            if loss < 0:  # no link: it only interferes
                continue

            if end_us > radio.busy_until_us:
                radio.busy_until_us = end_us
            if radio.queue:
                # A countdown freezes, unless it runs out before this transmission is sensed.
                counted_us = sensed_us - radio.count_from_us
                if counted_us <= SLOT_US * radio.slots:
                    if counted_us > 0:
                        radio.slots -= counted_us // SLOT_US
                    radio.count_from_us = radio.busy_until_us + DIFS_US

            luck = random() - loss  # one draw decides both the link's loss and the jitter
            if luck >= 0:
                undisturbed += 1
            if not receiving:
                radio.receiving_until_us, radio.hearers = end_us, hearers
                radio.capture_m = capture_m = CAPTURE_RATIO * metres
                if luck >= 0 and nearest_m >= capture_m:
                    hearers[radio.index] = delay_s + jitter_s * luck / (1 - loss)
        heappush(self._events, (end_us, _END, sender.index, (frame, hearers, undisturbed)))

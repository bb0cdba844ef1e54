# cython: boundscheck=False, wraparound=False, initializedcheck=False
"""Shared air: 802.11 broadcast, as scenarios/FORMAT.md defines it for `mac = "csma"`.

This is a discrete-event model in whole microseconds, and both drivers run it unchanged. A driver offers
each frame with the time at which its node sent it, and calls `next_ended` to learn which transmissions have
ended and who got them. There are three kinds of event:

    offer   a frame joins its sender's queue; a sender that was idle draws a backoff and starts to count down
    fire    a countdown may have run out; if it was frozen meanwhile, the event is put back for later
    end     a transmission is over, and those receivers that nothing disturbed have it

All the deciding happens when a transmission starts, in one pass over the radios that it reaches. Two
transmissions overlap at a radio exactly if one starts while the other is on the air there, so it is enough to
compare the new one with those that have not ended.
"""

import math
from array import array
from random import Random
from typing import Any

import numpy as np

from skerry_testbed.world.radio_links import Mesh
from skerry_testbed.world.radio_model import FrameTooLong, Hearers
from skerry_testbed.world.scenario import CAPTURE_RATIO, RadioSpec
from skerry_testbed.world.timer_heap import TimerHeap

_DIFS_US = 34  # the silence that a sender waits for before it counts slots
_SLOT_US = 9
_BACKOFF_SLOTS = 16
_SENSING_US = 4
_QUEUE_FRAMES = 64
_QUEUE_US = 500_000
_CAPTURE_RATIO = CAPTURE_RATIO

# An event's number is its kind and its radio. So events of one microsecond go in this order.
_END = 0
_OFFER = 1 << 16
_FIRE = 2 << 16
_KIND = 3 << 16
_RADIO = 0xFFFF

_SPOILT = -1
_FAR_M = math.inf


def airtime_us(size: int, kbit_s: float) -> int:
    return 20 + 4 * math.ceil((22 + 8 * (size + 64)) / (4 * kbit_s / 1000))


class Transmission(Hearers):
    """A radio's latest. Delays count from its end. Until then, a hearer that loses it is `_SPOILT`."""

    def __init__(self, sender: int) -> None:
        super().__init__()
        self.sender = sender
        self.frame: Any = None
        self.end_us = 0
        self.undisturbed = 0  # how many would get it if it were alone on the air


class _Offer:
    def __init__(self, sender: int, size: int, at_us: int, frame: object) -> None:
        self.sender, self.size, self.at_us, self.frame = sender, size, at_us, frame


class _Radio:
    def __init__(self, index: int) -> None:
        self.index = index
        # As a sender. It is counting down exactly if its queue is not empty.
        self.queue: list[_Offer] = []
        self.queued = 0
        self.sending = Transmission(index)
        self.slots = 0
        self.count_from_us = 0
        self.busy_until_us = 0  # the end of the last transmission that it sensed or made
        # As a receiver.
        self.signals = 0  # how many transmissions may be on the air here
        self.quiet_at_us = 0  # the latest of their ends
        self.receiving_until_us = 0  # it takes no frame that starts earlier
        self.taken: Transmission | None = None  # the frame that it took last, if it is among the hearers
        self.place = 0  # among those
        self.capture_m = 0.0  # an overlapping sender that is nearer than this spoils that frame


class SharedAir:
    def __init__(self, spec: RadioSpec, radios: int, rng: Random) -> None:
        assert radios <= _RADIO
        self.lost_to_airtime = 0
        """Frames that collided, or came while the receiver was sending: one for each receiver."""
        self.dropped_unsent = 0
        """Frames for which their sender's queue had no room, or that waited in it for too long."""
        self._airtimes_us = [airtime_us(size, spec.kbit_s) for size in range(spec.mtu + 1)]
        self._delay_s, self._jitter_s = spec.delay_ms / 1000, spec.jitter_ms / 1000
        self._random = rng.random
        self._radios = [_Radio(index) for index in range(radios)]
        self._events = TimerHeap()
        self._offers: dict[int, list[_Offer]] = {}  # by their time
        self._now_us = 0
        self._starts = np.zeros(radios + 1, np.int64).data
        self._running = np.ones(radios, np.bool_).data
        # The end and the distance of each radio's first signal, then of each one's second, and so on.
        self._signals = array("d", [0.0]) * (2 * radios)

    def is_idle(self) -> bool:
        return not self._events.count

    def tune(self, mesh: Mesh) -> None:
        starts, receivers, metres, loss = mesh.reach_by_sender
        self._starts, self._receivers, self._running = starts.data, receivers.data, mesh.running.data
        self._metres, self._loss = metres.data, loss.data

    def take_losses(self) -> tuple[int, int]:
        """`lost_to_airtime` and `dropped_unsent` since the last call."""
        losses = self.lost_to_airtime, self.dropped_unsent
        self.lost_to_airtime = self.dropped_unsent = 0
        return losses

    def offer(self, sender: int, size: int, at_us: int, frame: object) -> None:
        """A frame that is offered for a time that the model has passed counts as offered now."""
        if not 0 <= sender < len(self._radios):
            raise IndexError(f"there is no radio {sender}")
        if size >= len(self._airtimes_us):
            raise FrameTooLong(f"a frame of {size} bytes, with an MTU of {len(self._airtimes_us) - 1}")
        at_us = max(at_us, self._now_us)
        offer, together = _Offer(sender, size, at_us, frame), self._offers.setdefault(at_us, [])
        if not together:
            self._plan(at_us, _OFFER, 0)
        together.append(offer)

    def next_ended(self, until_us: int) -> Transmission | None:
        """Runs until a transmission ends, which holds until the next call; or else up to that time."""
        events = self._events
        while events.first_at < until_us:
            now_us = int(events.first_at)
            event = events.pop()
            sender = self._radios[event & _RADIO]
            if event & _KIND == _END:
                return self._finish(sender.sending)
            if event & _KIND == _OFFER:
                for offer in self._offers.pop(now_us):
                    self._enqueue(offer)
                continue
            fire_us = sender.count_from_us + _SLOT_US * sender.slots
            if fire_us > now_us:
                self._plan(fire_us, _FIRE, sender.index)
            else:
                self._fire(sender, now_us)
        self._now_us = max(self._now_us, until_us)
        return None

    def _plan(self, at_us: int, kind: int, radio: int) -> None:
        self._events.push(at_us, kind | radio)

    def _enqueue(self, offer: _Offer) -> None:
        sender = self._radios[offer.sender]
        if not sender.queued:
            self._back_off(sender, offer.at_us)
        elif sender.queued >= _QUEUE_FRAMES:
            self._expire(sender, offer.at_us)
        if len(sender.queue) < _QUEUE_FRAMES:
            sender.queue.append(offer)
        else:
            self.dropped_unsent += 1
        sender.queued = len(sender.queue)

    def _expire(self, sender: _Radio, now_us: int) -> None:
        while sender.queue:
            offer = sender.queue[0]
            if offer.at_us >= now_us - _QUEUE_US:
                break
            del sender.queue[0]
            self.dropped_unsent += 1

    def _back_off(self, sender: _Radio, now_us: int) -> None:
        share = self._random()
        sender.slots = int(share * _BACKOFF_SLOTS)
        sender.count_from_us = max(now_us, sender.busy_until_us) + _DIFS_US
        self._plan(sender.count_from_us + _SLOT_US * sender.slots, _FIRE, sender.index)

    def _fire(self, sender: _Radio, now_us: int) -> None:
        self._expire(sender, now_us)
        if not self._running[sender.index]:
            sender.queue.clear()
        if sender.queue:
            offer = sender.queue.pop(0)
            self._transmit(sender, offer.frame, now_us, now_us + self._airtimes_us[offer.size])
        sender.queued = len(sender.queue)
        if sender.queued:
            self._back_off(sender, now_us)

    def _transmit(self, sender: _Radio, frame: object, now_us: int, end_us: int) -> None:
        if sender.receiving_until_us > now_us:
            _spoil(sender)
        sender.taken, sender.receiving_until_us = None, end_us
        sender.busy_until_us = max(sender.busy_until_us, end_us)
        sending = sender.sending
        sending.frame, sending.end_us, sending.undisturbed = frame, end_us, 0
        sending.clear(self._starts[sender.index + 1] - self._starts[sender.index])

        for link in range(self._starts[sender.index], self._starts[sender.index + 1]):
            radio, metres, loss = self._radios[self._receivers[link]], self._metres[link], self._loss[link]
            nearest_m = self._add_signal(radio, metres, now_us, end_us)
            receiving = radio.receiving_until_us > now_us
            if receiving and metres < radio.capture_m:
                _spoil(radio)
            if loss < 0:  # no link: it only interferes
                continue

            if end_us > radio.busy_until_us:
                radio.busy_until_us = end_us
            if radio.queued:
                # A countdown freezes, unless it runs out before this transmission is sensed.
                counted_us = now_us + _SENSING_US - radio.count_from_us
                if counted_us <= _SLOT_US * radio.slots:
                    if counted_us > 0:
                        radio.slots -= counted_us // _SLOT_US
                    radio.count_from_us = radio.busy_until_us + _DIFS_US

            luck = self._random()  # one draw decides both the link's loss and the jitter
            luck -= loss
            if luck >= 0:
                sending.undisturbed += 1
            if not receiving:
                radio.receiving_until_us, radio.capture_m, radio.taken = end_us, _CAPTURE_RATIO * metres, None
                if luck >= 0 and nearest_m >= radio.capture_m:
                    radio.taken, radio.place = sending, sending.count
                    sending.add(radio.index, self._delay_s + self._jitter_s * luck / (1 - loss))
        self._plan(end_us, _END, sender.index)

    def _add_signal(self, radio: _Radio, metres: float, now_us: int, end_us: int) -> float:
        """Gives the distance of the nearest other sender that is on the air at this radio."""
        stride, at, kept_at, kept = 2 * len(self._radios), 2 * radio.index, 2 * radio.index, 0
        nearest_m = _FAR_M
        if radio.quiet_at_us > now_us:
            for _ in range(radio.signals):
                if self._signals[at] > now_us:
                    nearest_m = min(nearest_m, self._signals[at + 1])
                    self._signals[kept_at] = self._signals[at]
                    self._signals[kept_at + 1] = self._signals[at + 1]
                    kept, kept_at = kept + 1, kept_at + stride
                at += stride
            if kept_at >= len(self._signals):
                self._signals = array("d", bytes(self._signals)) * 2
        self._signals[kept_at], self._signals[kept_at + 1] = end_us, metres
        radio.signals, radio.quiet_at_us = kept + 1, max(radio.quiet_at_us, end_us)
        return nearest_m

    def _finish(self, ended: Transmission) -> Transmission:
        took, ended.count = ended.count, 0
        for place in range(took):
            if ended.receivers[place] != _SPOILT:
                ended.add(ended.receivers[place], ended.delays_s[place])
        self.lost_to_airtime += ended.undisturbed - ended.count
        return ended


def _spoil(radio: _Radio) -> None:
    if radio.taken is not None:
        radio.taken.receivers[radio.place] = _SPOILT

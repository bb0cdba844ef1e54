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
from array import array
from collections.abc import Sequence
from random import Random

import numpy as np

from skerry.model.ports import RADIO_GAP_S
from skerry_testbed.history import events
from skerry_testbed.link_emulator.downlink import DATAGRAM_BYTES, Downlink, Frames, socket_number
from skerry_testbed.link_emulator.egress import RadioEgress
from skerry_testbed.link_emulator.node_radio import SENT
from skerry_testbed.link_emulator.traffic_stats import Overflows, TrafficStats
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world import radio_links
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.frame_digest import digest_in
from skerry_testbed.world.radio_model import Hearers, RadioModel

TICK_S = 0.001
QUIET_HOLD_S = 0.300
GC_THRESHOLD = 200_000  # its objects are short-lived, and there are no cycles to find

_SLOTS_A_SECOND = 1 / TICK_S
_GAP_SLOTS = round(RADIO_GAP_S / TICK_S)
_HOLD_SLOTS = round(QUIET_HOLD_S / TICK_S)
_LEAD_SLOTS = 2  # quiet frames leave this long before a timed step
_RECHECK_SLOTS = 10  # a node may move its timer at any step
_READ_FOR_S = 0.002  # then what is due goes out, however much more has come
_NEVER = 1 << 62
_NEXT_FRAME = -1
_RECENT_SLOTS = 256
_HEAD_BYTES = SENT.size
_unpack_head = SENT.unpack_from


class _Queue(Frames):
    """The frames that have reached one radio and wait to be released. Its times are numbers of slots."""

    def __init__(self, receiver: int) -> None:
        super().__init__()
        self.receiver = receiver
        self.queued_at = 0  # when its first frame was due
        self.waking_at = _NEVER  # when its first frame that wakes the node was due
        self.gap_ends_at = -_NEVER
        self.check_at = _NEVER  # when to see next whether it may be released


class _Numbers:
    """A list of integers that keeps its room when it is emptied."""

    def __init__(self) -> None:
        self.count = 0
        self.numbers = array("i", [0]) * 16

    def add(self, number: int) -> None:
        if self.count == len(self.numbers):
            self.numbers = array("i", bytes(self.numbers)) * 2
        self.numbers[self.count] = number
        self.count += 1


class _Slot:
    """What happens in one millisecond. It is used again for a later one."""

    def __init__(self) -> None:
        self.number = _NEVER
        self.frames: list[bytes] = []
        self.last_frame = 0  # its count among all that were filed
        self.due = _Numbers()  # for each frame, `_NEXT_FRAME` and then its receivers
        self.checks = _Numbers()  # receivers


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
        self._air: RadioModel | SharedAir = (
            SharedAir(spec, radios, Random())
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
        self._wheel: dict[int, _Slot] = {}
        self._recent_slots = [_Slot()] * _RECENT_SLOTS  # by the low bits of their numbers
        self._spare_slots: list[_Slot] = []
        self._checks = _Numbers()
        self._filed = 0
        self._queues = [_Queue(receiver) for receiver in range(radios)]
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
            overflows.after_reading(now, more=more)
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
        if isinstance(self._air, SharedAir) and not self._air.is_idle():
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
        if isinstance(self._air, SharedAir):
            self._share_air(self._air, batch, self._now(), complete_until_s)
        else:
            self._carry(self._air, batch, self._now())

    def _carry(self, air: RadioModel, batch: bytes, now: float) -> None:
        end = 0
        while end < len(batch):
            at, sender = end + _HEAD_BYTES, batch[end] + 256 * batch[end + 1]
            end = at + batch[end + 2] + 256 * batch[end + 3]
            if air.reaches_any(sender):
                sent_s = _sent_s(batch, at, now)
                self._file(batch[at:end], sent_s, air.carry(sender, end - at, sent_s))

    def _share_air(self, air: SharedAir, batch: bytes, now: float, complete_until_s: float | None) -> None:
        end, sent_s = 0, 0.0
        while end < len(batch):
            at, sender = end + _HEAD_BYTES, batch[end] + 256 * batch[end + 1]
            end = at + batch[end + 2] + 256 * batch[end + 3]
            sent_s, phase_us = _sent_s(batch, at, now), self._phases_us[sender]
            air.offer(sender, end - at, int(sent_s * 1e6) + phase_us, (batch[at:end], phase_us))
        until_us = int((complete_until_s or sent_s) * 1e6)
        while (ended := air.next_ended(until_us)) is not None:
            frame, phase_us = ended.frame
            self._file(frame, (ended.end_us - phase_us) / 1e6, ended)

    def _file(self, frame: bytes, sent_s: float, hearers: Hearers) -> None:
        delay_s = self._delay_s
        first = math.ceil((sent_s + delay_s) * _SLOTS_A_SECOND) - delay_s * _SLOTS_A_SECOND + 1e-6
        self._filed += 1
        for place in range(hearers.count):
            slot = self._slot(int(first + hearers.delays_s[place] * _SLOTS_A_SECOND))
            if slot.last_frame != self._filed:
                slot.last_frame = self._filed
                slot.frames.append(frame)
                slot.due.add(_NEXT_FRAME)
            slot.due.add(hearers.receivers[place])

    def _slot(self, number: int) -> _Slot:
        slot = self._recent_slots[number & _RECENT_SLOTS - 1]
        if slot.number != number:
            if number not in self._wheel:
                self._wheel[number] = self._spare_slots.pop() if self._spare_slots else _Slot()
            slot = self._recent_slots[number & _RECENT_SLOTS - 1] = self._wheel[number]
            slot.number = number
        return slot

    def deliver(self) -> None:
        current = math.floor(self._now() * _SLOTS_A_SECOND + 1e-9)
        if not (numbers := sorted([number for number in self._wheel if number <= current])):
            return
        if notice := self._news_of_links():
            self.tune(notice)
        self._checks.count = 0
        for number in numbers:
            slot = self._wheel.pop(number)
            self._enqueue(slot)
            slot.number, slot.due.count, slot.checks.count, slot.frames = _NEVER, 0, 0, []
            self._spare_slots.append(slot)
        self._release(current)

    def _enqueue(self, slot: _Slot) -> None:
        """Gives the frames that are due to their receivers' queues, and notes which queues to check."""
        for at in range(slot.checks.count):
            self._checks.add(slot.checks.numbers[at])
        frame, digest, frames = b"", 0, 0
        for at in range(slot.due.count):
            receiver = slot.due.numbers[at]
            if receiver == _NEXT_FRAME:
                frame, frames = slot.frames[frames], frames + 1
                digest = digest_in(frame, 0, len(frame))
                continue
            queue = self._queues[receiver]
            wakes = queue.waking_at == _NEVER and digest != self._digests[receiver]
            if wakes:
                queue.waking_at = slot.number
            if not queue.count:
                queue.queued_at = slot.number
            if wakes or not queue.count:
                queue.check_at = slot.number
                self._checks.add(receiver)
            queue.add(frame)

    def _release(self, current: int) -> None:
        """Releases those of the queues whose time has come, and sets a time to check each of the others."""
        self._downlink.begin()
        released: dict[int, int] = {}  # how many frames, by the slot in which they should have left
        for place in range(self._checks.count):
            queue = self._queues[self._checks.numbers[place]]
            if queue.check_at > current:  # it has been checked since
                continue
            waking, at = queue.waking_at != _NEVER, self._release_at(queue)
            if at > current:
                queue.check_at = at if waking else min(at, current + _RECHECK_SLOTS)
                self._slot(queue.check_at).checks.add(queue.receiver)
                continue
            if waking:
                queue.gap_ends_at = current + _GAP_SLOTS
            at = max(at, queue.check_at)
            released[at] = released.get(at, 0) + queue.count
            self._frames_heard += queue.count
            self._downlink.pack(socket_number(queue.receiver, waking=waking), queue)
            queue.waking_at, queue.check_at = _NEVER, _NEVER
        due = [(min(at * TICK_S, self._links_due_s) - self._grid_lag_s, released[at]) for at in released]
        self._egress.send(self._downlink, due)

    def _release_at(self, queue: _Queue) -> int:
        if queue.waking_at != _NEVER:
            nap_ends_at = int(self._naps_until_s[queue.receiver] * _SLOTS_A_SECOND + 0.5)
            return max(queue.waking_at, queue.gap_ends_at, nap_ends_at)
        step_at = self._next_steps_s[queue.receiver] * _SLOTS_A_SECOND - _LEAD_SLOTS
        latest = queue.queued_at + _HOLD_SLOTS
        return int(step_at) if queue.queued_at <= step_at < latest else latest

    def stats(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        traffic, self._frames_heard = events.Traffic(over_s, frames_heard=self._frames_heard), 0
        traffic.lost_to_airtime, traffic.dropped_unsent = self._air.take_losses()
        return traffic, self._egress.lags.take()


def _sent_s(batch: bytes, frame_at: int, now: float) -> float:
    """Never after `now`, though a clock on another machine may be ahead."""
    sent_s: float = _unpack_head(batch, frame_at - _HEAD_BYTES)[2]
    return min(sent_s, now)

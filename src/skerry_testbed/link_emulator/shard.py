# cython: infer_types=True
"""The last part of the link emulator: it delivers frames to its share of the radios, and wakes their nodes.

A frame waits in a wheel of slots until it is due, and then goes into its hearer's inbox. If it wakes the
node, the node's bell is rung at once, unless the node naps or was woken less than `RADIO_GAP_S` ago: it would
not look at the frame before then anyway. If the node has read the frame by then, in a step that it took for
another reason, the bell stays silent.

*Lag* runs from the slot in which a frame was due, which is reckoned from its sender's own timestamp, until
the last bell of that turn has been rung. While the links are overdue, frames count as that late too. Lag is
recorded, and never subtracted from anything.
"""

import gc
import math
import time
from array import array

from skerry.model.ports import RADIO_GAP_S
from skerry_testbed.history import events
from skerry_testbed.link_emulator.air import RADIO_BITS, SLOT_S
from skerry_testbed.link_emulator.traffic_stats import LagHistogram, TrafficStats
from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import ring_bell
from skerry_testbed.world.frame_digest import callee_in, digest_in

GC_THRESHOLD = 200_000  # its objects are short-lived, and there are no cycles to find

_SLOTS_A_SECOND = 1 / SLOT_S
_GAP_SLOTS = round(RADIO_GAP_S / SLOT_S)
_RADIO_BITS = RADIO_BITS
_NEVER = 1 << 62
_NEXT_FRAME = -1
_RECENT_SLOTS = 256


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
        self.wakes = _Numbers()  # the radios whose bells have been put off until now


class RadioShard:
    def __init__(self, run_context: RunContext, batches: Rings, number: int) -> None:
        """`batches` has a ring for each shard. This one serves a run of the machine's radios."""
        fleet_setup, shared_memory = run_context.fleet_setup, run_context.shared_memory
        spec, radios, bells = fleet_setup.scenario.radio, len(fleet_setup.radios), run_context.bells
        self._run_context = run_context
        self._batches, self._number = batches, number
        mine = [node for rank, node in enumerate(bells) if rank * batches.count // len(bells) == number]
        fds = dict.fromkeys(fleet_setup.radios, -1) | {node: bells[node] for node in mine}
        self._nodes, self._bells = array("i", fds), array("i", fds.values())
        self._inboxes, self._rung = shared_memory.inboxes, shared_memory.bell_rung
        self._digests, self._naps_until_s = shared_memory.radio_digest, shared_memory.radio_nap_until_s
        self._now = shared_memory.true_clock()
        self._links_due_s = math.inf
        # Unless the jitter is a whole number of slots, the slot drawn may lie beyond the range.
        self._grid_lag_s = 0.0 if spec.jitter_ms and not spec.jitter_ms % (1000 * SLOT_S) else SLOT_S
        self._wheel: dict[int, _Slot] = {}
        self._recent_slots = [_Slot()] * _RECENT_SLOTS  # by the low bits of their numbers
        self._spare_slots: list[_Slot] = []
        self._to_wake = _Numbers()
        # By radio: where in its inbox the last frame that wakes it ends, or 0 if no bell is owed.
        self._waking_until = array("q", [0]) * radios
        self._gap_ends_at = array("q", [-_NEVER]) * radios
        self._filed = self._frames_heard = 0
        self._lags = LagHistogram()

    def serve(self) -> None:
        """As a process of its own."""
        gc.set_threshold(GC_THRESHOLD)
        while not self._run_context.shared_memory.serving[0]:
            time.sleep(0.01)
        stats = TrafficStats(self._run_context, "shard")
        while True:
            self.turn()
            now = self._now()
            if over_s := stats.due_after_s(now):
                stats.record(*self.stats(over_s))
            time.sleep(-now % SLOT_S)

    def idle_s(self, now: float) -> float:
        """For how long it can do without a turn, if no frame is sent."""
        return max(0.0, (min(self._wheel) - 2) * SLOT_S - now) if self._wheel else 1.0

    def turn(self) -> None:
        """Takes in the air's batches, and delivers what is due."""
        for batch in self._batches.take_all(self._number):
            self._links_due_s = self._batches.stamp
            self._file(batch)
        current = math.floor(self._now() * _SLOTS_A_SECOND + 1e-9)
        self._to_wake.count, due = 0, []
        for number in sorted([number for number in self._wheel if number <= current]):
            slot = self._wheel.pop(number)
            due.append((number, slot.wakes.count + slot.due.count - len(slot.frames)))
            self._deliver(slot)
            slot.number, slot.due.count, slot.wakes.count, slot.frames = _NEVER, 0, 0, []
            self._spare_slots.append(slot)
        self._wake(current)
        now = self._now() + self._grid_lag_s
        for number, frames in due:
            self._lags.add(1000 * (now - min(number * SLOT_S, self._links_due_s)), frames)

    def _file(self, batch: bytes) -> None:
        count = memoryview(batch)[:8].cast("q")[0]
        numbers, at, frame_end = memoryview(batch)[: 8 * count].cast("q"), 1, 8 * count
        while at < count:
            frame_at, first, frame = frame_end, at + 2, None
            frame_end, at = frame_at + numbers[at], first + numbers[at + 1]
            self._filed += 1
            for place in range(first, at):
                radio = numbers[place] & (1 << _RADIO_BITS) - 1
                if self._bells[radio] < 0:
                    continue
                slot = self._slot(numbers[place] >> _RADIO_BITS)
                if slot.last_frame != self._filed:
                    if frame is None:
                        frame = batch[frame_at:frame_end]
                    slot.last_frame = self._filed
                    slot.frames.append(frame)
                    slot.due.add(_NEXT_FRAME)
                slot.due.add(radio)

    def _slot(self, number: int) -> _Slot:
        slot = self._recent_slots[number & _RECENT_SLOTS - 1]
        if slot.number != number:
            if number not in self._wheel:
                self._wheel[number] = self._spare_slots.pop() if self._spare_slots else _Slot()
            slot = self._recent_slots[number & _RECENT_SLOTS - 1] = self._wheel[number]
            slot.number = number
        return slot

    def _deliver(self, slot: _Slot) -> None:
        """Puts the frames into their hearers' inboxes, and notes whom to wake. A full inbox loses a frame."""
        for at in range(slot.wakes.count):
            self._to_wake.add(slot.wakes.numbers[at])
        frame, digest, callee, frames = b"", 0, 0, 0
        for at in range(slot.due.count):
            radio = slot.due.numbers[at]
            if radio == _NEXT_FRAME:
                frame, frames = slot.frames[frames], frames + 1
                digest, callee = digest_in(frame, 0, len(frame)), callee_in(frame, 0, len(frame))
                continue
            self._frames_heard += 1
            self._inboxes.put(radio, frame, 0.0)
            if digest != self._digests[radio] or callee == self._nodes[radio]:
                if not self._waking_until[radio]:
                    self._to_wake.add(radio)
                self._waking_until[radio] = self._inboxes.written[radio]

    def _wake(self, current: int) -> None:
        for place in range(self._to_wake.count):
            radio = self._to_wake.numbers[place]
            nap_ends_at = int(self._naps_until_s[radio] * _SLOTS_A_SECOND + 0.5)
            at = max(self._gap_ends_at[radio], nap_ends_at)
            if at > current:
                self._slot(at).wakes.add(radio)
                continue
            if self._inboxes.read[radio] < self._waking_until[radio]:
                self._gap_ends_at[radio] = current + _GAP_SLOTS
                self._rung[radio] += 1
                ring_bell(self._bells[radio])
            self._waking_until[radio] = 0

    def stats(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        traffic, self._frames_heard = events.Traffic(over_s, frames_heard=self._frames_heard), 0
        return traffic, self._lags.take()

# cython: infer_types=True
"""Asks the same model as `sim` does (`RadioModel` or `SharedAir`) who gets each frame, and tells the shards.

A frame is *due* at a hearer in a *slot*, which is a whole millisecond. Jitter is drawn on that grid: a frame
is due at one of the slots' instants within the scenario's range of delays. Senders don't keep time with the
slots, so delays are as uniform as the scenario asks, and rounding adds nothing to a hop.

On shared air the slots would do harm: they wake nodes together, so their answers would collide more often
than they should. So each sender's frames contend for the air a random part of a slot late, and that *phase*
is taken off again afterwards. On a floor machine, frames come over the network after the model has passed
their time. That lateness is added to the phase, so it neither bunches them nor hides as delay.

Every shard gets the same *batch*. It begins with numbers of eight bytes: how many numbers there are, and then
for each frame its length, its number of hearers, and for each hearer `slot << RADIO_BITS | radio`. The frames
follow. The batch's stamp is the time at which its links were due to change.
"""

import math
from array import array
from random import Random

import numpy as np

from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world import radio_links
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.radio_links import Mesh
from skerry_testbed.world.radio_model import Hearers, RadioModel

SLOT_S = 0.001
RADIO_BITS = _RADIO_BITS = 16  # compiled, the private name is a C number

_SLOTS_A_SECOND = 1 / SLOT_S
_FULL_BATCH_BYTES = 64 << 10
_LONGEST_BATCH_BYTES = 1 << 20  # a full one, and one more frame that every radio hears
_BACKLOG_BYTES = 16 << 20  # a third of a second of 3,300 robots' frames


def rings_for(shards: int) -> Rings:
    return Rings(shards, _BACKLOG_BYTES, _LONGEST_BATCH_BYTES)


class Air:
    def __init__(self, run_context: RunContext, batches: Rings) -> None:
        """`batches` has a ring for each shard."""
        fleet_setup = run_context.fleet_setup
        spec, radios = fleet_setup.scenario.radio, len(fleet_setup.radios)
        mine = None if run_context.holds_floor else [fleet_setup.place[node] for node in run_context.bells]
        self._shared = SharedAir(spec, radios, Random()) if spec.mac == "csma" else None
        self._capped = None if self._shared else RadioModel(fleet_setup, Random(), mine)
        self._batches = batches
        self._now = run_context.shared_memory.true_clock()
        self._news_of_links = run_context.shared_memory.links.news
        self._links_due_s = math.inf
        self._delay_s = spec.delay_ms / 1000
        self._rng = np.random.default_rng()
        self._phases_us = np.zeros(radios, np.int64).data
        self._frames_come_late, self._until_us = run_context.holds_floor, 0
        self._offers: list[tuple[float, int, int, bytes]] = []
        self._numbers = array("q", [0]) * (_LONGEST_BATCH_BYTES // 8)
        self._frames: list[bytes] = []
        self._count, self._frames_bytes, self._deliveries = 1, 0, 0
        self.lost = 0
        """About how many deliveries the shards have had no room for. The caller resets it."""

    @property
    def model(self) -> RadioModel | SharedAir:
        model = self._shared or self._capped
        assert model
        return model

    def is_idle(self) -> bool:
        return self._shared is None or self._shared.is_idle()

    def follow_links(self) -> None:
        if (mesh := self._news_of_links()) is not None:
            self.tune(mesh)

    def tune(self, mesh: Mesh) -> None:
        self.model.tune(mesh)
        self._links_due_s = self._now() + radio_links.TICK_S
        self._phases_us = self._rng.integers(0, round(1e6 * SLOT_S), len(self._phases_us)).data

    def offer(self, sender: int, frame: bytes, sent_s: float) -> None:
        """In any order of time."""
        if self._shared is not None:
            sent_us, phase_us = int(sent_s * 1e6), self._phases_us[sender]
            if self._frames_come_late and sent_us < self._until_us:
                phase_us += self._until_us - sent_us
            self._shared.offer(sender, len(frame), sent_us + phase_us, (frame, phase_us))
        elif self._capped is not None and self._capped.reaches_any(sender):
            self._offers.append((sent_s, len(self._offers), sender, frame))

    def carry(self, until_s: float) -> None:
        """Decides as far as it can. No frame that was sent before `until_s` is still to be offered."""
        if self._shared is not None:
            self._until_us = until_us = int(until_s * 1e6)
            while (ended := self._shared.next_ended(until_us)) is not None:
                frame, phase_us = ended.frame
                self._add(frame, (ended.end_us - phase_us) / 1e6, ended)
        elif self._capped is not None:
            self._offers.sort()
            for sent_s, _, sender, frame in self._offers:
                self._add(frame, sent_s, self._capped.carry(sender, len(frame), sent_s))
            self._offers.clear()
        self._pass_on()

    def _add(self, frame: bytes, sent_s: float, hearers: Hearers) -> None:
        if not hearers.count:
            return
        delay_s, at = self._delay_s, self._count
        first = math.ceil((sent_s + delay_s) * _SLOTS_A_SECOND) - delay_s * _SLOTS_A_SECOND + 1e-6
        self._numbers[at], self._numbers[at + 1] = len(frame), hearers.count
        for place in range(hearers.count):
            slot = int(first + hearers.delays_s[place] * _SLOTS_A_SECOND)
            self._numbers[at + 2 + place] = slot << _RADIO_BITS | hearers.receivers[place]
        self._frames.append(frame)
        self._count += 2 + hearers.count
        self._frames_bytes += len(frame)
        self._deliveries += hearers.count
        if 8 * self._count + self._frames_bytes >= _FULL_BATCH_BYTES:
            self._pass_on()

    def _pass_on(self) -> None:
        if not self._frames:
            return
        self._numbers[0] = self._count
        batch = b"".join([memoryview(self._numbers)[: self._count], *self._frames])
        for shard in range(self._batches.count):
            if not self._batches.put(shard, batch, self._links_due_s):
                self.lost += 1 + self._deliveries // self._batches.count
        self._frames.clear()
        self._count, self._frames_bytes, self._deliveries = 1, 0, 0

"""What becomes of one frame: who gets it, and how late.

Every frame that reaches a radio takes up its airtime, also one that is then lost. A radio gets no frame that
would bring what it heard in the last 100 ms above the cap. Airtime is a receiver's own affair, so an emulator
is sharded by receiver: every shard sees every frame, and carries it to its own radios only.

This is the innermost loop of both drivers, so it works on flat arrays, and draws one number for both loss
and jitter.
"""

from array import array
from collections import deque
from collections.abc import Iterable, Iterator
from random import Random

import numpy as np

from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.radio_links import Mesh

OVERHEAD_BYTES = 60
WINDOW_S = 0.1
_SLICES = 20  # the window slides in steps, and is up to one step too long rather than too short


class FrameTooLong(ValueError):
    """An error in the sender."""


class Hearers:
    """The radios that get one frame, each with its delay in seconds. A model fills the same one again."""

    def __init__(self) -> None:
        self.count = 0
        self.receivers = array("q", [0])
        self.delays_s = array("d", [0.0])

    def __len__(self) -> int:
        return self.count

    def __iter__(self) -> Iterator[tuple[int, float]]:
        return iter([(self.receivers[place], self.delays_s[place]) for place in range(self.count)])

    def clear(self, room: int) -> None:
        self.count = 0
        if room > len(self.receivers):
            self.receivers = array("q", [0]) * (2 * room)
            self.delays_s = array("d", [0.0]) * (2 * room)

    def add(self, receiver: int, delay_s: float) -> None:
        self.receivers[self.count], self.delays_s[self.count] = receiver, delay_s
        self.count += 1


class RadioModel:
    def __init__(self, fleet_setup: FleetSetup, rng: Random, receivers: Iterable[int] | None = None) -> None:
        radio, radios = fleet_setup.scenario.radio, len(fleet_setup.radios)
        self.lost_to_airtime = 0
        self._mtu = radio.mtu
        self._delay_s, self._jitter_s = radio.delay_ms / 1000, radio.jitter_ms / 1000
        self._cap_bytes = radio.kbit_s * 1000 / 8 * WINDOW_S
        self._random = rng.random
        self._mine = None if receivers is None else np.isin(np.arange(radios), list(receivers))
        self._heard_ever = np.zeros(radios, np.int64)  # bytes
        self._heard_by_slice = deque([self._heard_ever.copy()] * (_SLICES + 1), maxlen=_SLICES + 1)
        self._heard = self._heard_ever.data
        self._heard_before = self._heard_by_slice[0].data  # the window began
        self._slice = 0
        self._slices_a_second = _SLICES / WINDOW_S
        self._starts = np.zeros(radios + 1, np.int64).data
        self._hearers = Hearers()

    def tune(self, mesh: Mesh) -> None:
        starts, receivers, loss = mesh.by_sender
        if self._mine is not None:
            kept = np.flatnonzero(self._mine[receivers])
            starts, receivers, loss = kept.searchsorted(starts), receivers[kept], loss[kept]
        self._starts, self._receivers, self._loss = starts.data, receivers.data, loss.data

    def take_losses(self) -> tuple[int, int]:
        """Since the last call: frames lost to airtime, and frames dropped unsent (never, under the cap)."""
        lost, self.lost_to_airtime = self.lost_to_airtime, 0
        return lost, 0

    def reaches_any(self, sender: int) -> bool:
        return self._starts[sender] != self._starts[sender + 1]

    def carry(self, sender: int, size: int, now: float) -> Hearers:
        """Who gets a frame of that many bytes. The answer holds until the next call."""
        if size > self._mtu:
            raise FrameTooLong(f"a frame of {size} bytes, with an MTU of {self._mtu}")
        passed = int(now * self._slices_a_second)
        passed -= self._slice
        if passed > 0:
            self._slice += passed
            self._heard_by_slice.extend([self._heard_ever.copy()] * min(passed, _SLICES + 1))
            self._heard_before = self._heard_by_slice[0].data
        size += OVERHEAD_BYTES
        hearers = self._hearers
        hearers.clear(self._starts[sender + 1] - self._starts[sender])
        for link in range(self._starts[sender], self._starts[sender + 1]):
            receiver, loss, luck = self._receivers[link], self._loss[link], self._random()
            self._heard[receiver] += size
            if luck < loss:
                continue
            if self._heard[receiver] - self._heard_before[receiver] > self._cap_bytes:
                self.lost_to_airtime += 1
            else:
                hearers.add(receiver, self._delay_s + self._jitter_s * (luck - loss) / (1 - loss))
        return hearers

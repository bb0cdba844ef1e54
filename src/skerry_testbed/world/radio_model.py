"""What becomes of one frame: who gets it, and how late.

Every frame that reaches a radio takes up its airtime, also one that is then lost. A radio gets no frame that
would bring what it heard in the last 100 ms above the cap. Airtime is a receiver's own affair, so an emulator
is sharded by receiver: every shard sees every frame, and carries it to its own radios only.

This is the innermost loop of both drivers, so it works on lists, and draws one number for both loss and
jitter.
"""

from collections import deque
from collections.abc import Iterable
from random import Random
from typing import TYPE_CHECKING

import numpy as np

from skerry_testbed.world.fleet_setup import FleetSetup

if TYPE_CHECKING:  # the links need SciPy, which must stay out of the nodes that share our constants
    from skerry_testbed.world.radio_links import Mesh

OVERHEAD_BYTES = 60
WINDOW_S = 0.1
_SLICES = 20  # the window slides in steps, and is up to one step too long rather than too short


class FrameTooLong(ValueError):
    """An error in the sender."""


class RadioModel:
    def __init__(self, fleet_setup: FleetSetup, rng: Random, receivers: Iterable[int] | None = None) -> None:
        radio, radios = fleet_setup.scenario.radio, len(fleet_setup.radios)
        self.lost_to_airtime = 0
        self._mtu = radio.mtu
        self._delay_s, self._jitter_s = radio.delay_ms / 1000, radio.jitter_ms / 1000
        self._cap_bytes = radio.kbit_s * 1000 / 8 * WINDOW_S
        self._random = rng.random
        self._mine = None if receivers is None else np.isin(np.arange(radios), list(receivers))
        self._heard = [0] * radios  # bytes, ever
        self._heard_by_slice = deque([self._heard.copy()] * (_SLICES + 1), maxlen=_SLICES + 1)
        self._slice = 0
        self._starts = [0] * (radios + 1)
        self._receivers: list[int] = []
        self._loss: list[float] = []

    def tune(self, mesh: "Mesh") -> None:
        starts, receivers, loss = mesh.by_sender
        if self._mine is not None:
            kept = np.flatnonzero(self._mine[receivers])
            starts, receivers, loss = kept.searchsorted(starts), receivers[kept], loss[kept]
        self._starts, self._receivers, self._loss = starts.tolist(), receivers.tolist(), loss.tolist()

    def take_losses(self) -> tuple[int, int]:
        """Since the last call: frames lost to airtime, and frames dropped unsent (never, under the cap)."""
        lost, self.lost_to_airtime = self.lost_to_airtime, 0
        return lost, 0

    def carry(self, sender: int, size: int, now: float) -> list[tuple[int, float]]:
        """The radios that get a frame of that many bytes, each with its delay in seconds."""
        if size > self._mtu:
            raise FrameTooLong(f"a frame of {size} bytes, with an MTU of {self._mtu}")
        if (passed := int(now * (_SLICES / WINDOW_S)) - self._slice) > 0:
            self._slice += passed
            self._heard_by_slice.extend([self._heard.copy()] * min(passed, _SLICES + 1))
        size += OVERHEAD_BYTES
        heard, before, cap = self._heard, self._heard_by_slice[0], self._cap_bytes
        random, delay_s, jitter_s = self._random, self._delay_s, self._jitter_s
        first, last = self._starts[sender], self._starts[sender + 1]
        deliveries = []
        for receiver, loss in zip(self._receivers[first:last], self._loss[first:last], strict=False):
            heard[receiver] = total = heard[receiver] + size
            if (luck := random() - loss) < 0:
                continue
            if total - before[receiver] > cap:
                self.lost_to_airtime += 1
            else:
                deliveries.append((receiver, delay_s + jitter_s * luck / (1 - loss)))
        return deliveries

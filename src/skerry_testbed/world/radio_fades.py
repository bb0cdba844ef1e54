# cython: boundscheck=False, wraparound=False, initializedcheck=False
"""Fades: whether a link is down, as a function of the seed, the pair and the time, with no state.

One long tape of outages and good spells, both of exponential length, is drawn from the seed. Every pair of
radios reads that tape from a place of its own. So each link has exactly the scenario's statistics, any number
of machines agree without a word.
"""

import numpy as np
from numpy.typing import NDArray

from skerry_testbed.world.fleet_setup import FleetSetup

TICK_S = 0.1
"""Links change this often, and so the tape has one entry a tick."""

_SHORTEST_TAPE_BITS, _LONGEST_TAPE_BITS = 16, 22
_LOW_HALF = 0xFFFF_FFFF


class Fades:
    def __init__(self, fleet_setup: FleetSetup) -> None:
        radio, radios = fleet_setup.scenario.radio, len(fleet_setup.radios)
        rng = np.random.default_rng(fleet_setup.scenario.rng("fades").getrandbits(64))
        # Long enough that two links seldom read the same outage at the same time.
        bits = min(max((radios * radios * 64).bit_length(), _SHORTEST_TAPE_BITS), _LONGEST_TAPE_BITS)
        self._mask = (1 << bits) - 1
        self._shift = 32 - bits
        self._tick_s = TICK_S
        self._keys = (rng.integers(0, 1 << 63, radios, dtype=np.uint64) * np.uint64(2) + np.uint64(1)).data
        tape = np.ones(1 << bits, np.bool_)
        if radio.fade_share:
            tape = _tape(1 << bits, radio.fade_share, radio.fade_s / TICK_S, rng)
        self._clear = np.packbits(tape, bitorder="little").data  # so that it fits a processor's cache

    def clear(self, a: int, b: int, fade_time_s: float) -> bool:
        """Whether a pair of radios, by their indices, is not faded."""
        tick = int(max(fade_time_s / self._tick_s + 1e-6, 0.0))
        # Its place is in bits 32 to 63 of its keys' product, which is taken in halves so as to fit a word.
        low_a, low_b = self._keys[a] & _LOW_HALF, self._keys[b] & _LOW_HALF
        high = low_a * low_b >> 32
        high += (low_a * (self._keys[b] >> 32) & _LOW_HALF) + (low_b * (self._keys[a] >> 32) & _LOW_HALF)
        place = ((high & _LOW_HALF) >> self._shift) + tick & self._mask
        return self._clear[place >> 3] >> (place & 7) & 1 != 0


def _tape(ticks: int, share: float, fade_ticks: float, rng: np.random.Generator) -> NDArray[np.bool_]:
    """A link whose state is drawn anew at random instants has spells of exponential length."""
    forgets = -np.expm1(-1 / (fade_ticks * (1 - share)))
    lengths = rng.geometric(forgets, int(ticks * forgets * 1.2) + 64)
    lengths = np.diff(np.minimum(lengths.cumsum(), ticks), prepend=0)
    return np.resize(np.repeat(rng.random(lengths.size) >= share, lengths), ticks)

"""Shared air with its event loop in C, where there is a compiler. It changes the speed and nothing else.

In a burst on a full hall, robots crowd together, a frame reaches dozens of radios, and the Python model needs
more than a core to keep up with real time. So `shared_air` compiles csma.c for large fleets, once a process,
in a folder that it removes again. Small fleets, and machines without `cc`, use csma.py.
"""

import ctypes
import subprocess
import tempfile
import weakref
from array import array
from functools import cache, partial
from pathlib import Path
from random import Random
from typing import TYPE_CHECKING, TypeVar

import numpy as np

from skerry_testbed.world import csma
from skerry_testbed.world.csma import Hearers, SharedAir
from skerry_testbed.world.radio_model import FrameTooLong
from skerry_testbed.world.scenario import RadioSpec

if TYPE_CHECKING:
    from skerry_testbed.world.radio_links import Mesh

T = TypeVar("T")

_MANY_RADIOS = 100
_TIMES = ("DIFS_US", "SLOT_US", "SENSING_US", "QUEUE_US")
_CONSTANTS = (*_TIMES, "BACKOFF_SLOTS", "QUEUE_FRAMES", "CAPTURE_RATIO")
_UNSENT = -1


def shared_air(spec: RadioSpec, radios: int, rng: Random) -> SharedAir[T]:
    """Use `rng` for nothing else: the two implementations leave it in different states."""
    if radios >= _MANY_RADIOS and (library := compiled()):
        return NativeSharedAir(library, spec, radios, rng)
    return SharedAir(spec, radios, rng)


@cache
def compiled() -> ctypes.CDLL | None:
    # Fused multiply-adds would round differently from Python.
    command = ["cc", "-O2", "-ffp-contract=off", "-shared", "-fPIC", str(Path(__file__).with_name("csma.c"))]
    command += [f"-D{name}={getattr(csma, name)}" for name in _CONSTANTS]
    try:
        with tempfile.TemporaryDirectory() as folder:
            subprocess.run([*command, "-o", f"{folder}/csma.so"], check=True, capture_output=True)
            library = ctypes.CDLL(f"{folder}/csma.so")
    except (OSError, subprocess.CalledProcessError):
        return None
    pointer, integer = ctypes.c_void_p, ctypes.c_int64
    library.air_new.argtypes = [integer, ctypes.c_double, ctypes.c_double, pointer]
    library.air_new.restype = pointer
    library.air_free.argtypes = [pointer]
    library.air_tune.argtypes = [pointer] * 6
    library.air_advance.argtypes = [pointer, pointer, integer, integer]
    return library


class _List(ctypes.Structure):
    _fields_ = (("items", ctypes.c_void_p), ("length", ctypes.c_int64), ("room", ctypes.c_int64))


class _Results(ctypes.Structure):
    """The first members of csma.c's `Air`."""

    _fields_ = (
        ("ended", _List),
        ("heard", _List),
        ("events", _List),
        ("lost_to_airtime", ctypes.c_int64),
        ("dropped_unsent", ctypes.c_int64),
    )


class NativeSharedAir(SharedAir[T]):
    def __init__(self, library: ctypes.CDLL, spec: RadioSpec, radios: int, rng: Random) -> None:
        super().__init__(spec, 0, rng)
        twister = array("I", rng.getstate()[1])
        self._library = library
        self._air = library.air_new(radios, self._delay_s, self._jitter_s, twister.buffer_info()[0])
        weakref.finalize(self, library.air_free, self._air)
        self._results = _Results.from_address(self._air)
        self._airtime_us = cache(partial(csma.airtime_us, kbit_s=spec.kbit_s))
        self._indices = range(radios)
        self._offers = array("q")
        self._frames: dict[int, T] = {}
        self._point_at(np.zeros(radios + 1), np.zeros(0), np.zeros(0), np.zeros(0), np.ones(radios))

    @property
    def idle(self) -> bool:
        return not self._frames

    def tune(self, mesh: "Mesh") -> None:
        assert mesh.running.size == len(self._indices)
        self._point_at(*mesh.reach_by_sender, mesh.running)

    def _point_at(self, *tables: np.ndarray) -> None:
        kinds = (np.int64, np.int64, np.float64, np.float64, np.uint8)
        self._tables = [np.ascontiguousarray(table, kind) for table, kind in zip(tables, kinds, strict=True)]
        self._library.air_tune(self._air, *(table.ctypes.data for table in self._tables))

    def offer(self, sender: int, size: int, at_us: int, frame: T) -> None:
        if size > self._spec.mtu:
            raise FrameTooLong(f"a frame of {size} bytes, with an MTU of {self._spec.mtu}")
        number = next(self._serials)
        self._offers.extend((self._indices[sender], self._airtime_us(size), at_us, number))
        self._frames[number] = frame

    def advance(self, until_us: int) -> list[tuple[T, int, Hearers]]:
        offers, results = self._offers, self._results
        self._library.air_advance(self._air, offers.buffer_info()[0], len(offers) // 4, until_us)
        del offers[:]
        if not (ended := results.ended).length:
            return []
        self.lost_to_airtime += results.lost_to_airtime
        self.dropped_unsent += results.dropped_unsent
        results.lost_to_airtime = results.dropped_unsent = 0
        rows = iter(array("q", ctypes.string_at(ended.items, 24 * ended.length)))
        heard = ctypes.string_at(results.heard.items, 16 * results.heard.length)
        receivers, delays_s = array("q", heard)[::2].tolist(), array("d", heard)[1::2].tolist()
        sent, at = [], 0
        for number, end_us, count in zip(rows, rows, rows, strict=True):
            frame = self._frames.pop(number)
            if count != _UNSENT:
                first, at = at, at + count
                sent.append((frame, end_us, dict(zip(receivers[first:at], delays_s[first:at], strict=False))))
        return sent

"""The load sensors of a bench vehicle, which read a file, since nothing is really aboard.

The file stands for the vehicle itself, so the robot checks its deck's file against it as against any vehicle.
A lift that its robot had begun before a stop counts as made, as by a vehicle that goes on by itself.
A restored copy says nothing about the present. The vehicle is then empty, and has forgotten its last lift.
"""

import secrets
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.model.equipment import MOST_LOAD_POSITIONS
from skerry.runtime.drivers.bench_chassis import BenchChassis
from skerry.runtime.drivers.restore_mark import RestoreMark
from skerry.transfer.deck import Deck
from skerry.transfer.hardware import UNKNOWN_LIFT, Aim, Lift, Pose, Sensed


class _Stored(Struct, frozen=True):
    loaded: frozenset[int]  # the positions
    last_lift: str
    mark: bytes | None = None
    writes: int = 0

    def loaded_after(self, lift: Lift) -> frozenset[int]:
        return self.loaded | {lift.position} if lift.action == "pick" else self.loaded - {lift.position}


class BenchLoad:
    def __init__(self, path: Path, deck: Deck) -> None:
        self._path = path
        self.stored = _read(path, deck)
        self._mark = RestoreMark(path, self.stored.mark, self.stored.writes)
        if self._mark.shows_a_copy:
            self.stored = _forgotten()
        elif deck.lift and self.stored.mark and self.stored.last_lift in (deck.last_lift, deck.lift.id):
            self.stored = replace(
                self.stored, loaded=self.stored.loaded_after(deck.lift), last_lift=deck.lift.id
            )
        with suppress(OSError):
            self._write(replace(self.stored, mark=self._mark.make(0, keeps_evidence=False), writes=0))
            self._mark.remove_earlier()

    def note(self, loaded: frozenset[int], last_lift: str) -> None:
        """A write that fails leaves the file behind the deck's, which the robot notices at its next start."""
        if (loaded, last_lift) != (self.stored.loaded, self.stored.last_lift):
            with suppress(OSError):
                self._write(_Stored(loaded, last_lift, self.stored.mark, self.stored.writes + 1))
                if self.stored.mark:
                    self._mark.advance(self.stored.writes)

    def _write(self, stored: _Stored) -> None:
        self.stored = stored
        self._path.touch()
        with self._path.open("r+b") as file:  # in place, since the disk may be full
            file.write(msgpack.encode(stored))
            file.truncate()


def _read(path: Path, deck: Deck) -> _Stored:
    """With no file, it carries what a deck from before 0.5.0 says. No sensor has shown such a load."""
    try:
        return msgpack.decode(path.read_bytes(), type=_Stored)
    except FileNotFoundError:
        is_picking = deck.lift is not None and deck.lift.action == "pick"
        is_loaded = deck.at(0).label is not None and not (is_picking or deck.at(0).was_shown)
        return _Stored(frozenset([0] if is_loaded else ()), deck.last_lift)
    except (OSError, DecodeError, UnicodeDecodeError):
        return _forgotten()


def _forgotten() -> _Stored:
    return _Stored(frozenset(), f"{UNKNOWN_LIFT}-{secrets.token_hex(4)}")


class SensingBench(BenchChassis):
    """It has as many load positions as any plan can give it."""

    def __init__(
        self, floor: Floor, cell: Cell, speed_m_s: float, handling_s: float, load: BenchLoad
    ) -> None:
        super().__init__(floor, cell, speed_m_s, handling_s)
        self._load, self._last_lift = load, load.stored.last_lift

    def pursue(self, aim: Aim, now: float) -> Pose:
        pose, stored = super().pursue(aim, now), self._load.stored
        loaded = stored.loaded_after(aim) if isinstance(aim, Lift) and pose.done else stored.loaded
        self._load.note(loaded, pose.last_lift)
        return replace(pose, positions=tuple(Sensed(one in loaded) for one in range(MOST_LOAD_POSITIONS)))

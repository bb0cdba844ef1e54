"""What a vehicle's beacon says of it, and what the beacons of others mean for the next cell.

Times in a beacon count from when it is said, so no clock has to agree. Any beacon may be lost or late.
"""

from collections.abc import Callable, Iterable, Sequence
from functools import cache
from math import inf
from struct import Struct
from typing import NamedTuple

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId

MOST_BASE, MOST_NEXT, MOST_DUE = 5, 7, 3
_MOST_CELLS = 11  # with the times, they fit `MOST_VEHICLE_BYTES`

_STANDS, _NEXT_SHIFT, _BASE_MASK = 0x80, 4, 0x0F
_TICKS_A_S = 100
_MOST_TICKS = 0x7FFF
_DRIVING_KEPT_S, _STANDING_KEPT_S = 1.6, 2.5
_DUE_KEPT_S = 0.8
_NO_TURN = 2  # a follower stays so many cells behind one on which its leader has yet to turn

Heard = tuple[NodeId, float, bytes]
"""A beacon: its sender, when it was said, and the vehicle's part."""
Turns = Callable[[Cell, Cell, Cell], bool]
"""Whether a vehicle has to stop and turn on the second of three cells."""


class Intent(NamedTuple):
    base: Sequence[Cell]
    """From the last cell whose middle it has reached."""
    stands_since: float | None
    """None while it drives. One that stands between two cells has both in its base."""
    next_cells: Sequence[Cell] = ()
    """A vehicle that names none is stopping at the end of its base."""
    due: Sequence[float] = ()
    """For the first of those, when it wants to release each, or has first wanted to."""

    @property
    def path(self) -> Sequence[Cell]:
        """As in `clearance.py`."""
        return (*self.stops_on, *self.next_cells)

    def has_stood_since(self, at: float) -> bool:
        return self.stands_since is not None and self.stands_since <= at

    @property
    def stops_on(self) -> Sequence[Cell]:
        return self.base[-1:] if self.stands_since is None else self.base


@cache
def _layout(first_byte: int) -> Struct:
    base, coming = first_byte & _BASE_MASK, (first_byte & ~_STANDS) >> _NEXT_SHIFT
    return Struct(f"<Bh{base + coming}I{min(coming, MOST_DUE)}h")


def packed(intent: Intent, now: float) -> bytes:
    base, stands = intent.base[-MOST_BASE:], intent.stands_since is not None
    coming = intent.next_cells[: _MOST_CELLS - len(base)]
    first_byte = len(base) | len(coming) << _NEXT_SHIFT | _STANDS * stands
    times = now if intent.stands_since is None else intent.stands_since, *intent.due
    since, *due = (max(-_MOST_TICKS, min(round((at - now) * _TICKS_A_S), _MOST_TICKS)) for at in times)
    due += [_MOST_TICKS] * (min(len(coming), MOST_DUE) - len(due))
    return _layout(first_byte).pack(first_byte, since, *base, *coming, *due)


def unpacked(part: bytes, said_at: float) -> Intent | None:
    """None if it is malformed. Whatever follows the vehicle's part is ignored."""
    if not part or len(part) < (layout := _layout(part[0])).size or not (count := part[0] & _BASE_MASK):
        return None
    _, since, *rest = layout.unpack_from(part)
    cells = count + ((part[0] & ~_STANDS) >> _NEXT_SHIFT)
    stands_since = said_at + since / _TICKS_A_S if part[0] & _STANDS else None
    due = [said_at + ticks / _TICKS_A_S for ticks in rest[cells:] if ticks < _MOST_TICKS]
    return Intent(rest[:count], stands_since, rest[count:cells], due)


class Neighbours:
    """The latest beacons. One is unpacked only if its bytes have the cell that is asked about."""

    def __init__(self, me: NodeId, heard: Callable[[float], Sequence[Heard]]) -> None:
        self._me, self._listen = me, heard
        self._latest: Sequence[Heard] = ()
        self._latest_at = -inf

    def standing_on(self, cells: Iterable[Cell], now: float) -> list[Cell]:
        """Those of the cells on which a vehicle stands or is stopping."""
        standing = [one for one in self._heard(now) if one[2] and not _BASE_MASK < one[2][0] < _STANDS]
        parts = b"".join([one[2] for one in standing])
        return [
            cell
            for cell in (cells if standing else ())
            if cell.to_bytes(4, "little") in parts
            and any(cell in intent.stops_on for _, _, intent in self._naming(cell, standing, now))
        ]

    def hold(
        self, cell: Cell, origin: Cell, now: float, turns: Turns, *, stands: bool, follows: bool = True
    ) -> bool:
        """Whether another's base keeps a vehicle from entering the cell from `origin`. If it `follows`, it
        may follow one that has been told to leave, unless that is about to turn nearby, and swing its
        corners into its field."""
        for _, _, intent in self._naming(cell, self._heard(now), now):
            if cell not in (base := intent.base):
                continue
            at = base.index(cell)
            leaves = follows and at < len(base) - 1 and intent.stands_since is None
            is_ahead = leaves and (base[at - 1] == origin if at else base[1] != origin)
            if is_ahead and (at or not turns(origin, cell, base[1])):  # or else it leaves to the side
                cells = (*base, *intent.next_cells)[max(at - 1, 0) : at + _NO_TURN + 1]
                is_ahead = not any(map(turns, cells, cells[1:], cells[2:]))
            is_behind = stands and at > 1 and base[at - 1] == origin
            if not (is_ahead or is_behind):
                return True
        return False

    def come_towards(self, cell: Cell, after: Cell, now: float) -> bool:
        """Whether another has the cell `after` this one, and wants this one next. A vehicle that took it
        would meet the other head on, and at the mouth of a passage it would shut the other in."""
        others = self._naming(after, self._heard(now), now)
        return any(intent.base[-1] == after and cell in intent.next_cells[:1] for _, _, intent in others)

    def around(self, cells: Iterable[Cell], now: float) -> list[tuple[NodeId, Intent]]:
        """Those that name any of these cells. An old beacon says nothing of when cells are due."""
        heard, needles = self._heard(now), [cell.to_bytes(4, "little") for cell in cells]
        near = [one for one in heard if any(needle in one[2] for needle in needles)]
        return [
            (sender, intent if now < said_at + _DUE_KEPT_S else intent._replace(due=()))
            for sender, said_at, intent in self._fresh(near, now)
        ]

    def come_sooner(self, cell: Cell, origin: Cell, due: float, now: float) -> bool:
        """Whether the cell is due earlier to one that comes by another way."""
        for sender, said_at, intent in self._naming(cell, self._heard(now), now):
            if cell in intent.next_cells[: len(intent.due)] and now < said_at + _DUE_KEPT_S:
                at = intent.next_cells.index(cell)
                its_origin = intent.next_cells[at - 1] if at else intent.base[-1]
                if its_origin != origin and (intent.due[at], sender) < (due, self._me):
                    return True
        return False

    def _heard(self, now: float) -> Sequence[Heard]:
        if now != self._latest_at:
            self._latest, self._latest_at = self._listen(now), now
        return self._latest

    def _naming(self, cell: Cell, heard: Sequence[Heard], now: float) -> list[tuple[NodeId, float, Intent]]:
        needle = cell.to_bytes(4, "little")
        return self._fresh([one for one in heard if needle in one[2]], now)

    def _fresh(self, heard: Sequence[Heard], now: float) -> list[tuple[NodeId, float, Intent]]:
        found = []
        for sender, said_at, part in heard:
            if intent := unpacked(part, said_at):
                kept_s = _DRIVING_KEPT_S if intent.stands_since is None else _STANDING_KEPT_S
                if now < said_at + kept_s:
                    found.append((sender, said_at, intent))
        return found

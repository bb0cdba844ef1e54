"""A vehicle's load positions: which of its loads is on which, and what rules several positions out.

The robot's file names them in order, and Skerry numbers them from 0. A name is the `lhd` of a lift, and the
`loadPosition` of a load. No factsheet says whether one load rests on another, so the names are never taken
from there: by giving them, the installer says that each position is loaded and unloaded by itself.
"""

from collections.abc import Iterator, Sequence

from skerry.runtime.drivers.vda5050.factsheet import Factsheet
from skerry.runtime.drivers.vda5050.state import State
from skerry.transfer.hardware import Aim, Lift, Sensed


class Positions:
    def __init__(self, names: Sequence[str], *, unique_load_ids: bool) -> None:
        self._names, self._unique_load_ids = names, unique_load_ids

    def place_loads(self, state: State) -> None:
        """A vehicle whose positions have no names has one, which holds whatever it reports."""
        for load in state.loads or ():
            if load.load_position in self._names:
                load.position = self._names.index(load.load_position)
            else:
                is_implied = not self._names or (len(self._names) == 1 and not load.load_position)
                load.position = 0 if is_implied else None

    def disorder(self, state: State, aim: Aim) -> str:
        """Why no lift could be trusted to move just its own parcel. During a lift, a load may be on any of
        several positions. A single load that names no position is harmless, since the vehicle then gets no
        second one."""
        loads = state.loads or ()
        if state.is_lifting and (len(self._names) > 1 or len(loads) == 1):
            return ""
        if len(loads) == 1 and not loads[0].load_position and not (isinstance(aim, Lift) and aim.position):
            return ""
        for load in loads:
            if load.position is None:
                return f"it has a load whose loadPosition is {load.load_position[:80]!r}"
        is_stacked = len({load.position for load in loads}) < len(loads)
        return "it has several loads on one position" if is_stacked else ""

    def sensed(self, state: State | None, *, presumed_empty: bool = False) -> tuple[Sensed, ...]:
        """Empty if the vehicle has one position, or has a load and doesn't say where."""
        loads = state.loads if state else None
        if len(self._names) < 2:
            return ()
        if state and any(load.position is None for load in loads or ()):
            return self.sensed(None) if state.is_lifting else ()
        ids = {load.position: load.load_id for load in loads or ()}
        return tuple(
            Sensed(
                loaded=None if loads is None else position in ids,
                load_id=ids.get(position, ""),
                unique_load_id=self._unique_load_ids,
                presumed_empty=presumed_empty,
            )
            for position in range(len(self._names))
        )

    def named_beside(self, drop: Lift, state: State) -> tuple[Sensed, ...]:
        """While a drop is in doubt, an empty position proves nothing. A name on another still counts."""
        unread = self.sensed(None)
        pairs = enumerate(zip(self.sensed(state) or unread, unread, strict=True))
        return tuple(one if one.load_id and n != drop.position else blind for n, (one, blind) in pairs)

    def obstacles(self, sheet: Factsheet) -> Iterator[str]:
        listed = list(map(str, sheet.load_specification.load_positions))
        for name in self._names if listed else ():
            if name not in listed:
                yield f"its loadPositions are {', '.join(listed[:8])}, and load_positions has {name}"

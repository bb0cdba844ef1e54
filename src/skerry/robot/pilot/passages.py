"""Gets a vehicle leave to omit a creep: from the plan along a main axis, or else from a crossing's owner.

`grants/holder.py` keeps that safe. This module only chooses when to ask, and for how long to wait.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import inf

from skerry.floors.floor import Cell
from skerry.grants.holder import Holder
from skerry.robot.pilot.base import Base

_ANSWER_S = 0.8  # after this it creeps, and no longer waits for owners until one has answered
_TURN_S = 1.5  # likewise, for a crossing that seems free while its owner says that another is passing


class Passages:
    def __init__(self, holder: Holder, *, crawls: bool) -> None:
        """A site `crawls` between two plans whose rights differ, and no vehicle then has any leave."""
        self._holder, self._crawls = holder, crawls
        self._asked: dict[tuple[Cell, Cell], tuple[int, float]] = {}  # by step: the number, and since when
        self._in_line: int | None = None  # the request that an owner has last told to wait
        self._hears_owners = True

    def on_answer(self, waits: int | None) -> None:
        """An owner has granted a request, or has told this one to wait."""
        self._hears_owners, self._in_line = True, self._in_line if waits is None else waits

    def ask_for(self, base: Base, cells: Sequence[Cell], now: float) -> None:
        """Asks for the steps along these cells that need a grant, and withdraws every other request."""
        limits, asked, self._asked = base.limits, self._asked, {}
        for step in pairwise(cells):
            if step in asked:
                self._asked[step] = asked.pop(step)
            elif limits.step(*step).needs_a_grant:
                number = self._holder.ask(step[1], limits.floor.ground.heading_after(*step))
                if number is not None:
                    self._asked[step] = number, now
        for number, _ in asked.values():
            self._holder.withdraw(number)

    def is_granted(self, origin: Cell, cell: Cell) -> bool:
        return (asked := self._asked.get((origin, cell))) is not None and self._holder.is_granted(asked[0])

    def waits_until(self, origin: Cell, cell: Cell, free_since: float) -> float:
        """For a grant. `free_since` is when no other vehicle was last heard to be in the way."""
        asked = self._asked.get((origin, cell))
        if asked is None or self._holder.is_granted(asked[0]) or not self._hears_owners:
            return -inf
        return max(asked[1], free_since) + _TURN_S if asked[0] == self._in_line else asked[1] + _ANSWER_S

    def release(self, base: Base) -> None:
        """Adds the way's next step to the base, as fast as the vehicle has leave to drive it."""
        holder, key = self._holder, (base.end_cell, base.way[base.steps + 1])
        step, asked = base.limits.step(*key), self._asked.pop(key, None)
        if asked and holder.is_granted(asked[0]):
            number: int | None = asked[0]
            profile = step.granted
        else:
            if asked:
                holder.withdraw(asked[0])
                self._hears_owners &= asked[0] == self._in_line
            number = None if self._crawls else holder.take_main_axis()
            profile = step.wary if number is None else step.creeping
        base.add_step(profile, is_crossed=step.is_crossed)
        if number is not None:
            is_ordered = holder.order(number, base.last_point)
            assert is_ordered

"""On tracks: whether a vehicle may release its next step, given the paths in its neighbours' beacons.

A grid has room to wait on every cell. On tracks a vehicle that waits can bar the very one that it waits for.
So it takes no step after which some vehicles would be *locked*: they could not get to their paths' ends.
"""

from collections.abc import Sequence

from skerry.model.node_names import NodeId
from skerry.robot.pilot.clearance import Clearance, Path
from skerry.robot.pilot.intents import Intent


class RightOfWay:
    def __init__(
        self, clearance: Clearance, me: NodeId, path: Path, others: Sequence[tuple[NodeId, Intent]]
    ) -> None:
        """The vehicle's own path has at least one step."""
        self._clearance, self._me, self._path = clearance, me, path
        self._barring = clearance.barring(path[0], path[1])
        self._others = [one for one in others if clearance.knows((*one[1].base, *one[1].next_cells))]

    def is_locked(self) -> bool:
        """With a vehicle that stands, so that one of the two has to back up or take another way."""
        return any(
            intent.stands_since is not None and self._clearance.are_locked(self._path, intent.path)
            for _, intent in self._others
        )

    def must_wait(self, *, follows: bool) -> bool:
        """One that `follows` doesn't wait for a vehicle that has been told to drive on ahead of it."""
        if any(self._waits_for(intent, follows=follows) for _, intent in self._others):
            return True
        are_locked, paths = self._clearance.are_locked, [intent.path for _, intent in self._others]
        return len(paths) > 1 and are_locked(self._path[1:], *paths) and not are_locked(self._path, *paths)

    def must_defer(self, due: float) -> bool:
        """Whether it would have to wait for another, once that has released the cells due earlier. It
        defers to none whose path it bars, since that one is waiting for it."""
        for sender, intent in self._others:
            count = sum((at, sender) < (due, self._me) for at in intent.due)
            if count and not self._clearance.bars(self._path[0], intent.path):
                later = Intent([*intent.base, *intent.next_cells[:count]], None, intent.next_cells[count:])
                if self._waits_for(later, follows=True):
                    return True
        return False

    def _waits_for(self, other: Intent, *, follows: bool) -> bool:
        clearance, path, base = self._clearance, self._path, other.base
        if clearance.are_locked(path, other.path) or clearance.are_locked(path[1:], other.path):
            return True
        if clearance.bars(path[0], base):  # the other can't get on until this vehicle has
            return base[-1] in self._barring
        if clearance.bars(path[1], base[base.index(path[1]) :] if path[1] in base else base):
            return True
        is_ahead = follows and base[0] in path and base[-1] in path
        return not self._barring.isdisjoint(other.stops_on if is_ahead else base)

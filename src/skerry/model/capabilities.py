"""What robots can do beyond carrying an ordinary parcel, such as `oversize`, and which tasks they can take.

A site's plan gives each robot its *capabilities*, and a task names those that it *requires*. Users, ledgers
and the check at the dock go by names. Only the radio uses *masks*, with a bit for each name. A name keeps its
bit for as long as any robot has it, so nodes on different versions of the plan read a mask alike.
"""

import re
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.model.tasks import REQUIREMENT_BYTES

CAPABILITIES_MAX = 8
"""A site has at most so many at a time, so that a mask is one byte."""

CAPABILITY_PATTERN = f"[a-z][a-z0-9_-]{{0,{REQUIREMENT_BYTES - 1}}}"


def check_capability(name: str) -> str:
    if not re.fullmatch(CAPABILITY_PATTERN, name):
        form = f"up to {REQUIREMENT_BYTES} small letters, digits, - and _"
        raise BadInput(f"{name[:80]!r}: expected a capability's name of {form}, such as oversize")
    return name


def covers(has: int, requires: int) -> bool:
    """Whether a robot with the first mask can take a parcel with the second."""
    return not requires & ~has


def with_bits(earlier: Sequence[str], in_use: Collection[str]) -> tuple[str, ...]:
    """The name of each bit in a new plan. A bit gets a second name only if no other is free."""
    if len(in_use) > CAPABILITIES_MAX:
        raise BadInput(
            f"capabilities: expected at most {CAPABILITIES_MAX} names on a site, not {len(in_use)}"
        )
    names = list(earlier)
    for name in sorted(set(in_use) - set(earlier)):
        if len(names) < CAPABILITIES_MAX:
            names.append(name)
        else:
            names[next(bit for bit, old in enumerate(names) if old not in in_use)] = name
    return tuple(names)


class Capabilities:
    """Those of a site's robots, by one version of its plan. `bits` has the name of each bit."""

    def __init__(self, bits: Sequence[str], by_robot: Mapping[NodeId, Collection[str]]) -> None:
        self._bits = {name: 1 << bit for bit, name in enumerate(bits)}
        self._names = {robot: frozenset(names) for robot, names in by_robot.items() if names}
        self._masks = {robot: self.mask(names) for robot, names in self._names.items()}
        self._counts = Counter(self._masks.values())
        self._kinds = set(self._names.values())

    @property
    def in_use(self) -> tuple[str, ...]:
        return tuple(sorted(frozenset().union(*self._kinds)))

    def mask(self, names: Iterable[str]) -> int:
        """It leaves out a name that has no bit, which no robot has either (see `is_met`)."""
        return sum(self._bits.get(name, 0) for name in set(names))

    def of(self, robot: NodeId) -> int:
        """A robot's mask."""
        return self._masks.get(robot, 0)

    def count(self, requires: int) -> int:
        """How many robots cover this mask."""
        return sum(robots for mask, robots in self._counts.items() if covers(mask, requires))

    def names_of(self, robot: NodeId) -> frozenset[str]:
        return self._names.get(robot, frozenset())

    def meets(self, robot: NodeId, requires: Collection[str]) -> bool:
        return not requires or self.names_of(robot).issuperset(requires)

    def is_met(self, requires: Collection[str]) -> bool:
        """Whether some one robot has them all."""
        return not requires or any(kind.issuperset(requires) for kind in self._kinds)

    def fault_in(self, requires: Collection[str]) -> str | None:
        """Why a new task with these requirements is refused, if it is."""
        if self.is_met(requires):
            return None
        kinds = "; ".join(sorted(" and ".join(sorted(kind)) for kind in self._kinds)[:CAPABILITIES_MAX])
        wanted = " and ".join(requires)
        return (
            f"requires: no robot in the site's plan has {wanted}. Robots have: {kinds or 'no capabilities'}"
        )


NO_CAPABILITIES = Capabilities((), {})

"""The kinds of problem, what to do about each, and how the problems of one fault become one *alarm*.

An alarm is a `Problem` that holds, in `also`, the others that its fault explains. None is dropped, so a
second fault that is taken for a part of the first is still shown, and is an alarm once the first is mended.
"""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from enum import StrEnum

from msgspec import Struct
from msgspec.structs import replace

_NAMED = 3


class Trouble(StrEnum):
    """The kinds of problem, the worst first."""

    STATION_DOWN = "station_down"
    STATION_NOT_READY = "station_not_ready"
    HARDWARE_FAULT = "hardware_fault"
    STATION_FULL = "station_full"
    PARCELS_UNFETCHED = "parcels_unfetched"
    EJECT_SILENT = "eject_silent"
    CHUTE_OUT_OF_SERVICE = "chute_out_of_service"
    ROBOT_BLOCKING = "robot_blocking"
    ROBOT_FLAT = "robot_flat"
    ROBOT_SILENT = "robot_silent"
    VEHICLE_FAULT = "vehicle_fault"
    CHUTE_FULL = "chute_full"  # from here on they are mild
    DRAIN_PENDING = "drain_pending"
    PARCELS_BLOCKED = "parcels_blocked"
    PARCELS_OVERDUE = "parcels_overdue"
    ROBOT_ESTOPPED = "robot_estopped"
    ROBOT_LOW = "robot_low"
    REPLICA_BEHIND = "replica_behind"
    NOT_HEARD_YET = "not_heard_yet"


_RANKS = {kind: rank for rank, kind in enumerate(Trouble)}

_REMEDIES = {
    Trouble.STATION_DOWN: "Check its power and its cable, and restart it. Its belt stands still meanwhile. "
    "Before you move those parcels to a working belt, run `skerry evacuate {node}`.",
    Trouble.STATION_NOT_READY: "See to what it names, and check its cable. Put parcels on other belts "
    "meanwhile.",
    Trouble.HARDWARE_FAULT: "Check that device and its cable. The station's log has the details.",
    Trouble.STATION_FULL: "Put parcels on other belts. Check that enough robots are in service.",
    Trouble.PARCELS_UNFETCHED: "Check that robots are in service and can reach it, and that its belt is not "
    "jammed.",
    Trouble.EJECT_SILENT: "Check its power and its cable, and restart it. Redirect its parcels meanwhile.",
    Trouble.CHUTE_OUT_OF_SERVICE: "Empty it now, and submit again the parcels that were given up.",
    Trouble.ROBOT_BLOCKING: "Move it off the lanes, lines and berths.",
    Trouble.ROBOT_FLAT: "Take it to a charger.",
    Trouble.ROBOT_SILENT: "Look where it was last seen, and along its way from there. Restart it if it has "
    "stopped.",
    Trouble.VEHICLE_FAULT: "Check the vehicle. The robot's log has the details.",
    Trouble.CHUTE_FULL: "Empty it, or redirect its parcels.",
    Trouble.DRAIN_PENDING: "Keep clear of the chute. Check that its station runs and can write to its disk.",
    Trouble.PARCELS_BLOCKED: "Empty the full chutes, put drained ones back in service, or redirect the "
    "parcels.",
    Trouble.PARCELS_OVERDUE: "Find their robots. The console lists where each was last seen.",
    Trouble.ROBOT_ESTOPPED: "Once it is safe, release the stop, or clear the vehicle's way.",
    Trouble.ROBOT_LOW: "Check that the chargers work, and that nothing blocks them.",
    Trouble.REPLICA_BEHIND: "Stop no other station until this clears. If it lasts, check its mirrors' "
    "cables.",
    Trouble.NOT_HEARD_YET: "Start it, or look again in a few seconds.",
}


class Problem(Struct, frozen=True):
    kind: Trouble
    node: str
    text: str  # goes on from the node's name
    remedy: str = ""  # what to do, in whole sentences
    also: tuple["Problem", ...] = ()  # what else the same fault explains

    @property
    def is_severe(self) -> bool:
        return _rank(self) < _RANKS[Trouble.CHUTE_FULL]

    def concerns(self, node: str) -> bool:
        return any(one.node == node for one in (self, *self.also))

    def also_in_words(self) -> list[str]:
        """A line for each kind: the first problem of that kind, and who else has one."""
        by_kind: dict[Trouble, list[Problem]] = {}
        for one in self.also:
            by_kind.setdefault(one.kind, []).append(one)
        lines = []
        for first, *rest in by_kind.values():
            if first.kind is self.kind and first.text == self.text:
                lines.append(some_of([one.node for one in (first, *rest)]))
            else:
                others = f". Likewise {some_of([one.node for one in rest])}" if rest else ""
                lines.append(f"{first.node} {first.text}{others}")
        return lines


def problem(kind: Trouble, node: str, text: str, remedy: str = "") -> Problem:
    """With the usual remedy for its kind, unless it is given another."""
    return Problem(kind, node, text, remedy or _REMEDIES[kind].format(node=node))


def alarms_of(
    problems: Iterable[Problem], causes: Mapping[Problem, Problem], faults: Mapping[Problem, Hashable]
) -> list[Problem]:
    """The worst first. A problem goes with its cause, or else with the first that shows the same fault."""
    firsts: dict[Hashable, Problem] = {}
    alarms: dict[Problem, list[Problem]] = {}
    for one in problems:
        root = one
        while root in causes:
            root = causes[root]
        root = firsts.setdefault(faults.get(root, root), root)
        alarms.setdefault(root, []).extend([one] * (one != root))
    return sorted(
        (replace(root, also=tuple(sorted(also, key=_rank))) for root, also in alarms.items()), key=_rank
    )


def some_of(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED} more" * (len(names) > _NAMED)


def _rank(alarm: Problem) -> int:
    return min(_RANKS[one.kind] for one in (alarm, *alarm.also))

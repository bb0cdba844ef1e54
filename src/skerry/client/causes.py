"""Turns a site's problems into alarms, by finding which problem follows from which.

A problem goes beneath another only if that one explains all of it. In doubt it is an alarm of its own. Every
rule points from a problem to one that lies deeper, so causes make no circle.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property

from msgspec.structs import replace

from skerry.api_schema import Station
from skerry.client import shared_faults
from skerry.client.alarms import Alarm, alarm_of
from skerry.client.shared_faults import awaited_by, lagging_behind
from skerry.client.site_problems import THE_FLEET, Eject, Problem, Robot, Trouble

_STOPS_A_ROBOT = (Trouble.ROBOT_FLAT, Trouble.ROBOT_SILENT, Trouble.VEHICLE_FAULT, Trouble.ROBOT_ESTOPPED)
_STOPS_A_BELT = (
    Trouble.STAND_STOPPED,
    Trouble.HARDWARE_FAULT,
    Trouble.BERTHS_BLOCKED,
    Trouble.STATION_NOT_READY,
)
_FILLS_A_CHUTE = (Trouble.CHUTE_OUT_OF_SERVICE, Trouble.CHUTE_FULL)
_BREAKS_A_CHUTE = (Trouble.EJECT_SILENT, Trouble.HARDWARE_FAULT)
_TAKES_A_STATION_OUT = (Trouble.STATION_DOWN, Trouble.STATION_NOT_READY, Trouble.EJECT_SILENT)


def alarms_of(
    problems: Sequence[Problem],
    stations: Sequence[Station],
    robots: Sequence[Robot],
    ejects: Sequence[Eject],
    zones: Mapping[str, str],
) -> list[Alarm]:
    """`problems` has the worst first, and each alarm takes the place of the worst that it holds."""
    return _Diagnosis(problems, stations, robots, ejects, zones).alarms()


class _Diagnosis:
    def __init__(
        self,
        problems: Sequence[Problem],
        stations: Sequence[Station],
        robots: Sequence[Robot],
        ejects: Sequence[Eject],
        zones: Mapping[str, str],
    ) -> None:
        self._problems = problems
        self._found = {(one.node, one.kind): one for one in problems}
        self._stations = {one.name: one for one in stations if one.phase != "retired"}
        self._robots = {one.name: one for one in robots}
        self._ejects = ejects
        by_kind = _by_kind(problems)
        self._shared = [
            *shared_faults.of_the_wire(by_kind, self._stations, ejects, zones),
            *shared_faults.of_the_fleet(by_kind, self._robots),
            *shared_faults.jams(by_kind, self._robots),
        ]
        self._firsts = _firsts(self._shared)

    def alarms(self) -> list[Alarm]:
        causes = {one: cause for one in self._problems if (cause := self._cause_of(one))}
        unexplained = _by_kind(one for one in self._problems if one not in causes)
        shared = [*self._shared, *shared_faults.of_the_rest(unexplained, self._stations)]
        firsts = _firsts(shared)
        effects: dict[Problem, list[Problem]] = {}
        for problem in self._problems:
            root = problem
            while root in causes:
                root = causes[root]
            beneath = effects.setdefault(firsts.get(root, root), [])
            if problem in causes:
                beneath.append(problem)
        by_first = {alarm.causes[0]: alarm for alarm in shared}
        return [
            replace(by_first[root], effects=tuple(beneath)) if root in by_first else alarm_of(root, beneath)
            for root, beneath in effects.items()
        ]

    def _cause_of(self, problem: Problem) -> Problem | None:
        node, station = problem.node, self._stations.get(problem.node)
        match problem.kind:
            case Trouble.STATION_NOT_READY if station:
                cause = self._explains_all(awaited_by(station), _TAKES_A_STATION_OUT)
                return None if any(map(self._waits, awaited_by(station))) else cause
            case Trouble.REPLICA_BEHIND if station:
                return self._explains_all(lagging_behind(station), _TAKES_A_STATION_OUT)
            case Trouble.STATION_FULL if station:
                mostly_blocked = (Trouble.PARCELS_BLOCKED,) * (2 * station.blocked > station.queue)
                kinds = (*_STOPS_A_BELT, Trouble.PARCELS_UNFETCHED, *mostly_blocked)
                return self._of(node, kinds) or self._fleet_stop
            case Trouble.PARCELS_UNFETCHED | Trouble.PARCELS_AT_RISK:
                return self._of(node, _STOPS_A_BELT) or self._fleet_stop
            case Trouble.PARCELS_BLOCKED | Trouble.PARCELS_HELD_UP:
                return self._chute_stop or (self._pause if problem.kind is Trouble.PARCELS_HELD_UP else None)
            case Trouble.PARCELS_OVERDUE:
                return self._pause or self._carrier_stop
            case Trouble.CHUTE_FULL | Trouble.CHUTE_OUT_OF_SERVICE:  # a faulty chute counts as full
                return self._of(node, [Trouble.HARDWARE_FAULT])
            case Trouble.DRAIN_PENDING:
                return self._of(node, [Trouble.EJECT_SILENT])
            case Trouble.ROBOT_BLOCKING:
                return self._of(node, _STOPS_A_ROBOT)
        return None

    def _waits(self, name: str) -> bool:
        station = self._stations.get(name)
        return bool(station and not station.down and not station.ready and awaited_by(station))

    def _of(self, node: str, kinds: Iterable[Trouble]) -> Problem | None:
        """The first of these kinds of problem that the node has."""
        return next((self._found[node, kind] for kind in kinds if (node, kind) in self._found), None)

    def _explains_all(self, nodes: Sequence[str], kinds: Sequence[Trouble]) -> Problem | None:
        """The first node's problem, if each of the nodes has one of these kinds."""
        problems = [self._of(node, kinds) for node in nodes]
        return problems[0] if problems and all(problems) else None

    def _one_fault(self, problems: Iterable[Problem | None]) -> Problem | None:
        """None unless they all show the same fault."""
        faults = {one and self._firsts.get(one, one) for one in problems}
        return faults.pop() if len(faults) == 1 else None

    @property
    def _pause(self) -> Problem | None:
        return self._found.get((THE_FLEET, Trouble.PAUSED))

    @cached_property
    def _fleet_stop(self) -> Problem | None:
        """A pause, or the fault that has stopped most of the robots, if none is left at work."""
        if self._pause:
            return self._pause
        stops = [self._of(one.name, _STOPS_A_ROBOT) for one in self._robots.values() if not one.drained]
        if not all(stops):
            return None
        of_robots = (alarm.causes for alarm in self._shared if alarm.causes[0].node in self._robots)
        return next((causes[0] for causes in of_robots if 2 * len(causes) > len(stops)), None) or (
            self._one_fault(stops)
        )

    @cached_property
    def _chute_stop(self) -> Problem | None:
        """The only fault that keeps any chute from taking parcels. A drain would be a second reason."""
        stopped = (one for one in self._ejects if one.full or one.drained or (one.silent and not one.closed))
        return self._one_fault(self._of(one.name, (*_BREAKS_A_CHUTE, *_FILLS_A_CHUTE)) for one in stopped)

    @cached_property
    def _carrier_stop(self) -> Problem | None:
        """The only fault that has stopped loaded robots, if there are enough of them for what is overdue."""
        loaded = (one.name for one in self._robots.values() if one.loaded)
        stops = [stop for name in loaded if (stop := self._of(name, _STOPS_A_ROBOT))]
        overdue = sum(station.overdue for station in self._stations.values())
        return self._one_fault(stops) if len(stops) >= overdue else None


def _by_kind(problems: Iterable[Problem]) -> shared_faults.ByKind:
    by_kind: defaultdict[Trouble, list[Problem]] = defaultdict(list)
    for problem in problems:
        by_kind[problem.kind].append(problem)
    return by_kind


def _firsts(alarms: Iterable[Alarm]) -> dict[Problem, Problem]:
    """The first cause of a shared fault stands for all of them."""
    return {cause: alarm.causes[0] for alarm in alarms for cause in alarm.causes}

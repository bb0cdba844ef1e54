"""Which problems are explained by another, and which show one and the same fault (see `alarms.py`).

Every rule points from a problem to one that lies deeper, so causes make no circle.
"""

from collections.abc import Hashable, Iterable, Mapping, Sequence

from skerry.api_schema import Station
from skerry.client.alarms import Problem, Trouble, alarms_of
from skerry.client.seen_nodes import Eject, Robot
from skerry.model.vehicle_faults import VehicleFault

_STOPS_A_ROBOT = (Trouble.ROBOT_FLAT, Trouble.ROBOT_SILENT, Trouble.VEHICLE_FAULT, Trouble.ROBOT_ESTOPPED)
_BREAKS_A_CHUTE = (Trouble.EJECT_SILENT, Trouble.HARDWARE_FAULT)
_BLOCKS_A_CHUTE = (Trouble.CHUTE_OUT_OF_SERVICE, Trouble.CHUTE_FULL)
_STOPS_A_BELT = (Trouble.STATION_NOT_READY, Trouble.HARDWARE_FAULT)
_OF_THE_BROKER = (VehicleFault.BROKER, VehicleFault.TLS, VehicleFault.LOGIN)


class Diagnosis:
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
        self._zones = zones

    def alarms(self) -> list[Problem]:
        causes = {one: cause for one in self._problems if (cause := self._cause_of(one))}
        faults = {one: fault for one in self._problems if (fault := self._shared_fault_of(one))}
        return alarms_of(self._problems, causes, faults)

    def _cause_of(self, problem: Problem) -> Problem | None:
        node = problem.node
        match problem.kind:
            case Trouble.STATION_NOT_READY if node in self._stations:
                return self._awaited_by(self._stations[node])
            case Trouble.REPLICA_BEHIND:
                station = self._stations[node]
                out = self._among(station.mirrors, (Trouble.STATION_DOWN, Trouble.STATION_NOT_READY))
                causes = out if len(out) >= len(station.mirrors) - station.mirrors_in_step else []
            case Trouble.STATION_FULL:
                causes = self._among(
                    [node], (*_STOPS_A_BELT, Trouble.PARCELS_UNFETCHED, Trouble.PARCELS_BLOCKED)
                )
            case Trouble.PARCELS_UNFETCHED:
                causes = self._among([node], _STOPS_A_BELT)
            case Trouble.PARCELS_BLOCKED:
                blocked = [eject.name for eject in self._ejects if eject.full or eject.drained]
                causes = self._among(blocked, _BLOCKS_A_CHUTE) if len(blocked) == 1 else []
            case Trouble.PARCELS_OVERDUE:
                return self._only_reason_to_be_late()
            case Trouble.CHUTE_FULL | Trouble.CHUTE_OUT_OF_SERVICE | Trouble.DRAIN_PENDING:
                causes = self._among([node], _BREAKS_A_CHUTE)
            case Trouble.ROBOT_BLOCKING:
                causes = self._among([node], _STOPS_A_ROBOT)
            case _:
                return None
        return causes[0] if causes else None

    def _shared_fault_of(self, problem: Problem) -> Hashable:
        match problem.kind:
            case Trouble.STATION_DOWN if problem.node in self._stations:
                return outage_of(problem.node, self._stations.values(), self._zones)
            case Trouble.VEHICLE_FAULT if (fault := self._robots[problem.node].fault) in _OF_THE_BROKER:
                return fault
            case (
                Trouble.ROBOT_ESTOPPED
                | Trouble.PARCELS_UNFETCHED
                | Trouble.PARCELS_BLOCKED
                | Trouble.PARCELS_OVERDUE
                | Trouble.REPLICA_BEHIND
            ):
                return problem.kind
        return None

    def _among(self, nodes: Iterable[str], kinds: Sequence[Trouble]) -> list[Problem]:
        """Of each of these nodes, the first of these kinds of problem that it has."""
        firsts = (
            next((self._found[node, kind] for kind in kinds if (node, kind) in self._found), None)
            for node in nodes
        )
        return [one for one in firsts if one]

    def _awaited_by(self, station: Station) -> Problem | None:
        """Of stations that wait for each other, the one that misses the most is the one that is cut off."""
        for cause in self._among(station.waits_for, [Trouble.STATION_DOWN]):
            return cause
        for cause in self._among(station.waits_for, [Trouble.STATION_NOT_READY]):
            other = self._stations.get(cause.node)
            if other and not 0 < len(other.waits_for) <= len(station.waits_for):
                return cause
        return None

    def _only_reason_to_be_late(self) -> Problem | None:
        carriers = (robot.name for robot in self._robots.values() if robot.loaded)
        suspects = self._among(carriers, _STOPS_A_ROBOT)
        suspects += self._among((eject.name for eject in self._ejects), [Trouble.EJECT_SILENT])
        return suspects[0] if len({self._shared_fault_of(one) or one for one in suspects}) == 1 else None


def outage_of(name: str, stations: Iterable[Station], zones: Mapping[str, str]) -> str:
    """What to do, if this station is down together with the whole site or its whole zone. Otherwise empty."""
    site = [one for one in stations if one.phase != "retired"]
    if len(site) > 1 and all(one.down for one in site):
        return "No station answers. Check this computer's own link to them, and then their power and switch."
    zone = [one for one in site if name in zones and zones.get(one.name) == zones[name]]
    if len(zone) > 1 and all(one.down for one in zone):
        return f"No station in zone {zones[name]} answers. Check that zone's power and its switch."
    return ""

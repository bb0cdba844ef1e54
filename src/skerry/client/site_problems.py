"""What is wrong with a site's stations and robots, in words. `skerry status` and the console both show it."""

from collections.abc import Container, Iterator, Mapping, Sequence
from math import hypot

from skerry.api_schema import Station
from skerry.client.alarms import Problem, Trouble, problem, some_of
from skerry.client.causes import Diagnosis, outage_of
from skerry.client.seen_nodes import Eject, Robot
from skerry.model.node_names import id_of, is_mirror
from skerry.model.requests import DRAINED
from skerry.model.telemetry import Activity

REFUSES = "it refuses this client"

_BLOCKING_CELLS = 15
"""A robot may have driven on since its last report, and those that it holds up back off and try again."""


def problems_of(
    stations: Sequence[Station],
    robots: Sequence[Robot],
    ejects: Sequence[Eject],
    unasked: Sequence[str] = (),
    zones: Mapping[str, str] | None = None,
) -> list[Problem]:
    """One for each fault. What an operator has taken out of service is none: retired, drained or closed.

    `unasked` are the induct stations in service for which the client has no address.
    """
    zones = zones or {}
    blocked = [eject.name for eject in ejects if eject.full or eject.drained]
    found = [_of_dead(one, outage_of(one.name, stations, zones)) for one in stations if one.down]
    found += [one for station in stations for one in _of_station(station, blocked)]
    unknown = "may be down: the site's plan has it, but this endpoints.json does not"
    found += [
        problem(Trouble.STATION_DOWN, name, unknown, "Get the newest endpoints.json.") for name in unasked
    ]
    found += _of_retired_ledgers(stations)
    found += [one for robot in robots if not robot.drained for one in _of_robot(robot)]
    found += _of_blockers(robots)
    silent = [eject for eject in ejects if eject.silent and not (eject.closed or eject.drained)]
    found += [problem(Trouble.EJECT_SILENT, eject.name, _silence(eject.age_s)) for eject in silent]
    found += [one for eject in ejects for one in _of_chute(eject)]
    if not any(one.kind is Trouble.STATION_DOWN for one in found):
        found += _of_unwatched(stations, ejects)
        found += _of_unheard(robots, ejects, {one.node for one in found})
    return Diagnosis(found, stations, robots, ejects, zones).alarms()


def duration_in_words(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.0f} h"


def _of_dead(station: Station, remedy: str) -> Problem:
    if station.detail.startswith(REFUSES):
        remedy = "Get the newest endpoints.json, or use another token."
    elif not remedy and is_mirror(id_of(station.name)):
        remedy = "Check its power and its cable, and restart it. Stop no other station meanwhile."
    why = station.detail.removeprefix(f"no answer from {station.name}: ")
    return problem(Trouble.STATION_DOWN, station.name, f"is down: {why}", remedy)


def _of_station(station: Station, blocked_chutes: Sequence[str]) -> Iterator[Problem]:
    name = station.name
    if station.down or station.phase == "retired":
        return
    if not station.ready and not station.detail.startswith(DRAINED):
        why = station.detail.partition("; ")[0] if station.waits_for else station.detail
        yield problem(Trouble.STATION_NOT_READY, name, f"takes no task: {why}")
    elif station.mirrors_in_step < len(station.mirrors):
        text = f"has only {station.mirrors_in_step} of its {len(station.mirrors)} mirrors in step"
        yield problem(Trouble.REPLICA_BEHIND, name, text)
    if station.fault:
        yield problem(Trouble.HARDWARE_FAULT, name, f"has a fault: {station.fault}")
    if station.is_full:
        yield problem(Trouble.STATION_FULL, name, "is full, and turns parcels away")
    if station.unfetched:
        yield problem(Trouble.PARCELS_UNFETCHED, name, f"{_has_parcels(station.unfetched)} no robot fetches")
    if station.blocked:
        remedy = f"Empty {some_of(blocked_chutes)}, end any drain there, or redirect the parcels."
        text = f"{_has_parcels(station.blocked)} no chute can take"
        yield problem(Trouble.PARCELS_BLOCKED, name, text, remedy if blocked_chutes else "")
    if station.overdue:
        parcels = "1 overdue parcel" if station.overdue == 1 else f"{station.overdue} overdue parcels"
        yield problem(Trouble.PARCELS_OVERDUE, name, f"has {parcels}")


def _has_parcels(count: int) -> str:
    return "has 1 parcel that" if count == 1 else f"has {count} parcels that"


def _of_chute(eject: Eject) -> Iterator[Problem]:
    if eject.fault and not eject.drained:
        yield problem(Trouble.HARDWARE_FAULT, eject.name, f"has a fault: {eject.fault}")
    if eject.pending:
        what = "its drain, and may still unload" if eject.drained else "its return to service"
        yield problem(Trouble.DRAIN_PENDING, eject.name, f"has yet to store {what}")
    if eject.full and not eject.drained:
        kind, verb = Trouble.CHUTE_FULL, "counted as" if eject.fault else "been"
        text = f"has {verb} full for {duration_in_words(eject.blocked_s or 0.0)}"
        if eject.out_of_service:
            kind, text = Trouble.CHUTE_OUT_OF_SERVICE, f"{text}, so parcels with no other chute are given up"
        yield problem(kind, eject.name, text)


def _of_retired_ledgers(stations: Sequence[Station]) -> Iterator[Problem]:
    """A station in service says itself that its ledger has lost tasks. A retired or removed one can't."""
    in_service = {station.name for station in stations if station.phase != "retired"}
    holders = {
        ledger.induct: station.name
        for station in stations
        for ledger in station.ledgers
        if ledger.has_gap and ledger.induct not in in_service and station.name in in_service
    }
    for name, holder in holders.items():
        remedy = f"check them, then accept the loss at {holder} (POST /v1/station/accept-loss)"
        text = f"is retired, and some of its tasks may be missing: {remedy}"
        yield problem(
            Trouble.STATION_NOT_READY, name, text, "Compare its tasks with the warehouse system's first."
        )


def _of_unwatched(stations: Sequence[Station], ejects: Sequence[Eject]) -> Iterator[Problem]:
    """An eject station goes on reporting to retired stations for as long as the plan has them."""
    text = "may be down: no station that it reports to answers"
    remedy = "Remove the retired stations from the plan, and it reports to others."
    if any(station.retired or station.phase == "retired" for station in stations):
        for eject in ejects:
            if not (eject.watched or eject.silent or eject.closed):
                yield problem(Trouble.EJECT_SILENT, eject.name, text, remedy)


def _of_unheard(robots: Sequence[Robot], ejects: Sequence[Eject], listed: Container[str]) -> list[Problem]:
    """Stations that have just started can't tell a node that is about to report from one that is off."""
    unheard = [robot.name for robot in robots if robot.age_s is None and not robot.drained]
    unheard += [eject.name for eject in ejects if eject.age_s is None and not (eject.closed or eject.drained)]
    text = "has not been heard yet; it may be off, or about to report"
    return [problem(Trouble.NOT_HEARD_YET, name, text) for name in unheard if name not in listed]


def _of_robot(robot: Robot) -> Iterator[Problem]:
    where = "" if robot.place is None else f"at x={robot.place.x}, y={robot.place.y}"
    where += ", with a parcel" if robot.loaded else ""
    if robot.activity is Activity.FLAT:
        yield problem(Trouble.ROBOT_FLAT, robot.name, f"has a flat battery, {where}")
    elif robot.silent:
        since = (
            "since the stations started" if robot.age_s is None else f"for {duration_in_words(robot.age_s)}"
        )
        text = f"has not been heard {since}" + (f"; last seen {where}" if where else "")
        text += "; it may be dead, or at work with no report getting through"
        yield problem(Trouble.ROBOT_SILENT, robot.name, text)
    elif robot.fault:
        text = robot.fault.in_words + (f"; last seen {where}" if where else "")
        yield problem(Trouble.VEHICLE_FAULT, robot.name, text)
    elif robot.activity is Activity.ESTOPPED:
        yield problem(Trouble.ROBOT_ESTOPPED, robot.name, f"is under an emergency stop, {where}")
    elif robot.low:
        yield problem(Trouble.ROBOT_LOW, robot.name, f"is down to {robot.charge:.0%} charge, {where}")


def _of_blockers(robots: Sequence[Robot]) -> Iterator[Problem]:
    """No robot can see who is in its way. So each that is held up counts against the nearest that can't move.

    A drained robot is no exception, since it still takes room.
    """
    stopped = {
        robot: robot.place
        for robot in robots
        if robot.place and (robot.silent or robot.activity in (Activity.FLAT, Activity.ESTOPPED))
    }
    held_up: dict[Robot, list[str]] = {}
    for robot in robots:
        if stopped and robot.held_up and (at := robot.place) and robot not in stopped:
            apart = {other: hypot(place.x - at.x, place.y - at.y) for other, place in stopped.items()}
            if apart[nearest := min(apart, key=apart.__getitem__)] <= _BLOCKING_CELLS:
                held_up.setdefault(nearest, []).append(robot.name)
    for robot, names in held_up.items():
        where = f"{'near' if robot.silent else 'at'} x={stopped[robot].x}, y={stopped[robot].y}"
        yield problem(Trouble.ROBOT_BLOCKING, robot.name, f"seems to block {some_of(names)}, {where}")


def _silence(age_s: float | None) -> str:
    if age_s is None:
        return "is silent: not heard since the stations started"
    return f"is silent for {duration_in_words(age_s)}"

"""Finds the problems of several nodes that show one fault, such as a cut switch or a stopped fleet.

Like symptoms alone are not enough, since two flat robots need two people. Each rule asks for something that
the nodes share: a zone, a broker, a spot on the floor, the moment at which they fell silent, or their number.
"""

import re
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import product

from skerry.api_schema import Station
from skerry.client.alarms import Alarm, remedy_for, some_of
from skerry.client.site_problems import Eject, Problem, Robot, Trouble
from skerry.model.telemetry import Activity
from skerry.model.vehicle_faults import VehicleFault

_NO_COINCIDENCE = 3  # two stations may well fail by themselves, but so many seldom do
_TOGETHER_S = 20.0  # between the last reports of nodes that stopped at one moment
_BESIDE = range(-2, 3)  # in cells, or in metres on a LIF layout
_OF_THE_SETTINGS = (VehicleFault.BROKER, VehicleFault.TLS, VehicleFault.LOGIN, VehicleFault.STAND_IN)
_CHECK_THE_WIRE = "Check the switch, the cables and the power that they share."
_OF_THE_WHOLE_SITE = {
    Trouble.ORDER_UNHEARD: "robots have not heard the last order",
    Trouble.RIVAL_PLAN: "stations have heard a node on a rival plan",
    Trouble.PARCELS_AT_RISK: "stations have parcels that may miss a cutoff",
    Trouble.PARCELS_BLOCKED: "stations have parcels that no chute can take",
    Trouble.PARCELS_OVERDUE: "stations have overdue parcels",
    Trouble.PARCELS_HELD_UP: "stations have parcels that robots have long been waiting to unload",
    Trouble.UNDATED_SUBMISSIONS: "stations get submissions without scanned_at",
    Trouble.NOT_HEARD_YET: "nodes have not been heard yet",
}
_NAME = re.compile(r"\b(?:induct|mirror|eject)-\d+")

ByKind = Mapping[Trouble, Sequence[Problem]]


def awaited_by(station: Station) -> list[str]:
    """The other stations that are named in its reason for taking no task."""
    return [name for name in _NAME.findall(station.detail.split("; ")[0]) if name != station.name]


def lagging_behind(station: Station) -> tuple[str, ...]:
    """The mirrors that it says are not in step."""
    return tuple(_NAME.findall(station.detail.partition("not in step: ")[2].split("; ")[0]))


def of_the_wire(
    found: ByKind, stations: Mapping[str, Station], ejects: Sequence[Eject], zones: Mapping[str, str]
) -> list[Alarm]:
    """Stations that are out of reach together, and eject stations that fell silent together."""
    outages = list(_outages(found[Trouble.STATION_DOWN], stations, zones))
    ages_s = {eject.name: eject.age_s for eject in ejects if eject.silent}
    silent = _together([one for one in found[Trouble.EJECT_SILENT] if one.node in ages_s], ages_s)
    silences = [
        Alarm("", f"{len(group):,} eject stations fell silent together", _CHECK_THE_WIRE, group)
        for group in silent
        if len(group) >= _NO_COINCIDENCE
    ]
    if len(outages) == len(silences) == 1:  # nothing says when a station went down, so both stay in the text
        (outage,), (silence,) = outages, silences
        return [
            Alarm("", f"{outage.text}, and {silence.text}", outage.remedy, outage.causes + silence.causes)
        ]
    return outages + silences


def of_the_fleet(found: ByKind, robots: Mapping[str, Robot]) -> Iterator[Alarm]:
    """What has stopped most of the robots in service, or comes from settings that robots share."""
    fleet = sum(not robot.drained for robot in robots.values())

    def alarm(group: Sequence[Problem], text: str, remedy: str, least: int = fleet // 2 + 1) -> list[Alarm]:
        text = f"{len(group):,} of {fleet:,} robots {text}"
        return [Alarm("", text, remedy, tuple(group))] if len(group) >= max(least, 2) else []

    remedy = "Find the stop that they share, and release it once that is safe."
    yield from alarm(found[Trouble.ROBOT_ESTOPPED], "are under an emergency stop", remedy)
    for group in _together(found[Trouble.ROBOT_SILENT], {one.name: one.age_s for one in robots.values()}):
        yield from alarm(group, "are not heard", "Check that they are on, and the induct stations' radios.")
    for group in _alike(found[Trouble.VEHICLE_FAULT], lambda one: robots[one.node].fault):
        robot = robots[group[0].node]
        if robot.fault and robot.activity is not Activity.BLOCKED:
            text = f"have the same fault. Each {robot.fault.in_words}"
            remedy = "Look for one cause, in what they share. Any of their logs has the details."
            yield from alarm(group, text, remedy, 2 if robot.fault in _OF_THE_SETTINGS else fleet // 2 + 1)


def jams(found: ByKind, robots: Mapping[str, Robot]) -> Iterator[Alarm]:
    """Blocked vehicles that stand beside each other."""
    spots: dict[tuple[int, int], list[Problem]] = {}
    for problem in found[Trouble.VEHICLE_FAULT]:
        if (robot := robots[problem.node]).activity is Activity.BLOCKED and robot.place:
            spots.setdefault((round(robot.place.x), round(robot.place.y)), []).append(problem)
    while spots:
        reached = [next(iter(spots))]
        group = spots.pop(reached[0])
        for x, y in reached:
            beside = [spot for dx, dy in product(_BESIDE, _BESIDE) if (spot := (x + dx, y + dy)) in spots]
            group += [problem for spot in beside for problem in spots.pop(spot)]
            reached += beside
        if len(group) > 1:
            text = f"{len(group):,} vehicles are stuck in one jam, near x={reached[0][0]}, y={reached[0][1]}"
            remedy = "Clear the way of the first. If they block each other, move one aside."
            yield Alarm("", text, remedy, tuple(group))


def of_the_rest(found: ByKind, stations: Mapping[str, Station]) -> Iterator[Alarm]:
    """For problems that no other explains, but that several stations report of the same thing."""
    not_ready = (one for one in found[Trouble.STATION_NOT_READY] if one.node in stations)
    waiting = {one.node: one for one in not_ready if awaited_by(stations[one.node])}
    mutual = tuple(one for one in waiting.values() if waiting.keys() & awaited_by(stations[one.node]))
    if len(mutual) > 1:
        text = f"{len(mutual)} stations answer this computer, but wait for each other"
        yield Alarm("", text, "If this lasts, check the switch and the cables between them.", mutual)
    for group in _alike(found[Trouble.REPLICA_BEHIND], lambda one: lagging_behind(stations[one.node])):
        if len(group) > 1 and (lagging := lagging_behind(stations[group[0].node])):
            text = f"{len(group)} stations' copies at {some_of(lagging)} are not in step"
            yield Alarm("", text, remedy_for(group[0]), group)
    for kind, text in _OF_THE_WHOLE_SITE.items():
        if len(problems := found[kind]) > 1:
            yield Alarm("", f"{len(problems):,} {text}", remedy_for(problems[0]), tuple(problems))


def _outages(
    down: Sequence[Problem], stations: Mapping[str, Station], zones: Mapping[str, str]
) -> Iterator[Alarm]:
    """A computer that refuses a connection has power and a network, so it is no part of a zone's outage."""
    unreached = [one for one in down if "no answer" in one.text and "Connection refused" not in one.text]
    if len(stations) > 1 and len(unreached) == len(stations):
        remedy = "Check this computer's own link to them, and then their switch and their power."
        yield Alarm("", "No station can be reached", remedy, tuple(unreached))
        return
    scattered: list[Problem] = []
    for group in _alike(unreached, lambda one: zones.get(one.node)):
        zone = zones.get(group[0].node)
        if zone and 1 < len(group) == sum(zones.get(name) == zone for name in stations):
            yield Alarm("", f"No station in zone {zone} can be reached", _CHECK_THE_WIRE, group)
        else:
            scattered += group
    if len(scattered) >= _NO_COINCIDENCE:
        yield Alarm("", f"{len(scattered)} stations can't be reached", _CHECK_THE_WIRE, tuple(scattered))


def _alike(problems: Iterable[Problem], key: Callable[[Problem], Hashable]) -> list[tuple[Problem, ...]]:
    groups: dict[Hashable, list[Problem]] = {}
    for problem in problems:
        groups.setdefault(key(problem), []).append(problem)
    return [tuple(group) for group in groups.values()]


def _together(silent: Sequence[Problem], ages_s: Mapping[str, float | None]) -> list[tuple[Problem, ...]]:
    """Groups them by when they were last heard. Those that were never heard are one group."""
    moments: dict[float | None, float | None] = {}
    moment = -_TOGETHER_S - 1
    for age_s in sorted(age_s for one in silent if (age_s := ages_s[one.node]) is not None):
        moments[age_s] = moment = age_s if age_s > moment + _TOGETHER_S else moment
    return _alike(silent, lambda one: moments.get(ages_s[one.node]))

"""What is wrong with a site's stations and robots, in words. `skerry status` and the console both show it.

A `Robot` or an `Eject` is put together from what all the induct stations have heard of it.
"""

from collections.abc import Container, Iterator, Mapping, Sequence
from enum import StrEnum
from itertools import product
from math import hypot

from msgspec import Struct

from skerry.api_schema import FleetOrders, Place, StandStop, Station
from skerry.model.requests import BERTHS_BLOCKED, DRAINED
from skerry.model.telemetry import LOW_CHARGE, Activity
from skerry.model.vehicle_faults import VehicleFault

_BLOCKING_CELLS = 15
"""A robot may have driven on since its last report, and those that it holds up back off and try again."""
_NAMED = 3
_SWITCHED_OFF = "`skerry plan switched-off` for a robot that is off and can't move"
_WARNS_FROM = 0.5  # of the time until a station forgets tasks, as in deploy/alerts.yml
_NO_ORDERS = FleetOrders()
THE_FLEET = "the fleet"
"""Stands for the node of a problem that concerns all robots."""


class Robot(Struct, frozen=True, kw_only=True):
    """As last seen. For a robot that no running station has heard, `age_s` and what follows are None."""

    name: str
    silent: bool
    drained: bool
    age_s: float | None = None
    place: Place | None = None
    activity: Activity | None = None
    loaded: bool = False
    charge: float | None = None  # from 0 to 1; None without a battery
    held_up: bool = False  # another robot had just stood in its way for seconds
    fault: VehicleFault | None = None  # what keeps its vehicle from working
    highest_level: int | None = None  # the protocol level up to which its release reads
    sent_to: str | None = None  # the place to which an operator has sent it
    lacks_orders: bool = (
        False  # by its last report, it has not heard the latest pause, dispatch or end of one
    )
    waits_at: Place | None = None  # the cell that it has long found taken, on its way
    waits_for: str | None = None  # the robot that was last seen there
    switched_off: bool = False  # by the plan, so a person has been to it

    @property
    def low(self) -> bool:
        return self.charge is not None and self.charge < LOW_CHARGE and self.activity is not Activity.CHARGING


class Eject(Struct, frozen=True, kw_only=True):
    name: str
    silent: bool
    closed: bool
    watched: bool  # False while none of the induct stations that it reports to answers
    age_s: float | None = None  # since it was last heard
    queue: int = 0  # robots that were waiting to unload
    full: bool = False
    drained: bool = False
    pending: bool = False  # it has yet to store that drain, or the undoing of one
    blocked_s: float | None = None  # for how long it has been full or drained
    out_of_service: bool = False  # that has lasted so long that parcels with no other chute are given up
    fault: str = ""  # of its driver or its dock link
    delivered: int = 0  # as counted by the induct stations, each since its start

    @property
    def condition(self) -> str:
        """In words. Empty if it is neither full, drained nor pending."""
        pending = "drain pending" if self.drained else "return to service pending"
        words = ["full" * self.full, pending if self.pending else "drained" * self.drained]
        return ", ".join(filter(None, words))


class Trouble(StrEnum):
    """The kinds of problem, worst first. Each has a remedy in `alarms.py`."""

    STATION_DOWN = "station_down"
    STATION_NOT_READY = "station_not_ready"
    PAUSED = "paused"
    ORDER_UNHEARD = "order_unheard"
    STAND_STOPPED = "stand_stopped"
    HARDWARE_FAULT = "hardware_fault"
    BERTHS_BLOCKED = "berths_blocked"
    RIVAL_PLAN = "rival_plan"
    PLAN_CRAWLS = "plan_crawls"
    STATION_FULL = "station_full"
    PARCELS_UNFETCHED = "parcels_unfetched"
    EJECT_SILENT = "eject_silent"
    CHUTE_OUT_OF_SERVICE = "chute_out_of_service"
    ROBOT_BLOCKING = "robot_blocking"
    ROBOT_AWAITED = "robot_awaited"
    ROBOT_FLAT = "robot_flat"
    ROBOT_SILENT = "robot_silent"
    VEHICLE_FAULT = "vehicle_fault"
    CHUTE_FULL = "chute_full"
    DRAIN_PENDING = "drain_pending"
    PARCELS_AT_RISK = "parcels_at_risk"
    PARCELS_BLOCKED = "parcels_blocked"
    PARCELS_OVERDUE = "parcels_overdue"
    PARCELS_HELD_UP = "parcels_held_up"
    ROBOT_ESTOPPED = "robot_estopped"
    ROBOT_LOW = "robot_low"
    REPLICA_BEHIND = "replica_behind"
    UNDATED_SUBMISSIONS = "undated_submissions"
    NOT_HEARD_YET = "not_heard_yet"


class Problem(Struct, frozen=True):
    kind: Trouble
    node: str
    text: str  # goes on from the node's name


def problems_of(
    stations: Sequence[Station],
    robots: Sequence[Robot],
    ejects: Sequence[Eject],
    unasked: Sequence[str] = (),
    orders: FleetOrders = _NO_ORDERS,
) -> list[Problem]:
    """What an operator has taken out of service is no problem: retired, drained or closed. A pause is
    listed, since it stops the work, and is easily forgotten.

    `unasked` are the induct stations in service for which the client has no address.
    """
    found = [problem for station in stations for problem in _of_station(station)]
    unknown = "may be down: the site's plan has it, but this endpoints.json does not. Get the newest"
    found += [Problem(Trouble.STATION_DOWN, name, unknown) for name in unasked]
    found += _of_retired_ledgers(stations)
    found += [problem for robot in robots if not robot.drained for problem in _of_robot(robot)]
    found += _of_orders(orders, robots)
    found += _of_blockers(robots)
    found += _of_awaited_robots(stations)
    silent = [eject for eject in ejects if eject.silent and not (eject.closed or eject.drained)]
    found += [Problem(Trouble.EJECT_SILENT, eject.name, _silence(eject.age_s)) for eject in silent]
    found += [problem for eject in ejects for problem in _of_chute(eject)]
    if not any(problem.kind is Trouble.STATION_DOWN for problem in found):
        found += _of_unwatched(stations, ejects)
        found += _of_unheard(robots, ejects, {problem.node for problem in found})
    ranks = {kind: rank for rank, kind in enumerate(Trouble)}
    return sorted(found, key=lambda problem: ranks[problem.kind])


def duration_in_words(seconds: float) -> str:
    if seconds < 120:
        return f"{seconds:.0f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.0f} h"


def undated_in_words(station: Station) -> str:
    """It goes on from the station's name."""
    if station.forgetting >= 1:
        return "refuses submissions that lack scanned_at, and has had one in the last day: send scanned_at"
    return (
        "has had a submission without scanned_at in the last day. It will refuse those once it forgets old "
        f"tasks, and {int(100 * station.forgetting)}% of the time until then is gone: send scanned_at"
    )


def _of_station(station: Station) -> Iterator[Problem]:
    name = station.name
    if station.down:
        yield Problem(Trouble.STATION_DOWN, name, f"is down: {station.detail.replace(f' from {name}', '')}")
    if station.down or station.phase == "retired":
        return
    if not station.ready and not station.detail.startswith(DRAINED):
        yield Problem(Trouble.STATION_NOT_READY, name, f"takes no task: {station.detail}")
    elif station.mirrors_in_step < len(station.mirrors):
        text = f"has only {station.mirrors_in_step} of its {len(station.mirrors)} mirrors in step"
        yield Problem(Trouble.REPLICA_BEHIND, name, text)
    if station.stand_stop:
        yield Problem(Trouble.STAND_STOPPED, name, _of_stand(name, station.stand_stop))
    if station.fault:
        kind = Trouble.BERTHS_BLOCKED if station.fault.startswith(BERTHS_BLOCKED) else Trouble.HARDWARE_FAULT
        yield Problem(kind, name, f"has a fault: {station.fault}")
    if station.hears_rival_plan:
        text = "has heard a node on a rival plan, which can't work with it: run `skerry plan apply`"
        yield Problem(Trouble.RIVAL_PLAN, name, text)
    if station.crawl_waits_for is not None:
        yield Problem(Trouble.PLAN_CRAWLS, name, _of_crawl(station.crawl_waits_for))
    if station.gets_undated and station.forgetting >= _WARNS_FROM:
        yield Problem(Trouble.UNDATED_SUBMISSIONS, name, undated_in_words(station))
    if station.is_full:
        yield Problem(Trouble.STATION_FULL, name, "is full, and turns parcels away")
    if station.unfetched:
        yield Problem(Trouble.PARCELS_UNFETCHED, name, f"{_has_parcels(station.unfetched)} no robot fetches")
    if station.at_risk:
        yield Problem(Trouble.PARCELS_AT_RISK, name, f"{_has_parcels(station.at_risk)} may miss a cutoff")
    if station.blocked:
        yield Problem(Trouble.PARCELS_BLOCKED, name, f"{_has_parcels(station.blocked)} no chute can take")
    if station.overdue:
        parcels = "1 overdue parcel" if station.overdue == 1 else f"{station.overdue} overdue parcels"
        yield Problem(Trouble.PARCELS_OVERDUE, name, f"has {parcels}")
    if station.held_up:
        text = f"{_has_parcels(station.held_up)} a robot has long been waiting to unload"
        yield Problem(Trouble.PARCELS_HELD_UP, name, text)


def _of_crawl(uncalled: Sequence[str]) -> str:
    if not uncalled:
        return "runs a plan that has vehicles crawl, and every robot has it: run `skerry plan apply`"
    return (
        f"runs a plan that has vehicles crawl, and waits for {_some_of(uncalled)} to answer its roll call. "
        f"Start each, or use {_SWITCHED_OFF}. Then run `skerry plan apply`"
    )


def _of_stand(name: str, stop: StandStop) -> str:
    ended = f" ({', '.join(stop.after)})" if stop.after else ""
    return (
        f"needs a person at its stand, which has stopped. Take off any parcel whose task has ended{ended}, "
        "move any vehicle that has stalled in a pick, and say which parcel is now first: "
        f"`skerry stand {name} --stop {stop.stop} --head BARCODE`, or `--empty`"
    )


def _has_parcels(count: int) -> str:
    return "has 1 parcel that" if count == 1 else f"has {count} parcels that"


def _of_chute(eject: Eject) -> Iterator[Problem]:
    if eject.fault and not eject.drained:
        yield Problem(Trouble.HARDWARE_FAULT, eject.name, f"has a fault: {eject.fault}")
    if eject.pending:
        what = "its drain, and may still unload" if eject.drained else "its return to service"
        yield Problem(Trouble.DRAIN_PENDING, eject.name, f"has yet to store {what}")
    if eject.full and not eject.drained:
        kind, verb = Trouble.CHUTE_FULL, "counted as" if eject.fault else "been"
        text = f"has {verb} full for {duration_in_words(eject.blocked_s or 0.0)}"
        if eject.out_of_service:
            kind, text = Trouble.CHUTE_OUT_OF_SERVICE, f"{text}, so parcels with no other chute are given up"
        yield Problem(kind, eject.name, text)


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
        yield Problem(Trouble.STATION_NOT_READY, name, text)


def _of_unwatched(stations: Sequence[Station], ejects: Sequence[Eject]) -> Iterator[Problem]:
    """An eject station goes on reporting to retired stations for as long as the plan has them."""
    text = "may be down: no station that it reports to answers. Remove the retired ones from the plan"
    if any(station.retired or station.phase == "retired" for station in stations):
        for eject in ejects:
            if not (eject.watched or eject.silent or eject.closed):
                yield Problem(Trouble.EJECT_SILENT, eject.name, text)


def _of_unheard(robots: Sequence[Robot], ejects: Sequence[Eject], listed: Container[str]) -> list[Problem]:
    """Stations that have just started can't tell a node that is about to report from one that is off."""
    unheard = [robot.name for robot in robots if robot.age_s is None and not robot.drained]
    unheard += [eject.name for eject in ejects if eject.age_s is None and not (eject.closed or eject.drained)]
    text = "has not been heard yet; it may be off, or about to report"
    return [Problem(Trouble.NOT_HEARD_YET, name, text) for name in unheard if name not in listed]


def _of_robot(robot: Robot) -> Iterator[Problem]:
    where = "" if robot.place is None else f"at {_in_words(robot.place)}"
    where += ", with a parcel" if robot.loaded else ""
    if robot.activity is Activity.FLAT:
        yield Problem(Trouble.ROBOT_FLAT, robot.name, f"has a flat battery, {where}")
    elif robot.silent:
        since = (
            "since the stations started" if robot.age_s is None else f"for {duration_in_words(robot.age_s)}"
        )
        text = f"has not been heard {since}" + (f"; last seen {where}" if where else "")
        text += "; it may be dead, or at work with no report getting through"
        yield Problem(Trouble.ROBOT_SILENT, robot.name, text)
    elif robot.fault:
        text = robot.fault.in_words + (f"; last seen {where}" if where else "")
        text += f"; it {wait_in_words(robot)}" * bool(robot.waits_at)
        yield Problem(Trouble.VEHICLE_FAULT, robot.name, text)
    elif robot.activity is Activity.ESTOPPED:
        yield Problem(Trouble.ROBOT_ESTOPPED, robot.name, f"is under an emergency stop, {where}")
    elif robot.low:
        yield Problem(Trouble.ROBOT_LOW, robot.name, f"is down to {robot.charge:.0%} charge, {where}")


def _of_orders(orders: FleetOrders, robots: Sequence[Robot]) -> Iterator[Problem]:
    """A robot that has long been silent matters only while it should stand still."""
    for name in [THE_FLEET] * orders.fleet_is_paused + [f"the place {place}" for place in orders.paused]:
        yield Problem(Trouble.PAUSED, name, "is paused by an operator. That is no safety stop")
    for robot in robots:
        if robot.lacks_orders and (
            orders.has_a_pause or not robot.silent or robot.activity is Activity.PAUSED
        ):
            doing = "still be paused" if robot.activity is Activity.PAUSED else "not follow it"
            where = f"; last seen at {_in_words(robot.place)}" if robot.place else ""
            yield Problem(
                Trouble.ORDER_UNHEARD, robot.name, f"has not heard the last order, and may {doing}{where}"
            )


def wait_in_words(robot: Robot) -> str:
    """It goes on from the robot's name. Empty unless the robot has long been held up."""
    if robot.waits_at is None:
        return ""
    return f"waits for {robot.waits_for or 'something that is in its way'} at {_in_words(robot.waits_at)}"


def _in_words(place: Place) -> str:
    return f"x={place.x}, y={place.y}"


def _of_blockers(robots: Sequence[Robot]) -> Iterator[Problem]:
    """Each robot that is held up counts against the one at the head of its line, if that can't move, and
    otherwise against the nearest that can't. A drained robot is no exception, since it still takes room.
    One that is marked as switched off may have been carried away, so it counts only at the head of a line.
    """
    stopped = {
        robot: robot.place
        for robot in robots
        if robot.place
        and (robot.silent or robot.activity in (Activity.FLAT, Activity.ESTOPPED, Activity.BLOCKED))
    }
    candidates = list(stopped)
    squares: dict[tuple[float, float], list[tuple[int, Place]]] = {}  # so that only those nearby are measured
    for number, (robot, place) in enumerate(stopped.items()):
        if robot.switched_off and robot.silent:
            continue
        x, y = place.x // _BLOCKING_CELLS, place.y // _BLOCKING_CELLS
        for square in product((x - 1, x, x + 1), (y - 1, y, y + 1)):
            squares.setdefault(square, []).append((number, place))
    held_up: dict[Robot, list[str]] = {}
    by_name = {robot.name: robot for robot in robots}
    for robot in robots:
        if not robot.held_up or robot in stopped:
            continue
        if (head := _head_of_its_line(robot, by_name, stopped)) is not None:
            held_up.setdefault(head, []).append(robot.name)
        elif at := robot.place:
            nearby = squares.get((at.x // _BLOCKING_CELLS, at.y // _BLOCKING_CELLS), [])
            apart = [(hypot(place.x - at.x, place.y - at.y), number) for number, place in nearby]
            if apart and (nearest := min(apart))[0] <= _BLOCKING_CELLS:
                held_up.setdefault(candidates[nearest[1]], []).append(robot.name)
    for robot, names in held_up.items():
        where = f"{'near' if robot.silent else 'at'} {_in_words(stopped[robot])}"
        yield Problem(Trouble.ROBOT_BLOCKING, robot.name, f"seems to block {_some_of(names)}, {where}")


def _head_of_its_line(robot: Robot, by_name: Mapping[str, Robot], stopped: Container[Robot]) -> Robot | None:
    passed = {robot.name}
    while (ahead := robot.waits_for) and ahead not in passed:
        passed.add(ahead)
        if (robot := by_name[ahead]) in stopped:
            return robot
    return None


def _of_awaited_robots(stations: Sequence[Station]) -> Iterator[Problem]:
    """A drained or removed robot is no exception."""
    owners = {awaited.robot: awaited.owners for station in stations for awaited in station.awaited}
    for robot, names in owners.items():
        text = (
            f"may hold a grant and does not answer, so vehicles creep at crossings of {_some_of(names)}. "
            f"Start it, or use {_SWITCHED_OFF}"
        )
        yield Problem(Trouble.ROBOT_AWAITED, robot, text)


def _some_of(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED} more" * (len(names) > _NAMED)


def _silence(age_s: float | None) -> str:
    if age_s is None:
        return "is silent: not heard since the stations started"
    return f"is silent for {duration_in_words(age_s)}"

"""What `skerry status` says of a whole hub: each induct station, the fleet in one line, and what is wrong."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

import msgspec

from skerry.cli.collector import collect_garbage_seldom
from skerry.client import Alarm, Client, HubStatus, Reply, Robot, Station
from skerry.client.alarms import some_of
from skerry.client.site_problems import Trouble, duration_in_words, undated_in_words, wait_in_words
from skerry.ledger.zones import zone_losses_in_words
from skerry.model.errors import BadInput
from skerry.model.node_names import id_of, is_mirror

_LISTED = 10  # alarms of one kind, and chutes or destinations


def read_hub(client: Client, induct: str | None) -> Reply:
    if induct is not None and induct not in client.transport.stations:
        raise BadInput(f"{induct}: the site has no such induct station")
    collect_garbage_seldom()
    status = client.status(wait=induct is None)
    if induct is not None:
        stations = [station for station in status.stations if station.name == induct]
        problems = [one for one in status.problems if one.node == induct]
        alarms = [alarm for alarm in status.alarms if any(one.node == induct for one in alarm.problems)]
        status = HubStatus(stations, [], [], problems, alarms=alarms)
    if all(station.down for station in status.stations):
        return Reply.problem(0, status.stations[0].detail)
    at_risk = client.at_risk(inducts=[station.name for station in status.stations if station.at_risk])
    return Reply(200, msgspec.to_builtins(status) | {"at_risk": msgspec.to_builtins(at_risk)})


def hub_in_words(body: Any) -> str:
    return "\n".join(_lines(msgspec.convert(body, HubStatus)))


def _lines(status: HubStatus) -> Iterator[str]:
    details = [station.detail for station in status.stations if station.answers]
    shared = details[0] if len(set(details)) == 1 < len(details) else ""
    yield from (_station_in_words(station, shared) for station in status.stations)
    if shared:
        yield f"each {'of them' if len(details) == len(status.stations) else 'that answers'}: {shared}"
    if (stopped := status.stopped_by_zone) is not None:
        yield from zone_losses_in_words({zone: list(map(id_of, names)) for zone, names in stopped.items()})
    if status.robots:
        doing = Counter(
            "drained" if robot.drained else "not heard lately" if robot.silent
            else robot.activity or "not heard yet"
            for robot in status.robots
        )  # fmt: skip
        charges = [robot.charge for robot in status.robots if robot.charge is not None and not robot.silent]
        mean = f"; mean charge {sum(charges) / len(charges):.0%}" if charges else ""
        yield f"robots: {_counted(doing)}{mean}"
        yield from _dispatches_in_words(status)
        yield from _waits_in_words(status.robots)
    if status.ejects:
        states = Counter(
            "closed" if eject.closed else "drained" if eject.drained else "silent" if eject.silent
            else "full" if eject.full else "not heard yet" if eject.age_s is None else "in service"
            for eject in status.ejects
        )  # fmt: skip
        yield f"eject stations: {_counted(states)}"
        yield from _chutes_in_words(status)
    listed = {problem.node for problem in status.problems if problem.kind is Trouble.UNDATED_SUBMISSIONS}
    for station in status.stations:
        if station.gets_undated and station.name not in listed:
            yield f"note: {station.name} {undated_in_words(station)}"
    yield "\nWhat is wrong:" if status.problems else "\nNothing is wrong."
    yield from _alarms_in_words(status.alarms)


def _dispatches_in_words(status: HubStatus) -> Iterator[str]:
    places, groups = {robot.name: robot.place for robot in status.robots}, defaultdict(list)
    for one in status.orders.sent:
        how = "parked in" if places.get(one.robot) == one.spot else "sent to"
        groups[f"{how} {one.place or 'a place that the plan no longer has'}"].append(one.robot)
    yield from (f"  {where}: {some_of(robots)}" for where, robots in sorted(groups.items()))


def _waits_in_words(robots: list[Robot]) -> Iterator[str]:
    waiting = [robot for robot in robots if robot.waits_at]
    yield from (f"  {robot.name} {wait_in_words(robot)}" for robot in waiting[:_LISTED])
    if len(waiting) > _LISTED:
        yield f"  and {len(waiting) - _LISTED:,} more wait; --json lists them all"


def _alarms_in_words(alarms: list[Alarm]) -> Iterator[str]:
    """An alarm with problems beneath it is always listed, since those may be of any kind."""
    counts: Counter[Trouble] = Counter()
    for alarm in alarms:
        kind, details = alarm.causes[0].kind, list(alarm.details())
        counts[kind] += not details
        if details or counts[kind] <= _LISTED:
            yield f"  {alarm.node} {alarm.text}" if alarm.node else f"  {alarm.text}"
            yield f"    To do: {alarm.remedy}"
            yield from (f"    - {line}" for line in details)
    for kind, count in counts.items():
        if count > _LISTED:
            yield f"  and {count - _LISTED} more of the kind {kind}; --json lists them all"


def _chutes_in_words(status: HubStatus) -> Iterator[str]:
    for condition in sorted({eject.condition for eject in status.ejects} - {""}):
        yield f"  {condition}: {', '.join(one.name for one in status.ejects if one.condition == condition)}"
    by_chute = {eject.name: eject.delivered for eject in status.ejects}
    for what, counts in (("chute", by_chute), ("destination", status.delivered_by_destination)):
        if named := Counter({name: count for name, count in counts.items() if name and count}):
            most = ", ".join(f"{name} ({count:,})" for name, count in named.most_common(_LISTED))
            more = f", and {len(named) - _LISTED:,} more in --json" if len(named) > _LISTED else ""
            yield f"deliveries by {what}: {most}{more}"
    if status.counted_s:
        yield _what_is_counted(status)


def _what_is_counted(status: HubStatus) -> str:
    latest = min(status.counted_s, key=status.counted_s.__getitem__)
    ago = duration_in_words(status.counted_s[latest])
    line = f"Deliveries count from each station's last start, and {latest} started {ago} ago."
    belts = [one.name for one in status.stations if not is_mirror(id_of(one.name))]
    if unknown := [name for name in belts if name not in status.counted_s]:
        line += f" Those of {', '.join(unknown)} are unknown."
    return f"{line} `skerry report` has whole figures."


def _station_in_words(station: Station, shared: str) -> str:
    if not station.answers:
        return f"{station.name}: {station.phase}; {station.detail}"
    line = f"{station.name}: {station.phase}"
    if is_mirror(id_of(station.name)):
        belts = [ledger.induct for ledger in station.ledgers if not is_mirror(id_of(ledger.induct))]
        line += f", holds the tasks of {', '.join(belts) or 'no station'}"
    elif station.waiting is not None:
        line += f", {station.waiting} of {station.queue} waiting, "
        line += f"{station.carried} carried, {station.overdue} overdue"
    line += f", in zone {station.zone}" if station.zone else ""
    return "; ".join(filter(None, [line, "" if station.detail == shared else station.detail]))


def _counted(states: Counter[str]) -> str:
    return ", ".join(f"{count} {state}" for state, count in states.most_common())

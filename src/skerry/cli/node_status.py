"""What `skerry status NODE` says of one robot, station or chute."""

from collections.abc import Iterator
from contextlib import suppress

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from skerry.cli.site_status import drain_in_words, problems_in_words, station_in_words
from skerry.client import Client, Eject, HubStatus, Problem, Refused, Reply, Robot, Station, Task, Unknown
from skerry.client.site_problems import duration_in_words
from skerry.model.errors import BadInput
from skerry.model.node_labels import NodeLabels
from skerry.model.telemetry import Activity

_LISTED = 10
_ACTIVITIES = {
    Activity.HANDLING: "loading or unloading",
    Activity.DRAINED: "parked",
    Activity.ESTOPPED: "under an emergency stop",
    Activity.FLAT: "stopped with a flat battery",
}


class NodeStatus(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """It has one of `robot`, `station` and `eject`."""

    node: str
    robot: Robot | None = None
    station: Station | None = None
    eject: Eject | None = None
    tasks: list[Task]  # the open ones of a robot or a chute
    unanswered: list[str]  # the induct stations whose tasks may be missing from those
    problems: list[Problem]


def read_node(client: Client, name: str) -> Reply:
    status = client.status(wait=False)
    if not any(station.answers for station in status.stations):
        return Reply.problem(0, status.stations[0].detail)
    if any(
        one.name == name and one.age_s is None for nodes in (status.robots, status.ejects) for one in nodes
    ):
        status = client.status()  # which gives it the time for its first report
    node = NodeStatus(
        node=name,
        robot=next((one for one in status.robots if one.name == name), None),
        station=next((one for one in status.stations if one.name == name), None),
        eject=next((one for one in status.ejects if one.name == name), None),
        tasks=[],
        unanswered=[],
        problems=[one for one in status.problems if one.concerns(name)],
    )
    if node.robot or node.eject:
        node = _with_tasks(node, client, status)
    elif not (node.station or node.problems):
        raise BadInput(f"{name}: the site's plan has no such node")
    return Reply(200, msgspec.to_builtins(node))


def _with_tasks(node: NodeStatus, client: Client, status: HubStatus) -> NodeStatus:
    among = [station.name for station in status.stations if station.answers]
    filters: dict[str, str | bool] = {"open": True, "robot" if node.robot else "eject": node.node}

    def read(induct: str) -> list[Task] | None:
        with suppress(Refused, Unknown):
            return list(client.tasks(induct, among, **filters))
        return None

    lists = client.transport.each(read, client.inducts)
    tasks = [task for some in lists.values() for task in some or ()]
    return replace(node, tasks=tasks, unanswered=[name for name, some in lists.items() if some is None])


def node_in_words(body: object, labels: NodeLabels) -> str:
    node = msgspec.convert(body, NodeStatus)
    lines = [labels.in_text(station_in_words(node.station))] if node.station else []
    if facts := [*_of_robot(node.robot)] if node.robot else [*_of_eject(node.eject)] if node.eject else []:
        lines = [f"{labels.both(node.node)}: {facts[0]}", *(f"  {fact}" for fact in facts[1:])]
    for task in node.tasks[:_LISTED]:
        route = f"from {labels.both(task.induct)} to {labels.both(task.eject)}"
        lines.append(
            f"  parcel {task.id}: {task.state.replace('_', ' ')}{', overdue' * task.overdue}, {route}"
        )
    if len(node.tasks) > _LISTED:
        lines.append(f"  and {len(node.tasks) - _LISTED:,} more parcels; --json lists them all")
    if node.unanswered:
        lines.append(f"  the tasks of {', '.join(map(labels.both, node.unanswered))} can't be read")
    return "\n".join([*lines, *problems_in_words(node.problems, labels, "Nothing is wrong with it.")])


def _of_robot(robot: Robot) -> Iterator[str]:
    yield drain_in_words(robot) if robot.drained else "in service"
    if robot.space:
        is_there = robot.place == robot.space and robot.activity is not Activity.DRIVING
        verb = "stands on" if is_there else "is not on"
        yield f"{verb} its space there, at x={robot.space.x}, y={robot.space.y}"
    if robot.age_s is None or robot.activity is None:
        yield "not heard since the stations started"
        return
    doing = _ACTIVITIES.get(robot.activity, robot.activity)
    where = f" at x={robot.place.x}, y={robot.place.y}" if robot.place else ""
    charge = "" if robot.charge is None else f", {robot.charge:.0%} charge"
    deck = ("loaded" if robot.loaded else "empty") + ", held up by another robot" * robot.held_up
    yield f"{duration_in_words(robot.age_s)} ago: {doing}{where}, {deck}{charge}"
    if robot.fault and robot.drained:  # which is then no problem
        yield robot.fault.in_words


def _of_eject(eject: Eject) -> Iterator[str]:
    state = ", ".join(filter(None, ["closed" * eject.closed, eject.condition])) or "in service"
    yield f"{state}: {eject.reason}" if eject.reason else state
    if eject.age_s is None:
        yield "not heard since the stations started"
    else:
        yield f"heard {duration_in_words(eject.age_s)} ago; robots waiting to unload: {eject.queue}"
    yield f"{eject.delivered:,} delivered since the induct stations started"
    if eject.fault and eject.drained:
        yield f"has a fault: {eject.fault}"

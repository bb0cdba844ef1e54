"""Turns what the stations said into what the page shows."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from math import inf

from skerry.client import Alarm, Eject, FloorPlan, HubStatus, Place, Robot, Station
from skerry.client.site_problems import wait_in_words
from skerry.console.page_model import LISTED, UNKNOWN, Alert, ChuteView, FloorView, Frame, StationState, Step
from skerry.console.tally import Tally
from skerry.console.task_poller import TaskEntry
from skerry.console.trends import Trends, trends
from skerry.floors.floor import Cell
from skerry.model.node_labels import NodeLabels
from skerry.model.tasks import State
from skerry.model.telemetry import Activity

WINDOW_S = 300.0
TREND_S = 3600.0


def layout_of(name: str, floor: FloorPlan) -> FloorView:
    cell_of = _cell_finder(floor)
    letters = list(enumerate("".join(floor.layout)))
    return FloorView(
        mode="site",
        name=name,
        strategy=floor.strategy,
        version=floor.version,
        rows=floor.rows,
        queue=floor.queue,
        robots=floor.robots,
        inducts={induct: cell_of(place) for induct, place in floor.inducts.items()},
        ejects={eject: cell_of(place) for eject, place in floor.ejects.items()},
        chargers=[cell_of(place) for place in floor.chargers],
        mirrors=floor.mirrors,
        zones=floor.zones,
        labels=floor.labels,
        solid=bool(floor.layout),
        berths=[cell for cell, letter in letters if letter in "BE"],
        lines=[cell for cell, letter in letters if letter == "="],
        layout=floor.layout,
        cells=floor.cells,
        steps=floor.steps,
        cell_m=floor.cell_m,
        window_s=WINDOW_S,
        trend_s=TREND_S,
    )


def frame_of(
    t: float,
    floor: FloorPlan,
    status: HubStatus,
    open_entries: Sequence[TaskEntry],
    tally: Tally,
    unread: list[str],
    age_s: float,
) -> Frame:
    stations = _stations_of(floor.inducts, status)
    on_belts = [entry for entry in open_entries if entry.task.state in (State.WAITING, State.CLAIMED)]
    queues = {**Counter(entry.task.induct for entry in on_belts), **dict.fromkeys(unread, UNKNOWN)}
    saved, loaded, delivered = tally.times
    figures = Trends(None, [], []) if unread else trends(saved, loaded, delivered, t, WINDOW_S, TREND_S)
    robots, ejects, labelled = status.robots, status.ejects, NodeLabels(floor.labels).in_text
    cell_of = _cell_finder(floor)
    return Frame(
        t=t,
        first=t,
        last=t,
        version=floor.version,
        cells=[cell_of(robot.place) for robot in robots],
        loaded=[int(robot.loaded) for robot in robots],
        charges=[UNKNOWN if robot.charge is None else round(100 * robot.charge) for robot in robots],
        activities=[robot.activity or "" for robot in robots],
        ages_s=[_whole(robot.age_s) for robot in robots],
        queues=[queues.get(one.name, 0) if one.waiting is None else one.waiting for one in stations],
        stations=[_state_of(station) for station in stations],
        mirrors=list(map(_state_of, _stations_of(floor.mirrors, status))),
        down=_down(stations, status),
        out_of_service=_out_of_service(stations, status),
        chutes={eject.name: _view_of(eject) for eject in ejects if eject.condition or eject.closed},
        eject_ages_s=[_whole(eject.age_s) for eject in ejects],
        alerts=[_alert_of(alarm, labelled) for alarm in status.alarms[:LISTED]],
        orders=status.orders,
        notes={robot.name: list(map(labelled, notes)) for robot in robots if (notes := _notes_on(robot))},
        waits=[(robot.name, cell_of(robot.waits_at)) for robot in robots if robot.waits_at],
        news_age_s=age_s,
        unread=unread,
        longest_wait_s=max([0.0, *(t - entry.saved for entry in on_belts)]),
        wait_p50_s=figures.wait_p50_s,
        wait_p99_s=figures.wait_p99_s,
        deliveries_an_hour=figures.deliveries_an_hour,
        delivered=int(((t - TREND_S < delivered) & (delivered < inf)).sum()),
    )


def steps_of(entry: TaskEntry, labels: NodeLabels) -> Iterator[Step]:
    task, saved, picked_up, ended, *_ = entry
    if saved < inf:
        yield Step(saved, f"saved at {labels.label(task.induct)}")
    if picked_up < inf:
        waited = f" after {picked_up - saved:.1f} s" if saved < inf else ""
        yield Step(picked_up, f"picked up by {labels.label(str(task.robot))}{waited}")
    if task.state is State.DELIVERED:
        yield Step(ended, f"delivered at {labels.label(task.eject)}")
    elif task.ended:
        yield Step(ended, f"{task.state}: {task.reason.replace('_', ' ')}" if task.reason else task.state)


def _notes_on(robot: Robot) -> list[str]:
    sent, unheard = robot.sent_to and f"sent to {robot.sent_to}", "has not heard the last order"
    return list(filter(None, [wait_in_words(robot), sent, unheard * robot.lacks_orders]))


def _alert_of(alarm: Alarm, labelled: Callable[[str], str]) -> Alert:
    details = list(map(labelled, alarm.details()))
    return Alert(alarm.node, labelled(alarm.text), alarm.is_severe, alarm.remedy, details)


def _stations_of(names: Iterable[str], status: HubStatus) -> list[Station]:
    answered = {station.name: station for station in status.stations}
    unlisted = "endpoints.json has no address for it"
    return [answered.get(name, Station(name=name, phase="down", detail=unlisted)) for name in names]


def _down(stations: Sequence[Station], status: HubStatus) -> dict[str, str]:
    down = {node.name: "silent" for nodes in (status.robots, status.ejects) for node in nodes if node.silent}
    down |= {robot.name: "flat" for robot in status.robots if robot.activity is Activity.FLAT}
    return down | {station.name: "down" for station in stations if station.down}


def _out_of_service(stations: Sequence[Station], status: HubStatus) -> list[str]:
    drained = [node.name for nodes in (status.robots, stations) for node in nodes if node.drained]
    return drained + [eject.name for eject in status.ejects if eject.closed or eject.drained]


def _view_of(eject: Eject) -> ChuteView:
    state = ", ".join(filter(None, ["closed" * eject.closed, eject.condition]))
    return ChuteView(state, eject.full, eject.drained)


def _state_of(station: Station) -> StationState:
    phase = station.phase.replace("_", " ")
    if station.stand_stop:
        return StationState("stopped", "bad", station.detail, station.stand_stop)
    if station.phase == "retired" or station.drained:
        return StationState(phase if station.phase == "retired" else "drained", "off", station.detail)
    if not station.ready:
        return StationState("not ready" if station.phase == "serving" else phase, "bad", station.detail)
    if station.is_full:
        return StationState("full", "bad", station.detail)
    if station.mirrors_in_step < len(station.mirrors):
        return StationState("mirror behind", "warn", station.detail)
    return StationState(phase, "good", station.detail)


def _cell_finder(floor: FloorPlan) -> Callable[[Place | None], Cell]:
    if floor.cells:
        cells: dict[Place | None, Cell] = {place: cell for cell, place in enumerate(floor.cells)}
        return lambda place: cells.get(place, UNKNOWN)
    return lambda place: UNKNOWN if place is None else int(place.y * len(floor.rows[0]) + place.x)


def _whole(age_s: float | None) -> int:
    return UNKNOWN if age_s is None else round(age_s)

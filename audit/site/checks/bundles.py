"""Checks of robots with several load positions: what is aboard at once, and what clients are told of it."""

from collections import defaultdict
from itertools import combinations
from typing import NamedTuple

from audit.site.checks.evidence import LIFT_S, Judge, Task, loses_deck, name_of
from audit.site.record import Event

_DWELL_S = 10.0
_TO_LEAVE_S = 5.0  # for a station to confirm the last pick and send the robot off, and for it to start


class _Load(NamedTuple):
    """The picks of one robot, from when its deck was empty until it is empty again."""

    robot: str
    picks: list[Event]
    drops: list[Event]


def _loads(judge: Judge) -> list[_Load]:
    loads: list[_Load] = []
    current: dict[str, _Load] = {}
    aboard: defaultdict[str, set[str]] = defaultdict(set)
    for event in judge.events:
        if loses_deck(event) and not judge.has_parcels:
            aboard[event["node"]].clear()
        elif event.get("fell"):
            for names in aboard.values():
                names.discard(event["task"])
        elif event["ev"] == "lift" and event["action"] == "pick":
            if not aboard[robot := event["robot"]]:
                loads.append(_Load(robot, [], []))
                current[robot] = loads[-1]
            current[robot].picks.append(event)
            aboard[robot].add(name_of(event["uid"]))
        elif event["ev"] == "lift" and name_of(event["uid"]) in aboard[event["robot"]]:
            current[event["robot"]].drops.append(event)
            aboard[event["robot"]].remove(name_of(event["uid"]))
    return loads


def check_loads(judge: Judge) -> None:
    trips: dict[tuple[str, int], int] = {}
    for number, load in enumerate(_loads(judge) if judge.positions else ()):
        last, room = load.picks[-1], judge.positions.get(load.robot, 1)
        names = [name_of(pick["uid"]) for pick in load.picks]
        fits = len(names) <= room and not any(pick.get("stacked") for pick in load.picks)
        is_one_visit = len({pick["at"] for pick in load.picks}) == 1 and all(
            drop["t"] > last["t"] for drop in load.drops
        )
        text = f"took {names}, with {room} positions"
        judge.case("M2", fits and is_one_visit, last["t"], text, load.robot)
        if judge.is_fifo and room > 1:
            judge.case("M3", len(names) == 1, last["t"], f"{text}, at a blind stand", load.robot)
        tasks = [judge.tasks[name] for name in names]
        _check_tours(judge, tasks)
        _check_dwell(judge, load)
        shown = {task.name: task.ends[-1].task.get("trip") for task in tasks if task.state == "delivered"}
        for name, trip in shown.items():
            is_own = trip is None or trips.setdefault((last["at"], trip), number) == number
            is_true = is_own and (trip is None) == (room == 1 or (trip is None and judge.is_fifo))
            judge.case("M4", is_true, last["t"], f"has the trip {trip}; {load.robot} {text}", name)
        for a, b in combinations(shown, 2):
            judge.case("M4", shown[a] == shown[b], last["t"], f"shared a robot, but trips are {shown}", a)


def _check_tours(judge: Judge, tasks: list[Task]) -> None:
    """A tour names its own task, and no parcel as picked up or delivered that was not on that robot."""
    aboard = {task.barcode for task in tasks}
    for task in tasks:
        if tours := [one for one in task.sightings if one.task.get("tour")]:
            wrong = [
                one
                for one in tours
                if one.outcome
                or task.barcode not in [stop["id"] for stop in one.task["tour"]]
                or any(
                    stop["state"] in ("picked_up", "delivered") and stop["id"] not in aboard
                    for stop in one.task["tour"]
                    if one.task["state"] == "picked_up"
                )
            ]
            judge.none_of("M4", task, wrong, f"was aboard with {sorted(aboard)}, but has another tour")


def _check_dwell(judge: Judge, load: _Load) -> None:
    """On a whole site with no pause, a vehicle leaves or picks again within the dwell."""
    began = load.picks[-1]["t"]
    limit = began + _DWELL_S + LIFT_S + _TO_LEAVE_S
    is_held = any(one["t0"] < limit and began < one["t"] for one in judge.of["episode"])
    if judge.has_parcels and judge.is_calm(began, limit) and not is_held and not judge.of["mishap"]:
        left = any(one["robot"] == load.robot and began < one["t"] < limit for one in judge.of["drove"])
        judge.case("M6", left, limit, f"still stands where it picked at {began:.2f}", load.robot)

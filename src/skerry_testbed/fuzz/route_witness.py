"""Holds the chutes in each answer against the client's requests, the other answers and the world.

An answer's list of chutes must be one that the client had sent, in a request that was not refused. It must
not be older than a list that a client had been shown before it asked. Its `eject` must be on that list, and
for a delivered parcel be the chute that the parcel had gone down.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from typing import NamedTuple

from skerry.model.node_names import NodeId, name_of
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import Redirect, State, StatusCode, TaskResponse, TaskStatus
from skerry_testbed.sim import Simulation
from skerry_testbed.world.client_requests import Request

_MAY_HAVE_ACTED = (None, StatusCode.OK, StatusCode.SAVED, StatusCode.UNAVAILABLE)


class _Asked(NamedTuple):
    route: Redirect
    sent_s: float
    over_s: float  # when it was answered or given up


@dataclass
class _Shown:
    first_s: float  # when an answer first had it
    last_sent_s: float  # of the latest request whose answer had it
    last_by: str


class RouteWitness:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._asked: defaultdict[TaskId, list[_Asked]] = defaultdict(list)
        self._shown: defaultdict[TaskId, dict[Redirect, _Shown]] = defaultdict(dict)
        self._delivered: set[tuple[NodeId, str]] = set()  # those that have been held against the world
        self._found: list[tuple[str, TaskId, str]] = []

    def on_answer(self, task: TaskId, request: Request, answer: TaskResponse | None, sent_s: float) -> None:
        if request.verb == "submit" and (arrival := request.arrival):
            self._asked[task].append(_Asked(Redirect(arrival.ejects, arrival.overflow), -1.0, -1.0))
        elif (route := request.route) and (answer and answer.code) in _MAY_HAVE_ACTED:
            route, now = Redirect(route.ejects, route.overflow), self._simulation.timeline.now
            self._asked[task].append(_Asked(route, sent_s, now))
            if answer and answer.code is StatusCode.OK:
                self._shown[task].setdefault(route, _Shown(now, -math.inf, ""))

    def on_status(self, task: TaskId, status: TaskStatus, sent_s: float, by: str) -> None:
        terms, now = status.task_request, self._simulation.timeline.now
        if status.state is State.DELIVERED and (terms.eject, task.name) not in self._delivered:
            self._delivered.add((terms.eject, task.name))
            down_it = (
                parse_task(one) for at, one in self._simulation.physics.parcels.passed if at == terms.eject
            )
            if not any(one and one.name == task.name for one in down_it):
                story = (
                    f"{by} said at {now:.3f} s that it had gone down {name_of(terms.eject)}, which it had not"
                )
                self._found.append(("misreported chute", task, story))
        if not status.task:  # a 410, which has no list
            return
        route = Redirect(terms.ejects, terms.overflow)
        if terms.eject not in route.chutes:
            story = f"{by} named {name_of(terms.eject)} at {now:.3f} s, with the list {_words(route)}"
            self._found.append(("misreported chute", task, story))
        shown = self._shown[task].setdefault(route, _Shown(now, sent_s, by))
        if sent_s > shown.last_sent_s:
            shown.last_sent_s, shown.last_by = sent_s, by

    def complaints(self) -> Iterator[tuple[str, TaskId, str]]:
        """Ask at the end, since a request can be seen to act before it is answered."""
        yield from self._found
        for task, routes in self._shown.items():
            asked = {route: [one for one in self._asked[task] if one.route == route] for route in routes}
            for route, shown in routes.items():
                if all(one.sent_s > shown.first_s for one in asked[route]):
                    yield "unasked route", task, f"an answer at {shown.first_s:.3f} s had {_words(route)}"
                    continue
                over_s = max(one.over_s for one in asked[route])
                for newer, told in routes.items():
                    if told.first_s < shown.last_sent_s and all(one.sent_s > over_s for one in asked[newer]):
                        story = f"{shown.last_by}, sent at {shown.last_sent_s:.3f} s, had {_words(route)}"
                        yield (
                            "route goes back",
                            task,
                            f"{story}, after {_words(newer)} at {told.first_s:.3f} s",
                        )


def _words(route: Redirect) -> str:
    return ", ".join(map(name_of, route.chutes))

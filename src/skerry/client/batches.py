"""Sends many writes of one kind in batches, and repeats those whose result is unknown.

Each station gets its batches one after another, so that its tasks keep their order. Stations don't wait for
each other. Every task ends with the reply that a request of its own would have led to.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import datetime
from http import HTTPStatus
from typing import Literal, NamedTuple

from skerry.api_schema import Task
from skerry.client.connections import STALE_TRIES
from skerry.client.replies import NO_ANSWER, Reply, reply_to_change
from skerry.client.sort_plan import Names, SortPlan, route_fields
from skerry.client.transport import Transport
from skerry.model.tasks import BATCH_BYTES, BATCH_TASKS

Action = Literal["submit", "cancel", "redirect"]

_ROOM_BYTES = BATCH_BYTES - len('{"tasks": []}')


class Write(NamedTuple):
    induct: str
    fields: Mapping[str, object]  # one task of a batch, as the API takes it


@dataclass(frozen=True)
class Submission:
    """The arguments of `Client.submit`."""

    barcode: str
    induct: str
    eject: Names = ()
    _: KW_ONLY
    overflow: str | None = None
    destination: str | None = None
    requires: Names | None = None
    sort_plan: SortPlan | None = None
    cutoff: datetime | None = None
    priority: int = 0
    attempt: int = 1
    scanned_at: datetime | None = None

    def write(self) -> Write:
        route = route_fields(self.eject, self.overflow, self.destination, self.requires, self.sort_plan)
        times = {"cutoff": self.cutoff, "scanned_at": self.scanned_at}
        when = {name: time.astimezone().isoformat() for name, time in times.items() if time}
        fields = {"id": self.barcode, "attempt": self.attempt, **route, "priority": self.priority, **when}
        return Write(self.induct, fields)


@dataclass(frozen=True)
class Redirection:
    """A task as it was read, and the other arguments of `Client.redirect`."""

    task: Task
    eject: Names = ()
    _: KW_ONLY
    overflow: str | None = None
    destination: str | None = None
    requires: Names | None = None
    sort_plan: SortPlan | None = None

    def write(self) -> Write:
        wanted = self.eject, self.overflow, self.destination, self.requires, self.sort_plan
        return change_of(self.task, route_fields(*wanted, self.task.requires))


def change_of(task: Task, fields: Mapping[str, object] | None = None) -> Write:
    """It names the task's `uid`, so no repeat of it changes another task."""
    return Write(task.induct, {"id": task.id, "attempt": task.attempt, "uid": task.uid, **(fields or {})})


class Batches:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._tried: set[tuple[Action, object]] = set()  # changes that may have taken effect, by their `uid`

    def send(self, action: Action, writes: Sequence[Write]) -> list[Reply]:
        writes = [Write(self._transport.labels.name(induct), fields) for induct, fields in writes]
        by_station: dict[str, list[Mapping[str, object]]] = {}
        for induct, fields in writes:
            self._transport.require_station(induct)
            by_station.setdefault(induct, []).append(fields)

        def send_to(induct: str) -> Iterator[Reply]:
            tasks, replies = by_station[induct], list[Reply]()
            for batch in _in_batches(tasks):
                replies += (latest := self._insist(induct, action, batch))
                if all(reply.unknown for reply in latest):  # each further batch would take as long to fail
                    break
            unsent = Reply.problem(
                NO_ANSWER, f"it was not sent, since earlier tasks got: {replies[-1].detail}"
            )
            return iter(replies + [unsent] * (len(tasks) - len(replies)))

        replies = self._transport.each(send_to, by_station)
        return [self._settled(action, write, next(replies[write.induct])) for write in writes]

    def _insist(self, induct: str, action: Action, tasks: Sequence[Mapping[str, object]]) -> list[Reply]:
        replies = [Reply.problem(NO_ANSWER, "")] * len(tasks)

        def attempt() -> Reply:
            places = [place for place, reply in enumerate(replies) if reply.unknown]
            for _ in range(STALE_TRIES):
                answers = self._transport.ask_batch(induct, action, [tasks[place] for place in places])
                for place, (reply, was_in_doubt) in zip(places, answers, strict=True):
                    replies[place] = reply
                    if was_in_doubt and action != "submit":
                        self._tried.add((action, tasks[place]["uid"]))
                if not (
                    places := [at for at in places if replies[at].status == HTTPStatus.PRECONDITION_FAILED]
                ):
                    break
            return max(replies, key=lambda reply: reply.unknown)

        self._transport.patiently(attempt)
        return replies

    def _settled(self, action: Action, write: Write, reply: Reply) -> Reply:
        if action == "submit":
            return reply
        change = action, write.fields["uid"]
        reply = reply_to_change(reply, is_cancel=action == "cancel", was_tried=change in self._tried)
        if not reply.unknown:
            self._tried.discard(change)
        return reply


def _in_batches(tasks: Sequence[Mapping[str, object]]) -> Iterator[list[Mapping[str, object]]]:
    """A batch may name a barcode only once."""
    batch, room = dict[object, Mapping[str, object]](), _ROOM_BYTES
    for task in tasks:
        size = len(json.dumps(task)) + len(", ")
        if batch and (size > room or len(batch) == BATCH_TASKS or task["id"] in batch):
            yield list(batch.values())
            batch, room = {}, _ROOM_BYTES
        batch[task["id"]], room = task, room - size
    yield list(batch.values())

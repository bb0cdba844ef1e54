"""Sends many writes of one kind in batches, and repeats those whose result is unknown.

Each station gets its batches one after another, so that its tasks keep their order. Stations don't wait for
each other. Every task ends with the reply that a request of its own would have led to.

The caller repeats the writes that end unknown. So no write is sent that must not come before such a repeat.
"""

import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from datetime import UTC, datetime
from http import HTTPStatus
from typing import Literal, NamedTuple

from skerry.api_schema import Task
from skerry.client.connections import STALE_TRIES, refusal_to_send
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
        when = {name: _time_field(time) for name, time in times.items() if time}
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
        return change_of(self.task, route_fields(*wanted, is_redirect=True))


def _time_field(time: datetime) -> str:
    """A time with no zone is this computer's, as everywhere in Python."""
    try:
        return time.astimezone(UTC).isoformat()
    except (OverflowError, ValueError):  # such as the year 1, which the station refuses for this task alone
        return time.isoformat()


def change_of(task: Task, fields: Mapping[str, object] | None = None) -> Write:
    """It names the task's `uid`, so no repeat of it changes another task."""
    return Write(task.induct, {"id": task.id, "attempt": task.attempt, "uid": task.uid, **(fields or {})})


class Batches:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._tried: set[str] = set()  # the fields of changes that may have taken effect

    def send(self, action: Action, writes: Sequence[Write]) -> list[Reply]:
        writes = [Write(self._transport.labels.name(induct), fields) for induct, fields in writes]
        by_station: dict[str, list[Mapping[str, object]]] = {}
        for induct, fields in writes:
            (self._transport.require_station if action == "submit" else self._transport.require_ledger)(
                induct
            )
            by_station.setdefault(induct, []).append(fields)

        replies = self._transport.each(
            lambda one: iter(self._send_to(one, action, by_station[one])), by_station
        )
        return [self._settled(action, write, next(replies[write.induct])) for write in writes]

    def _send_to(self, induct: str, action: Action, tasks: Sequence[Mapping[str, object]]) -> list[Reply]:
        replies = {place: refusal for place, task in enumerate(tasks) if (refusal := refusal_to_send(task))}
        stops_all: Reply | None = None
        stops_barcode: dict[str, Reply] = {}
        for batch in _in_batches({place: task for place, task in enumerate(tasks) if place not in replies}):
            for barcode, place in batch.items():
                if earlier := stops_all or stops_barcode.get(barcode):
                    why = f"it was not sent, since earlier tasks got: {earlier.detail}"
                    replies[place] = Reply.problem(NO_ANSWER, why)
            if not (sent := {barcode: place for barcode, place in batch.items() if place not in replies}):
                continue
            latest = self._insist(induct, action, [tasks[place] for place in sent.values()])
            replies.update(zip(sent.values(), latest, strict=True))
            unknown = {barcode: reply for barcode, reply in zip(sent, latest, strict=True) if reply.unknown}
            stops_barcode |= unknown
            # If all are unknown, each further batch would take as long to fail.
            if unknown and (action == "submit" or len(unknown) == len(sent)):
                stops_all = next(iter(unknown.values()))
        return [replies[place] for place in range(len(tasks))]

    def _insist(self, induct: str, action: Action, tasks: Sequence[Mapping[str, object]]) -> list[Reply]:
        replies = [Reply.problem(NO_ANSWER, "")] * len(tasks)

        def attempt() -> Reply:
            tries_in_vain = 0
            while tries_in_vain < STALE_TRIES:
                # All that are unknown go together, or the stale ones would overtake the others.
                places = [place for place, reply in enumerate(replies) if reply.unknown]
                answers = self._transport.ask_batch(induct, action, [tasks[place] for place in places])
                for place, (reply, was_in_doubt) in zip(places, answers, strict=True):
                    replies[place] = reply
                    if was_in_doubt and action != "submit":
                        self._tried.add(repr(tasks[place]))
                if all(reply.status != HTTPStatus.PRECONDITION_FAILED for reply in replies):
                    break
                tries_in_vain += all(replies[place].unknown for place in places)
            return max(replies, key=lambda reply: reply.unknown)

        self._transport.patiently(attempt)
        return replies

    def _settled(self, action: Action, write: Write, reply: Reply) -> Reply:
        if action == "submit":
            return reply
        change = repr(write.fields)
        reply = reply_to_change(reply, is_cancel=action == "cancel", was_tried=change in self._tried)
        if not reply.unknown:
            self._tried.discard(change)
        return reply


def _in_batches(tasks: Mapping[int, Mapping[str, object]]) -> Iterator[dict[str, int]]:
    """The places of each batch's tasks, by barcode. A batch may name a barcode only once."""
    batch, room = dict[str, int](), _ROOM_BYTES
    for place, task in tasks.items():
        barcode, size = str(task["id"]), len(json.dumps(task)) + len(", ")
        if batch and (size > room or len(batch) == BATCH_TASKS or barcode in batch):
            yield batch
            batch, room = {}, _ROOM_BYTES
        batch[barcode], room = place, room - size
    yield batch

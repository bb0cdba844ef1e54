"""The calls about cutoffs that span every belt: the parcels at risk, and a destination's priority."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime

from msgspec import Struct

from skerry.api_schema import Task
from skerry.client.replies import Refused, Unknown
from skerry.client.transport import Transport, task_path
from skerry.model.tasks import ON_THE_BELT, StatusCode

TasksOf = Callable[[str], Iterable[Task]]
"""Reads some of one induct station's tasks."""


class AtRisk(Struct, frozen=True):
    tasks: list[Task]  # the soonest cutoff first, but those that have passed come last
    count: int  # of all that are at risk, which may be more
    unanswered: list[str]  # stations whose tasks could not be read


class Raised(Struct, frozen=True):
    tasks: list[Task]  # those whose priority was raised
    unanswered: list[str]  # stations that may still have parcels with a lower one: repeat the call


def at_risk(transport: Transport, named: Sequence[str] | None, tasks_of: TasksOf, limit: int) -> AtRisk:
    inducts, unknown = transport.all_inducts() if named is None else (named, [])

    def read(induct: str) -> list[Task] | None:
        try:
            return list(tasks_of(induct))
        except Unknown:
            return None

    def order(task: Task) -> tuple[bool, datetime]:
        cutoff = task.cutoff or now
        return cutoff < now, cutoff

    answers, now = transport.each(read, inducts), datetime.now(UTC)
    tasks = [task for some in answers.values() for task in some or ()]
    unanswered = [induct for induct in inducts if answers[induct] is None] + unknown
    return AtRisk(heapq.nsmallest(limit, tasks, key=order), len(tasks), unanswered)


def raise_priority(transport: Transport, tasks_of: TasksOf, priority: int) -> Raised:
    """It lowers none, and passes over a parcel that leaves its belt meanwhile."""
    inducts, unknown = transport.all_inducts()
    raised: dict[str, list[Task]] = {induct: [] for induct in inducts}

    def is_done(induct: str) -> bool:
        try:
            for task in tasks_of(induct):
                if task.state in ON_THE_BELT and task.priority < priority:
                    raised[induct] += _raised(transport, task, priority)
        except Unknown:
            return False
        return True

    done = transport.each(is_done, list(raised))
    return Raised(
        [task for some in raised.values() for task in some],
        [one for one in raised if not done[one]] + unknown,
    )


def _raised(transport: Transport, task: Task, priority: int) -> list[Task]:
    path = task_path(task.id, task.attempt, uid=task.uid)
    try:
        return [transport.change(task.induct, "PATCH", path, {"priority": priority}).as_type(Task)]
    except Refused as refusal:
        if refusal.status in (StatusCode.CONFLICT, StatusCode.NOT_FOUND, StatusCode.GONE):
            return []
        raise

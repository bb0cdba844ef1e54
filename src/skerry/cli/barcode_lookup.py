"""Finding a barcode at every station, for the commands that are about one parcel."""

from typing import Any

from msgspec import to_builtins

from skerry.client import Client, Found, Reply, Task
from skerry.model.task_id import NEWEST
from skerry.model.tasks import State

_ON_THE_BELT = (State.WAITING, State.CLAIMED)


def find_tasks(client: Client, barcode: str, induct: str | None, attempt: int) -> Found:
    """The tasks that were saved last come first."""
    found = client.find(barcode, None if induct is None else [induct])
    tasks = [task for task in found.tasks if attempt in (NEWEST, task.attempt)]
    saved = {task.uid: task.saved_at.timestamp() if task.saved_at else 0.0 for task in tasks}
    return Found(sorted(tasks, key=lambda task: -saved[task.uid]), found.unanswered)


def show(found: Found) -> Reply:
    """The first task's fields, with the `others`, and the stations that left the question `unanswered`."""
    if not found.tasks:
        return _none(found)
    first, *others = to_builtins(found.tasks)
    return Reply(200, {**first, "others": others, "unanswered": found.unanswered})


def the_one_meant(found: Found) -> Task | Reply:
    """The task that a command is to change. Rather than guess, it gives a refusal."""
    candidates = [task for task in found.tasks if task.state in _ON_THE_BELT] or found.tasks[:1]
    if found.unanswered or not candidates:
        return _none(found)
    if len(candidates) > 1:
        places = ", ".join(f"--induct {task.induct} --attempt {task.attempt}" for task in candidates)
        return Reply.problem(422, f"several wait with this barcode. Name one: {places}")
    return candidates[0]


def tasks_in_words(body: Any) -> str:
    lines = [_task_in_words(task) for task in (body, *body.get("others", ()))]
    return "\n".join(
        lines + [f"{name}: no answer, so it may have one too" for name in body.get("unanswered", ())]
    )


def _task_in_words(task: Any) -> str:
    place = task["last_seen"]
    details = [
        task["state"],
        task["reason"],
        task["robot"],
        task["overdue"] and "overdue",
        place and f"last seen at x={place['x']}, y={place['y']}",
    ]
    attempt = f", attempt {task['attempt']}" if task["attempt"] > 1 else ""
    return f"{task['id']} ({task['induct']} to {task['eject']}{attempt}): {', '.join(filter(None, details))}"


def _none(found: Found) -> Reply:
    if found.unanswered:
        detail = f"the tasks of {', '.join(found.unanswered)} can't be read. If it is elsewhere, use --induct"
        return Reply.problem(503, detail)
    return Reply.problem(404, "no such task, or its retention time has passed")

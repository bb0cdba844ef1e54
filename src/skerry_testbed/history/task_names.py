"""One name for each task of a history, by which the checker and its reader know it.

The client records a task under its own name for it, and the world and the nodes under the id that the station
gave it (see `model.task_id`). Both become the same name here. That is the bare barcode for the first task
that has it as attempt 1, and `BARCODE#attempt@station` for any other.

The run's own client never uses one of its names twice. So all ids under such a name are one task, and if a
station saved that request twice, the checker sees a second pickup. An outside client may use a name again
once the station has forgotten it, so its tasks are told apart by their ids.
"""

from skerry.model.task_id import parse_task
from skerry_testbed.history.events import Event, Note


class TaskNames:
    def __init__(self) -> None:
        self._names: dict[str, str] = {}  # by what was recorded
        self._first: dict[str, str] = {}  # by a client's name: what its first task is called
        self._ours: set[str] = set()  # the names that the run's own client has used
        self._taken: set[str] = set()

    def rename(self, event: Event) -> None:
        """Call it with each event, in the order of time."""
        if (task := getattr(event, "task", None)) is not None:
            setattr(event, "task", self._names.get(task) or self._name(task))  # noqa: B010
        elif isinstance(event, Note) and isinstance(task := event.fields.get("task"), str):
            event.fields = {**event.fields, "task": self._names.get(task) or self._name(task)}

    def _name(self, task: str) -> str:
        if (parts := parse_task(task)) is None:
            return task
        if not parts.nonce:
            self._ours.add(task)
        if parts.name not in self._first:
            plain = parts.attempt == 1 and parts.barcode not in self._taken and not parse_task(parts.barcode)
            if plain:
                self._taken.add(parts.barcode)
            name = self._first[parts.name] = parts.barcode if plain else parts.name
        else:
            name = self._first[parts.name] if parts.name in self._ours else task
        self._names[task] = name
        return name

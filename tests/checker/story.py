"""A small history that keeps every promise, and the means to doctor it."""

from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from typing import Self

from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry_testbed.checker import judge
from skerry_testbed.history import FileWriter, History, MemoryWriter, Writer
from skerry_testbed.history.events import (
    Ack,
    Drop,
    End,
    Event,
    Groups,
    Handover,
    OutcomeRead,
    Setup,
    Start,
    Submit,
    TaskKey,
)
from skerry_testbed.history.integrity import seal

INDUCT = int(Kind.INDUCT)
EJECT = int(Kind.EJECT)
ROBOTS = (0, 1, 2)
RADIOS = (*ROBOTS, INDUCT)
MIRRORS = INDUCT + 1, INDUCT + 2
FOUR_STATIONS = Setup("four", 1, "auction", "run", 3, ["EEEES"], mirrors_of={INDUCT: MIRRORS}, t=0)


class Story:
    """Its stations are hasty, like the fuzzer's, unless it is `shipped`."""

    def __init__(
        self,
        queue: int = 2,
        lease_s: float = 10,
        end: float = 200,
        drained: bool = True,
        shipped: bool = False,
    ) -> None:
        patience = {} if shipped else {"give_up_s": 22, "grace_s": 5}
        self.events: list[Event] = [
            Start(warmup_s=0, duration_s=end, lease_s=lease_s, handling_s=3, queue=queue, **patience, t=0),
            Groups.of([RADIOS], t=0),
            End(drained, t=end),
        ]
        self._views: list[tuple[float, NodeId, int, NodeId]] = []
        self._now = 0.0
        self._task_keys: dict[str, int] = {}

    def add(self, *events: Event) -> Self:
        self.events += events
        return self

    def without(self, *kinds: type[Event]) -> Self:
        self.events = [event for event in self.events if not isinstance(event, kinds)]
        return self

    def view(self, t: float, nodes: Iterable[NodeId], claimant: NodeId, task: str = "a") -> Self:
        if task not in self._task_keys:
            self._task_keys[task] = 2**63 + len(self._task_keys)
            self.add(TaskKey(INDUCT, self._task_keys[task], task, t=0))
        self._views += [(t, node, self._task_keys[task], claimant) for node in nodes]
        return self

    def saved(self, task: str = "a", t: float = 1) -> Self:
        return self.add(Submit(task, INDUCT, EJECT, t=t), Ack(task, t=t + 0.01))

    def picked_up(self, task: str = "a", t: float = 1, wait_s: float = 4, robot: NodeId = 0) -> Self:
        self.saved(task, t).view(t + 0.1, RADIOS, robot, task)
        self.add(Handover(task, robot, f"token-{task}", t=t + wait_s))
        return self.view(t + wait_s + 0.1, RADIOS, NOBODY, task)

    def delivered(self, task: str = "a", t: float = 1, wait_s: float = 4, robot: NodeId = 0) -> Self:
        done = t + wait_s + 10
        self.picked_up(task, t, wait_s, robot)
        return self.add(Drop(task, robot, EJECT, t=done), OutcomeRead(task, "delivered", t=done + 1))

    def history(self) -> History:
        writer = MemoryWriter(lambda: self._now)
        self._tell(writer)
        return writer.history()

    def save(self, run: Path) -> Path:
        with closing(FileWriter(run, "story", lambda: self._now)) as writer:
            self._tell(writer)
        seal(run)
        return run

    def _tell(self, writer: Writer) -> None:
        for event in self.events:
            writer.write(event)
        for t, node, task_key, claimant in self._views:
            self._now = t
            writer.view(node, task_key, claimant)

    def broken(self) -> set[tuple[int, str]]:
        return {(violation.promise, violation.clause) for violation in judge(self.history()).violations}

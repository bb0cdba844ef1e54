"""What the routes are given: the running station, and how to put its records into the API's terms."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Annotated

from fastapi import Depends, Request
from msgspec.structs import replace

from skerry.api_schema import GoneTask, Place, Task, TourStop
from skerry.floors.floor import Cell
from skerry.induct import InductConfig, InductNode
from skerry.model import tasks
from skerry.model.node_labels import NodeLabels
from skerry.model.node_names import name_of
from skerry.model.ports import NodeContext
from skerry.model.requests import Health
from skerry.model.strategy import Strategy
from skerry.model.tasks import TaskStatus
from skerry.model.telemetry import SILENT_AFTER_S, UNRELAYED_SILENT_AFTER_S
from skerry.runtime.async_station import AsyncStation


@dataclass(frozen=True, eq=False)
class Backend:
    """One induct station, as its routes and metrics see it."""

    runner: AsyncStation
    context: NodeContext
    strategy: Strategy
    config: InductConfig
    labels: Callable[[], NodeLabels]  # those of the plan in force

    @property
    def station(self) -> InductNode:
        return self.runner.station

    @property
    def robots_silent_after_s(self) -> float:
        return SILENT_AFTER_S if self.strategy.relays_reports else UNRELAYED_SILENT_AFTER_S

    def now(self) -> float:
        return self.runner.clock()

    def health(self) -> Health:
        """Whatever its ledger could do, a station is not ready while its plan is unconfirmed."""
        health = self.station.requests.health(self.now())
        if health.phase == "retired" or not (doubt := self.station.plan_confirmation.doubt()):
            return health
        return replace(health, ready=False, phase="catching_up", detail=doubt, waiting=None, carried=None)

    def place_of(self, cell: Cell) -> Place:
        return Place(*self.context.floor.xy(cell))

    def known_place(self, cell: Cell | None) -> Place | None:
        """A row or a report may name a cell that only a later plan's LIF layout has."""
        return self.place_of(cell) if cell is not None and self.context.floor.has_cell(cell) else None

    def task_of(self, status: TaskStatus) -> Task:
        request = status.task_request
        return Task(
            id=request.barcode,
            attempt=request.attempt,
            uid=status.task,
            induct=name_of(status.induct),
            eject=name_of(request.eject),
            cutoff=time_of(request.cutoff),
            priority=request.priority,
            state=status.state,
            robot=None if status.robot is None else name_of(status.robot),
            overdue=status.overdue,
            last_seen=self.known_place(status.last_seen),
            reason=status.reason,
            saved_at=time_of(status.saved_at),
            loading_began_at=time_of(status.loading_began_at),
            picked_up_at=time_of(status.picked_up_at),
            ended_at=time_of(status.ended_at),
            ejects=tuple(map(name_of, request.ejects)),
            overflow=None if request.overflow is None else name_of(request.overflow),
            destination=request.destination or None,
            requires=request.requires,
            expected_at=time_of(status.expected_at),
            at_risk=status.at_risk,
            trip=status.trip,
            tour=tuple(
                TourStop(id=one.barcode, eject=name_of(one.eject), state=one.state) for one in status.tour
            ),
        )

    def gone_task_of(self, gone: tasks.GoneTask, earlier: tuple[TaskStatus, ...]) -> GoneTask:
        return GoneTask(
            id=gone.barcode,
            induct=name_of(gone.induct),
            attempt=gone.attempt,
            state=gone.state,
            reason=gone.reason,
            eject=None if gone.eject is None else name_of(gone.eject),
            next_attempt=gone.next_attempt,
            earlier=tuple(map(self.task_of, earlier)),
        )


def time_of(unix_s: float | None) -> datetime | None:
    return None if unix_s is None else datetime.fromtimestamp(unix_s, UTC)


async def _backend_of(request: Request) -> Backend:
    backend: Backend = request.app.state.backend
    return backend


GivenBackend = Annotated[Backend, Depends(_backend_of)]
"""A route's parameter of this type gets the application's `Backend`."""

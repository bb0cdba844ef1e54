"""What requests and answers look like in JSON. The OpenAPI document is generated from these."""

import re
from datetime import UTC, datetime
from typing import Annotated, Self

from pydantic import AfterValidator, AwareDatetime, BaseModel, BeforeValidator, ConfigDict, Field

from skerry.induct import Protection
from skerry.model.errors import BadInput
from skerry.model.floor import Floor
from skerry.model.node_names import id_of, name_of
from skerry.model.task_id import ATTEMPT_MAX
from skerry.model.tasks import State, TaskRequest, TaskStatus

_NUMBER = "-(0|[1-9][0-9]{0,4})$"
_RFC_3339 = re.compile(r"\d{4}-\d\d-\d\d[Tt ]\d\d:\d\d:\d\d(\.\d+)?([Zz]|[+-]\d\d:\d\d)", re.ASCII)


def _named(name: str) -> str:
    try:
        id_of(name)
    except BadInput as error:
        raise ValueError(str(error)) from None
    return name


def _rfc_3339(value: object) -> object:
    if not (isinstance(value, str) and _RFC_3339.fullmatch(value)):
        raise ValueError("expected an RFC 3339 time, such as 2030-01-31T17:00:00Z")
    if not 1970 <= int(value[:4]) < 9999:
        raise ValueError("expected a year from 1970 to 9998")
    return value


def _time(unix_s: float | None) -> datetime | None:
    return None if unix_s is None else datetime.fromtimestamp(unix_s, UTC)


TaskId = Annotated[str, Field(min_length=1, max_length=64, pattern="^[ -~]+$", examples=["PARCEL-0001"])]
Priority = Annotated[int, Field(ge=0, le=9, strict=True, description="Higher goes first.")]
EjectName = Annotated[str, Field(pattern="^eject" + _NUMBER, examples=["eject-0"]), AfterValidator(_named)]
InductName = Annotated[str, Field(pattern="^induct" + _NUMBER, examples=["induct-0"]), AfterValidator(_named)]
RobotName = Annotated[str, Field(pattern="^robot" + _NUMBER, examples=["robot-0"]), AfterValidator(_named)]
DrainableName = Annotated[
    str, Field(pattern="^(robot|induct)" + _NUMBER, examples=["robot-0"]), AfterValidator(_named)
]


class NewTask(BaseModel):
    model_config = ConfigDict(extra="forbid")

    id: TaskId = Field(description="The parcel's barcode.")
    eject: EjectName
    cutoff: Annotated[AwareDatetime, BeforeValidator(_rfc_3339)] | None = Field(
        None, description="The shipping cutoff. Parcels near theirs go first."
    )
    priority: Priority = 0
    attempt: Annotated[int, Field(ge=1, le=ATTEMPT_MAX, strict=True)] = Field(
        1, description="Raise it each time that this barcode comes to this station anew."
    )

    def task_request(self) -> TaskRequest:
        cutoff = None if self.cutoff is None else self.cutoff.timestamp()
        return TaskRequest(self.id, id_of(self.eject), cutoff, self.priority, self.attempt)


class NewPriority(BaseModel):
    model_config = ConfigDict(extra="forbid")

    priority: Priority


class NewRoute(BaseModel):
    model_config = ConfigDict(extra="forbid")

    eject: EjectName


class Place(BaseModel):
    """A cell of the map, counted from its top left corner."""

    x: int
    y: int


class Task(BaseModel):
    id: str = Field(description="The parcel's barcode.")
    induct: str
    eject: str
    cutoff: datetime | None
    priority: int
    state: State
    robot: str | None = Field(description="The claimant, or from the pickup on the carrier.")
    overdue: bool = Field(description="The carrier has been silent for too long.")
    last_seen: Place | None = Field(description="Where the carrier was last known to be.")
    reason: str | None = Field(description="Why it is undeliverable. Only `unconfirmed` may be corrected.")
    attempt: int
    uid: str = Field(description="No other task, at any station or time, has the same.")
    saved_at: datetime | None = Field(description="Null for a task that was recovered from the belt.")
    picked_up_at: datetime | None = Field(description="Null also if a crash at that moment lost the time.")
    ended_at: datetime | None = Field(description="When a station recorded the outcome.")

    @classmethod
    def of(cls, status: TaskStatus, floor: Floor) -> Self:
        task_request = status.task_request
        last_seen = None
        if status.last_seen is not None:
            x, y = floor.xy(status.last_seen)
            last_seen = Place(x=x, y=y)
        return cls(
            id=task_request.barcode,
            attempt=task_request.attempt,
            uid=status.task,
            induct=name_of(status.induct),
            eject=name_of(task_request.eject),
            cutoff=_time(task_request.cutoff),
            priority=task_request.priority,
            state=status.state,
            robot=None if status.robot is None else name_of(status.robot),
            overdue=status.overdue,
            last_seen=last_seen,
            reason=status.reason,
            saved_at=_time(status.saved_at),
            picked_up_at=_time(status.picked_up_at),
            ended_at=_time(status.ended_at),
        )


class TaskAndEarlier(Task):
    earlier: list[Task] = Field([], description="Lower attempts of this barcode here, newest first.")


class TaskPage(BaseModel):
    tasks: list[Task]
    next: str | None = Field(description="Pass it as `after` for the next page. Null on the last.")


class Ledger(BaseModel):
    induct: str = Field(description="The station whose tasks it holds.")
    replicas: list[str]
    protection: Protection
    has_gap: bool = Field(description="Tasks may be missing, and an operator has yet to accept that.")


class Station(BaseModel):
    name: str
    ready: bool = Field(description="It can save a task now, if it has room.")
    phase: str
    detail: str = Field(description="Why it isn't ready, and what protection it lacks.")
    protection: Protection
    drained: bool
    time: datetime = Field(description="By its own clock, which also gives its tasks their times.")
    epoch: int
    queue: int = Field(description="How many waiting parcels it holds before it refuses.")
    waiting: int
    carried: int
    overdue: int
    mirrors: list[str] = Field(description="The stations that answer for this one while it is down.")
    mirrors_in_step: int
    ledgers: list[Ledger] = Field(description="All that this station holds, its own among them.")


class Done(BaseModel):
    detail: str

"""The bodies and parameters that the API accepts, with their checks.

Its answers are in `skerry.api_schema`.
"""

import re
from typing import Annotated

from fastapi import Header
from pydantic import AfterValidator, AwareDatetime, BaseModel, BeforeValidator, ConfigDict, Field

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId, id_of
from skerry.model.task_id import ATTEMPT_MAX
from skerry.model.tasks import POSITION_HEADER, STAMP_HEADER, TaskRequest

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


TaskId = Annotated[str, Field(min_length=1, max_length=64, pattern="^[ -~]+$", examples=["PARCEL-0001"])]
Time = Annotated[AwareDatetime, BeforeValidator(_rfc_3339)]
Priority = Annotated[int, Field(ge=0, le=9, strict=True, description="Higher goes first.")]
EjectName = Annotated[str, Field(pattern="^eject" + _NUMBER, examples=["eject-0"]), AfterValidator(_named)]
InductName = Annotated[str, Field(pattern="^induct" + _NUMBER, examples=["induct-0"]), AfterValidator(_named)]
RobotName = Annotated[str, Field(pattern="^robot" + _NUMBER, examples=["robot-0"]), AfterValidator(_named)]
DrainableName = Annotated[
    str, Field(pattern="^(robot|induct)" + _NUMBER, examples=["robot-0"]), AfterValidator(_named)
]
Position = Annotated[
    int | None,
    Header(
        alias=POSITION_HEADER,
        description="The last that this station gave before the first try of this submission. With it, a"
        " repeat gets 503 if the station may have forgotten the task.",
    ),
]

Stamp = Annotated[
    str,
    Header(
        alias=STAMP_HEADER,
        description="The last stamp that this station gave the client, or `none`. With it, a late copy of the"
        " request changes nothing. Without it, a write that could undo an answer gets 428.",
    ),
]


def node_or_none(name: str | None) -> NodeId | None:
    return None if name is None else id_of(name)


class NewTask(BaseModel):
    model_config = ConfigDict(extra="forbid")

    id: TaskId = Field(description="The parcel's barcode.")
    eject: EjectName
    cutoff: Time | None = Field(None, description="The shipping cutoff. Parcels near theirs go first.")
    priority: Priority = 0
    attempt: Annotated[int, Field(ge=1, le=ATTEMPT_MAX, strict=True)] = Field(
        1, description="Raise it each time that this barcode comes to this station anew."
    )
    scanned_at: Time | None = Field(
        None,
        description="When the parcel came to this station. With it, even a repeat that is older than the"
        " station's tombstones gets 410. It is no part of the task.",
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

"""The bodies and parameters that the API accepts, with their checks.

Its answers are in `skerry.api_schema`.
"""

from typing import Annotated

from fastapi import Header
from msgspec.structs import replace
from pydantic import AfterValidator, AwareDatetime, BaseModel, BeforeValidator, ConfigDict, Field, TypeAdapter

from skerry.model.capabilities import CAPABILITY_PATTERN
from skerry.model.errors import BadInput
from skerry.model.node_labels import LABEL_PATTERN, could_be_label, looks_like_a_name
from skerry.model.node_names import NodeId, id_of
from skerry.model.rfc_3339 import checked_time
from skerry.model.task_id import ATTEMPT_MAX, ID_CHARS, NEWEST
from skerry.model.tasks import (
    DESTINATION_BYTES,
    EJECTS_MAX,
    POSITION_HEADER,
    REQUIRES_MAX,
    STAMP_HEADER,
    Redirect,
    TaskRequest,
)
from skerry.runtime.api.middleware import LABELS

_NUMBER = "-(0|[1-9][0-9]{0,4})"


def _named(*prefixes: str) -> AfterValidator:
    """A route is given the name, also if the request has a label."""

    def name_meant(text: str) -> str:
        name = LABELS.get().name(text)
        if name.partition("-")[0] not in prefixes or not looks_like_a_name(name):
            found = " is no node's label" if could_be_label(name) else f" is {name}" * (name != text)
            names = " or ".join(f"{prefix}-N" for prefix in prefixes)
            raise ValueError(f"{text!r}{found}: expected {names}, or such a node's label")
        try:
            id_of(name)
        except BadInput as error:
            raise ValueError(str(error)) from None
        return name

    return AfterValidator(name_meant)


def _name_field(*prefixes: str) -> object:
    pattern = f"^(({'|'.join(prefixes)}){_NUMBER}|{LABEL_PATTERN})$"
    return Field(pattern=pattern, examples=[f"{prefixes[0]}-0"])


TaskId = Annotated[str, Field(min_length=1, max_length=64, pattern="^[ -~]+$", examples=["PARCEL-0001"])]
Time = Annotated[AwareDatetime, BeforeValidator(checked_time)]
Priority = Annotated[int, Field(ge=0, le=9, strict=True, description="Higher goes first.")]
EjectName = Annotated[str, _name_field("eject"), _named("eject")]
InductName = Annotated[str, _name_field("induct"), _named("induct")]
HolderName = Annotated[str, _name_field("induct", "mirror"), _named("induct", "mirror")]
RobotName = Annotated[str, _name_field("robot"), _named("robot")]
NodeName = Annotated[str, _name_field("robot", "induct", "eject"), _named("robot", "induct", "eject")]
Capability = Annotated[str, Field(pattern=f"^{CAPABILITY_PATTERN}$")]
Destination = Annotated[str, Field(max_length=DESTINATION_BYTES, examples=["LEEDS"])]
_SeveralEjects = Annotated[
    list[EjectName], Field(min_length=1, max_length=EJECTS_MAX, json_schema_extra={"uniqueItems": True})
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


_ONE_EJECT: TypeAdapter[str] = TypeAdapter(EjectName)


def _as_list(value: object) -> object:
    """A union of the two forms would give two errors for one mistake."""
    return value if isinstance(value, list) else [_ONE_EJECT.validate_python(value)]


class _Route(BaseModel):
    model_config = ConfigDict(extra="forbid")

    eject: Annotated[
        _SeveralEjects, BeforeValidator(_as_list, json_schema_input_type=EjectName | _SeveralEjects)
    ] = Field(description="A chute, or a list of chutes any of which will do.")
    overflow: EjectName | None = Field(None, description="The chute for when none of those can take it.")
    destination: Destination | None = Field(
        None, description=f"A label for people and reports: up to {DESTINATION_BYTES} bytes of text."
    )
    requires: Annotated[list[Capability], Field(max_length=REQUIRES_MAX)] | None = Field(
        None, description="The capabilities that its robot must have. A redirect without it keeps them."
    )

    def redirect(self) -> Redirect:
        ejects = tuple(map(id_of, self.eject))
        requires = None if self.requires is None else tuple(self.requires)
        return Redirect(ejects, node_or_none(self.overflow), self.destination or "", requires)


class NewRoute(_Route):
    also_requires: Annotated[list[Capability], Field(max_length=REQUIRES_MAX)] = Field(
        [], description="Capabilities that are added to the task's own, such as those of a sort plan."
    )

    def redirect(self) -> Redirect:
        return replace(super().redirect(), also_requires=tuple(self.also_requires))


class NewTask(_Route):
    id: TaskId = Field(description="The parcel's barcode.")
    cutoff: Time | None = Field(None, description="The shipping cutoff. Parcels near theirs go first.")
    priority: Priority = 0
    attempt: Annotated[int, Field(ge=1, le=ATTEMPT_MAX, strict=True)] = Field(
        1, description="Raise it each time that this barcode comes to this station anew."
    )
    scanned_at: Time | None = Field(
        None,
        description="When the parcel came to this station, the same in every repeat. Always send it: a"
        " station that has forgotten old tasks answers 422 without it. It is no part of the task.",
    )
    placed: Annotated[bool, Field(strict=True)] = Field(
        False,
        description="The parcel already lies at the back of its stand. If the site has accepted the risk"
        " `blind-stand`, a stand answers 422 without it, and to any batch. It is no part of the task.",
    )

    @property
    def scanned_unix_s(self) -> float | None:
        return None if self.scanned_at is None else self.scanned_at.timestamp()

    def task_request(self) -> TaskRequest:
        cutoff = None if self.cutoff is None else self.cutoff.timestamp()
        to = self.redirect()
        route = to.ejects, to.overflow, to.destination, to.requires or ()
        return TaskRequest(self.id, to.ejects[0], cutoff, self.priority, self.attempt, *route)


class NewPriority(BaseModel):
    model_config = ConfigDict(extra="forbid")

    priority: Priority


class SeenHead(BaseModel):
    model_config = ConfigDict(extra="forbid")

    stop: Annotated[int, Field(ge=1, lt=2**63, strict=True)] = Field(
        description="The station's `stand_stop.stop`, as it was before the person looked."
    )
    head: TaskId | None = Field(description="The barcode of the first parcel. Null if the stand is empty.")


class NamedTask(BaseModel):
    """In a batch: what a request about one task has in its path and its query."""

    model_config = ConfigDict(extra="forbid")

    id: TaskId = Field(description="The parcel's barcode.")
    attempt: Annotated[int, Field(ge=0, le=ATTEMPT_MAX, strict=True)] = Field(
        NEWEST, description="Which use of the barcode. 0: the newest."
    )
    uid: Annotated[str, Field(min_length=1, max_length=ID_CHARS)] | None = Field(
        None, description="The task's `uid`. No other task is meant: 404."
    )


class RedirectedTask(NamedTask, NewRoute):
    """A task, and its new chutes."""

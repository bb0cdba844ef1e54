"""What a client can ask of an induct station, and what it can be told. The HTTP API only wraps these."""

from enum import IntEnum, StrEnum

from msgspec import Struct
from msgspec.structs import force_setattr

from skerry.model.cell import Cell
from skerry.model.node_names import NodeId

STATION_HEADER = "Skerry-Station"
"""In a request: the station that it is meant for."""

STAMP_HEADER = "Skerry-Stamp"
"""In an answer: the station's stamp (`request_stamps.py`). In a write: the last that its client saw."""

RETENTION_HEADER = "Skerry-Retention"
"""In an answer: for how many seconds the station remembers a task that has ended."""

POSITION_HEADER = "Skerry-Position"
"""In an answer: how far the station's ledger has come, or `none` while it doesn't know. In a submission: one
that its client had before the first try. By that the station tells if it may have forgotten the task."""

CURSOR_HEADER = "Skerry-Cursor"
"""In a stream of outcomes: the cursor after which it begins, for a client that comes back with no event."""

KEEP_ALIVE_HEADER = "Skerry-Keep-Alive"
"""In a request for a stream: after how many idle seconds the station is to show that it is still there."""

NO_WAIT = "wait=0"
"""As a read's `Prefer` header (RFC 7240): a mirror is not to wait for the station's word on a 404."""

EARLIER_MAX = 50  # a read lists so many of a barcode's lower attempts
BATCH_TASKS = 100
BATCH_BYTES = 32_000
"""A batch has at most so many tasks, and so long a body."""

NO_STAMP = "none"
"""What a client sends until it has seen a stamp. It is always stale."""

BARE = "missing"
"""What the API passes on for a write that has no such header."""

NOT_SAVED_SO_FAR = "no such task so far, but its station has not agreed, and may yet save one"
"""The detail of a mirror's 503 for a task that its ledger doesn't have."""

GAP_EVENT = "gap"
"""The last event of a stream whose client has fallen so far behind that it would skip outcomes."""

CAUGHT_UP = ": caught up"
"""The last line of a stream that does not follow. A proxy can make one that broke off look finished."""

MAY_BE_FORGOTTEN = (
    "the first try was so long ago that its task may have ended and been forgotten. If the parcel still "
    "waits, submit the next attempt"
)
"""The detail of the 503 for a submission whose position is behind the ledger's horizon."""

WRITE_LIFE_S = 5.0
"""A drain, an evacuation or a retirement does nothing later than this after it was sent. So a client that has
had no answer from one station waits so long before it asks another."""


class State(StrEnum):
    WAITING = "waiting"
    CLAIMED = "claimed"
    PICKED_UP = "picked_up"
    DELIVERED = "delivered"
    UNDELIVERABLE = "undeliverable"
    CANCELLED = "cancelled"


OUTCOMES = frozenset({State.DELIVERED, State.UNDELIVERABLE, State.CANCELLED})
ON_THE_BELT = frozenset({State.WAITING, State.CLAIMED})


EJECTS_MAX = 8
DESTINATION_BYTES = 64
"""In UTF-8. This limit and the two below let a row fit one wire message."""
REQUIRES_MAX = 4
REQUIREMENT_BYTES = 20


class TaskRequest(Struct, frozen=True):
    barcode: str  # at most 64 printable ASCII characters
    eject: NodeId  # the first of its chutes; in a status, the one that it is bound for or went down
    cutoff: float | None = None  # Unix time
    priority: int = 0  # 0 to 9; higher goes first
    attempt: int = 1  # raised by the client each time that this barcode comes to this station anew
    ejects: tuple[NodeId, ...] = ()  # any of these will do. Left out, it is `eject` alone
    overflow: NodeId | None = None  # for when none of them can take the parcel
    destination: str = ""  # a label for people and reports
    requires: tuple[str, ...] = ()  # capabilities of the robot

    def __post_init__(self) -> None:
        if not self.ejects:
            force_setattr(self, "ejects", (self.eject,))

    @property
    def route(self) -> "Redirect":
        """Of a submission."""
        return Redirect((self.eject, *self.ejects[1:]), self.overflow, self.destination, self.requires)


class Redirect(Struct, frozen=True):
    """What replaces those fields of a task."""

    ejects: tuple[NodeId, ...]
    overflow: NodeId | None = None
    destination: str = ""
    requires: tuple[str, ...] | None = None  # None keeps them. They can change only on the belt
    also_requires: tuple[str, ...] = ()  # these are added to those

    @property
    def chutes(self) -> tuple[NodeId, ...]:
        return self.ejects if self.overflow is None else (*self.ejects, self.overflow)


class TourStop(Struct, frozen=True):
    barcode: str
    eject: NodeId
    state: State


class TaskStatus(Struct, frozen=True):
    task_request: TaskRequest  # with the chutes and the priority that it has now
    induct: NodeId
    state: State
    robot: NodeId | None = None
    overdue: bool = False
    last_seen: Cell | None = None  # where the carrier was last known to be
    reason: str | None = None
    task: str = ""  # its unique id
    # Unix times, each by the wall clock of the station that recorded the step.
    saved_at: float | None = None
    loading_began_at: float | None = None
    picked_up_at: float | None = None
    ended_at: float | None = None
    expected_at: float | None = None  # its delivery, if the task is open and that can be told
    at_risk: bool = False  # of missing its cutoff, or it has, and is still open
    trip: int | None = None  # the same for the parcels that one robot took from this station at once
    tour: tuple[TourStop, ...] = ()  # all of those, in order, while this task is open and has any company


WRITTEN_OFF = "written_off"
"""The reason of a 410 about a task that may have been lost with stations that were written off."""

SCANNED_TOO_LONG_AGO = "scanned_too_long_ago"
"""The reason of a 410 to a submission whose task may be so old that even its tombstone is gone."""


class GoneTask(Struct, frozen=True):
    """What a 410 tells of a task. If its outcome is not known, `state` is None and `reason` says why."""

    barcode: str
    induct: NodeId
    attempt: int | None  # None if the request named none, and nothing is known of the barcode
    state: State | None = None
    reason: str | None = None
    eject: NodeId | None = None
    next_attempt: int | None = None  # for the parcel, if it comes again


class StatusCode(IntEnum):
    """The values are HTTP's."""

    OK = 200
    SAVED = 201
    PENDING = 202  # a chute's drain is saved, and that chute has yet to store it
    NOT_FOUND = 404
    CONFLICT = 409
    GONE = 410  # the task has been pruned or lost, or a stream would skip an outcome
    STALE = 412  # it may be a late copy: repeat it with this answer's stamp
    INVALID = 422
    NEEDS_STAMP = 428  # likewise, for a bare write
    FULL = 429
    UNAVAILABLE = 503


class TaskResponse(Struct, frozen=True):
    code: StatusCode
    status: TaskStatus | None = None
    detail: str = ""
    earlier: tuple[TaskStatus, ...] = ()  # in answer to a read: lower attempts of the barcode, newest first
    gone: GoneTask | None = None  # with a 410

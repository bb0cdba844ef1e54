"""What an induct station tells its clients and operators, beyond `model.tasks`."""

from collections.abc import Callable
from enum import StrEnum
from typing import TypeVar

from msgspec import Struct

from skerry.model.ledger_rows import OutcomeKind, Row
from skerry.model.node_names import NodeId
from skerry.model.tasks import OUTCOMES, State, StatusCode, TaskResponse, TaskStatus

Reply = Callable[[TaskResponse], None]
"""Called exactly once, at once or within `InductConfig.answer_s`, unless the station crashes."""

PAGE_MAX = 500

DRAINED = "this station is drained"
"""How `Health.detail` begins if a drain is all that keeps a station from being ready."""

BERTHS_BLOCKED = "its berths are blocked"
"""How `Health.fault` begins if robots can't get into any berth."""


class Query(Struct, frozen=True, kw_only=True):
    """Tasks in the order of their barcodes and attempts. A filter that is None lets everything pass."""

    induct: NodeId | None = None  # whose tasks; by default the station's own
    state: State | None = None
    eject: NodeId | None = None
    ejects: NodeId | None = None  # one of its chutes, or its overflow
    destination: str | None = None
    requires: str | None = None  # one of them
    robot: NodeId | None = None
    overdue: bool | None = None
    at_risk: bool | None = None
    open: bool | None = None  # True: it has no outcome yet
    after: str = ""  # the previous page's `next`
    limit: int = 100

    def outcomes(self) -> set[OutcomeKind]:
        """Those that a matching task can have."""
        kinds = {OutcomeKind.OPEN} if self.open is not False and self.state not in OUTCOMES else set()
        if not (self.open or self.overdue or self.at_risk):
            ended = (kind for kind in OutcomeKind if kind is not OutcomeKind.OPEN)
            kinds.update(kind for kind in ended if self.state in (None, kind.state))
        return kinds

    def may_match(self, row: Row) -> bool:
        """The filters that a row alone can answer. That is far cheaper than to work out its status."""
        return (
            (self.destination is None or self.destination == row.route.destination)
            and (self.requires is None or self.requires in row.route.requires)
            and (self.robot is None or self.robot == row.carrier or row.open)
            and (self.eject is None or self.eject == row.eject)
            and (self.ejects is None or self.ejects in row.chutes)
        )

    def matches(self, status: TaskStatus, carrier: NodeId) -> bool:
        """The others. A parcel that is being lifted reads `waiting` with no robot, but has a carrier."""
        return (
            self.state in (None, status.state)
            and self.robot in (None, status.robot, carrier)
            and self.overdue in (None, status.overdue)
            and self.at_risk in (None, status.at_risk)
            and self.open in (None, status.state not in OUTCOMES)
        )


class TaskListing(Struct, frozen=True):
    code: StatusCode
    tasks: tuple[TaskStatus, ...] = ()
    next: str | None = None
    detail: str = ""


class NumberedOutcome(Struct, frozen=True):
    cursor: int  # the one to go on from
    status: TaskStatus
    is_early: bool = False  # a mirror tells it before its turn, so it moves no cursor, and will come again


class OutcomeListing(Struct, frozen=True):
    """Outcomes by rising cursor. None is skipped without a 410, and a restart may repeat some."""

    code: StatusCode
    outcomes: tuple[NumberedOutcome, ...] = ()
    detail: str = ""
    first_cursor: int = 0  # a stream from this has all that is retained, and skips nothing from now on


class EvacuationReport(Struct, frozen=True):
    """Both lists are in the order in which their tasks were saved."""

    code: StatusCode
    cancelled: tuple[TaskStatus, ...] = ()
    in_doubt: tuple[TaskStatus, ...] = ()  # all that are still open
    detail: str = ""


Answer = TaskResponse | TaskListing | OutcomeListing | EvacuationReport
AnyAnswer = TypeVar("AnyAnswer", TaskResponse, TaskListing, OutcomeListing, EvacuationReport)


class ChuteStatus(Struct, frozen=True, kw_only=True):
    eject: NodeId
    full: bool = False
    drained: bool = False  # as an operator has last set it
    pending: bool = False  # the chute has yet to say that it has stored that
    blocked_s: float | None = None  # for how long it has been full or drained, if it has lately said so
    out_of_service: bool = False  # that has reached `chute_full_s`
    fault: str = ""  # of its driver or its dock link
    age_s: float = 0.0  # since the chute said that it is full, blocked or faulty


class ChuteReport(Struct, frozen=True, kw_only=True):
    """Every induct station hears of every chute, but counts only its own deliveries, since its start."""

    chutes: tuple[ChuteStatus, ...] = ()  # those that are full, drained or pending
    delivered_by_chute: dict[NodeId, int] = {}
    delivered_by_destination: dict[str, int] = {}  # "" for tasks with none, or beyond the first 1,024 names


class Protection(StrEnum):
    FULL = "full"  # five or six replicas on hosts of their own, all in step
    DEGRADED = "degraded"  # a replica is silent, catching up or being replaced
    REDUCED = "reduced"  # the site has too few induct stations or hosts; `Health.detail` says what that costs
    NONE = "none"  # no mirror: a lost disk loses the ledger


class LedgerHealth(Struct, frozen=True):
    induct: NodeId  # whose ledger it is
    replicas: tuple[NodeId, ...]
    protection: Protection
    has_gap: bool  # tasks may be missing, and an operator has yet to accept that
    loss_accepted_at: float | None  # the Unix time at which one last did
    in_step: tuple[NodeId, ...]  # empty unless this station is its first replica, and it is not moving
    keepers: tuple[NodeId, ...]


class StandStop(Struct, frozen=True):
    """A blind stand loads nothing until a person has named its head (`induct/loading/blind_stand.py`)."""

    stop: int  # the person's word has to name this
    after: tuple[str, ...]  # the first few barcodes whose tasks have ended, and whose parcels may be there


class Health(Struct, frozen=True, kw_only=True):
    ready: bool  # it can save a task now, if it has room
    phase: str  # catching_up, serving, retired or lost
    detail: str  # why it isn't ready, and what protection it lacks, in words
    protection: Protection
    drained: bool
    epoch: int
    waiting: int | None  # None while it is catching up, and so doesn't know
    carried: int | None
    overdue: int  # also those of retired stations whose ledgers it has taken over
    held_up: int = 0  # likewise: not overdue, but their carriers have long been waiting to unload
    at_risk: int = 0  # likewise: open tasks that may miss their cutoffs, or have
    unfetched: int = 0  # of those waiting: no robot has come for them, or for any ahead, for `give_up_s`
    blocked: int = 0  # of those waiting: none of their chutes can take them
    fault: str = ""  # of its belt's driver or its dock link
    stand_stop: StandStop | None = None
    mirrors: tuple[NodeId, ...]
    mirrors_in_step: int
    ledgers: tuple[LedgerHealth, ...]  # all that this station holds
    retired: tuple[NodeId, ...]  # the induct stations that it knows to be
    written_off: tuple[NodeId, ...]  # some of those
    needs_zones: tuple[str, ...] = ()  # other zones whose loss would now stop its belt
    gets_undated: bool = False  # it has had a submission with no date in the last day
    forgetting: float = 0.0  # how much is gone of the time until its ledger forgets tasks, from 0 to 1

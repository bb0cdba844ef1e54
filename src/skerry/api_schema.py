"""The answers of an induct station's HTTP API, defined once for the server and the client.

The server generates its OpenAPI document from these records, and `skerry.client` returns them. A station
always sends every field. The bodies of requests are in `runtime/api/request_bodies.py`.
The records speak to Pydantic through its hooks, since importing it would slow the start of every command.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Annotated, ClassVar, NoReturn, dataclass_transform

from skerry.model.requests import Protection
from skerry.model.tasks import OUTCOMES, State
from skerry.model.telemetry import Activity
from skerry.model.vehicle_faults import VehicleFault


class _Description:
    def __init__(self, text: str) -> None:
        self._text = text

    def __get_pydantic_json_schema__(
        self, schema: object, handler: Callable[[object], dict[str, object]]
    ) -> dict[str, object]:
        return handler(schema) | {"description": self._text}


class _NeverSent:
    def __get_pydantic_json_schema__(self, schema: object, handler: object) -> NoReturn:
        from pydantic_core import PydanticOmit

        raise PydanticOmit


_doc = _Description
_NoneIfSilent = Annotated[None, _NeverSent()]  # only in a record that the client makes up


@dataclass_transform(frozen_default=True, kw_only_default=True)
class _Record:
    """Makes each subclass a frozen dataclass, which both Pydantic and msgspec can read and write."""

    __pydantic_config__: ClassVar = {"json_schema_serialization_defaults_required": True}

    def __init_subclass__(cls) -> None:
        dataclass(frozen=True, kw_only=True)(cls)


_Listening = Annotated[float, _doc("Seconds since this station started. It knows nothing older.")]
_Added = Annotated[
    dict[str, float], _doc("In place of `listening_s`, for each node that a plan has added since.")
]
_Pending = Annotated[bool, _doc("The chute has yet to store its last drain, or the undoing of it.")]
_Deliveries = Annotated[dict[str, int], _doc("Of this station's parcels, since it started.")]
_Time = datetime | None


@dataclass(frozen=True)
class Place:
    """A cell of the map, counted from its top left corner. On a LIF layout, its position in metres."""

    x: int | float
    y: int | float


class TourStop(_Record):
    id: Annotated[str, _doc("A parcel's barcode.")]
    eject: str
    state: State


class Task(_Record):
    id: Annotated[str, _doc("The parcel's barcode.")]
    induct: str
    eject: Annotated[str, _doc("The chute that the parcel is bound for, or went down.")]
    cutoff: _Time = None
    priority: int = 0
    state: State
    robot: Annotated[str | None, _doc("The claimant, or from the pickup on the carrier.")] = None
    overdue: Annotated[bool, _doc("The parcel is late at its eject station.")] = False
    last_seen: Annotated[Place | None, _doc("Where the carrier was last known to be.")] = None
    reason: Annotated[str | None, _doc("Why it is undeliverable. Only `unconfirmed` can change.")] = None
    attempt: int
    uid: Annotated[str, _doc("No other task, at any station or time, has the same.")]
    saved_at: Annotated[_Time, _doc("Null for a task that was recovered from the belt.")] = None
    loading_began_at: Annotated[_Time, _doc("Where its belt wait ends. Null if that is not known.")] = None
    picked_up_at: Annotated[_Time, _doc("Null also if a crash at that moment lost the time.")] = None
    ended_at: Annotated[_Time, _doc("When a station recorded the outcome.")] = None
    ejects: Annotated[tuple[str, ...], _doc("Its chutes, any of which will do.")] = ()
    overflow: Annotated[str | None, _doc("The chute for when none of those can take it.")] = None
    destination: Annotated[str | None, _doc("A label for people and reports.")] = None
    requires: Annotated[tuple[str, ...], _doc("The capabilities that its robot must have.")] = ()
    trip: Annotated[int | None, _doc("The same for parcels that one robot took from `induct` at once.")] = (
        None
    )
    # These three follow the clock or other tasks, so they don't count when tasks are compared.
    tour: Annotated[tuple[TourStop, ...], _doc("That trip's parcels in order, while this one is aboard.")] = (
        field(default=(), compare=False)
    )
    expected_at: Annotated[_Time, _doc("Its delivery. Null once it has ended, or if nobody can tell.")] = (
        field(default=None, compare=False)
    )
    at_risk: Annotated[bool, _doc("It is open, and may miss its cutoff, or has.")] = field(
        default=False, compare=False
    )

    @property
    def ended(self) -> bool:
        return self.state in OUTCOMES


class TaskAndEarlier(Task):
    earlier: Annotated[tuple[Task, ...], _doc("Lower attempts of this barcode here, newest first.")] = ()


class GoneTask(_Record):
    """What a 410 tells of a task that the station no longer keeps."""

    id: str
    induct: str
    attempt: Annotated[int | None, _doc("Null if none was asked for, and nothing is known of the id.")]
    state: Annotated[State | None, _doc("Its outcome. Null if that is not known.")]
    reason: Annotated[
        str | None,
        _doc("Why it was undeliverable. With no `state`, it is `written_off` or `scanned_too_long_ago`."),
    ]
    eject: str | None
    next_attempt: Annotated[int | None, _doc("Submit the parcel with this `attempt` if it comes again.")]
    earlier: Annotated[tuple[Task, ...], _doc("For a read: lower attempts that are still kept.")] = ()


class TaskPage(_Record):
    tasks: list[Task]
    next: Annotated[str | None, _doc("Pass it as `after` for the next page. Null on the last.")]


class TaskAnswer(_Record):
    """What a request about this task alone would have got."""

    status: Annotated[int, _doc("That request's HTTP status, with the same meaning.")]
    detail: Annotated[str, _doc("Why, if it is no success.")] = ""
    task: Annotated[Task | None, _doc("With a 200 or a 201.")] = None
    gone: Annotated[GoneTask | None, _doc("With a 410.")] = None


class BatchAnswers(_Record):
    answers: Annotated[list[TaskAnswer], _doc("One for each task of the request, in the same order.")]


class Evacuation(_Record):
    induct: str
    cancelled: Annotated[list[Task], _doc("No robot will ever get these parcels, so they may be moved.")]
    in_doubt: Annotated[list[Task], _doc("Still open: a robot has these parcels, or may have. Leave them.")]


class Ledger(_Record):
    induct: Annotated[str, _doc("The station whose tasks it holds.")]
    replicas: Annotated[tuple[str, ...], _doc("Its own station comes first, until that is retired.")]
    protection: Protection = Protection.NONE
    has_gap: Annotated[bool, _doc("Tasks may be missing, and an operator has yet to accept that.")] = False
    loss_accepted_at: Annotated[_Time, _doc("When one last did. Earlier outcomes may be missing.")] = None
    in_step: Annotated[tuple[str, ...], _doc("Only the first replica says, and not while it moves.")] = ()
    keepers: Annotated[tuple[str, ...], _doc("At its start, its station waits for half of these.")] = ()


class StandStop(_Record):
    """A stand that can't identify its parcels loads none until a person has said which is at its head."""

    stop: Annotated[int, _doc("Name it in `POST /v1/station/head`.")]
    after: Annotated[tuple[str, ...], _doc("Up to eight ids whose tasks have ended. Take them off.")] = ()


class AwaitedRobot(_Record):
    """A silent robot that may hold a grant. Other vehicles creep where it may."""

    robot: str
    owners: Annotated[tuple[str, ...], _doc("The stations at whose crossings that is.")]


class Station(_Record):
    """An induct station or a mirror. For one that is silent, the client makes up a record with no `time`, and
    the phase `down`, or `retired` if its replicas say so. So it does for one whose plan is unconfirmed."""

    name: str
    ready: Annotated[bool, _doc("It can save a task now, if it has room.")] = False
    phase: str
    detail: Annotated[str, _doc("Why it isn't ready, and what protection it lacks.")] = ""
    protection: Protection | _NoneIfSilent = None
    drained: bool = False
    time: Annotated[
        datetime | _NoneIfSilent, _doc("By its own clock, which also gives its tasks their times.")
    ] = None
    epoch: int = 0
    queue: Annotated[int, _doc("How many waiting parcels it holds before it refuses.")] = 0
    waiting: Annotated[int | None, _doc("Null while it is catching up, and so doesn't know.")] = None
    carried: Annotated[int | None, _doc("Likewise.")] = None
    overdue: Annotated[int, _doc("Also those of retired stations whose ledgers it has taken over.")] = 0
    held_up: Annotated[int, _doc("Other carried parcels, whose robots have long waited to unload.")] = 0
    at_risk: Annotated[int, _doc("Open tasks that may miss their cutoffs, or have.")] = 0
    unfetched: Annotated[int, _doc("Waiting parcels whose line has not moved for `give_up_s`.")] = 0
    blocked: Annotated[int, _doc("Waiting parcels that none of their chutes can take now.")] = 0
    fault: Annotated[str, _doc("What is wrong with its belt's driver or its dock link, if anything.")] = ""
    stand_stop: Annotated[StandStop | None, _doc("Null unless its stand waits for a person.")] = None
    mirrors: Annotated[tuple[str, ...], _doc("The stations that answer for this one while it is down.")] = ()
    mirrors_in_step: int = 0
    ledgers: Annotated[tuple[Ledger, ...], _doc("All that this station holds, its own among them.")] = ()
    retired: Annotated[tuple[str, ...], _doc("The induct stations that it knows to be retired.")] = ()
    written_off: Annotated[tuple[str, ...], _doc("Those of them whose loss was accepted.")] = ()
    zone: Annotated[str | None, _doc("The computers that it may fail together with.")] = None
    needs_zones: Annotated[tuple[str, ...], _doc("Other zones whose loss would now stop its belt.")] = ()
    hears_rival_plan: Annotated[bool, _doc("A node that it has lately heard by radio holds one.")] = False
    awaited: Annotated[tuple[AwaitedRobot, ...], _doc("Only the keepers of the owners' rolls know.")] = ()
    crawl_waits_for: Annotated[
        tuple[str, ...] | None,
        _doc("Null unless the plan crawls, and this station calls its roll: who has yet to answer that."),
    ] = None
    gets_undated: Annotated[bool, _doc("It has had a submission with no date in the last day.")] = False
    forgetting: Annotated[
        float, _doc("How much is gone, from 0 to 1, of the time until it refuses submissions with no date.")
    ] = 0.0

    @property
    def is_full(self) -> bool:
        return self.waiting is not None and self.waiting >= self.queue > 0

    @property
    def down(self) -> bool:
        return self.phase == "down"

    @property
    def answers(self) -> bool:
        return self.time is not None


class FloorPlan(_Record):
    rows: Annotated[
        list[str],
        _doc("The map from the top: `@` is shelving, `.` floor, `<>^v` one-way floor and `P` parking."),
    ]
    cell_m: float
    inducts: dict[str, Place]
    ejects: dict[str, Place]
    closed: Annotated[list[str], _doc("Eject stations for which no new task is taken.")]
    chargers: list[Place]
    robots: list[str]
    strategy: str
    queue: Annotated[int, _doc("How many waiting parcels an induct station holds.")]
    version: Annotated[str, _doc("It changes whenever any of the rest does.")]
    belt: Annotated[str, _doc("`fifo` if only a belt's head can be loaded, and otherwise `any`.")] = "any"
    capabilities: Annotated[dict[str, list[str]], _doc("By robot.")] = field(default_factory=dict)
    layout: Annotated[list[str], _doc("As `skerry layout` prints it. Empty unless robots are solid.")] = (
        field(default_factory=list)
    )
    mirrors: Annotated[list[str], _doc("The stations that have no belt.")] = field(default_factory=list)
    zones: Annotated[dict[str, str], _doc("By induct station and mirror.")] = field(default_factory=dict)
    labels: Annotated[dict[str, str], _doc("The hub's own, by node's name.")] = field(default_factory=dict)
    former_labels: Annotated[dict[str, str], _doc("Names, by labels that their nodes have given up.")] = (
        field(default_factory=dict)
    )
    cells: Annotated[
        list[Place],
        _doc("Only a LIF layout has these. Its `rows` and `layout` are one row, with a letter each."),
    ] = field(default_factory=list)
    steps: Annotated[
        list[tuple[int, int]],
        _doc("From which of `cells` robots drive to which, by their places in that list."),
    ] = field(default_factory=list)


class Dispatch(_Record):
    robot: str
    place: Annotated[str | None, _doc("Null if a later plan has moved or removed that place.")]
    spot: Annotated[Place, _doc("Where it is to park.")]
    digest: Annotated[int, _doc("For this robot, in place of the fleet's `digest`.")]


class FleetOrders(_Record):
    version: Annotated[int, _doc("A station with a lower one has missed a pause or the end of one.")] = 0
    fleet_is_paused: bool = False
    paused: Annotated[list[str], _doc("The places that are paused.")] = field(default_factory=list)
    sent: list[Dispatch] = field(default_factory=list)
    places: Annotated[
        dict[str, tuple[float, float, float, float]], _doc("The plan's: x and y of two opposite corners.")
    ] = field(default_factory=dict)
    digest: Annotated[int, _doc("A robot that has heard all of this reports it as its `orders`.")] = 0

    @property
    def has_a_pause(self) -> bool:
        return self.fleet_is_paused or bool(self.paused)


class RobotSighting(_Record):
    name: str
    age_s: Annotated[float, _doc("The report is at least this old.")]
    place: Annotated[Place | None, _doc("Null only if `fault` has kept the robot from ever knowing it.")]
    activity: Activity
    loaded: bool
    charge: Annotated[float | None, _doc("From 0 to 1. Null without a battery.")]
    stamp: Annotated[int, _doc("The robot's clock in tenths of a second, modulo 65,536.")]
    incarnation: Annotated[int, _doc("Two stamps can be compared only if this is the same.")]
    held_up: Annotated[bool, _doc("Another robot has just stood in its way for seconds.")] = False
    fault: Annotated[VehicleFault | None, _doc("What keeps its vehicle from working.")] = None
    highest_level: Annotated[int, _doc("The protocol level up to which its release reads.")] = 1
    orders: Annotated[int, _doc("The digest of the orders that it follows, as in `/v1/orders`.")] = 0
    waits_at: Annotated[Place | None, _doc("The cell that it has long found taken, on its way.")] = None


class RobotList(_Record):
    listening_s: _Listening
    silent_after_s: Annotated[float, _doc("A robot that no station has heard for so long is silent.")]
    floor_version: Annotated[str, _doc("The `version` of `/v1/floor`.")]
    robots: list[RobotSighting]
    drained: Annotated[list[str], _doc("All robots that an operator has drained, heard here or not.")]
    added_s: _Added = field(default_factory=dict)
    drain_versions: Annotated[
        dict[str, int],
        _doc("By robot and chute. A station with a lower one has missed a drain or an undoing."),
    ] = field(default_factory=dict)
    orders: FleetOrders = field(default_factory=FleetOrders)
    switched_off: Annotated[tuple[str, ...], _doc("The robots that the plan marks so.")] = ()


class EjectSighting(_Record):
    name: str
    age_s: Annotated[float | None, _doc("Null if nothing has come since this station started.")]
    queue: Annotated[int | None, _doc("Robots that were waiting to unload.")]


class Chute(_Record):
    name: str
    full: Annotated[bool, _doc("By its sensor or its button, or because its driver is stuck.")]
    drained: Annotated[bool, _doc("As an operator has last set it.")]
    pending: _Pending
    blocked_s: Annotated[float | None, _doc("For how long it has been full or drained, if it has said.")]
    out_of_service: Annotated[bool, _doc("That has lasted for `chute_full_s`.")]
    fault: Annotated[str, _doc("What is wrong with its driver or its dock link, if anything.")] = ""
    age_s: Annotated[float, _doc("Since it told this station. It repeats that every 5 s.")] = 0.0


class EjectList(_Record):
    listening_s: _Listening
    silent_after_s: float
    ejects: list[EjectSighting]
    chutes: Annotated[
        tuple[Chute, ...], _doc("All of the site's that are full, drained, pending or faulty.")
    ] = ()
    delivered_by_chute: _Deliveries = field(default_factory=dict)
    delivered_by_destination: _Deliveries = field(default_factory=dict)


class Done(_Record):
    detail: str


class Drain(Done):
    induct: Annotated[str, _doc("The station that says so.")]
    drained: bool
    pending: _Pending = False

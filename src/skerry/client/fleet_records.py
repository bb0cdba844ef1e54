"""What the client's calls return. `GET /openapi.json` on any station describes the fields."""

from datetime import datetime

from msgspec import Struct

from skerry.model.tasks import OUTCOMES, State
from skerry.model.telemetry import LOW_CHARGE, Activity


class Place(Struct, frozen=True):
    """A cell of the map, counted from its top left corner."""

    x: int
    y: int


class Task(Struct, frozen=True, kw_only=True):
    id: str  # the barcode
    attempt: int
    uid: str  # no other task has the same
    induct: str
    eject: str
    state: State
    cutoff: datetime | None = None
    priority: int = 0
    robot: str | None = None
    overdue: bool = False
    last_seen: Place | None = None
    reason: str | None = None
    saved_at: datetime | None = None
    picked_up_at: datetime | None = None
    ended_at: datetime | None = None

    @property
    def ended(self) -> bool:
        return self.state in OUTCOMES


class Ledger(Struct, frozen=True):
    induct: str
    replicas: tuple[str, ...]  # its own station comes first, until that is retired
    has_gap: bool = False  # more disks were lost than it can bear, so tasks may be missing


class Station(Struct, frozen=True, kw_only=True):
    """An induct station. One that is silent has the phase `down`, or `retired` if its replicas say so."""

    name: str
    phase: str
    detail: str = ""
    ready: bool = False
    drained: bool = False
    protection: str = ""
    queue: int = 0
    waiting: int = 0
    carried: int = 0
    overdue: int = 0
    epoch: int = 0
    mirrors: tuple[str, ...] = ()
    mirrors_in_step: int = 0
    ledgers: tuple[Ledger, ...] = ()  # of which it holds a replica
    time: datetime | None = None  # its own wall clock

    @property
    def down(self) -> bool:
        return self.phase == "down"

    @property
    def answers(self) -> bool:
        return self.time is not None


class Robot(Struct, frozen=True, kw_only=True):
    """As last seen. For a robot that no running station has heard, `age_s` and what follows are None."""

    name: str
    silent: bool
    drained: bool
    age_s: float | None = None
    place: Place | None = None
    activity: Activity | None = None
    loaded: bool = False
    charge: float | None = None  # from 0 to 1; None without a battery

    @property
    def low(self) -> bool:
        return self.charge is not None and self.charge < LOW_CHARGE and self.activity is not Activity.CHARGING


class Eject(Struct, frozen=True, kw_only=True):
    name: str
    silent: bool
    closed: bool
    watched: bool  # False while none of the induct stations that it reports to answers
    age_s: float | None = None  # since it was last heard
    queue: int = 0  # robots that were waiting to unload


class FloorPlan(Struct, frozen=True, kw_only=True):
    rows: list[str]
    cell_m: float
    inducts: dict[str, Place]
    ejects: dict[str, Place]
    closed: list[str]
    chargers: list[Place]
    robots: list[str]
    strategy: str
    queue: int
    version: str  # changes whenever any of the rest does

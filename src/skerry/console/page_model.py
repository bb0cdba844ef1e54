"""What the page is told, whether of a site or of an emulated run.

Times are seconds on the page's timeline: Unix time for a site, and from the start for a run. A time of
infinity means now.
"""

from typing import Literal, Protocol

from msgspec import Struct

from skerry.client import FleetOrders, Place, StandStop
from skerry.floors.floor import Cell

UNKNOWN = -1
"""The cell of a robot that has never been seen, the charge of one without a battery, or an unread queue."""
LISTED = 200
"""The longest list of a site's parcels or problems. The page says when one may have been cut short."""


class NotYet(Exception):
    """There is nothing to show so far. The message says why."""


class FloorView(Struct, frozen=True, kw_only=True):
    """What seldom changes. A frame's lists are in the order of `robots` and of `inducts`."""

    mode: Literal["site", "live", "replay"]
    name: str
    strategy: str
    version: str = ""
    rows: list[str]
    queue: int
    robots: list[str]
    inducts: dict[str, Cell]
    ejects: dict[str, Cell]
    chargers: list[Cell]
    mirrors: list[str] = []  # they are not on the floor
    zones: dict[str, str] = {}  # by induct station and mirror
    labels: dict[str, str] = {}  # the hub's own, by node
    solid: bool = False  # no two robots are ever on one cell
    berths: list[Cell] = []  # those of solid robots, as are
    lines: list[Cell] = []  # the cells on which they wait for a berth
    layout: list[str] = []  # their lanes and parking, as `skerry layout` prints them
    cells: list[Place] = []  # where each cell of a LIF layout lies, in metres
    steps: list[tuple[Cell, Cell]] = []  # along which robots drive on it
    cell_m: float = 1.0
    listed: int = LISTED
    window_s: float  # each point of a trend covers this much ...
    trend_s: float  # ... and the points go back this far


class Alert(Struct, frozen=True):
    node: str  # empty if several nodes share the fault
    text: str  # goes on from the node's name
    severe: bool
    remedy: str = ""
    details: list[str] = []  # the problems that belong to the same fault


class StationState(Struct, frozen=True):
    state: str  # in a word or two
    mood: Literal["good", "warn", "bad", "off"]
    detail: str = ""
    stand_stop: StandStop | None = None


class ChuteView(Struct, frozen=True):
    state: str  # in a word or two
    full: bool = False
    drained: bool = False


class Frame(Struct, frozen=True, kw_only=True):
    t: float
    first: float
    last: float
    version: str = ""  # of the layout

    # By robot.
    cells: list[Cell]
    loaded: list[int]
    charges: list[int]  # in percent
    activities: list[str]
    ages_s: list[int] = []  # of its last report; a run shows the truth instead, and has none
    islands: list[int] = []  # only a run knows them; 0 is the largest group, and -1 is none

    # By induct station.
    queues: list[int]
    stations: list[StationState]
    induct_islands: list[int] = []

    mirrors: list[StationState] = []

    island_sizes: list[int] = []  # in robots
    down: dict[str, str]  # by node: crash, pause, flat, towed, silent or down
    out_of_service: list[str] = []  # drained or closed
    chutes: dict[str, ChuteView] = {}  # those that are full, drained, pending or closed
    eject_ages_s: list[int] = []
    alerts: list[Alert]
    orders: FleetOrders | None = None  # only a site has them
    notes: dict[str, list[str]] = {}  # by robot: what it waits for, and where it has been sent
    waits: list[tuple[str, Cell]] = []  # each robot that is held up, with the cell that is taken
    news_age_s: float | None = None  # since any station of a site last answered

    unread: list[str] = []
    """The stations whose parcels have not all been read lately. While there is one, the trends are empty, and
    `longest_wait_s` and `delivered` are only lower bounds."""
    longest_wait_s: float
    wait_p50_s: float | None  # of the parcels picked up in the last window
    wait_p99_s: list[float | None]  # a trend; its last point is now
    deliveries_an_hour: list[float]  # likewise
    delivered: int
    refused: int | None = None  # a site's stations keep no list of them


class ParcelState(Struct):
    """Where a parcel stands. The fields are named as in the stations' own answer."""

    id: str  # what the page asks for it by
    state: str
    induct: str | None = None
    eject: str | None = None
    robot: str | None = None
    overdue: bool = False
    last_seen: Place | None = None
    reason: str | None = None
    barcode: str | None = None  # if that is not the id
    attempt: int = 1
    cutoff_in_s: int | None = None  # negative once it has passed; None once the task has ended
    expected_in_s: int | None = None  # until its delivery, if a station can tell
    at_risk: bool = False
    priority: int = 0
    note: str = ""  # where this state was read, if not from the parcel's own station
    is_stale: bool = False  # nobody has lately said that it is still so
    ejects: tuple[str, ...] = ()
    overflow: str | None = None
    destination: str | None = None
    requires: tuple[str, ...] = ()


class Step(Struct, frozen=True):
    t: float
    text: str


class ParcelTrace(Struct, frozen=True):
    standing: ParcelState
    steps: list[Step]
    tour: str = ""  # with which other parcels it shares its robot


class Waiting(Struct, frozen=True):
    """The parcels for one destination that are on a site's belts."""

    parcels: list[ParcelState]
    silent: list[str]  # stations whose parcels may be missing from that


class PageStatus(Struct, frozen=True, kw_only=True):
    troubles: list[ParcelState]  # the overdue, the undeliverable, and those near their cutoffs or at risk
    silent: list[str]  # stations whose parcels may be missing from that
    promises: object = None  # a run's promises
    marks: list[object] = []  # a run's faults
    # A site's deliveries in the last hour, the greatest count first.
    by_chute: list[tuple[str, int]] = []
    by_destination: list[tuple[str, int]] = []
    archive: str = ""  # what to say of a site's archive if the search finds nothing
    archive_warning: str = ""  # why what the search has found may not be all


class PageSource(Protocol):
    """Any call may raise `NotYet`."""

    def layout(self) -> FloorView: ...

    def latest_t(self) -> float: ...

    def frame(self, t: float) -> Frame: ...

    async def status(self, t: float) -> PageStatus: ...

    async def search(self, text: str, t: float, limit: int) -> list[ParcelState]: ...

    async def trace(self, task: str, t: float) -> ParcelTrace | None: ...

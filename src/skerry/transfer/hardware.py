"""What hardware does in a transfer: it scans, moves, diverts and senses. It keeps no promise across a crash.

A *chassis* is the part of a vehicle that moves and lifts. It is told again and again what is wanted, never
what to do next, so that a lost message or a restart on either side needs no recovery of its own.

Every sensor is optional, and one that is missing answers None. A delivery needs at least one
(`model/evidence.py`). Calls return at once.
"""

from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple, Protocol, runtime_checkable

from msgspec import Struct

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.orders import Order, Progress
from skerry.model.ports import Docking, Label, NodeContext, VehicleRoute
from skerry.model.vehicle_faults import VehicleFault

SLIDE_S = 10.0
"""A parcel takes at most so long from the end of its lift to a gate's sensor."""

STALE_S = 3.0
"""A reading of a station's sensors that is so old shows nothing."""

SENSOR_LAG_S = 3.0
"""A vehicle's load sensor may show a change so late."""


class Gate(Protocol):
    """Where a parcel passes between a station and a vehicle. It is all of an eject station's hardware."""

    def is_clear(self) -> bool:
        """Whether a transfer could begin: a berth is free, and nothing blocks it."""

    def open(self, task: str, robot: NodeId, token: str) -> None:
        """Makes ready for this vehicle to lift this parcel. The token, if known, is only for its log."""

    def has_passed(self, task: str) -> bool | None:
        """Whether its sensor has seen the parcel pass. None if it can't tell, as after a restart."""


@runtime_checkable
class FullSensor(Protocol):
    """A chute's gate that can tell when the chute is full, by a sensor or a button. Any other never is."""

    def is_full(self) -> bool:
        """It is asked at every step. Its driver has the node stepped at each change, or twice a second."""


class Conveyor(Gate, Protocol):
    """An induct station's hardware. Each call may be repeated, also after a restart."""

    def admit(self, label: Label) -> None:
        """Lets a parcel on, or gives one that is there this label."""

    def scan(self) -> Sequence[Label] | None:
        """The parcels that its scanner sees. It may miss one. A parcel that has not been admitted may be
        shown as `Label(barcode, NOBODY, NOBODY)`."""

    def scan_head(self) -> Sequence[Label] | None:
        """Only asked of a first-in, first-out belt: the parcel that stands at its head, if one does, or
        `UNKNOWN_PARCEL` if that one's label can't be read. The next is shown once this one has left."""

    def close(self, task: str) -> None:
        """Undoes `open`: the parcel has left, or is no longer waited for.

        Its vehicle may still lift, much later. A first-in, first-out belt must then give it no other parcel.
        """

    def divert(self, task: str) -> None:
        """Takes a parcel off for a person to deal with. It does nothing if that parcel has left.

        A first-in, first-out belt is told so only for the parcel that `scan_head` has just shown, or else for
        the first in the order of admission. The task is empty if the head can't be read."""


class Profile(NamedTuple):
    """What a belt or a chute can do. It is worked out once, when its driver is opened."""

    has_a_sensor: bool = False  # that may show a transfer
    withdraws: bool = False  # it is *controlled*: it sees a parcel wait, and can keep it from every vehicle
    takes_back: bool = False  # a pick that is made after `close` or `divert` may find no parcel
    diverts: bool = True  # `divert` really takes a parcel off
    lag_s: float = 2.0  # for so long after a pick, it may still say that the parcel waits


class Monitor:
    """What else a station needs of hardware that carries its orders out later, and may fail to.

    Such a conveyor or gate inherits from this. These defaults are for hardware that acts at once.
    """

    profile = Profile()

    def age_s(self, task: str) -> float:
        """Of its answers about this parcel. It is infinite until they show the last order about that."""
        return 0.0

    def can_tell(self) -> bool:
        """False while a chute's sensor would not know the next parcel from another, and soon will."""
        return True

    def is_waiting(self, task: str) -> bool | None:
        """Whether this parcel, for which it is open, is on the belt now. None if no sensor can tell.
        While it is False, no pick begins."""
        return None

    def withdraw(self, task: str) -> None:
        """Like `close`, but it goes on watching the parcel."""

    def keep_open(self, task: str, robot: NodeId) -> None:
        """Repeats a chute's `open`, since its vehicle is still in that drop."""

    def backlog(self) -> int:
        """How many diversions it has yet to make."""
        return 0

    def fault(self) -> str:
        return ""

    def on_listed(self, labels: Iterable[Label]) -> None:
        """At a start: these were admitted, but a crash may have lost the orders."""

    def unscanned(self) -> set[str]:
        """The tasks whose parcels `scan` shows only because they have been admitted."""
        return set()

    def on_settled(self, task: str) -> None:
        """The station will ask no more about this unloading."""


def monitor_of(gate: Gate) -> Monitor:
    return gate if isinstance(gate, Monitor) else Monitor()


class Lift(Struct, frozen=True):
    """One pick or drop, to be carried out once however often it is asked for."""

    id: str
    action: Literal["pick", "drop"]
    cell: Cell
    station: str  # a station's name, or "reject"
    task: str = ""  # of the parcel; empty for a drop into a reject lane
    is_forced: bool = False  # such a drop, which is to be made even though the vehicle's sensor shows no load
    position: int = 0  # the vehicle's load position, from 0

    @property
    def delivers(self) -> bool:
        return self.action == "drop" and self.station != "reject"


Aim = Lift | Cell | None
"""What is wanted: a lift, to be at a cell, or to stand still. To stand on a charger is to charge."""

UNKNOWN_LIFT = "unknown"
"""Begins an id that no file has, for the last lift of a vehicle that has forgotten it."""


class Sensed(Struct, frozen=True):
    """What a vehicle's sensor shows of one load position. Each field is as in `Pose`."""

    loaded: bool | None = None
    load_id: str = ""
    label: Label | None = None
    unique_load_id: bool = False
    presumed_empty: bool = False


_UNSENSED = Sensed()


class Pose(Struct, frozen=True, omit_defaults=True):
    cell: Cell
    done: bool  # the aim is reached, and it stands still
    halted: bool = False
    charge: float = 1.0  # the share of its usable charge that is left
    docking: Docking = Docking.NONE
    loaded: bool | None = None  # by its own sensor; None if it can't tell
    load_id: str = ""  # the vehicle's own name for its load, if it has one
    last_lift: str = ""  # the id of the latest that it was given; see `UNKNOWN_LIFT`
    drove_on: bool = False  # a later order has made it forget how that lift ended
    restarted: bool = False  # said once: nothing shows what came of a lift, as after a restart in one
    unique_load_id: bool = False  # no other load has had that name
    handled_elsewhere: bool = False  # its load has come or gone, but not by its lift, nor at that cell
    finished_picks: tuple[str, ...] | None = None  # the ids that it still lists; None if it keeps no list
    presumed_empty: bool = False  # `loaded` is False only because the vehicle has said nothing of a load
    stalled: bool = False  # it counts as halted, since it has long made no headway towards its aim
    label: Label | None = None  # of its load, if a scanner on the deck reads it
    to_go_m: float | None = None  # to the cell that is its aim, if it can tell
    to_go_s: float | None = None  # likewise
    stop_cell: Cell | None = None  # of a solid vehicle, as in `VehicleState`
    sight: tuple[Cell, ...] = ()  # likewise
    is_at_a_door: bool = False  # as in `VehicleState`
    may_hide_a_load: bool = False  # its sensor has been slow, or has never shown one
    is_unheard: bool = False  # the vehicle is switched off, or its link is down
    failed_drop: str = ""  # the id of one that it has given up, and would begin anew if that were its aim
    load_lag_s: float = 0.0  # `loaded` may be so old, which includes any silence of the vehicle
    fumbled_lift: str = ""  # the id of a pick that has failed with nothing aboard
    progress: Progress | None = None  # of a vehicle that takes orders
    # A vehicle that has several load positions gives one record for each, in place of the fields above that
    # `Sensed` has. Each must hold one parcel, which no lift at another position moves: loads are not stacked.
    positions: tuple[Sensed, ...] = ()
    # If each `load_id` is the parcel's barcode, this is how many of its first characters the vehicle reports.
    barcode_chars: int = 0
    begun_lift: str | None = None  # the id of one that is running or has finished; None if it can't tell

    @property
    def sensors(self) -> "Sequence[Sensor]":
        """One for each of the vehicle's load positions."""
        return self.positions or (self,)

    def sensor(self, position: int) -> "Sensor":
        if position < len(self.positions):
            return self.positions[position]
        return _UNSENSED if position else self


Sensor = Sensed | Pose


class Chassis(Protocol):
    @property
    def speed_m_s(self) -> float: ...

    def on_plan(self, context: NodeContext) -> None:
        """Routes from now on are over the context's new floor."""

    def pursue(self, aim: Aim, now: float) -> Pose | None:
        """Called when the aim changes, and whenever its driver wakes the vehicle. None until it knows where
        it is."""


@runtime_checkable
class FaultFinder(Protocol):
    """A chassis that can tell what keeps its vehicle from working."""

    def fault(self) -> VehicleFault | None:
        """It is asked every few seconds, for `skerry status`. Nothing is decided by it."""


@runtime_checkable
class RouteFollower(Protocol):
    """A chassis that can be told which way to take."""

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        """Called in place of `pursue` while the aim is to reach the route's end by that route."""


@runtime_checkable
class OrderTaker(Chassis, Protocol):
    """A chassis whose vehicle drives only what has been released to it. Its poses have `progress`."""

    def release(self, order: Order, aim: Aim, now: float) -> Pose | None:
        """Called in place of `pursue`, until the vehicle stands where it is to lift. The pose is `done` once
        the vehicle has taken this order, or refused it, and stands with no base left.

        The orders lead to `aim`. If that is a lift, the chassis goes on watching the load, and lifts nothing.
        """

"""Everything that a history can hold, except views and counters, which are too many to be objects.

`t` is on the harness's true clock, from any origin: the reader counts from `Start`. A writer stamps an
event that has no time of its own. Amounts (`Usage`, `Traffic`, `Lag`, `Driven`) cover the stretch since the
same writer's last such event, so any number of processes may record them, as often as they like.
"""

import math
import re
from collections.abc import Iterable, Sequence
from typing import Any, Literal, Self

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from numpy.typing import ArrayLike, NDArray

from skerry.floors.floor import Cell, Floor, floor_of
from skerry.floors.graph import Tracks
from skerry.floors.map_file import letters_of
from skerry.model.node_names import NodeId, name_of


def _snake_case(name: str) -> str:
    return re.sub("(?<=.)(?=[A-Z])", "_", name).lower()


class Event(Struct, kw_only=True, tag_field="ev", tag=_snake_case):
    t: float = math.nan


# The harness.


class Start(Event):
    """The scenario's second 0."""

    warmup_s: float
    duration_s: float
    lease_s: float
    handling_s: float
    queue: int
    retention_s: float = 3600.0
    # The induct stations' patience. A history that doesn't state it is held to what is shipped.
    give_up_s: float = 270.0
    grace_s: float = 120.0
    berths: int = 1
    swap_s: float = 0.0
    accel_m_s2: float = 0.0
    turn_s: float = 0.0
    no_robot_s: float = 3600.0
    standstill_max_s: float = 1800.0
    chute_full_s: float = 600.0
    blocked_head_s: float = 15.0
    belt: str = "any"
    capabilities: dict[NodeId, tuple[str, ...]] = {}  # of the robots that have any
    withhold_s: float = 60.0


class Setup(Event):
    """What was run, so that a history explains itself."""

    name: str
    seed: int
    strategy: str
    driver: str  # "run", "sim" or "up"
    robots: int
    rows: list[str]  # from `Floor.rows`
    cell_m: float = 1.0
    radio: bool = True  # False under a central dispatcher, where only stations have views
    scenario: dict[str, Any] = {}
    mirrors_of: dict[NodeId, Sequence[NodeId]] = {}
    build: str = ""  # compiled or not; empty on virtual time, where that makes no difference
    tracks: Tracks | UnsetType = UNSET  # of a LIF layout

    def cells(self, letter: str) -> list[Cell]:
        return [cell for cell, found in enumerate("".join(self.rows)) if found == letter]

    def y_as_written(self, y_m: float) -> float:
        """A pose's y runs up the page, as a layout's does. A map counts its rows downwards."""
        return y_m if self.tracks else 0.0 - y_m

    def floor(self) -> Floor:
        return floor_of(letters_of(self.rows), self.cell_m, self.tracks or None)


class End(Event):
    drained: bool  # False if `--drain` or an interrupt cut the run short; True if `drain_s` ran out


class Freeze(Event):
    on: bool


class Down(Event):
    """Recorded once the signal has been sent. Also for a node that died by itself."""

    node: NodeId
    kind: Literal["crash", "pause"]
    disk: str = "kept"  # what it comes back with


class Up(Event):
    node: NodeId


class Fault(Event):
    """A fault of any kind begins. It fell short if it hit fewer nodes than it wanted."""

    number: int  # one for each time that a fault is injected
    kind: str
    nodes: Sequence[NodeId] = ()  # for a split, the island
    wanted: int = 0


class FaultEnd(Event):
    """The fault of that number ends."""

    number: int


class Retire(Event):
    """An operator asks for a station that never returned to be retired."""

    node: NodeId
    mirrors: Sequence[NodeId] = ()
    accept_loss: bool = False


class Retired(Event):
    """A station has granted that request."""

    node: NodeId


class Drain(Event):
    """An operator takes a node out of service, or puts it back. For a chute: that is no longer pending."""

    node: NodeId
    on: bool


class DrainAsked(Event):
    """Recorded before the first request for a chute's drain, or for its end, is sent."""

    node: NodeId
    on: bool


class Unwitnessed(Event):
    """What these nodes recorded from `t` on went down with their machine, so their views can't be judged."""

    nodes: Sequence[NodeId]
    for_s: float


class Apart(Event):
    """One machine has lost contact with the machine of these nodes, or has it again. They may be running."""

    nodes: Sequence[NodeId]
    on: bool
    missed_by: Sequence[NodeId] = ()  # that one machine's nodes; none, if it is not known which it was


class Clock(Event):
    """True time is this folder's time plus `offset_s`. Between two measurements it is interpolated."""

    offset_s: float
    error_s: float


# The client.


class Submit(Event):
    """The first attempt only."""

    task: str
    induct: NodeId
    eject: NodeId
    cutoff_s: float | None = None  # from now
    outside: bool = False  # sent by a client that records nothing; `t` is when its parcel came onto the belt
    ejects: tuple[NodeId, ...] = ()  # all of its chutes, with the overflow last
    overflow: NodeId | None = None
    destination: str = ""
    requires: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        self.ejects = self.ejects or (self.eject,)


class Ack(Event):
    task: str


class Refuse(Event):
    task: str
    status: int  # the final answer; 0 if none came
    retry_after: bool = True  # whether a 429 had its header


class Cancel(Event):
    """Recorded before the request is sent."""

    task: str


class PriorityAsked(Event):
    """Recorded before the request is sent. With no clear answer, it may take effect all the same."""

    task: str
    priority: int


class Prioritise(Event):
    """Recorded once a station has granted it."""

    task: str
    priority: int


class Redirect(Event):
    """Recorded before the request is sent."""

    task: str
    eject: NodeId
    others: tuple[NodeId, ...] = ()  # the rest of its new chutes, with the overflow last
    requires: tuple[str, ...] | None = None  # None keeps them


class Redirected(Event):
    task: str
    eject: NodeId
    status: int  # the answer; 0 if none came
    others: tuple[NodeId, ...] = ()
    requires: tuple[str, ...] | None = None


class StandSeen(Event):
    """The person who tends a stand has asked whether it has stopped."""

    induct: NodeId
    stopped: bool


class HeadNamed(Event):
    """The station has taken that person's word for which parcel is at the head."""

    induct: NodeId


class OutcomeRead(Event, tag="outcome"):
    """As read from the API. Reading a task again later, whatever it then says, is what tests finality."""

    task: str
    state: str  # a `State`, or "missing" for a 404
    reason: str | None = None
    unseen_s: float | None = None  # since its own station was last known to have it open
    eject: NodeId | None = None
    ejects: tuple[NodeId, ...] = ()  # all of its chutes; only for a task of a client that records nothing

    @property
    def words(self) -> str:
        return f"{self.state} ({self.reason})" if self.reason else self.state


# The world and the emulator.


class Admit(Event):
    """A parcel has come onto a belt, or has been given a new label there."""

    task: str
    induct: NodeId
    eject: NodeId | None = None


class Divert(Event):
    """A parcel has been taken off a belt for a person to deal with."""

    task: str
    induct: NodeId


class KnockedOff(Event):
    """A pick has pushed a parcel off a stand, onto the floor."""

    task: str
    induct: NodeId


class Agreed(Event):
    """A vehicle has agreed to a transfer. `Handover` or `Drop` is the end of its lift, if that comes."""

    task: str
    robot: NodeId
    at: NodeId


class Settled(Event):
    """A belt has ended its doubt about such a loading."""

    task: str


class Reopened(Event):
    """That doubt is back after a restart, since the belt's file had not taken its end."""

    task: str


class Handover(Event):
    task: str
    robot: NodeId
    token: str
    lift_s: float = 0.0  # how long the lift took that has now ended
    position: int = 0  # the robot's load position, from 0

    @property
    def began(self) -> float:
        return self.t - self.lift_s


class Mispick(Event):
    """A pick that was ordered for this parcel has ended without it. A `Handover` names any that it got."""

    task: str
    robot: NodeId
    got_another: bool


class Drop(Event):
    task: str
    robot: NodeId
    at: NodeId | None  # an eject station; None for a reject lane
    charge: float = 1.0  # the robot's, at a reject lane
    into_full: bool = False  # the chute was full already
    position: int = 0  # from which the parcel has left

    @property
    def place(self) -> str:
        return "a reject lane" if self.at is None else name_of(self.at)


class Chute(Event):
    """A chute has become full, or has room again."""

    eject: NodeId
    full: bool


class Groups(Event):
    """Every running radio on the floor, and its group. Members of one group have equal labels."""

    nodes: bytes
    labels: bytes

    @classmethod
    def labelled(cls, nodes: ArrayLike, labels: ArrayLike, t: float = math.nan) -> Self:
        return cls(_packed(nodes, "<u2"), _packed(labels, "<u2"), t=t)

    @classmethod
    def of(cls, groups: Iterable[Iterable[NodeId]], t: float = math.nan) -> Self:
        pairs = [(node, label) for label, group in enumerate(groups) for node in group]
        return cls.labelled([node for node, _ in pairs], [label for _, label in pairs], t)

    def arrays(self) -> tuple[NDArray[np.uint16], NDArray[np.uint16]]:
        return np.frombuffer(self.nodes, "<u2"), np.frombuffer(self.labels, "<u2")

    def lists(self) -> list[list[NodeId]]:
        members: dict[int, list[NodeId]] = {}
        for node, label in zip(*(array.tolist() for array in self.arrays()), strict=True):
            members.setdefault(label, []).append(node)
        return sorted(map(sorted, members.values()))


class Positions(Event):
    """Where some or all of the robots are, about once a second, for the dashboard and its replay."""

    robots: bytes
    cells: bytes
    loaded: bytes

    @classmethod
    def of(cls, robots: ArrayLike, cells: Sequence[Cell] | ArrayLike, loaded: ArrayLike) -> Self:
        return cls(_packed(robots, "<u2"), _packed(cells, "<u4"), _packed(loaded, "?"))

    def arrays(self) -> tuple[NDArray[np.uint16], NDArray[np.uint32], NDArray[np.bool_]]:
        robots, cells = np.frombuffer(self.robots, "<u2"), np.frombuffer(self.cells, "<u4")
        return robots, cells, np.frombuffer(self.loaded, "?")


class BayCells(Struct, frozen=True):
    """Where robots are served at a station, and where they wait for that."""

    berths: Sequence[Cell]
    line: Sequence[Cell]  # from its head, which touches every berth


class Layout(Event):
    """The robots are solid. Recorded once, at the start."""

    bays: dict[NodeId, BayCells]
    parking: Sequence[Cell]
    rows: Sequence[str] = ()  # as `skerry layout` prints them
    lanes: Sequence[tuple[Cell, Cell]] = ()  # of a LIF layout, which letters can not show


class Holds(Event):
    """What solid vehicles did from `t` on, as a block of `hold_rows`."""

    for_s: float
    rows: bytes


class Poses(Event):
    """Where the bodies of vehicles with scanners were from `t` on, as a block of `pose_rows`."""

    for_s: float
    body_m: float  # the side of each square
    rows: bytes
    protective_stops: list[NodeId]  # a robot for each that began in this time
    # In the first block, the length and width of each robot's body. Any other body fills its square.
    sizes_m: tuple[tuple[float, float], ...] = ()


class Tow(Event):
    """A solid robot that can't drive has been taken off the floor."""

    robot: NodeId


class Battery(Event):
    """The fleet's charges, from 0 to 1, every 5 s. A robot counts as charging while it holds a charger."""

    mean: float
    least: float
    charging: int
    flat: int


class Charges(Event):
    """The same for each robot, in the order of their numbers, for the dashboard and its replay."""

    percent: bytes
    charging: bytes

    @classmethod
    def of(cls, charges: ArrayLike, charging: ArrayLike) -> Self:
        """Only a flat battery shows as 0."""
        return cls(_packed(np.ceil(np.multiply(charges, 100)), "u1"), _packed(charging, "?"))

    def arrays(self) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
        return np.frombuffer(self.percent, "u1"), np.frombuffer(self.charging, "?")


class Flat(Event):
    """A robot's battery is empty. Its vehicle never moves again, but its process and its radio run on."""

    node: NodeId


class Driven(Event):
    over_s: float
    empty_m: float
    loaded_m: float


class Traffic(Event):
    over_s: float
    robot_tx_bytes: int = 0  # by all robots together
    station_tx_bytes: int = 0
    frames_sent: int = 0
    frames_heard: int = 0  # one for each receiver
    lost_to_airtime: int = 0  # likewise
    robot_air_bytes: int = 0  # `robot_tx_bytes` and each frame's overhead
    dropped_unsent: int = 0  # by a sender's queue, on shared air


class Lag(Event):
    """A histogram of how late the emulator passed frames on: `counts[i]` were up to `ms[i]` late."""

    ms: Sequence[float]
    counts: Sequence[int]


class Usage(Event):
    """What all of one machine's processes of one kind cost together."""

    over_s: float
    kind: str  # "robot", "induct", "eject", "emulator", "world", "harness", ...
    processes: int
    cpu_s: float
    pss_mb: float | None = None  # None where it wasn't sampled


# The nodes.


class Incarnation(Event):
    """A node's recorder was made: what it says from here on is a new incarnation's."""

    node: NodeId


class TaskKey(Event):
    node: NodeId
    task_key: int
    task: str


class Bid(Event):
    """A robot's own word that it has made, changed or taken back a bid. Plain renewals are left out."""

    node: NodeId
    task_key: int
    cost_s: float | None  # to the dock, from now or from the end of the halt; None if it is taken back
    halted: bool


class Note(Event):
    """Whatever else a node has to say. It explains a run. The checker reads those on ledgers and plans."""

    node: NodeId
    what: str
    fields: dict[str, Any]


class MemorySample(Event):
    """What a node holds, once a minute in a real run. Tables that are empty are left out."""

    node: NodeId
    tables: dict[str, int]
    heap_blocks: int  # Python's live allocations, less those that it was forked with
    private_mb: float
    pss_mb: float
    disk_bytes: int


def _packed(values: ArrayLike, dtype: str) -> bytes:
    return np.asarray(values, dtype).tobytes()

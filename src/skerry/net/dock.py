"""The short link between a station and the robots on its cell, and what they say over it.

    at an induct station                      at an eject station
    robot: Ready     each second              robot: Arrived   each second
    station: Welcome                          station: Wait    until it may unload, or
    station: Grant   as loading starts        station: Directions, to another chute or to wait, or
                                              station: TurnedAway, and the robot uses the reject lane
                                              station: ReceiptStored     once its own disk has the receipt
                                              station: ReceiptCommitted  once the ledger has it

A robot that has room for another parcel says `Ready` again after each pick, until a `Welcome` sends it off.
Each `Grant` gives it the *tour*: the chutes of all the parcels aboard, in the order of their unloading.

A robot that was unloaded stays at the eject station until it has heard one of those two. Until it hears
`ReceiptCommitted`, it says `Dropped` at every station, or `Rejected` if it used the reject lane. One that an
emergency stop has caught on a station's cell says `Halted`, and one whose lift is late says `Lifting`.
Robots repeat themselves and stations only answer, so any message may be lost.

A robot that has long been held takes `AskOutcome` to an induct station, which answers `Outcome`.
"""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.msgpack import Decoder

from skerry.floors.tours import Stop
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import ServiceState
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Label, Link, LoadingNumber, NodeContext
from skerry.model.task_id import BARCODE_CHARS, barcode_of
from skerry.net.authenticated_channel import Channel

REPEAT_S = 1.0
"""A robot that waits at a station speaks this often."""

PRESENT_S = 1.6
"""A station counts on a robot for this long after it last spoke."""

UNLOADING_TURN_S = 5.0
"""A carrier gives up the berth after this. It is long enough to tell a silent station from a slow one."""

LONGEST_DWELL_S = 60.0
"""A robot with a parcel waits no longer than this for the next, even if no station sends it off."""

_CHUTES_MAX = 16
_STOPS_MAX = 4
AVOID_MAX = 8
ORDERS_MAX = 48


class _Message(Struct, frozen=True, array_like=True):
    pass


class Ready(_Message, frozen=True, tag=1):
    speed_m_s: float
    dock_sync: bytes
    halted: bool
    status: bytes = b""  # the robot's status report, for display only
    service_version: int = 0  # of the `ServiceState` that it follows
    clock_s: float = 0.0  # the logical time by which traffic's lights run; docks pass on the later one
    room: int = 1  # for so many more parcels
    aboard: int = 0  # how many it has, all of which this station has loaded since the robot came
    barcode_chars: int = 0  # as in its `VehicleState`, from protocol level 2 on

    def identifies(self, task: str) -> bool:
        """Whether the vehicle can tell this parcel from any other. One that cuts barcodes short may not."""
        return self.barcode_chars >= BARCODE_CHARS or self.barcode_chars > len(barcode_of(task))


class Welcome(_Message, frozen=True, tag=2):
    open: bool  # False: no parcel is to be had here for now
    dock_sync: bytes
    service_version: int  # of this robot's `ServiceState`; 0 if there is none
    drained: bool
    overrules: int = 0  # a version that the robot has named, and that a quorum of the stations doesn't have
    make_way: bool = False  # a robot may be in the line with `AskOutcome`, or for an interrupted loading
    clock_s: float = 0.0  # as in `Ready`
    sends_off: bool = False  # the robot is to leave with the parcels that it has


class Leaving(_Message, frozen=True, tag=3):
    pass


class AskToken(_Message, frozen=True, tag=4):
    task: str


class Grant(_Message, frozen=True, tag=5):
    task: str
    token: str
    has_other_chutes: bool = False  # than the one on the label
    chutes: Annotated[tuple[NodeId, ...], Meta(max_length=_CHUTES_MAX)] = ()  # only to keep out of their way
    loading: int = 0  # the number of the one for which the token is
    tour: Annotated[tuple[Stop, ...], Meta(max_length=_STOPS_MAX)] = ()  # empty if this parcel is alone


class Arrived(_Message, frozen=True, tag=6):
    label: Label
    token: str  # empty if the robot has lost its disk; the ledger then goes by its name
    visit: int = 0  # echoed from the last `Wait`, to show that this message is recent
    status: bytes = b""  # as in `Ready`
    battery_low: bool = False  # if it waited much longer, it could no longer reach a charger
    away_s: float = 0.0  # it is about to leave with `AskOutcome`, and will be back within this time
    avoid: Annotated[tuple[NodeId, ...], Meta(max_length=AVOID_MAX)] = ()  # chutes that it has found silent
    may_charge: bool = False  # if it is sent on or told to wait, it may have to go to a charger first
    bound_for: NodeId = NOBODY  # its own chute, if it has come only to ask the way
    evidence: ParcelEvidence = ParcelEvidence.NONE  # as in its `VehicleState`
    spare: str = ""  # it keeps the later fields in their places
    loading: LoadingNumber = 0


class Wait(_Message, frozen=True, tag=7):
    task: str
    visit: int
    is_unanswered: bool = False  # the station has asked the ledger in vain


class Directions(_Message, frozen=True, tag=17):
    """Take the parcel to this chute. If that is the sender, wait out of the way, and come back to ask."""

    task: str
    chute: NodeId
    by_ledger: bool = True  # otherwise the sender is blocked, and has asked the ledger in vain
    is_blocked: bool = False  # the sender is full or drained
    must_wait: bool = False  # so is the chute that is named, and no other can take the parcel


class TurnedAway(_Message, frozen=True, tag=8):
    task: str


class Dropped(_Message, frozen=True, tag=9):
    label: Label


class ReceiptCommitted(_Message, frozen=True, tag=10):
    task: str


class Halted(_Message, frozen=True, tag=11):
    pass


class ReceiptStored(_Message, frozen=True, tag=12):
    task: str


class Rejected(_Message, frozen=True, tag=13):
    label: Label
    loading: LoadingNumber = 0


class AskOutcome(_Message, frozen=True, tag=14):
    label: Label


class Outcome(_Message, frozen=True, tag=15):
    task: str
    has_ended: bool
    chute: NodeId = NOBODY  # for which the parcel is bound now


class Lifting(_Message, frozen=True, tag=16):
    """It shows that the berth is taken, so that others may be waiting behind it."""


class Orders(_Message, frozen=True, tag=24):
    """An induct station's answer to `Ready` or `Halted`, if an order may concern that robot."""

    states: Annotated[tuple[ServiceState, ...], Meta(max_length=ORDERS_MAX)]


_FromRobot = Ready | Leaving | AskToken | AskOutcome | Arrived | Dropped | Rejected | Halted | Lifting
_FromStation = Welcome | Grant | Wait | Directions | TurnedAway | ReceiptStored | ReceiptCommitted | Outcome
Message = _FromRobot | _FromStation | Orders
Dock = Channel[Message]

_DECODER: Decoder[Message] = Decoder(Message)


def open_dock(context: NodeContext, link: Link, peers: int) -> Dock:
    return Channel(context, link, "dock", _DECODER, peers)

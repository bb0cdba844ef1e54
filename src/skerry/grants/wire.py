"""What stations say to each other about traffic. It has a channel of its own on the wire, so it waits for no
ledger's disk, and it never holds anything of the auction. Any message may be lost, late or repeated.

A `life` is the incarnation of the node to which a message is addressed (see `authenticated_channel`).
"""

from collections.abc import Sequence
from typing import TypeVar

from msgspec import Struct
from msgspec.msgpack import Decoder

from skerry.grants.frames import MARK
from skerry.grants.messages import Answer, Call, Grant, Report
from skerry.model.node_names import CAPACITY, Kind, NodeId
from skerry.model.ports import WIRE_MTU, Link, NodeContext
from skerry.net.authenticated_channel import Channel

ROBOTS_A_MESSAGE = 350
REPORTS_A_MESSAGE = 6
ANSWERS_A_MESSAGE = 32

_Item = TypeVar("_Item")


class _Message(Struct, frozen=True, array_like=True):
    pass


class Heard(_Message, frozen=True, tag=1):
    """The sender has heard these, and can reach their robots."""

    reports: tuple[Report, ...]


class Tell(_Message, frozen=True, tag=2):
    """To a station that has just heard these robots."""

    answers: tuple[tuple[NodeId, Answer], ...]


class Seek(_Message, frozen=True, tag=3):
    """Whoever hears one of these robots in the next minute is to say this to it, and pass its reply on."""

    question: Grant | Call
    robots: tuple[NodeId, ...]


class ReadRoll(_Message, frozen=True, tag=4):
    pass


class RollRead(_Message, frozen=True, omit_defaults=True, tag=5):
    life: int
    robots: tuple[NodeId, ...]
    is_current: bool  # the owner has written it since the keeper's start, so it rests on no disk
    is_intact: bool = False  # since level 2: the owner wrote it to this very disk, which is no copy


class KeepRoll(_Message, frozen=True, tag=6):
    life: int
    serial: int
    robots: tuple[NodeId, ...]


class RollKept(_Message, frozen=True, tag=7):
    life: int
    serial: int  # 0 if the roll was addressed to an earlier life


class WaitsFor(_Message, frozen=True, tag=8):
    """From an owner to the keepers, for display only: these robots have long kept it from granting."""

    robots: tuple[NodeId, ...]


class HoldsPlan(_Message, frozen=True, tag=9):
    """From each induct station to the first one that is not retired, while the plan crawls."""

    plan: bytes


class CallFleet(_Message, frozen=True, tag=10):
    """Since level 2, from an owner that can't read its roll to a keeper. It is repeated until it is done."""


class FleetCalled(_Message, frozen=True, tag=11):
    """A call that began after this life of the owner had asked for it is complete."""

    life: int


class FleetLacks(_Message, frozen=True, tag=12):
    """For display only: the call has long waited for these robots."""

    robots: tuple[NodeId, ...]


_OfRolls = ReadRoll | RollRead | KeepRoll | RollKept | CallFleet | FleetCalled | FleetLacks
Message = Heard | Tell | Seek | WaitsFor | HoldsPlan | _OfRolls
_DECODER: Decoder[Message] = Decoder(Message)


def batched(items: Sequence[_Item], most: int) -> list[tuple[_Item, ...]]:
    return [tuple(items[at : at + most]) for at in range(0, len(items), most)]


class _MarkedLink:
    def __init__(self, wire: Link) -> None:
        self._wire = wire

    def send(self, to: NodeId, message: bytes) -> None:
        if len(MARK) + len(message) <= WIRE_MTU:  # only an absurd report makes a longer one
            self._wire.send(to, MARK + message)


def open_traffic_wire(context: NodeContext, wire: Link) -> Channel[Message]:
    """Its packets begin with `MARK`, which the receiver has to take off."""
    peers = CAPACITY[Kind.INDUCT] + CAPACITY[Kind.EJECT]
    return Channel(context, _MarkedLink(wire), "traffic_wire", _DECODER, peers)

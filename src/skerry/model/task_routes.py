"""What a client has asked for a task, and the chute that the stations have chosen within that."""

from hashlib import blake2b
from typing import NamedTuple

from msgspec import Struct, msgpack

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.tasks import Redirect, TaskRequest


class Route(Struct, frozen=True, array_like=True, order=True):
    """Where the client wants a parcel to go. Only a client changes it."""

    version: int = 0  # 0: the parcel has not been redirected
    eject: NodeId = 0  # 0: the terms say all
    others: tuple[NodeId, ...] = ()  # the chutes after `eject` in the client's list
    overflow: NodeId = NOBODY
    destination: str = ""
    requires: tuple[str, ...] = ()
    is_late: bool = False  # the parcel had left the belt, so its label names a chute of an earlier route

    @classmethod
    def of(cls, asked: Redirect, version: int = 0, required: tuple[str, ...] = ()) -> "Route":
        overflow = NOBODY if asked.overflow is None else asked.overflow
        own = required if asked.requires is None else asked.requires
        requires = tuple(sorted({*own, *asked.also_requires}))
        return cls(version, asked.ejects[0], asked.ejects[1:], overflow, asked.destination, requires)


class Terms(Struct, frozen=True, array_like=True):
    """What the client first asked for. A repeat of its request has to match this."""

    eject: NodeId
    cutoff: float | None = None
    priority: int = 0
    route_digest: bytes = b""  # if its route was more than `eject`. A row has no room to keep that whole

    @classmethod
    def of(cls, asked: TaskRequest) -> "Terms":
        route = Route.of(asked.route)
        rest = route.others, route.overflow, route.destination, route.requires
        digest = blake2b(msgpack.encode(rest), digest_size=8).digest()
        return cls(
            asked.eject, asked.cutoff, asked.priority, b"" if route == Route(0, asked.eject) else digest
        )


class Heading(NamedTuple):
    """The chute that the stations have chosen for a parcel. It counts only for the route that it names."""

    route: int = 0  # that route's version
    version: int = 0  # 0: none has been chosen, so it is the route's first
    eject: NodeId = 0
    origin: NodeId = NOBODY  # the chute from which its carrier was sent there
    may_charge: bool = False  # its carrier was sent away with a low battery. This counts for any route

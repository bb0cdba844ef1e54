"""A request of the load's client, which a driver carries to an induct station."""

from typing import Literal

from msgspec import Struct

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.tasks import NO_STAMP, Redirect
from skerry_testbed.world.load import Arrival


class Request(Struct, frozen=True):
    verb: Literal["submit", "read", "cancel", "redirect", "retire", "drain"]
    to: NodeId  # the station to ask
    induct: NodeId  # the station whose task it is, or which is to be retired
    arrival: Arrival | None = None  # None for "retire" and "drain"
    last: bool = False
    route: Redirect | None = None  # for "redirect"
    stamp: str = NO_STAMP
    stale_tries: int = 0
    accept_loss: bool = False  # for "retire"
    eject: NodeId = NOBODY  # for "drain"
    on: bool = False  # likewise

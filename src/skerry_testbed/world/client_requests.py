"""A request of the load's client, which a driver carries to an induct station."""

from typing import Literal

from msgspec import Struct

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.task_id import TaskId
from skerry.model.tasks import NO_STAMP, Redirect, TaskResponse
from skerry_testbed.world.load import Arrival


class Request(Struct, frozen=True):
    verb: Literal["submit", "read", "cancel", "redirect", "retire", "drain", "look", "look_up", "name_head"]
    to: NodeId  # the station to ask
    induct: NodeId  # the station whose task it is, or which is to be retired
    arrival: Arrival | None = None  # None for "retire", "drain" and an attendant's requests
    last: bool = False
    is_in_hand: bool = False  # for "submit": the person has yet to put the parcel on its stand
    route: Redirect | None = None  # for "redirect"
    stamp: str = NO_STAMP
    stale_tries: int = 0
    accept_loss: bool = False  # for "retire"
    eject: NodeId = NOBODY  # for "drain"
    on: bool = False  # for "drain"
    stop: int | None = None  # for an attendant's requests: the stand's stop, if it had one
    head: TaskId | None = None  # for an attendant's requests: the parcel at the stand's head, if any

    @property
    def is_an_attendants(self) -> bool:
        return self.is_in_hand or self.verb in ("look", "look_up", "name_head")


class StandStatus(TaskResponse, frozen=True):
    """The answer to a "look"."""

    stop: int | None = None

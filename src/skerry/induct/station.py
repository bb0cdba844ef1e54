"""The induct station's node."""

from collections.abc import Mapping, Sequence

from skerry.hub.names import NodeId
from skerry.hub.orders import Order
from skerry.hub.ports import Belt, Disk, Line, Setting
from skerry.hub.strategy import Desk
from skerry.induct.answers import Health, Outcomes, Page, Query, Reply
from skerry.induct.rules import InductRules


class Induct:
    def __init__(
        self, setting: Setting, desk: Desk, belt: Belt, dock: Line, wire: Line, disk: Disk, rules: InductRules
    ) -> None:
        raise NotImplementedError

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        raise NotImplementedError

    def on_dock(self, message: bytes, now: float) -> None: ...

    def on_wire(self, message: bytes, now: float) -> None: ...

    def submit(self, order: Order, now: float, reply: Reply) -> None:
        """201 saved, 200 a repeat, 409 other contents, 422, 429 full, 503 unknown."""

    def read(self, induct: NodeId, task: str, now: float, reply: Reply) -> None:
        """A task of this station or of one that it mirrors: 200, 404, 422 (no mirror of it) or 503."""

    def cancel(self, task: str, now: float, reply: Reply) -> None:
        """200 cancelled (also on a repeat), 409 too late, 404, 503."""

    def prioritise(self, task: str, priority: int, now: float, reply: Reply) -> None:
        """200, 409 no longer on the belt, 404, 422, 503."""

    def retire(self, induct: NodeId, now: float, reply: Reply) -> None:
        """Asked of a mirror of a station that is gone: 200 (also on a repeat), 409 it is alive, 422, 503."""

    def drain(self, on: bool, now: float, reply: Reply) -> None:
        """A drained station hands out what it has and answers 503 to new tasks. Survives a restart."""

    def drain_robot(self, robot: NodeId, on: bool, now: float, reply: Reply) -> None:
        """Asked of any station; the robot learns of it when it next docks at an induct station."""

    def page(self, query: Query, now: float) -> Page:
        raise NotImplementedError

    def outcomes(self, after: int, limit: int, now: float, induct: NodeId | None = None) -> Outcomes:
        """Outcomes with a cursor above `after` (0: all that are retained). Cheap when there are none."""
        raise NotImplementedError

    def health(self, now: float) -> Health:
        raise NotImplementedError

    def tables(self) -> Mapping[str, int]:
        """The number of entries in each table, for metrics and soak tests."""
        raise NotImplementedError

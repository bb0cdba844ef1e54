"""Which parcel a pick finds at an induct station. A vehicle lifts what is there, whatever its order names.

A *stand* is a first-in, first-out shelf with no controller and no scanner. Its station can move nothing
on it, so every pick gets its head, and only a person takes a parcel off.

A belt with a controller presents a parcel to each robot for which its station has opened the gate. It can't
know which order a vehicle is carrying out, so of several it gives the one that was presented first. On a
first-in, first-out belt it gives the head. If no gate is open to the robot, a belt that can withdraw
parcels gives it nothing. At any other belt such a pick counts as one of the parcel that was ordered, even if
that has left, so that the checker sees a pickup that should not have been ordered.
"""

from collections.abc import Callable, Container
from typing import Literal

from skerry.model.node_names import Kind, NodeId
from skerry.model.ports import Label
from skerry.model.task_id import barcode_of
from skerry_testbed.world.lifts import Lifts
from skerry_testbed.world.parcels import Parcels
from skerry_testbed.world.scenario import Scenario, StandSpec

Mishap = Literal["fails", "misses", "knocks_off"]
"""The vehicle gives the pick up, finishes it with nothing aboard, or pushes the parcel onto the floor."""


def mishaps_of(scenario: Scenario) -> Callable[[], Mishap | None]:
    """Each call draws what goes wrong with one pick at a stand."""
    spec, rng = scenario.stand or StandSpec(), scenario.rng("picks")
    mishaps: tuple[Mishap | None, ...] = ("fails", "misses", "knocks_off", None)
    shares = spec.fail_share, spec.miss_share, spec.knock_share
    return lambda: rng.choices(mishaps, (*shares, 1 - sum(shares)))[0]


class Picks:
    def __init__(self, parcels: Parcels, lifts: Lifts, *, goes_by_head: bool) -> None:
        """`goes_by_head`: the belts are first-in, first-out, and this machine sees every pick at once."""
        self._parcels = parcels
        self._lifts = lifts
        self._goes_by_head = goes_by_head
        self._put_down_at: dict[tuple[NodeId, str], float] = {}  # by stand and barcode
        self._dragged: set[str] = set()
        self.stands: Container[NodeId] = ()
        self.withdraws: Callable[[NodeId], bool] = lambda induct: False
        self.presented: dict[NodeId, Container[str]] = {}
        """The parcels for which a belt is open, if it has a controller that lags behind its station."""
        self.mishap: Callable[[], Mishap | None] = lambda: None
        """Asked as each pick at a stand ends."""
        self.comes_along: Callable[[Label], bool] = lambda label: False
        """Asked of the next parcel as each good pick at a belt ends."""
        self.senses_load: Callable[[NodeId], bool] = lambda robot: True

    def keep_in_hand(self, induct: NodeId, barcode: str, until_s: float) -> None:
        """A parcel's task is saved, but the person puts it on its stand only then."""
        self._put_down_at[induct, barcode] = until_s

    def is_in_hand(self, induct: NodeId, task: str, now: float) -> bool:
        return now < self._put_down_at.get((induct, barcode_of(task)), now)

    def second(self, induct: NodeId) -> Label | None:
        """The parcel that a pick has dragged along, once its own has left the belt."""
        head = next(iter(self._parcels.belts[induct].values()), None)
        if not head or induct in self.stands or not self.comes_along(head):
            return None
        self._dragged.add(head.task)
        return head

    def found(self, induct: NodeId, robot: NodeId, meant: str) -> Label | None:
        """What this robot's pick takes from the station now, if it was ordered for the task `meant`."""
        parcels, belt = self._parcels, self._parcels.belts[induct]
        head = next(iter(belt.values()), None)
        if induct in self.stands:
            return head
        gates = self._lifts.open_to(robot, induct)
        task = next((one for one in gates if one in belt), meant)
        has_come = task in belt or (induct, task) in parcels.passed
        is_presented = task in self.presented.get(induct, self._lifts.awaited)
        if task in self._dragged or (self.withdraws(induct) and not (has_come and is_presented)):
            return None
        if self._goes_by_head and task in gates and task in belt:
            return head
        return parcels.labels.get((induct, task), Label(task, induct, Kind.EJECT.value))

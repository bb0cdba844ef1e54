"""Which parcel leaves next, and with which of the robots in a station's berths.

The first parcel goes to its claimant if that is here, and else to the robot here that has the least to lose.
So a claimant that has stopped holds up nothing. There are two exceptions to the order. A parcel that *came
together* with the first, which is within `TIE_S` of it, may leave before it with its own claimant. And a
robot that has come for a parcel with requirements takes one, since few others could, unless the first
has waited `_LEAD_S` longer.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from skerry.model.capabilities import Capabilities
from skerry.model.node_names import NodeId
from skerry.model.strategy import TIE_S

_LEAD_S = 40.0  # of rank, so far less than a level of priority


class Waiting(NamedTuple):
    task: str
    rank_s: float
    requires: int
    claimant: NodeId | None
    bid_key: int
    allowed: Sequence[NodeId]  # the robots in a berth that may take it


def next_pickup(
    belt: Sequence[Waiting],
    capabilities: Capabilities,
    fleet_size: int,
    has_stopped: Callable[[NodeId], bool],
) -> tuple[str, NodeId]:
    """`belt` is in order, and some parcel of it has a robot that may take it."""
    can_leave = [parcel for parcel in belt if parcel.allowed]
    come_for = {parcel.claimant: parcel.requires for parcel in sorted(belt, key=lambda one: one.bid_key)}
    for parcel in can_leave:
        may_lead = parcel.rank_s <= can_leave[0].rank_s + _LEAD_S
        if parcel.requires and may_lead and capabilities.count(parcel.requires) < fleet_size:
            for robot in filter(come_for.get, parcel.allowed):
                return parcel.task, robot
    together = []
    for parcel in can_leave:
        if parcel.rank_s > can_leave[0].rank_s + TIE_S:
            break
        together.append(parcel)
        if parcel.claimant is not None:
            if parcel.claimant in parcel.allowed:
                return parcel.task, parcel.claimant
            if has_stopped(parcel.claimant):
                break  # if others overtook it, it would be left to wait for the end of the lease
    parcel, claimants = min(together, key=lambda one: one.bid_key), [one.claimant for one in belt]

    def loss(robot: NodeId) -> tuple[int, int]:
        """An abler robot stays for a parcel that needs it, and a claimant for its own."""
        return capabilities.of(robot).bit_count(), -[*claimants, robot].index(robot)

    return parcel.task, min(parcel.allowed, key=loss)

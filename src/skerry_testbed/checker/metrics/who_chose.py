"""Who chose each parcel's carrier: the dock, the station for an inbound robot, or the robot by its own bid.

The views of the station and of the carrier tell these apart. A claim appears first in the view of the node
that made it, and a robot that is given a parcel at the dock hears of that only as it is asked to hold still.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from enum import StrEnum

from skerry.model.node_names import NOBODY, NodeId
from skerry_testbed.history.events import Agreed, Handover

_ASKING_S = 0.05  # from an award until the vehicle has agreed, unless a disk or a link is slow

Views = Sequence[tuple[float, NodeId]]
"""Each change of one node's view of one task: the time, and the claimant."""


class Chooser(StrEnum):
    IN_BERTH = "in_berth"  # the carrier stood in a berth, and the station named no other robot
    STANDING_BID = "standing_bid"  # the station tied the parcel to the carrier's bid ahead
    OWN_BID = "own_bid"  # the carrier itself entered its bid for this parcel
    OTHER = "other"  # the station named another robot, but the carrier reached a berth first


def chooser(station: Views, carrier: Views, handover: Handover, agreed: Sequence[Agreed]) -> Chooser:
    its_own = (one.t for one in agreed if one.robot == handover.robot and one.t <= handover.began)
    awarded_at = max(its_own, default=handover.began) - _ASKING_S
    carrier = [view for view in carrier if view[0] < awarded_at]
    if _latest(carrier, awarded_at)[1] == handover.robot:
        named_at, named = _latest(station, carrier[-1][0])
        # A robot that drops a claim and makes it again may find that the station still names it.
        station_was_first = named == handover.robot != _latest(carrier, named_at)[1]
        return Chooser.STANDING_BID if station_was_first else Chooser.OWN_BID
    rivals = {robot for t, robot in station if t <= handover.began} - {NOBODY, handover.robot}
    return Chooser.OTHER if rivals else Chooser.IN_BERTH


def shares(choosers: Iterable[Chooser | None]) -> dict[Chooser, float]:
    """Of the parcels that have a chooser. Empty if none has."""
    counts = Counter(found for found in choosers if found is not None)
    return {kind: counts[kind] / counts.total() for kind in Chooser} if counts else {}


def _latest(views: Views, by: float) -> tuple[float, NodeId]:
    return next((view for view in reversed(views) if view[0] <= by), (by, NOBODY))

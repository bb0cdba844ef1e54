"""The adverts that a node holds, in the forms in which its plans ask for them (see `advert_kinds`).

They stay packed until somebody asks, since nobody ever asks about most of them.
"""

from collections.abc import Iterator, Mapping
from random import Random

from skerry.auction.rebalancing.advert_kinds import (
    CHARGER_RENEW_S,
    HEAD,
    RENEW_S,
    RENEWED_WITHIN_S,
    SLIP_S,
    TENTHS,
    UNHEARD_PERIODS,
    USUAL_RATE,
    RobotIntent,
    StationDemand,
    Target,
    Unusable,
)
from skerry.auction.rebalancing.advert_table import AdvertTable
from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId

__all__ = [
    "CHARGER_RENEW_S", "RENEW_S", "SLIP_S", "UNHEARD_PERIODS", "USUAL_RATE",
    "Adverts", "RobotIntent", "StationDemand", "Target", "Unusable",
]  # fmt: skip


class Adverts(AdvertTable):
    def __init__(self, floor: Floor, random: Random) -> None:
        super().__init__(floor, random)
        self.intents: Mapping[NodeId, RobotIntent] = _Intents(self)
        self.listening_since_s = 0.0
        """A robot takes no station for unheard because of a silence before this time."""
        self._demands: dict[NodeId, StationDemand] = {}

    @property
    def demands(self) -> Mapping[NodeId, StationDemand]:
        """They never expire, since an old rate is better than none."""
        for packed in self.take_demands():
            demand = StationDemand.unpack(packed)
            self._demands[demand.induct] = demand
        return self._demands

    def start_listening(self, logical_now_s: float) -> None:
        self.listening_since_s = logical_now_s

    def on_jump(self, jump_s: float, logical_now_s: float) -> None:
        """A long jump would make every station seem long silent, and send the robot to look at each."""
        if jump_s > self.site_wide_s:
            self.start_listening(logical_now_s)

    def is_out_of_touch(self, induct: NodeId, since_s: float) -> bool:
        return self.listening_since_s < since_s and super().is_out_of_touch(induct, since_s)

    def inbound(self, target: Target) -> Mapping[NodeId, RobotIntent]:
        """All intents that name a dock or a charger. Some robots may have come and gone since."""
        return {intent.robot: intent for intent in map(RobotIntent.unpack, self.bound_for(target))}

    def line(self, induct: NodeId, logical_now_s: float) -> list[tuple[float, NodeId]]:
        """The robots that are bound for a dock or known to be at it, in order, each after its time to go."""
        renewed_s = logical_now_s - 2 * RENEW_S
        return sorted(
            (remaining_s, intent.robot)
            for intent in self.inbound(induct).values()
            if (remaining_s := intent.remaining_s(logical_now_s)) > -SLIP_S or intent.stamp_s > renewed_s
        )

    def recent_intents(self, logical_now_s: float) -> Iterator[RobotIntent]:
        return map(RobotIntent.unpack, self.intents_since(logical_now_s - RENEWED_WITHIN_S))

    def next_stamp_s(self, source: int, logical_now_s: float) -> float:
        """A stamp for now, but later than that of the advert that is held."""
        held = self.own(source)
        return max(int(logical_now_s * TENTHS), HEAD.unpack_from(held)[1] + 1 if held else 0) / TENTHS

    def forget(self, logical_now_s: float) -> None:
        """Keeps only when each station was last heard, so that no robot gives up a claim over this. A node
        that finds its own advert gone makes a new one."""
        for induct, demand in self.demands.items():
            heard_s = min(demand.stamp_s, logical_now_s - 1 / TENTHS)  # a stamp may be a little ahead
            self._demands[induct] = StationDemand(induct, heard_s, USUAL_RATE, 0)
        super().forget(logical_now_s)


class _Intents(Mapping[NodeId, RobotIntent]):
    def __init__(self, table: AdvertTable) -> None:
        self._table = table

    def __getitem__(self, robot: NodeId) -> RobotIntent:
        if (packed := self._table.intent_of(robot)) is None:
            raise KeyError(robot)
        return RobotIntent.unpack(packed)

    def __iter__(self) -> Iterator[NodeId]:
        return (HEAD.unpack_from(packed)[0] for packed in self._table.intents_since(-1.0))

    def __len__(self) -> int:
        return len(self._table.intents_since(-1.0))

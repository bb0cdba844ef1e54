"""Gossip: how a node keeps its state equal to its neighbours'. `broadcast` has the theory of operation."""

from typing import Protocol

from skerry.auction.consensus.claim import Claim
from skerry.model.node_names import NodeId


class Publisher(Protocol):
    """All that a robot's plan says to the fleet."""

    @property
    def round_trip_s(self) -> float:
        """About how long a neighbour takes to answer, as things stand."""

    @property
    def lateness_s(self) -> float:
        """About how much longer than on a prompt site news now takes to cross the floor."""

    def publish(self, claim: Claim, logical_now_s: float) -> None: ...

    def heartbeat(self, robot: NodeId, logical_now_s: float, *, halted: bool) -> None: ...

    def advertise(self, packed: bytes, logical_now_s: float) -> None: ...

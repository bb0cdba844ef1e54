"""Gossip: how a node keeps its state equal to its neighbours'. `broadcast` has the theory of operation."""

from collections.abc import Sequence
from typing import Protocol

from skerry.auction.consensus.claim import Claim
from skerry.model.node_names import NodeId


class Publisher(Protocol):
    """All that a robot's plan says to the fleet."""

    @property
    def round_trip_s(self) -> float:
        """About how long a neighbour takes to answer, as things stand."""

    def is_unheard(self) -> bool:
        """Whether every neighbour has a radio key that this node lacks."""

    def would_be_believed(self, induct: NodeId, logical_now_s: float) -> bool:
        """Not by a station that has a radio key which this node lacks."""

    def publish(self, claim: Claim, logical_now_s: float) -> None: ...

    def heartbeat(self, robot: NodeId, logical_now_s: float, *, halted: bool) -> None: ...

    def advertise(self, packed: bytes, logical_now_s: float) -> None: ...


class AdvertStore(Protocol):
    """Soft state that gossip spreads in the background, without knowing what it means."""

    @property
    def current(self) -> set[bytes]:
        """The adverts that are held. Any other is offered to `merge`, and is not sent."""

    def merge(self, packed: bytes, logical_now_s: float) -> bool:
        """Says whether the advert is news that this node should pass on."""

    def refresher(self, logical_now_s: float) -> Sequence[bytes]:
        """A few old adverts to repeat, for neighbours that have missed them."""

    def lease_block(self, logical_now_s: float, quiet: bool) -> bytes:
        """An advert for the frame with a hello that is leaving now, or nothing. It is never queued."""

    def expire(self, logical_now_s: float) -> None: ...

    def on_jump(self, jump_s: float, logical_now_s: float) -> None:
        """The logical clock has jumped, though no time has passed."""

    def forget(self, logical_now_s: float) -> None:
        """Stops believing all that has been heard so far."""

    def own(self, node: NodeId) -> bytes | None: ...

"""The ports of a *mirror*, which runs an induct station's logic with no belt, no dock and no radio.

So it holds ledgers, votes and bears witness by the very same rules. Its own ledger stays empty.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from skerry.model.node_names import NodeId
from skerry.model.strategy import Auctioneer

_STEP_EVERY_S = 0.25  # a station's heartbeats and some of its repeats count on being stepped now and then


class NoAuction(Auctioneer):
    def step(self, now: float, frames: Sequence[bytes]) -> float:
        return now - now % _STEP_EVERY_S + _STEP_EVERY_S

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        raise AssertionError("a mirror saves no task")

    def claimant(self, task: str) -> NodeId | None:
        return None

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        return None

    def _ignore(self, *arguments: Any, **named: Any) -> None:
        pass

    open = close = expect = require = tell_to_rest = on_dock_sync = on_plan = _ignore


class NoBeltFile:
    """A `Disk` for the list of parcels on a belt, of which there are never any."""

    def load(self) -> Mapping[str, bytes]:
        return {}

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        pass

    def is_writable(self) -> bool:
        return True

"""The strategies that a site can run, by name. The default is the auction.

Another package adds one with an entry point in the group `skerry.strategies` (docs/testbed.md), as the test
bed adds `cbba`. It is imported only when it is asked for, so a broken plugin harms no run without it.
"""

from collections.abc import Mapping
from dataclasses import replace

from skerry import auction
from skerry.model.strategy import Strategy
from skerry.plugins import load_plugin

STRATEGIES: Mapping[str, Strategy] = {auction.STRATEGY.name: auction.STRATEGY}
DEFAULT = auction.STRATEGY.name
ENTRY_POINT_GROUP = "skerry.strategies"


def strategy_named(name: str, among: Mapping[str, Strategy] = STRATEGIES) -> Strategy:
    """One of `among`, or else an installed plugin."""
    if name in among:
        return among[name]
    return replace(load_plugin(ENTRY_POINT_GROUP, name, Strategy, "strategy", {}, among), name=name)

"""The strategies that a site can run, by name. The default is the auction.

Another package adds one with an entry point in the group `skerry.strategies` (docs/research.md), as the test
bed adds `cbba`. It is imported only when it is asked for, so a broken plugin harms no run without it.
"""

from collections.abc import Mapping
from dataclasses import replace

from skerry import auction
from skerry.model.errors import BadInput
from skerry.model.strategy import Strategy

STRATEGIES: Mapping[str, Strategy] = {auction.STRATEGY.name: auction.STRATEGY}
DEFAULT = auction.STRATEGY.name
ENTRY_POINT_GROUP = "skerry.strategies"


def strategy_named(name: str, among: Mapping[str, Strategy] = STRATEGIES) -> Strategy:
    """One of `among`, or else an installed plugin."""
    if name in among:
        return among[name]
    from importlib.metadata import entry_points  # only a node that runs a plugin pays for this import

    plugins = entry_points(group=ENTRY_POINT_GROUP)
    if name not in plugins.names:
        known = ", ".join(sorted({*among, *plugins.names}))
        raise BadInput(f"{name!r} is not a strategy: expected one of {known}")
    plugin = plugins[name]
    try:
        strategy = plugin.load()
    except Exception as error:
        raise BadInput(f"strategy {name}: can't load {plugin.value}: {error!r}") from None
    if not isinstance(strategy, Strategy):
        raise BadInput(f"strategy {name}: {plugin.value}: expected a skerry.model.strategy.Strategy")
    return replace(strategy, name=name)

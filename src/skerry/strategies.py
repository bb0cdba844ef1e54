"""The strategies that a site can run, by name. The all-knowing `central` lives with the test world."""

from collections.abc import Mapping

from skerry import auction, cbba
from skerry.hub.errors import BadInput
from skerry.hub.strategy import Strategy

STRATEGIES: Mapping[str, Strategy] = {
    strategy.name: strategy for strategy in (auction.STRATEGY, cbba.STRATEGY)
}
DEFAULT = auction.STRATEGY.name


def strategy_named(name: str, among: Mapping[str, Strategy] = STRATEGIES) -> Strategy:
    if name not in among:
        raise BadInput(f"{name!r} is not a strategy: expected one of {', '.join(sorted(among))}")
    return among[name]

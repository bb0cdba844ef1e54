"""`--strategy central`: an all-knowing dispatcher, as a baseline. No site could run it.

Robots and induct stations report to the one `Dispatcher` over a perfect link, which stands in for their
radios (`node_strategy`). It learns each station's rate from the arrivals so far (`demand`), and once a second
matches all robots, loaded ones included, to the parcels that wait and those that may come (`matching`).

Nodes share no view: a robot names only itself, and a station only the robot that it is loading.
Belt wait and throughput compare with other strategies'; allocation time and claims kept mean nothing here.
"""

from skerry.model.strategy import Strategy
from skerry.strategies import STRATEGIES, strategy_named
from skerry_testbed.baselines.central.dispatcher import Dispatcher
from skerry_testbed.baselines.central.node_strategy import CentralAuctioneer, CentralBidder

__all__ = ["STRATEGY", "Dispatcher", "any_strategy"]

STRATEGY = Strategy("central", CentralBidder, CentralAuctioneer)


def any_strategy(name: str) -> Strategy:
    """A strategy that a site can run, or this one."""
    return strategy_named(name, {**STRATEGIES, STRATEGY.name: STRATEGY})

"""An induct station: it saves tasks, hands parcels over, and finds out what became of them."""

from skerry.induct.config import InductConfig
from skerry.induct.node import InductNode
from skerry.model.requests import Health, NumberedOutcome, OutcomeListing, Protection, Query, TaskListing

__all__ = [
    "Health",
    "InductConfig",
    "InductNode",
    "NumberedOutcome",
    "OutcomeListing",
    "Protection",
    "Query",
    "TaskListing",
]

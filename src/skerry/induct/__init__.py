"""An induct station: it saves tasks, hands parcels over, and finds out what became of them."""

from skerry.induct.config import InductConfig
from skerry.induct.node import InductNode

__all__ = ["InductConfig", "InductNode"]

"""An induct station: it saves tasks, hands parcels over, and finds out what became of them."""

from skerry.induct.answers import Health, Outcome, Outcomes, Page, Protection, Query
from skerry.induct.rules import InductRules
from skerry.induct.station import Induct

__all__ = ["Health", "Induct", "InductRules", "Outcome", "Outcomes", "Page", "Protection", "Query"]

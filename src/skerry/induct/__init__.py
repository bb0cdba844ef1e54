"""An induct station: it saves tasks, hands parcels over, and finds out what became of them.

A task comes in through `requests`, is written by `saving`, leaves the belt by `loading`, and ends in
`outcomes`. `roles` puts those parts together for each ledger that the station holds. `membership` and
`service` keep track of the other nodes. `node` builds them all, and passes each message to one of them.
"""

from skerry.induct.config import InductConfig
from skerry.induct.node import InductNode

__all__ = ["InductConfig", "InductNode"]

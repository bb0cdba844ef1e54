"""The site plan: which nodes a site has, where they stand, their addresses, the floor and the settings.

A plan is a signed record with a version (`record`). Each version follows from the earlier ones by rules that
keep every name's meaning (`change`). Each node keeps its plan on its disk, under a label that says whose disk
it is (`store`). Two nodes talk over a dock link or the wire only while they hold the same plan; the one that
is behind first fetches the other's (`exchange`), writes it to its disk, and adopts it while it runs.
The plan also lists each node's public key, from which the keys of all links follow (`keys`).
The induct stations agree on one plan for each version (`ballot`), at the request of a command (`rollout`).
"""

from skerry.plan.ballot import Acceptor
from skerry.plan.change import Draft, describe, successor
from skerry.plan.exchange import PlanExchange
from skerry.plan.keys import NodeKeyring
from skerry.plan.record import Member, RadioSettings, Settings, SignedPlan, SitePlan, Status
from skerry.plan.store import LabelledDisk, PlanChanged, choose_plan, keep_successor

__all__ = [
    "Acceptor",
    "Draft",
    "LabelledDisk",
    "Member",
    "NodeKeyring",
    "PlanChanged",
    "PlanExchange",
    "RadioSettings",
    "Settings",
    "SignedPlan",
    "SitePlan",
    "Status",
    "choose_plan",
    "describe",
    "keep_successor",
    "successor",
]

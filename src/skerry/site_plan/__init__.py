"""The site plan: which nodes a site has, where they stand, their addresses, the floor and the settings.

A plan is a signed record with a version (`signed_plan`). Each version follows from the earlier ones by rules
that keep every name's meaning (`succession`). Each node keeps its plan on its disk, under a label that says
whose disk it is (`labelled_disk`). Two nodes talk over a dock link or the wire only while they hold the same
plan; the one that is behind first fetches the other's (`exchange`), writes it to its disk, and adopts it
while it runs. The plan also lists each node's public key, from which the keys of all links follow
(`link_keys`). The induct stations agree on one plan for each version (`plan_vote`), at the request of a
command (`rollout`), which believes only answers that are proven to be theirs (`challenge`).
"""

from skerry.site_plan.exchange import PlanExchange
from skerry.site_plan.labelled_disk import LabelledDisk, PlanChanged, choose_plan, keep_successor
from skerry.site_plan.link_keys import NodeKeyring
from skerry.site_plan.plan_vote import PlanAcceptor
from skerry.site_plan.signed_plan import Member, MemberStatus, RadioSettings, Settings, SignedPlan, SitePlan
from skerry.site_plan.succession import Draft, describe, successor

__all__ = [
    "Draft",
    "LabelledDisk",
    "Member",
    "MemberStatus",
    "NodeKeyring",
    "PlanAcceptor",
    "PlanChanged",
    "PlanExchange",
    "RadioSettings",
    "Settings",
    "SignedPlan",
    "SitePlan",
    "choose_plan",
    "describe",
    "keep_successor",
    "successor",
]

"""Whom a station must have heard after a start, before it lets any client in (docs/plan.md).

The rule is written down a second time on purpose: the checker trusts no node.
"""

from collections.abc import Collection, Set

from skerry.model.node_names import NodeId


def are_enough_witnesses(others: Set[NodeId], ejects: Collection[NodeId], heard: Set[NodeId]) -> bool:
    """Each of the `others` induct stations in service is one witness, and most of the `ejects` are one."""
    stations = len(others) + 1
    disks_lost = max(2, stations // 3)
    needed = max(min(len(others), (stations - 1) // 2 + disks_lost), 2 if others else 1)
    return len(others & heard) + (2 * len(heard & set(ejects)) > len(ejects)) >= needed

"""How many replicas it takes to commit, to read, and to form a new view.

If a commit takes W of N replicas and a new view reads R, they share W + R - N, and that has to exceed the
number of disks that may have gone back in time unnoticed, which is two.

    replicas   commit   read   new view
        5         4       3        4       works, and restarts, with one replica dead
        4         3       3        4       works with one dead, but the owner's restart may have to wait
        3         2       2        3       likewise, and the loss of two disks can only be reported
        2         2       2        2

A retired station never votes. It counts as a lost disk, and no quorum is larger than those who are left.
"""

from collections.abc import Collection, Mapping, Sequence, Set

from skerry.hub.names import NodeId
from skerry.wire.replication import NO_BALLOT, ReplicaStatus, View

LOST_DISKS_BORNE = 2


def commit_size(replicas: int) -> int:
    return replicas if replicas <= 2 else min(replicas - 1, LOST_DISKS_BORNE + 2)


def covering_size(replicas: int) -> int:
    """So many good disks hold between them all that was committed."""
    return replicas - commit_size(replicas) + 1


def recovery_size(replicas: int) -> int:
    return min(replicas, covering_size(replicas) + LOST_DISKS_BORNE)


def read_size(replicas: int) -> int:
    return replicas // 2 + 1


def can_commit(view: View, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    return all(_reaches(group, commit_size(len(group)), voters, retired) for group in view.groups)


def can_read(view: View, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    return all(_reaches(group, read_size(len(group)), voters, retired) for group in view.groups)


def can_recover(view: View, statuses: Mapping[NodeId, ReplicaStatus], retired: Set[NodeId]) -> bool:
    """Whether these replicas hold all that was committed in `view`, or else nobody does."""
    lost = lost_disks(view, statuses)
    for group in view.groups:
        size, heard = len(group), [node for node in group if node in statuses and node not in retired]
        if _reaches(group, size, heard, retired):
            continue
        good = [node for node in heard if node not in lost]
        probably_covered = _reaches(group, recovery_size(size), heard, retired)
        certainly_covered = sum(statuses[node].recovered for node in heard) >= covering_size(size)
        if len(good) < covering_size(size) or not (probably_covered or certainly_covered):
            return False
    return can_commit(view, statuses, retired)


def is_damaged(view: View, statuses: Mapping[NodeId, ReplicaStatus], retired: Set[NodeId]) -> bool:
    """So many disks are known to be lost that something committed may have been on those alone."""
    good = statuses.keys() - retired - lost_disks(view, statuses)
    return any(len(good.intersection(group)) < covering_size(len(group)) for group in view.groups)


def lost_disks(view: View, statuses: Mapping[NodeId, ReplicaStatus]) -> set[NodeId]:
    """Members whose disk is newer than the view, or behind what another replica has seen of it."""
    return {
        node
        for node, status in statuses.items()
        if node in view.members
        and not status.recovered
        and (
            (status.installed == NO_BALLOT and status.first_promise > view.ballot)
            or any(other.seen.get(node, status.version) > status.version for other in statuses.values())
        )
    }


def _reaches(group: Sequence[NodeId], size: int, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    left = [node for node in group if node not in retired] if retired else group
    return sum(node in voters for node in left) >= min(size, len(left))

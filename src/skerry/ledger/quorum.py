"""How many replicas it takes to commit, to read, and to form a new generation.

If a commit takes W of N replicas and a new generation reads R, they share W + R - N, and that has to exceed
the number of disks that may have gone back in time unnoticed, which is two.

    replicas   commit   read   recover
        6         4       3       5       works with two replicas dead, and restarts with one dead
        5         4       3       4       works, and restarts, with one dead
        4         3       3       4       works with one dead, but a restart may have to wait
        3         2       2       3       likewise, and the loss of two disks can only be reported
        2         2       2       2

A replica that has run since it last joined a generation has certainly not lost its disk. A commit quorum with
N - W + 1 of those in it can therefore recover too.

A retired station never votes. It counts as a lost disk, and no quorum is larger than those who are left.
"""

from collections.abc import Collection, Mapping, Sequence, Set

from skerry.hub.names import NodeId
from skerry.wire.replication import NO_BALLOT, Generation, ReplicaStatus

LOST_DISKS_BORNE = 2


def commit_size(replicas: int) -> int:
    return replicas if replicas <= 2 else min(replicas - 1, LOST_DISKS_BORNE + 2)


def covering_size(replicas: int) -> int:
    """So many good disks hold between them all that was committed."""
    return replicas - commit_size(replicas) + 1


def recovery_size(replicas: int) -> int:
    return min(replicas, covering_size(replicas) + LOST_DISKS_BORNE)


def read_size(replicas: int) -> int:
    """It meets every other quorum, and can't be made up of stations that don't know that they are retired."""
    return min(replicas // 2, LOST_DISKS_BORNE) + 1


def can_commit(generation: Generation, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    return all(_reaches(group, commit_size(len(group)), voters, retired) for group in generation.groups)


def can_read(generation: Generation, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    return all(_reaches(group, read_size(len(group)), voters, retired) for group in generation.groups)


def can_recover(
    generation: Generation, statuses: Mapping[NodeId, ReplicaStatus], retired: Set[NodeId]
) -> bool:
    """Whether these replicas hold all that was committed in `generation`, or else nobody does."""
    lost = lost_disks(generation, statuses)
    for group in generation.groups:
        size, heard = len(group), [node for node in group if node in statuses and node not in retired]
        if _reaches(group, size, heard, retired):
            continue
        good = [node for node in heard if node not in lost]
        probably_covered = _reaches(group, recovery_size(size), heard, retired)
        certainly_covered = sum(statuses[node].recovered for node in heard) >= covering_size(size)
        if len(good) < covering_size(size) or not (probably_covered or certainly_covered):
            return False
    return can_commit(generation, statuses, retired)


def is_damaged(
    generation: Generation, statuses: Mapping[NodeId, ReplicaStatus], retired: Set[NodeId]
) -> bool:
    """So many disks are known to be lost that something committed may have been on those alone."""
    good = statuses.keys() - retired - lost_disks(generation, statuses)
    return any(len(good.intersection(group)) < covering_size(len(group)) for group in generation.groups)


def lost_disks(generation: Generation, statuses: Mapping[NodeId, ReplicaStatus]) -> set[NodeId]:
    """Members whose disk is newer than the generation, or behind what another replica has seen of it."""
    return {
        node
        for node, status in statuses.items()
        if node in generation.members
        and not status.recovered
        and (
            (status.installed == NO_BALLOT and status.first_promise > generation.ballot)
            or any(other.seen.get(node, status.version) > status.version for other in statuses.values())
        )
    }


def _reaches(group: Sequence[NodeId], size: int, voters: Collection[NodeId], retired: Set[NodeId]) -> bool:
    left = [node for node in group if node not in retired] if retired else group
    return sum(node in voters for node in left) >= min(size, len(left))

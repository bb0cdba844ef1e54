"""How many replicas it takes to commit, to read, and to form a new generation.

If a commit takes W of N replicas and a new generation reads R, they share W + R - N, and that has to exceed
the number of disks that may have gone back in time unnoticed, which is two.

    replicas   commit   read   recover
        6         4       3       5       works with two replicas dead, and restarts with one dead
        5         4       3       4       works, and restarts, with one dead
        4         3       3       4       works with one dead, but a restart may have to wait
        3         3       2       3       saves nothing while one is dead
        2         2       2       2

A replica that has run since it last joined a generation has certainly not lost its disk. A commit quorum with
N - W + 1 of those in it can therefore recover too.

These sizes never change. A retired station does not vote, and still counts towards its generation's size.

Sometimes a generation's members can't prove that it is the latest: too many of them are retired or have lost
their disks, or the site has outgrown it, so that all who knew better may be on old disks. Then every station
in service has to take part, since any of them may hold a later generation.
"""

from collections.abc import Collection, Mapping, Sequence, Set

from skerry.model.node_names import NodeId
from skerry.net.wire.replication import NO_BALLOT, Generation, ReplicaStatus

LOST_DISKS_BORNE = 2


def commit_size(replicas: int) -> int:
    return replicas if replicas <= LOST_DISKS_BORNE + 1 else min(replicas - 1, LOST_DISKS_BORNE + 2)


def covering_size(replicas: int) -> int:
    """So many good disks hold between them all that was committed."""
    return replicas - commit_size(replicas) + 1


def recovery_size(replicas: int) -> int:
    return min(replicas, covering_size(replicas) + LOST_DISKS_BORNE)


def read_size(replicas: int) -> int:
    """It meets every other quorum, and can't be made up of stations that don't know that they are retired."""
    return min(replicas // 2, LOST_DISKS_BORNE) + 1


def disks_borne(replicas: int) -> int:
    """So many disks may have gone back unnoticed, and a recovery still finds all that was committed."""
    return commit_size(replicas) + recovery_size(replicas) - replicas - 1


def can_commit(generation: Generation, voters: Collection[NodeId]) -> bool:
    return all(_count(group, voters) >= commit_size(len(group)) for group in generation.groups)


def can_read(generation: Generation, voters: Collection[NodeId]) -> bool:
    return all(_count(group, voters) >= read_size(len(group)) for group in generation.groups)


def is_outgrown(generation: Generation, heard: Set[NodeId], planned: Sequence[tuple[NodeId, ...]]) -> bool:
    """More of these members may be on old disks than their generation bears, and yet within the bound.

    The bound is on each ledger as the plan now places it. So the generation has to bear as many disks as
    those ledgers do, and its members must not be scattered over them.
    """
    return not any(
        disks_borne(len(generation.replicas)) >= disks_borne(len(replicas))
        and _count(replicas, heard) >= commit_size(len(replicas))
        for replicas in planned
    )


def can_recover(
    generation: Generation,
    statuses: Mapping[NodeId, ReplicaStatus],
    witnesses: Set[NodeId],
    planned: Sequence[tuple[NodeId, ...]],
) -> bool:
    """Whether these members prove that no generation has followed theirs, and hold all that it committed."""
    lost = lost_disks(generation, statuses) | restored_disks(statuses)
    outgrown = is_outgrown(generation, witnesses, planned)
    for group in generation.groups:
        size, heard = len(group), [node for node in group if node in statuses]
        good = [node for node in heard if node not in lost]
        probably_covered = _count(group, witnesses) >= recovery_size(size) and not outgrown
        certainly_covered = sum(statuses[node].recovered for node in heard) >= covering_size(size)
        if len(good) < covering_size(size) or not (probably_covered or certainly_covered):
            return False
    return can_commit(generation, statuses)


def is_damaged(
    generation: Generation, statuses: Mapping[NodeId, ReplicaStatus], retired: Set[NodeId]
) -> bool:
    """So many disks are known to be lost that something committed may have been on those alone."""
    good = statuses.keys() - retired - lost_disks(generation, statuses)
    return not all(
        _are_whole([statuses[node] for node in group if node in good], len(group))
        for group in generation.groups
    )


def _are_whole(disks: Sequence[ReplicaStatus], replicas: int) -> bool:
    """Version 0.1.0 committed on two of three, so the third may have been behind when it was stopped."""
    if replicas == 3 and len(disks) == 1:
        return not disks[0].is_from_earlier_release
    return len(disks) >= covering_size(replicas)


def lost_disks(generation: Generation, statuses: Mapping[NodeId, ReplicaStatus]) -> set[NodeId]:
    """Members whose disk is newer than the generation, or behind what another replica has seen of it. An only
    member installs a generation before any other station hears of that."""
    return {
        node
        for node, status in statuses.items()
        if node in generation.members
        and not status.recovered
        and (
            (status.installed == NO_BALLOT and status.first_promise > generation.ballot)
            or (generation.members == (node,) and status.installed < generation.ballot)
            or has_gone_back(node, statuses)
        )
    }


def restored_disks(statuses: Mapping[NodeId, ReplicaStatus]) -> set[NodeId]:
    """Their rows are used, but may be of any age. Unlike a lost disk, such a one may only have been moved."""
    return {node for node, status in statuses.items() if status.is_restored}


def has_gone_back(node: NodeId, statuses: Mapping[NodeId, ReplicaStatus]) -> bool:
    """Of a replica that has recovered, this holds only if the ledger stood still while all were asked."""
    version = statuses[node].version
    return any(other.seen.get(node, version) > version for other in statuses.values())


def _count(group: tuple[NodeId, ...], voters: Collection[NodeId]) -> int:
    return sum(node in voters for node in group)

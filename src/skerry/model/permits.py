"""What a row records of the permits to unload its parcel.

A permit names one request of one incarnation of an eject station. That station *releases* it by saying that
it has not used it, and never will. A chute with a permit that it has not released is a *holder*, and no other
chute is given a permit meanwhile. So a parcel goes down at most one chute, whatever its carrier does.

A row has room for few permits, so it lists only those of the present *round*. Any replica may close a round,
and no permit is granted while it is closed. Once a value that is closed and has no holder is committed, none
of that round's permits can be used any more, and any replica opens the next round, with an empty list.
"""

from collections.abc import Iterator
from typing import NamedTuple

from skerry.model.node_names import NodeId

UnloadPermits = tuple[tuple[int, int], ...]
"""Incarnations of eject stations, each with the number of its latest request to unload the parcel."""

INCARNATIONS_MAX = 4
"""A row's `permits` list at most this many. Once it is full, any incarnation may have had a permit."""


def join_permits(some: UnloadPermits, others: UnloadPermits) -> UnloadPermits:
    return tuple(dict(sorted((*some, *others))).items())[:INCARNATIONS_MAX]


class PermitOwner(NamedTuple):
    incarnation: int
    chute: NodeId
    released: int = 0  # its requests up to this number


class PermitOwners(NamedTuple):
    """Whose a row's permits are."""

    chutes: tuple[NodeId, ...] = ()  # also those whose incarnations a full list has no room for
    incarnations: tuple[PermitOwner, ...] = ()

    def join(self, other: "PermitOwners") -> "PermitOwners":
        if self == other:
            return self
        latest = {one.incarnation: one for one in sorted((*self.incarnations, *other.incarnations))}
        chutes = sorted({*self.chutes, *other.chutes})
        return PermitOwners(tuple(chutes[:INCARNATIONS_MAX]), tuple(latest.values())[:INCARNATIONS_MAX])

    def unreleased(self, permits: UnloadPermits, default: NodeId) -> Iterator[tuple[NodeId, int, int]]:
        """Each with its chute in front. That is `default` for a permit from an earlier release."""
        owners = {one.incarnation: one for one in self.incarnations}
        for incarnation, number in permits:
            owner = owners.get(incarnation) or PermitOwner(incarnation, default)
            if owner.released < number:
                yield owner.chute, incarnation, number

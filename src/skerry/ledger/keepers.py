"""Which eject stations are a ledger's keepers (`checkpoints.py`), and how they are replaced.

A write-off counts once most of the keepers have stored it, and an owner starts once half of them know of no
write-off that it lacks. Both must mean the same keepers, though the stations that were written off have an
older ledger and perhaps an older plan. So the ledger's header names its keepers, and the plan only says which
it ought to have. Written-off stations can hand an owner nothing but a header that names the informed keepers.

The sequencer replaces them in two commits, as a ledger changes its replicas. The first names both the old and
the new keepers, and the second only the new. Whichever of two successive headers each side of a cut holds,
they share a group. The old keepers take no part, so they may be switched off.
"""

from collections import Counter
from collections.abc import Sequence

from skerry.model.ledger_rows import KeeperNames, LedgerHeader
from skerry.model.node_names import NodeId, number_of
from skerry.model.ports import NodeContext

KEEPERS = 3

Group = tuple[NodeId, ...]


def planned_keepers(context: NodeContext, owner: NodeId) -> Group:
    """Open eject stations in different zones, on different hosts, and a third of all apart in number."""
    floor, places = context.floor, context.plan_port.eject_places
    ejects = [eject for eject in floor.eject_ids if eject not in floor.closed] or floor.eject_ids
    chosen: list[NodeId] = []
    used: Counter[tuple[str, str]] = Counter()

    def shared(eject: NodeId) -> tuple[int, int]:
        zone, host = places.get(eject, ("", ""))
        return used["host", host], used["zone", zone]

    for turn in range(min(KEEPERS, len(ejects))):
        ring = _ring_from(ejects, number_of(owner) + turn * len(ejects) // KEEPERS)
        chosen.append(best := min((eject for eject in ring if eject not in chosen), key=shared))
        zone, host = places.get(best, ("", ""))
        used.update((("host", host), ("zone", zone)))
    return tuple(sorted(chosen))


def named_groups(context: NodeContext, owner: NodeId, header: LedgerHeader, planned: Group) -> list[Group]:
    """The keepers whose word counts: two groups while they are being replaced.

    A header names its keepers before its first epoch. One that has an epoch and no names was written by
    version 0.4.0 or earlier, whose keepers were the eject stations that follow the owner's number.
    """
    if header.keepers.current:
        return [group for group in (header.keepers.current, header.keepers.previous) if group]
    if header.epoch:
        return [tuple(sorted(_ring_from(context.floor.eject_ids, number_of(owner))[:KEEPERS]))]
    return [planned]


def next_names(names: KeeperNames, wanted: Group) -> KeeperNames:
    """The step that follows these committed names, on the way to the wanted keepers."""
    if names.previous:
        return KeeperNames(names.version + 1, names.current)
    return names if names.current == wanted else KeeperNames(names.version + 1, wanted, names.current)


def _ring_from(ejects: Sequence[NodeId], place: int) -> list[NodeId]:
    start = place % len(ejects)
    return [*ejects[start:], *ejects[:start]]

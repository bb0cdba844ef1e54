"""Where a carrier asks the way when its chute can't tell it. Its ledger goes by the same list."""

from collections.abc import Iterable
from typing import NamedTuple

from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId

ASK_NEXT_DOOR_S = 60.0
"""It asks after each wait of this length, since the parcel may have been redirected."""

NEXT_DOOR_STAY_S = 10.0
"""It waits there this long for an answer."""

_NEIGHBOURS = 3


class PlacesToAsk(NamedTuple):
    near: list[NodeId]
    """The nearest other chute, the task's own others, and the next two nearest."""
    far: list[NodeId]
    """If those are dead too, after a wait of `ASK_NEXT_DOOR_S`: the 4th nearest, the 8th and so on."""


def places_to_ask(floor: Floor, chute: NodeId, own: Iterable[NodeId]) -> PlacesToAsk:
    steps, wanted = floor.steps_from(floor.cell_of(chute)), set(own)
    others = [other for other in floor.eject_ids if other != chute]
    others.sort(key=lambda other: int(steps[floor.cell_of(other)]))
    near = dict.fromkeys((*others[:1], *(one for one in others if one in wanted), *others[:_NEIGHBOURS]))
    ranks = (min(2**doublings, len(others)) for doublings in range(len(others).bit_length() + 1))
    far = dict.fromkeys(others[rank - 1] for rank in ranks if rank)
    return PlacesToAsk(list(near), [one for one in far if one not in near])

"""Where a carrier asks the way when its chute doesn't answer. Its ledger has to allow time for that."""

from skerry.model.floor import Floor
from skerry.model.node_names import NodeId

ASK_NEXT_DOOR_S = 60.0
"""It asks after each silence of this length, since the parcel may have been redirected."""

NEXT_DOOR_STAY_S = 10.0
"""It waits there this long for an answer."""

_NEIGHBOURS = 3


def next_door(floor: Floor, chute: NodeId) -> list[NodeId]:
    """The other chutes that are nearest to this one, the nearest first."""
    steps = floor.steps_from(floor.cell_of(chute))
    others = (other for other in floor.eject_ids if other != chute)
    return sorted(others, key=lambda other: int(steps[floor.cell_of(other)]))[:_NEIGHBOURS]

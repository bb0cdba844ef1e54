"""How a station and one mirror agree to do without the other, so that either can restart while it is dead.

A keeper that starts has to read every keeper with which something may have settled. No later evidence can
show that nothing has, so the two make it true beforehand. Whoever knows of a furlough shows the absent mirror
no row and settles none with it, and they climb these stages, which are part of the ledger's head:

    PROPOSED  by the station, when the mirror has long been silent and the other has just answered
    SECONDED  by the other mirror: the station has all that I ever showed the absent one
    GRANTED   by the station: likewise. All that has settled, or will, is on both of us
    RECALLED  by either, on hearing from the absent one
    OVER      by either: the other knows of the recall, so no one lost disk can make it look granted again

Only while it is granted may a start do without the absent mirror. The price is that its return takes both of
the others, as it would after a crash, even if it was only paused or cut off (journal/15).
"""

from skerry.hub.names import NodeId
from skerry.wire.entries import EPOCH_SHIFT, Furlough, Head, Stage

_NEXT_BY_STATION = {Stage.SECONDED: Stage.GRANTED, Stage.RECALLED: Stage.OVER}
_NEXT_BY_MIRROR = {Stage.PROPOSED: Stage.SECONDED, Stage.RECALLED: Stage.OVER}


def proposed(head: Head, mirror: NodeId) -> Head:
    """It is numbered within the epoch, so that a proposal on an old disk can't overrule a later one."""
    number = max(head.furlough.number + 1, head.epoch << EPOCH_SHIFT)
    return Head(furlough=Furlough(number, Stage.PROPOSED, mirror))


def recalled(head: Head) -> Head:
    return Head(furlough=head.furlough._replace(stage=Stage.RECALLED))


def advanced(head: Head, *, by_station: bool) -> Head:
    """The step that is open to a keeper which owes its partner nothing, not even the head."""
    steps, stage = _NEXT_BY_STATION if by_station else _NEXT_BY_MIRROR, head.furlough.stage
    return Head(furlough=head.furlough._replace(stage=steps.get(stage, stage)))

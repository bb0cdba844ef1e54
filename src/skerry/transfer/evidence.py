"""What a station's sensors show of one parcel, and what follows from that for its transfer.

A sensor says yes or no, or can't tell, and its reading may be stale. `sight_at` makes one `Sight` of all
that, and nothing else in this package reads a sensor about a transfer.

    sight      a lift may begin   the vehicle's "moved"
    PASSED     no                 is not needed
    WAITING    yes                is refuted, once the sensor has had time to show the lift
    ABSENT     no                 does not count
    UNPASSED   yes                does not count
    GONE       no                 counts: the parcel was seen to wait when the lift began
    BLIND      yes                counts
    UNREAD     no                 counts only if no sensor would tell

A pick whose "moved" does not count may still have been made, since a sensor can miss a parcel. Its carrier is
unloaded all the same, but only a sensor can then make that a delivery: the vehicle's or the chute's. The same
holds at a blind belt, unless the operator trusts the vehicle's lifts (`model/evidence.py`).
"""

from skerry.model.ports import Sight
from skerry.transfer.hardware import Gate, Monitor
from skerry.transfer.states import OrderState

# By whether the parcel waits, and whether it has passed.
_SIGHTS: dict[tuple[bool | None, bool | None], Sight] = {
    (True, False): Sight.WAITING,
    (True, None): Sight.WAITING,
    (False, False): Sight.ABSENT,
    (False, None): Sight.GONE,
    (None, False): Sight.UNPASSED,
    (None, None): Sight.BLIND,
}


def sight_at(gate: Gate, monitor: Monitor, task: str, last: Sight | None, *, loading: bool) -> Sight:
    """That a parcel has passed stays true. All else counts only if it was read lately.

    `last` is the latest sight that showed whether the parcel waits. A belt that can no longer tell is not
    blind: an absence stands, and a pick is still to be borne out.
    """
    if has_passed := gate.has_passed(task):
        return Sight.PASSED
    if not monitor.is_ready_for(task):
        return Sight.UNREAD
    is_waiting = monitor.is_waiting(task) if loading else None
    if is_waiting is None and last is not None:
        return Sight.UNPASSED if last is Sight.WAITING else last
    return _SIGHTS[is_waiting, has_passed]


def shows_no_pick(sight: Sight, state: OrderState) -> bool:
    """Of a loading that has been ordered. A gate's sensor may miss a parcel, so it alone is not enough."""
    if state is OrderState.LAPSED:
        return sight in (Sight.WAITING, Sight.ABSENT)
    return state in (OrderState.ORDERED, OrderState.LIFTING) and sight is Sight.WAITING


def shows_a_move(sight: Sight, *, was_waiting: bool) -> bool:
    """`was_waiting`: the parcel was there until the lift."""
    return sight is Sight.PASSED or (sight is Sight.GONE and was_waiting)


def takes_the_vehicles_word(gate: Gate, task: str, sight: Sight, last: Sight | None) -> bool:
    if sight is Sight.UNREAD:
        return last is None and gate.has_passed(task) is None
    return sight in (Sight.BLIND, Sight.GONE)

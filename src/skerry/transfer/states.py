"""The states of a transfer at its station. `interlock.py` says what the signals mean.

A transfer has two parts. First the station *asks* a vehicle to hold still. An ask commits nobody, so it
lives only in memory, and expires. Once the vehicle has agreed, the station has an *order*, which it follows
until the parcel has moved. No signal ends an order in any other way, since a vehicle's "not moved" may be
a lie: only the station can drop one.

Signals are lost, repeated and overtaken. So a pair of state and event that a table lacks changes nothing.
"""

from enum import Enum, auto


class Event(Enum):
    """What the vehicle has answered, or the station has done."""

    TICKET = auto()
    HELD = auto()
    REFUSED = auto()  # `Held`, with no hold
    CONFIRMED = auto()
    GO_SENT = auto()
    BEGUN = auto()
    NOT_MOVED = auto()  # `Ended`
    MOVED = auto()  # likewise


class AskState(Enum):
    ASKED = auto()
    TICKETED = auto()  # the vehicle has been heard, and from then on it may be holding still
    HELD = auto()
    REFUSED = auto()


class OrderState(Enum):
    HELD = auto()  # no `Go` has been sent by this incarnation
    CONFIRMED = auto()  # likewise, and the vehicle has said that it can still lift
    ORDERED = auto()
    LIFTING = auto()
    LAPSED = auto()  # the vehicle says that its hold ran out unused; each further `Go` asks it back
    MOVED = auto()  # by the vehicle's word


ASK_TRANSITIONS: dict[AskState, dict[Event, AskState]] = {
    AskState.ASKED: {
        Event.TICKET: AskState.TICKETED,
        Event.HELD: AskState.HELD,
        Event.REFUSED: AskState.REFUSED,
    },
    AskState.TICKETED: {Event.HELD: AskState.HELD, Event.REFUSED: AskState.REFUSED},
    AskState.HELD: {},
    AskState.REFUSED: {},
}

ORDER_TRANSITIONS: dict[OrderState, dict[Event, OrderState]] = {
    OrderState.HELD: {Event.CONFIRMED: OrderState.CONFIRMED, Event.GO_SENT: OrderState.ORDERED},
    OrderState.CONFIRMED: {Event.GO_SENT: OrderState.ORDERED},
    OrderState.ORDERED: {
        Event.BEGUN: OrderState.LIFTING,
        Event.NOT_MOVED: OrderState.LAPSED,
        Event.MOVED: OrderState.MOVED,
    },
    OrderState.LIFTING: {Event.NOT_MOVED: OrderState.LAPSED, Event.MOVED: OrderState.MOVED},
    OrderState.LAPSED: {Event.BEGUN: OrderState.LIFTING, Event.MOVED: OrderState.MOVED},
    OrderState.MOVED: {},
}

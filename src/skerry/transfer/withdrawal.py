"""How a loading that has been ordered is taken from a vehicle that stays away or has missed its parcel.

It needs a belt that sees the parcel wait, and can *withdraw* it: a pick then finds nothing. The old vehicle
may have begun its pick unheard, and may finish it at any time. Three rules keep outcomes true:

    read again   the parcel is offered anew only if the belt shows it unpicked after the withdrawal
    beware       with several berths it is a rival, so the belt's sensor no longer shows who has a parcel
    ask first    a robot that has restarted or been paused goes on with a pick only if its station agrees

tests/transfer/test_withdrawal_model.py shows that with one berth the old vehicle can't get the parcel at all.
`belt.py` keeps the first two rules, and this is the vehicle's part of the third. The vehicle also asks where
a loading that is given up makes way for another parcel, and in a pick that takes long.
"""

from dataclasses import dataclass
from math import inf

from skerry.model.ports import LIFT_PATIENCE_S
from skerry.transfer.interlock import ANSWER_S, HOLD_S

PAUSE_S = 5.0
"""A robot that has made no step for so long has been paused."""

QUIET_S = 2 * HOLD_S + PAUSE_S + 2.0
"""A station waits for so long, and for one lift, after the last sign that the vehicle may be about to lift.
That outlasts a ticket, the hold that it renews, and a pause that goes unnoticed."""

_PROMPT_S = 1.0
_LOADED_PATIENCE_S = 300.0  # giving up then rejects a parcel that is probably sound


@dataclass(slots=True)
class Recheck:
    """A vehicle's question whether the lift that it had begun is still ordered."""

    nonce: bytes
    since: float
    due: float = -inf
    is_denied: bool = False
    has_left: bool = False  # as in `Resume`
    is_put_off: bool = False  # for as long as the vehicle shows the load with which it was halted

    def is_due(self, now: float) -> bool:
        if is_due := now >= self.due:
            self.due = now + ANSWER_S
        return is_due

    def wait(self, now: float) -> None:
        """The station has answered that the lift has to wait. That uses up no patience."""
        self.since = now - _PROMPT_S

    def expects_an_answer(self, now: float) -> bool:
        """Until then the lift is not cancelled, since a vehicle may forget what came of one that is."""
        return not (self.is_denied or self.has_left or self.is_put_off) and now < self.since + _PROMPT_S

    def has_failed(self, now: float, *, is_loaded: bool = False) -> bool:
        return self.is_denied or now >= self.since + (_LOADED_PATIENCE_S if is_loaded else LIFT_PATIENCE_S)

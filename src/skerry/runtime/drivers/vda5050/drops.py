"""The one table of the histories in which a vehicle's states show a delivery. Any other history is doubt.

An empty deck says only that the parcel has gone, and not where to. So a drop's *history* is the steps that
its action has been in since the load was last shown. A parcel is in its chute if it went while the drop ran,
and the drop then ended well. If it went before that, it has fallen or a person has it. If the drop has failed
or was cut short, it may lie anywhere. Only the chute's own sensor can then show a delivery.

`lifts.py` gives each state its step, and judges whether the vehicle was at its chute.
"""

from enum import Enum, auto

from skerry.transfer.hardware import Lift


class Step(Enum):
    UNBEGUN = auto()  # or no state that is proven to be new has shown the load
    RUNNING = auto()
    HELD = auto()  # by a person, or an emergency stop
    FINISHED = auto()
    UNLISTED = auto()  # it was seen to run, and is no longer listed; no state is missing, and none is upset
    STUCK = auto()  # it has ended, and the load was shown for longer than a sensor lags
    FAILED = auto()  # by itself or by a cancel, or it has been forgotten


_DELIVERIES = {
    (Step.FINISHED,),
    (Step.RUNNING, Step.FINISHED),
    (Step.UNLISTED,),
    (Step.RUNNING, Step.UNLISTED),
}
_BEGINNINGS = {history[:length] for history in _DELIVERIES for length in range(len(history) + 1)}


class Drop:
    """The history of one drop into a chute, through all the orders that are given for it."""

    def __init__(self, lift: Lift, *, was_shown: bool = False) -> None:
        self.lift = lift
        self._was_shown = was_shown
        self._history: tuple[Step, ...] = ()

    def note(self, step: Step, loaded: bool | None) -> None:
        """Some vehicles say nothing while they are empty, and one with no sensor only tells of the end."""
        self._was_shown |= bool(loaded)
        if step is Step.HELD and self._history:  # a stop can't take back a parcel that has left
            step = Step.RUNNING
        if loaded:
            self._history = ()
        elif loaded is False or self._was_shown or step is Step.FINISHED:
            is_new = self._history[-1:] != (step,) and not self.is_in_doubt
            self._history += (step,) * is_new

    @property
    def is_shown(self) -> bool:
        """The sensor shows the load."""
        return self._was_shown and not self._history

    @property
    def has_let_go(self) -> bool:
        """The load has gone in a way that may yet be a delivery."""
        return bool(self._history) and not self.is_in_doubt

    @property
    def has_delivered(self) -> bool:
        return self._history in _DELIVERIES

    @property
    def is_in_doubt(self) -> bool:
        return self._history not in _BEGINNINGS

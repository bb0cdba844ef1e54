"""The auction's settings. None depends on a floor or a load; journal/ says what each is worth."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Tuning:
    # Calls.
    calls: bool = True
    commit_s: float = 65.0
    """A loaded robot answers a call once it will be free within this time."""
    choices: int = 12
    far_choices: int = 30
    far_chance: float = 0.2
    """A robot weighs the calls of its nearest `choices` stations, and now and then of `far_choices`."""
    reach: int = 40
    """A node passes on notices about this many of the nearest stations."""
    loyalty: float = 1.35
    """Another station's call must be worth this many times as much as the one in hand."""
    toll: float = 0.014
    """What a second of empty driving costs, in seconds of waiting."""
    foresight_s: float = 13.0
    """A shortage this far ahead counts 1/e, since later decisions can still mend it."""
    far_sight: float = 0.0008
    """What is left of that, however far ahead: it moves spare robots between distant groups of stations."""
    doubt: float = 2.0
    """A station's rate is trusted like an average over this many parcels."""
    tail_s: float = 5.0
    """Waiting counts double for a parcel that has already waited this long: the tail is what matters."""
    memory_s: float = 150.0
    """The time constant of a station's moving average."""

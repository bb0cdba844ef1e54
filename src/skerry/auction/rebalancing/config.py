"""Rebalancing's settings. None depends on a floor or a load, and the journal says what each is worth.

Values and costs are in seconds of a new parcel's waiting.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class RebalancingConfig:
    rebalance: bool = True
    """Without it, robots only fetch parcels that exist, and charge when they must."""

    # The value of a robot at a station.
    horizon_s: float = 16.0
    """A shortage this far ahead counts 1/e, since later decisions can still mend it."""
    discount_floor: float = 0.0003
    """What is left of a shortage's weight however far ahead. It moves robots between distant stations."""
    rate_prior_shape: float = 6.0
    """A station's rate is trusted like an average over this many parcels."""
    tail_s: float = 4.0
    """Waiting counts double for a parcel that has already waited this long: the tail is what matters."""
    forgiven_share: float = 0.6
    """The share of the time since a station's last advert that is not discounted."""
    trust_s: float = 20.0
    """An advert that is overdue by this much is trusted 1/e."""
    stale_travel_cost: float = 0.03
    """What a second of driving costs besides, to a station whose advert is not trusted."""
    steady_s: float = 400.0
    """How long a station's rate is expected to last."""
    empty_travel_cost: float = 0.003
    """What a second of empty driving costs."""

    # A station's weight.
    scarcity_gain: float = 1.5
    """A station's values are weighted by its usual need over the other stations', to this power."""
    scarcity_memory_s: float = 50.0
    scarcity_ahead_s: float = 11.0
    scarcity_floor: float = 0.5
    """Its need is the value of a robot this far ahead, plus this."""

    # Choosing.
    commit_s: float = 120.0
    """A loaded robot chooses its next target once it will be free within this time."""
    review_s: float = 2.2
    loaded_review_s: float = 2.5
    """The mean times between looks at other stations."""
    choices: int = 4
    far_choices: int = 30
    far_chance: float = 0.14
    """A robot weighs its nearest `choices` stations, and now and then `far_choices`."""
    switch_hysteresis: float = 0.1
    loaded_hysteresis: float = 0.3
    """Another station must be worth this share more than the one in hand."""
    inertia_share: float = 0.14
    inertia: float = 0.11
    """In a crowd, a gain of this share of the value in hand, plus this, is taken at every other look."""
    out_of_touch_s: float = 5.0
    """A robot may give up a claim for a better target if it has not heard the station for this long."""
    reach: int = 40
    """A node passes on adverts about this many of the nearest stations."""

    # Charging.
    charge_price: float = 0.6
    """What a second on a charger is worth at 60% charge."""
    charge_urgency: float = 2.6
    """The price grows by a factor of e to this power from a full battery to an empty one."""
    dwell_s: float = 6.5
    """A charger is weighed against the dock as a stay of this much longer, and others count on that."""
    first_stay_s: float = 3.5
    """A free charger is worth this much more, since a stay that has begun can be prolonged."""
    charger_hysteresis_s: float = 1.0
    """A robot changes between a dock and a charger only for the price of this much charging."""

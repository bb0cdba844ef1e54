"""Rebalancing's settings. None depends on a floor or a load, and the journal says what each is worth.

Values and costs are in seconds of a new parcel's waiting.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class RebalancingConfig:
    rebalance: bool = True
    """Without it, robots only fetch parcels that exist, and charge when they must."""

    # The value of a robot at a station.
    horizon_s: float = 19.0
    """A shortage this far ahead counts 1/e, since later decisions can still mend it."""
    discount_floor: float = 0.0003
    """What is left of a shortage's weight however far ahead. It moves robots between distant stations."""
    rate_prior_shape: float = 1.3
    """A station's rate is trusted like an average over this many parcels."""
    tail_s: float = 3.0
    """Waiting counts double for a parcel that has already waited this long: the tail is what matters."""
    forgiven_share: float = 0.6
    """The share of the time since a station's last advert that is not discounted."""
    trust_s: float = 20.0
    """An advert that is overdue by this much is trusted 1/e."""
    stale_travel_cost: float = 0.03
    """What a second of driving costs besides, to a station whose advert is not trusted."""
    steady_s: float = 400.0
    """How long a station's rate is expected to last."""
    empty_travel_cost: float = 0.06
    """What a second of empty driving costs."""
    joining_s: float = 5.0
    """A solid robot is counted on only this long after it is due, since it has yet to join the line."""

    # A station's weight.
    region_gain: float = 0.5
    """It grows by e to this power for each robot by which the stations round it lack the usual stock."""
    region_worth: float = 1.6
    """The weight's logarithm is also added to a value, times this, since driving costs the same anywhere."""
    region_s: float = 30.0
    """A station that is this far away counts 1/e in the stock round another."""
    stock_ahead_s: float = 25.0
    """The surplus this far ahead counts 1/e in a station's stock."""
    special_weight: float = 5.0
    """The waiting of a parcel with requirements counts so many times, if hardly any robot can end it."""

    # Choosing.
    commit_s: float = 120.0
    """A loaded robot chooses its next target once it will be free within this time."""
    review_s: float = 2.2
    loaded_review_s: float = 2.5
    """The mean times between looks at other stations."""
    choices: int = 4
    far_choices: int = 30
    far_chance: float = 0.25
    """A robot weighs its nearest `choices` stations, and now and then `far_choices`."""
    switch_hysteresis: float = 0.13
    loaded_hysteresis: float = 0.45
    """Another station must be worth this share more than the one in hand."""
    least_gain: float = 0.1
    """And this much more besides."""
    inertia_share: float = 0.2
    inertia: float = 0.11
    """In a crowd, a gain of this share of the value in hand, plus this, is taken at every other look."""
    out_of_touch_s: float = 5.0
    """A robot may give up a claim for a better target if it has not heard the station for this long."""
    reach: int = 40
    """A node passes on adverts about this many of the nearest stations. With 20, a robot of real-peak.toml
    sends 22% fewer bytes, but poor-radio.toml's belt wait trebles (journal 2620)."""

    # Advice.
    advised_docks: int = 5
    """A station weighs the robots that are bound for so many docks, its own and the nearest."""
    advice_slot_s: float = 0.8
    """Stations that share a dock give their advice this far apart, so that each has heard the last."""
    advised_ahead_s: float = 30.0
    """Loaded robots are among those once they will be free within this time."""
    advice_margin: float = 0.3
    """What a chain must gain, for each robot that it moves."""
    advised_crowd: int = 6
    """Robots get advice once so many are on their way to their station. Fewer do well enough alone."""
    advised_look_chance: float = 0.1
    """A robot that gets advice weighs other stations at only this share of its looks."""

    # Charging.
    charge_price: float = 0.25
    """What a second on a charger is worth with half a battery to spare, while the fleet has no deficit."""
    charge_slack_s: float = 22.0
    """The price grows by e as the fleet's mean charge falls by what this much work takes."""
    dwell_s: float = 8.0
    """A charger is weighed against the dock as a stay of this much longer."""
    recall_s: float = 8.0
    """Others count on a robot of the reserve to set off for the dock in this time."""
    first_stay_s: float = 2.5
    """A free charger is worth this much more, since a stay that has begun can be prolonged."""
    charger_hysteresis_s: float = 0.6
    """A robot changes between a dock and a charger only for the price of this much charging."""

"""The auction's settings. None depends on a floor or a load; journal/ says what each is worth."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Tuning:
    # The bundle.
    bundle: int = 2
    release_tail: bool = False
    """Whether losing a lot gives up the later ones, as in CBBA, instead of pricing them anew."""
    margin_s: float = 24.0
    narrow_margin_s: float = 6.0
    margin_share: float = 0.1
    """A claim is outbid only by the margin, or by this share of its cost if that is more."""
    aging: float = 0.3
    """Each second that a parcel has waited is worth this many seconds of driving."""
    inherit: bool = True
    """Whether a new parcel is listed with the bid of the robot whose call it answers."""
    backoff_s: float = 0.2
    """The wait before a bid from outside a station's line grows with the cost, up to this."""
    patience_s: float = 0.2
    """How long a parcel is left to the robots ahead in its station's line."""
    settle_s: float = 1.0
    """How long a new claim is left in peace, so that the hall hears one name at a time."""
    storm: float = 50.0
    """No claim is traded while more than this many have changed hands in the last half second."""
    stale_s: float = 7.0
    """Parcels that were last heard of longer ago have most likely gone; only the station's line bids."""
    approach_s: float = 9.0
    """This near to the dock, robots trade parcels so that the oldest leaves first."""

    # Calls.
    calls: bool = True
    commit_s: float = 50.0
    """A loaded robot answers a call once it will be free within this time."""
    choices: int = 10
    far_choices: int = 30
    far_chance: float = 0.15
    """A robot weighs the calls of its nearest `choices` stations, and now and then of `far_choices`."""
    blind_choices: int = 6
    whole: float = 0.9
    """Unless it has lately heard this share of them, only of the nearest `blind_choices`."""
    recount: bool = True
    """Whether a station's own count of its stock overrules a shorter line."""
    reach: int = 40
    """A node passes on notices about this many of the nearest stations."""
    hearsay: float = 0.5
    """What is left of a call's worth when its station is out of touch: others will have answered it."""
    loyalty: float = 1.15
    """Another station's call must be worth this many times as much as the one in hand."""
    toll: float = 0.03
    """What a second of empty driving costs, in seconds of waiting."""
    foresight_s: float = 25.0
    """A shortage this far ahead counts 1/e, since later decisions can still mend it."""
    far_sight: float = 0.02
    """What is left of that, however far ahead: it moves spare robots between distant groups of stations."""
    backfill_s: float = 25.0
    """From here on, robots that have not chosen yet are expected to meet most new demand."""
    backfill_share: float = 0.8
    doubt: float = 3.0
    """A station's rate is trusted like an average over this many parcels."""
    tail_s: float = 4.0
    """Waiting counts double for a parcel that has already waited this long: the tail is what matters."""
    memory_s: float = 150.0
    """The time constant of a station's moving average."""

    # Gossip.
    beacon_s: float = 0.2
    haste: float = 5.0
    stirred: float = 10.0
    """Beacons come twice as often when this many claims have just changed hands; at most `haste` times."""
    copies: float = 5.0
    """Neighbours repeat a change so that each node can expect to be sent it this many times."""
    voices: int = 3
    """How many of the nodes on one spot pass news on."""
    lonely: int = 3
    """No node keeps quiet beside one that has fewer neighbours than this to hear news from."""
    cover: int = 0
    by_degree: bool = False
    nap_s: float = 0.0
    carry: int = 8
    """With this many neighbours or fewer, a node adds an old notice of some station to each frame."""
    gap_s: float = 0.0
    gap_gain: float = 0.0
    most_gap_s: float = 0.06
    roll_gap_s: float = 0.06
    """Frames that are sent only for the roll are this far apart, so that answers gather on their way."""
    ask_gap_s: float = 0.04
    ask_share: float = 0.2
    """Inventories are at least this far apart, and take at most this much of a node's share of the air."""
    airtime_share: float = 0.75
    repair: bool = True

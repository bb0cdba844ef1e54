"""The settings of gossip. None depends on a floor or a load, and the journal says what each is worth."""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class GossipConfig:
    beacon_s: float = 0.25
    wave_s: float = 0.2
    """The time between two waves."""
    busy_robots: float = 700.0
    """Waves begin once news wakes this many robots in an average period: the fleet's size, times the share of
    recent periods that had news. A smaller fleet never has waves, since it can afford the quicker floods."""
    wave_beacon_s: float = 0.33
    """The time between a node's beacons while there are waves."""
    wave_copies: int = 2
    """A call is sent this many times at once, and so is a wave's frame beside a weak link."""
    wave_missed_s: float = 0.04
    """A node whose next wave is this late sends a beacon, so that a neighbour pushes what it lacks."""
    shared_relays: int = 2
    """A link is weak unless its ends have this many relays in common."""
    spare_relays: int = 3
    least_relays: int = 2
    """A relay goes quiet if it shares the first number of other relays with each neighbour, and a quiet node
    relays again if it shares fewer than the second with any."""
    repeats: int = 4
    """How many times a record is repeated while the far end of a weak link has not shown that it has it."""
    rides: int = 2
    """Any other record goes out this many more times, in frames that are leaving anyway. In a rush it
    does so only once."""
    rush_records: float = 8.0
    """A node that has learnt this many records in about the last seventh of a second is in a *rush*."""
    nap_s: float = 0.012
    """How long a relay naps in a rush, unless it has a weak link."""
    quiet_naps: float = 4.0
    """A quiet node naps this many times as long."""
    late_naps: float = 4.0
    """When processors or the air are short, a nap is this many times as long as frames are late."""
    strong_link_patience: float = 1.5
    """How many round trips a difference over a strong link is left to mend itself."""
    airtime_share: float = 0.75
    summary_share: float = 0.2
    """Summaries take at most this much of a node's share of the air."""
    advert_copies: int = 3
    """An advert that has been heard again this many times is not passed on, except beside a weak link."""

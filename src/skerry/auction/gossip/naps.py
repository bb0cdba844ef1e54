# cython: infer_types=True, cpow=True
"""How long a node *naps*: it lets frames gather instead of waking for each.

A step costs far more than a record does. So a node passes news on at once, but if other news came with it or
just before, it then naps. The naps grow if frames are late, since that means that processors or the air
are short, and more steps would only slow the flood down. A node beside a weak link otherwise hardly naps,
because a whole part of the fleet may be waiting for it. A station's naps never grow: its frames are late
while it saves tasks, which no nap would help.

A burst or a merge comes as a *surge* of hundreds of records a second. It is soon over, and each step is then
worth its cost, so naps are half as long.

Whatever frames bring, the steps that gossip causes have an *allowance*: 50 a second on a prompt fleet, and
down to 10 on a late one. A node that has used it up naps, and then reads all that has come in one step. So
any number of floods cost no more than that. Calls are exempt, since each wakes only one node.
"""

from random import Random

from skerry.auction.gossip.config import GossipConfig
from skerry.model.flat import Dice
from skerry.model.ports import RADIO_GAP_S

_NEWS_HALF_LIFE_S = 0.1
_NAP_RECORDS = 1.5
_SURGE_RECORDS = 40.0
_DELAY_GAIN = 0.1
_CALM_DELAY_GAIN = 0.02
_FAST_RADIO_S = 0.004
_SLOW_RADIO_S = 0.012
_TOLERANCE_S = 0.004
"""A frame is *late* by as much as its delay exceeds this, plus the radio's delay outside a rush."""
_FRESH_S = 0.5
_LONGEST_NAP_S = 0.15
LEAST_ROUND_TRIP_S = _LEAST_ROUND_TRIP_S = 0.04  # compiled, the private name is a C number
_MOST_ROUND_TRIP_S = 0.12
_MOST_LATE_S = 0.08
"""No wait grows beyond this lateness, since a pause of a robot with few neighbours looks like more."""
_LATE_HOPS_A_ROUND_TRIP, _LATE_HOPS_A_GAP = 5.0, 3.0
_PROMPT_GAP_S, _LONGEST_GAP_S, _SAVED_UP_S = 0.02, 0.1, 1.0
"""The allowance grows by one step in each gap, and so much of it can be saved up."""


class Naps:
    def __init__(self, config: GossipConfig, random: Random, *, is_station: bool = False) -> None:
        self.round_trip_s = self.measured_s = _LEAST_ROUND_TRIP_S
        """About how long a frame and its answer take. The second is only what the delays of frames show."""
        self.late_s = 0.0
        """How long a frame waits for the robots here."""
        self._spent_s = 0.0
        """The logical time up to which the allowance of steps is used."""
        self._is_station = is_station
        self.until_s = 0.0
        """The end of the latest nap."""
        self._longest_s = config.nap_s if is_station else _LONGEST_NAP_S
        self._nap_s, self._rush_records = config.nap_s, config.rush_records
        self._quiet_naps, self._late_naps = config.quiet_naps, config.late_naps
        self._dice = Dice(random)
        self._delay_s = self._lateness_s = self._lately_s = 0.0
        """The first two are means over the last few frames, and the third over the last moments."""
        self._calm_delay_s = _FAST_RADIO_S
        self._news_s = 0.0
        self._recent_news = 0.0
        """A fading count of the records that this node has learnt, as it stood at `_news_s`."""

    def on_news(self, records: int, sent_s: float, logical_now_s: float) -> None:
        """A frame has brought new records. Its delay does not count the nap that the node chose to take."""
        weight = min((logical_now_s - self._news_s) / _FRESH_S, 1.0)
        self._recent_news, self._news_s = self._recent_news_at(logical_now_s) + records, logical_now_s
        delay_s = logical_now_s - max(sent_s, min(self.until_s, logical_now_s))
        self._delay_s += (delay_s - self._delay_s) * _DELAY_GAIN
        if not self.in_rush(logical_now_s):
            calm_s = self._calm_delay_s + (self._delay_s - self._calm_delay_s) * _CALM_DELAY_GAIN
            self._calm_delay_s = min(_SLOW_RADIO_S, max(_FAST_RADIO_S, calm_s))
        self._lateness_s = max(0.0, self._delay_s - self._calm_delay_s - _TOLERANCE_S)
        self._lately_s += (delay_s - self._calm_delay_s - _TOLERANCE_S - self._lately_s) * weight
        round_trip_s = 3 * self._delay_s + 6 * self._lateness_s  # late frames mean naps at both ends
        self.measured_s = min(_MOST_ROUND_TRIP_S, max(_LEAST_ROUND_TRIP_S, round_trip_s))
        self.set_lateness(self.late_s)

    def set_lateness(self, late_s: float) -> None:
        self.late_s = min(late_s, _MOST_LATE_S)
        self.round_trip_s = max(self.measured_s, _LATE_HOPS_A_ROUND_TRIP * self.late_s)

    def charge_step(self, logical_now_s: float) -> float:
        """Takes this step from the node's allowance. Returns how long to nap if that is used up, or 0."""
        late_s = 0.0 if self._is_station else self.late_s
        gap_s = min(_PROMPT_GAP_S + _LATE_HOPS_A_GAP * late_s, _LONGEST_GAP_S)
        self._spent_s = max(self._spent_s, logical_now_s - _SAVED_UP_S) + gap_s
        if self._spent_s <= max(logical_now_s, self.until_s):
            return 0.0
        nap_s = (self._spent_s - logical_now_s) * (0.75 + self._dice.roll() / 2)
        self.until_s = logical_now_s + nap_s + 0.001
        return nap_s

    def frames_late_s(self, logical_now_s: float) -> float:
        """How long the frames that brought this node news have lately waited."""
        return self._lately_s if logical_now_s < self._news_s + _FRESH_S else 0.0

    def in_rush(self, logical_now_s: float) -> bool:
        least = self._rush_records
        return self._recent_news >= least and self._recent_news_at(logical_now_s) >= least

    def in_surge(self, logical_now_s: float) -> bool:
        return self._recent_news >= _SURGE_RECORDS and self._recent_news_at(logical_now_s) >= _SURGE_RECORDS

    def take(self, logical_now_s: float, *, quiet: bool, weak: bool) -> float:
        """How long to nap after this step; 0 for not at all."""
        if self._news_s != logical_now_s or self._recent_news < _NAP_RECORDS:
            return 0.0
        nap_s = max(RADIO_GAP_S if weak else self._nap_s, self._late_naps * self._lateness_s)
        nap_s = min(self._longest_s, nap_s * self._quiet_naps if quiet else nap_s)
        nap_s *= (0.5 + self._dice.roll()) * (0.5 if self._recent_news >= _SURGE_RECORDS else 1.0)
        self.until_s = logical_now_s + nap_s + 0.001  # a driver may round a nap up to a whole millisecond
        return nap_s

    def _recent_news_at(self, logical_now_s: float) -> float:
        return self._recent_news * float(0.5 ** (max(0.0, logical_now_s - self._news_s) / _NEWS_HALF_LIFE_S))

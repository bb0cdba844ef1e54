"""Who is in earshot, and what follows from that for how much to say.

Every frame gives its sender's number of neighbours. The loneliest neighbour decides how often this node
passes a change on: one with ten others to hear it from needs little, a lone bridge needs it twice. The most
crowded neighbour decides how fast this node may talk, since they all share its airtime.
"""

from skerry.auction.tuning import Tuning
from skerry.hub.names import NodeId

_CENSUS_S = 0.5
_MOST_SENDS = 3.0
_FEW = 4


class Neighbours:
    def __init__(self, tuning: Tuning, kbit_s: float) -> None:
        self.heard: dict[NodeId, int] = {}
        """Those heard since the last census, with their own numbers of neighbours."""
        self.degree = 0
        self.sends = _MOST_SENDS
        """How many times to pass each change on; a fraction is a chance."""
        self.beacon_s = tuning.beacon_s / 2
        self.census_s = 0.0
        self._airtime_bytes_s = kbit_s * 125 * tuning.airtime_share
        self.bytes_s = self._airtime_bytes_s / _FEW
        self._tuning = tuning

    def census(self, beat_s: float) -> None:
        heard, self.heard = self.heard, {}
        self.census_s = beat_s + _CENSUS_S
        self.degree = len(heard)
        self.sends = min(_MOST_SENDS, self._tuning.copies / max(1, min(heard.values(), default=1)))
        crowd = max(_FEW, self.degree, *heard.values())
        self.bytes_s = self._airtime_bytes_s / crowd
        # Few links mean few chances to hear of a difference, and the air around is free anyway.
        self.beacon_s = self._tuning.beacon_s / (2 if self.degree <= _FEW else 1)

"""Who is in earshot, and what follows from that for how much to say.

Crowds form where robots stand in line, and those on one spot all reach the same nodes. So only a few on
each spot pass news on, and the others keep quiet. Everyone else always does, because a node can't know that
it is not the one bridge between two halves of the hall. It does so again if a neighbour has few others to
hear from, and no faster than its share of the most crowded neighbour's airtime.
"""

from array import array
from skerry.auction.cover import is_covered
from skerry.auction.message import Message
from skerry.auction.tuning import Tuning
from skerry.hub.floor import Cell, Floor
from skerry.hub.names import NodeId
from skerry.hub.ports import Setting

_CENSUS_S = 0.5
_MOST_SENDS = 3.0
_DEGREE_KEPT = 0.85
FEW = 4
_QUIET_SHARE = 6
_SPOT_M = 3.0


class Neighbours:
    def __init__(self, setting: Setting, tuning: Tuning, kbit_s: float) -> None:
        self.heard: dict[NodeId, Message] = {}
        """The last word of each since the last census."""
        self.spot = 0
        self.earshot = b''
        self.earshots = {}
        self._before = {}
        self.degree = 0
        self.quiet = False
        self._sends = _MOST_SENDS
        """How many times to pass each change on; a fraction is a chance."""
        self.beacon_s = tuning.beacon_s / 2
        self.census_s = 0.0
        self._airtime_bytes_s = kbit_s * 125 * tuning.airtime_share
        self.bytes_s = self._airtime_bytes_s / FEW
        self._me = setting.me
        self._random = setting.random
        self._tuning = tuning

    def move_to(self, floor: Floor, cell: Cell) -> None:
        x, y = (int(part * floor.cell_m / _SPOT_M) & 0xFF for part in floor.xy(cell))
        self.spot = x << 8 | y

    def draw_sends(self) -> int:
        return int(self._sends + self._random.random())

    def census(self, beat_s: float) -> None:
        heard, self.heard = self.heard, {}
        self.census_s = beat_s + _CENSUS_S
        tuning = self._tuning
        # A jammed radio hears nobody. If it took that for loneliness, it and all around would shout louder.
        self.degree = max(sum(not said.quiet for said in heard.values()), int(self.degree * _DEGREE_KEPT))
        degrees = [said.degree for said in heard.values()] or [0]
        # Stations have the highest ids, and never leave.
        voices = sum(said.spot == self.spot and node > self._me for node, said in heard.items())
        self.quiet = voices >= tuning.voices and min(degrees) >= tuning.lonely
        if tuning.cover:
            known, self._before = self._before | heard, heard
            self.earshots = {node: earshot for node, earshot in self.earshots.items() if node in known}
            mine = (len(known) // 4, self._me) if tuning.by_degree else (0, self._me)
            earshots = {node: set(array("H", earshot)) for node, earshot in self.earshots.items() if node in heard and (tuning.by_degree or not heard[node].quiet) and (len(earshot) // 8 * tuning.by_degree, node) > mine}
            self.quiet = min(degrees) >= tuning.lonely - 1 and is_covered(known.keys(), earshots, tuning.cover)
            self.earshot = b"" if self.quiet and not tuning.by_degree else array("H", list(known)[:255]).tobytes()
        self._sends = 0.0 if self.quiet else max(1.0, min(_MOST_SENDS, tuning.copies / max(1, min(degrees))))
        self.bytes_s = self._airtime_bytes_s / max(FEW, self.degree, *degrees)
        if self.quiet:  # nobody has counted it in
            self.bytes_s /= _QUIET_SHARE
        # Few links mean few chances to hear of a difference, and the air around is free anyway.
        self.beacon_s = tuning.beacon_s * (
            0.5 if max(self.degree, len(heard)) <= FEW else 1.5 if self.quiet else 1
        )

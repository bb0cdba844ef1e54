"""How an induct station finds a rival plan that only robots hold.

A *rival* is a plan of this site that the station's own was not made from. A robot that holds one can't dock,
and no command can ask it for its plan. So the station fetches that by radio, and shows it to the operator's
commands, which can then replace both. A stamp proves nothing, so only a plan that is signed counts.
"""

from contextlib import suppress
from math import inf

from skerry.model.errors import BadInput
from skerry.model.node_names import NOBODY
from skerry.site_plan.seal import PLAN_MARK
from skerry.site_plan.signed_plan import SignedPlan
from skerry.site_plan.succession import are_rivals
from skerry.site_plan.transfer import HELD_BYTES_MAX, AskHolder, Downloads, Piece, PlanStamp

RIVAL_REMEDY = (
    "run `skerry plan apply` while the nodes of both plans run, with such a robot near an induct station"
)

_CATCH_UP_S = 15.0  # neighbours that differ only in their versions have caught up by then
_ASK_EVERY_S = 1.0
_FORGET_S = 300.0
_PLANS_MAX = 64


class RivalFinder:
    """It serves for one plan of the station's, and keeps one rival at a time."""

    def __init__(self, mine: SignedPlan) -> None:
        self.rival: SignedPlan | None = None
        self._mine = mine
        self._holder = NOBODY  # the last that was heard with the rival
        self._downloads = Downloads(lambda said: (said.mark, said.site) == (PLAN_MARK, mine.site))
        self._fetch_at: dict[bytes, float] = {}  # by digest; never, for a plan that has proved to be no rival
        self._ask_at = self._forget_at = -inf

    def step(self, now: float) -> None:
        if now >= self._forget_at:
            self.rival = None

    def on_stamp(self, stamp: PlanStamp, now: float) -> AskHolder | None:
        """For the stamp of any plan of this site. It may give a request to broadcast."""
        if stamp.node in self._mine.plan.nodes and not self._mine.plan.has(stamp.node):
            return None  # a revoked robot is meant not to dock
        if self.rival and self.rival.digest != stamp.digest:
            if stamp.node == self._holder:  # if another node still holds it, it is found again
                self.rival = None
            return None
        if stamp.digest == self._mine.digest:
            return None
        self._holder, self._forget_at = stamp.node, now + _FORGET_S
        if len(self._fetch_at) >= _PLANS_MAX:
            self._fetch_at.clear()
        wait_s = 0.0 if stamp.version == self._mine.version else _CATCH_UP_S
        if self.rival or now < max(self._ask_at, self._fetch_at.setdefault(stamp.digest, now + wait_s)):
            return None
        self._ask_at = now + _ASK_EVERY_S
        self._downloads.resume(stamp.digest)
        return AskHolder(stamp.digest, stamp.node, self._downloads.held(stamp.version, HELD_BYTES_MAX))

    def on_piece(self, piece: Piece) -> None:
        if self._ask_at > -inf and isinstance(data := self._downloads.add(piece), bytes):
            with suppress(BadInput):
                self._judge(SignedPlan.read(data, self._mine.site))

    def _judge(self, theirs: SignedPlan) -> None:
        if are_rivals(self._mine, theirs):
            self.rival = theirs
        else:
            self._fetch_at[theirs.digest] = inf

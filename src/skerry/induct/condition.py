"""Whether an induct station is fit to serve, and if not, why: the words of its 503s and of its health."""

from skerry.hub.names import NodeId, name_of
from skerry.induct.answers import Health, Protection
from skerry.induct.fence import Fence
from skerry.induct.notices import NoticeBoard
from skerry.induct.office import Office
from skerry.induct.reading import GAP
from skerry.induct.rules import InductRules
from skerry.wire.entries import Service

RETIRED = "this station has been retired; its mirrors answer for its tasks"

_LACKS = {
    Protection.FULL: "",
    Protection.ONE_MIRROR: "one mirror only: while either station is down, nothing is saved or unloaded",
    Protection.NONE: "no mirror: if this disk is lost, so are its tasks",
}


class Condition:
    def __init__(self, me: NodeId, own: Office, board: NoticeBoard, fence: Fence, rules: InductRules) -> None:
        self._me = me
        self._own = own
        self._board = board
        self._fence = fence
        self._rules = rules

    @property
    def retired(self) -> bool:
        return self._me in self._board.retired

    @property
    def drained(self) -> bool:
        return self._board.about(self._me).service is Service.DRAINED

    @property
    def serving(self) -> bool:
        return self._own.intake is not None and not self._fence.up and not self.retired

    def obstacle(self) -> str | None:
        """Why a station that is serving can't save a new task, if it can't."""
        ledger = self._own.ledger
        if ledger.head.has_gap:
            return GAP
        if self.drained:
            return "this station is drained"
        if len(ledger.rows) >= self._rules.rows_max:
            return "the ledger is at its bound"
        if ledger.disk_failing or not (ledger.whole and ledger.in_touch):
            return self.trouble(self._own)
        return None

    def trouble(self, office: Office) -> str:
        """Why a request about this office's ledger could not be answered."""
        ledger = office.ledger
        if self.retired:
            return RETIRED
        if ledger.disk_failing:
            return "the disk is full or failing"
        if not ledger.whole:
            return f"catching up: waiting for {', '.join(map(name_of, ledger.awaited)) or 'the disk'}"
        if office is self._own and self._fence.up:
            return "woken from a pause: waiting for a mirror"
        return "no other keeper of the ledger has answered in time"

    def health(self) -> Health:
        own, ledger = self._own, self._own.ledger
        protection = (Protection.NONE, Protection.ONE_MIRROR, Protection.FULL)[min(len(ledger.peers), 2)]
        obstacle = self.obstacle() if self.serving else self.trouble(own)
        rows = [] if own.pursuit is None or self.retired else own.pursuit.open_rows()
        phase = "lost" if ledger.head.has_gap else "serving" if self.serving else "catching_up"
        return Health(
            ready=not obstacle,
            phase="retired" if self.retired else phase,
            detail="; ".join(filter(None, (obstacle, _LACKS[protection]))),
            protection=protection,
            drained=self.drained,
            epoch=0 if own.steward is None else own.steward.epoch,
            waiting=sum(not row.picked for row in rows),
            carried=sum(row.picked for row in rows),
            overdue=sum(row.sighting.overdue for row in rows),
            mirrors_in_step=sum(ledger.whole and not peer.silent for peer in ledger.peers.values()),
        )

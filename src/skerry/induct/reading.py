"""Reading one task, at its station or at a mirror, without ever going back on an outcome.

Any keeper may lag, the station too: while it was paused, its mirrors may have filed a receipt and told a
client. A final outcome is told at once. Anything less is told after another keeper has been asked, since the
two of them have all that has settled.
"""

from skerry.hub.orders import Answer, Verdict
from skerry.induct.office import Office
from skerry.wire.entries import Ending

GAP = "more than one copy of the ledger was lost, so tasks may be missing; an operator has to accept the loss"

_PROBE_S = 0.25


class Reading:
    def __init__(self, office: Office, task: str, now: float) -> None:
        self._office = office
        self._task = task
        self._probe_at = now
        self._probes = 0
        self._answered = False

    def attempt(self, now: float) -> Answer | None:
        office, ledger = self._office, self._office.ledger
        settled = ledger.settled.get(self._task)
        if settled and settled.end.ending > Ending.UNCONFIRMED:
            return Answer(Verdict.OK, office.status(self._task))
        if not self._answered and now >= self._probe_at:
            self._probe_at, self._probes = now + _PROBE_S, self._probes + 1
            ledger.probe(self._task, self._hear)
        # Nothing settles without an only mirror. The station itself may have been retired unawares.
        needs_nobody = len(ledger.peers) == 1 and ledger.owner in ledger.peers
        if not ledger.whole or not (self._answered or (needs_nobody and self._probes > 1)):
            return None
        if (row := ledger.rows.get(self._task)) is None:
            return unknown(office)
        if settled and settled.end.ending is row.end.ending:
            return Answer(Verdict.OK, office.status(self._task))
        return None

    def _hear(self) -> None:
        self._answered = True


def unknown(office: Office) -> Answer:
    if office.ledger.head.has_gap:
        return Answer(Verdict.UNAVAILABLE, detail=GAP)
    return Answer(Verdict.NOT_FOUND, detail="no such task, or its retention time has passed")

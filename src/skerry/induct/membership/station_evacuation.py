"""An operator's request to *evacuate* a silent induct station, which one of that station's mirrors decides.

Staff want to move the station's parcels to other belts. So its tasks that have no carrier are cancelled
(`ledger/evacuation.py`), and its other open tasks are listed as in doubt. That is safe whatever the station
is doing. It is refused for a station that answers only because that one's parcels need not be moved.

The ledger stays evacuated until its station takes a new epoch. Until then a repeat changes nothing, and lists
the same cancellations.
"""

from skerry.induct.membership.station_retirement import PING_S, LedgerCensus
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.induct.roles.quorum_read import GAP, ReadEvidence
from skerry.ledger.evacuation import was_open_when_evacuated
from skerry.model.node_names import name_of
from skerry.model.requests import EvacuationReport
from skerry.model.tasks import StatusCode
from skerry.net.wire.messages import Ping, Wire

_PINGS = 4  # at least, though the station has been silent before: it may be back


class Evacuation:
    """One such request. It begins nothing after `until`, when its client may have turned to another."""

    def __init__(self, wire: Wire, census: LedgerCensus, held: HeldLedger, now: float, until: float) -> None:
        self._wire = wire
        self._census = census
        self._held = held
        self._asked_at = self._ping_at = now
        self._until = until
        self._pings = 0
        self._first_epoch = 0  # as this request found it
        self.evidence = ReadEvidence(held)

    def poll(self, now: float) -> EvacuationReport | None:
        ledger, name = self._held.ledger, name_of(self._held.ledger.owner)
        if ledger.owner_is_retired:
            detail = f"{name} is retired, which gives its tasks their outcomes"
            ledger.call_off_evacuation()
            return EvacuationReport(StatusCode.CONFLICT, detail=detail)
        if not ledger.recovered:
            return None
        if ledger.header.has_gap:
            return EvacuationReport(StatusCode.UNAVAILABLE, detail=GAP)
        self._first_epoch = self._first_epoch or ledger.header.epoch
        if ledger.header.is_evacuated or ledger.header.evacuated_epoch > self._first_epoch:
            return self._report(now) if ledger.committed_header.term == ledger.header.term else None
        if self._census.heard_since(ledger.owner, self._asked_at):
            ledger.call_off_evacuation()
            return is_alive(name)
        if now >= self._ping_at:
            self._pings, self._ping_at = self._pings + 1, now + PING_S
            self._wire.send(ledger.owner, Ping())
            ledger.watch_leader(now)
            if self._pings > _PINGS and ledger.owner in ledger.silent_peers:
                ledger.evacuate(self._until, now)
        return None

    def _report(self, now: float) -> EvacuationReport | None:
        if not self.evidence.supports(EvacuationReport(StatusCode.OK), now):  # so that it is built only once
            return None
        ledger, status = self._held.ledger, self._held.status
        shown = (row for row in ledger.committed.values() if was_open_when_evacuated(row, ledger.header))
        rows = sorted(shown, key=lambda row: row.serial)
        cancelled = tuple(status(row.task) for row in rows if not row.open)
        return EvacuationReport(StatusCode.OK, cancelled, tuple(status(row.task) for row in rows if row.open))


def is_alive(name: str) -> EvacuationReport:
    detail = f"{name} is alive, so this request cancelled nothing: drain it, and cancel its tasks there"
    return EvacuationReport(StatusCode.CONFLICT, detail=detail)

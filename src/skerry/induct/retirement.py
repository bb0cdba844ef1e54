"""An operator's request to retire a station, which the station that is asked decides.

It is granted only if that station answers no ping, and if a commit quorum of each of its ledgers answers
without it. No two commit quorums are disjoint, so then nothing is being committed behind a cut. Where too few
answer, only the operator can know that the others are off, and says so by accepting the loss. The station is
then *written off*: a ledger that has too few replicas left may go on without it (`ledger/quorum.py`).

Silence proves nothing to a station that is itself cut off. So where another induct station could be asked
instead, this one decides only if some station on the wire, of either kind, has answered it.
"""

from collections.abc import Mapping
from itertools import cycle, islice
from math import inf

from skerry.hub.names import NodeId, name_of
from skerry.hub.orders import Answer, Verdict
from skerry.hub.ports import Setting
from skerry.induct.census import LedgerCensus
from skerry.induct.fence import RETIRE_S
from skerry.induct.health import in_words
from skerry.induct.notices import NoticeBoard
from skerry.ledger.quorum import can_commit, commit_size
from skerry.wire.entries import Service
from skerry.wire.messages import Ping, Wire

_PING_S = 0.1
_EJECTS_A_PING = 2
DECIDED_WITHIN_S = RETIRE_S + 4 * _PING_S


class Retirement:
    def __init__(
        self,
        setting: Setting,
        wire: Wire,
        board: NoticeBoard,
        census: LedgerCensus,
        heard_at: Mapping[NodeId, float],
        induct: NodeId,
        now: float,
        accept_loss: bool,
    ) -> None:
        self._setting = setting
        self._wire = wire
        self._board = board
        self._census = census
        self._heard_at = heard_at
        self._induct = induct
        self._service = Service.WRITTEN_OFF if accept_loss else Service.RETIRED
        self._granted = False
        self._asked_at = self._ping_at = now
        self._pings = 0
        inducts = [n for n in setting.floor.induct_ids if n not in (setting.me, induct, *board.retired)]
        self._needs_witness = bool(inducts)
        self._ejects = cycle(setting.floor.eject_ids)

    def attempt(self, now: float) -> Answer | None:
        induct, board = self._induct, self._board
        if self._granted or induct in board.written_off:
            return Answer(Verdict.OK) if board.written else None
        repeat = induct in board.retired
        if not repeat and (induct == self._setting.me or self._heard_at.get(induct, -inf) > self._asked_at):
            return Answer(Verdict.CONFLICT, detail=f"{name_of(induct)} is alive: drain it instead")
        if repeat or max(self._heard_at.values(), default=-inf) > self._asked_at:
            self._needs_witness = False
        waited = now >= self._asked_at + RETIRE_S and self._pings >= RETIRE_S / _PING_S / 2
        if waited or (repeat and self._census.complete(self._asked_at)):
            return self._decide(repeat=repeat)
        if now >= self._ping_at:
            self._pings, self._ping_at = self._pings + 1, now + _PING_S
            self._census.ask(self._asked_at, now)
            if not repeat:
                self._wire.send(induct, Ping())
            for eject in islice(self._ejects, _EJECTS_A_PING if self._needs_witness else 0):
                self._wire.send(eject, Ping())
        return None

    def _decide(self, *, repeat: bool) -> Answer | None:
        if self._needs_witness:
            detail = f"{name_of(self._setting.me)} hears no other station on the wire: ask another"
            return Answer(Verdict.UNAVAILABLE, detail=detail)
        if self._service is Service.RETIRED and (objection := self._objection(repeat=repeat)):
            self._setting.recorder.count("retirement_refused")
            return Answer(Verdict.CONFLICT, detail=objection)
        if self._board.about(self._induct).service < self._service:
            written_off = self._service is Service.WRITTEN_OFF
            self._setting.recorder.count("station_written_off" if written_off else "station_retired")
            self._board.post(self._induct, self._service)
        self._granted = True
        return None

    def _objection(self, *, repeat: bool) -> str:
        """Why the station can't be spared. Once it is retired, it only matters whether enough are left."""
        induct, name = self._induct, name_of(self._induct)
        for owner, generation, heard in self._census.reports(self._asked_at):
            left = set(generation.members) - self._board.retired
            silent, voters = left - heard, left if repeat else heard - {induct}
            # Silent replicas that can commit may also have moved the ledger, to this station among others.
            concerned = induct in generation.members or (not repeat and can_commit(generation, silent))
            for group in generation.groups if concerned else ():
                if (count := len(voters.intersection(group))) < (needed := commit_size(len(group))):
                    return (
                        f"without {name}, the ledger of {name_of(owner)} has {count} of its {len(group)} "
                        f"replicas, and it takes {needed} to commit. {_remedy(name, silent - {induct})}"
                    )
        return ""


def _remedy(name: str, silent: set[NodeId]) -> str:
    first = f"Start or reconnect {in_words(silent)}, which may be at work behind a cut. " if silent else ""
    return (
        f"{first}If {name} is switched off for good, `skerry retire {name} --accept-loss` retires it all the "
        "same, and tasks that only such stations hold are lost"
    )

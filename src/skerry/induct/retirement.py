"""An operator's request to retire a station, which is granted only if that station answers no ping.

Silence proves nothing to a station that is itself cut off. So where another induct station could be asked
instead, this one decides only if some station on the wire, of either kind, has answered it.
"""

from collections.abc import Mapping
from itertools import cycle, islice
from math import inf

from skerry.hub.names import NodeId, name_of
from skerry.hub.orders import Answer, Verdict
from skerry.hub.ports import Setting
from skerry.induct.fence import RETIRE_S
from skerry.induct.notices import NoticeBoard
from skerry.wire.entries import Service
from skerry.wire.messages import Ping, Wire

_PING_S = 0.1
_WITNESSES_A_PING = 2  # of each kind of station
DECIDED_WITHIN_S = RETIRE_S + 4 * _PING_S


class Retirement:
    def __init__(
        self,
        setting: Setting,
        wire: Wire,
        board: NoticeBoard,
        heard_at: Mapping[NodeId, float],
        induct: NodeId,
        now: float,
    ) -> None:
        self._setting = setting
        self._wire = wire
        self._board = board
        self._heard_at = heard_at
        self._induct = induct
        self._asked_at = self._ping_at = now
        self._pings = 0
        inducts = [n for n in setting.floor.induct_ids if n not in (setting.me, induct, *board.retired)]
        self._needs_witness = bool(inducts)
        self._witnesses = (cycle(inducts), cycle(setting.floor.eject_ids))

    def attempt(self, now: float) -> Answer | None:
        induct = self._induct
        if induct in self._board.retired:
            return Answer(Verdict.OK) if self._board.written else None
        if induct == self._setting.me or self._heard_at.get(induct, -inf) > self._asked_at:
            return Answer(Verdict.CONFLICT, detail=f"{name_of(induct)} is alive: drain it instead")
        if self._needs_witness and max(self._heard_at.values(), default=-inf) > self._asked_at:
            self._needs_witness = False
        if now >= self._asked_at + RETIRE_S and self._pings >= RETIRE_S / _PING_S / 2:
            if self._needs_witness:
                detail = f"{name_of(self._setting.me)} hears no other station on the wire: ask another"
                return Answer(Verdict.UNAVAILABLE, detail=detail)
            self._setting.recorder.count("station_retired")
            self._board.post(induct, Service.RETIRED)
        elif now >= self._ping_at:
            self._pings, self._ping_at = self._pings + 1, now + _PING_S
            self._wire.send(induct, Ping())
            for stations in self._witnesses if self._needs_witness else ():
                for witness in islice(stations, _WITNESSES_A_PING):
                    self._wire.send(witness, Ping())
        return None

"""An operator's request to retire a station, which is granted only if that station answers no ping."""

from collections.abc import Mapping
from math import inf

from skerry.hub.names import NodeId, name_of
from skerry.hub.orders import Answer, Verdict
from skerry.hub.ports import Setting
from skerry.induct.fence import RETIRE_S
from skerry.induct.notices import NoticeBoard
from skerry.wire.entries import Service
from skerry.wire.messages import Ping, Wire

_PING_S = 0.1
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

    def attempt(self, now: float) -> Answer | None:
        induct = self._induct
        if induct in self._board.retired:
            return Answer(Verdict.OK) if self._board.written else None
        if induct == self._setting.me or self._heard_at.get(induct, -inf) > self._asked_at:
            return Answer(Verdict.CONFLICT, detail=f"{name_of(induct)} is alive: drain it instead")
        if now >= self._asked_at + RETIRE_S and self._pings >= RETIRE_S / _PING_S / 2:
            self._setting.recorder.count("station_retired")
            self._board.post(induct, Service.RETIRED)
        elif now >= self._ping_at:
            self._pings, self._ping_at = self._pings + 1, now + _PING_S
            self._wire.send(induct, Ping())
        return None

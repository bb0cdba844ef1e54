"""The nodes' ends of the link to the dispatcher. They decide nothing: they report, and robots obey.

Every report is complete and is repeated each BEAT_S, so silence means that a node has crashed or paused,
and neither end has anything to catch up on afterwards. The link is perfect, so frames are not sealed.
"""

from collections.abc import Sequence
from math import inf

from msgspec import Struct, msgpack

from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Radio, Setting
from skerry.hub.strategy import Outlook

BEAT_S = 0.6
"""A little longer than the time between a moving vehicle's reports, which then do for beats."""

MOST_PARCELS = 64
"""How many of a station's waiting parcels the dispatcher is told of."""


class RobotReport(Struct, frozen=True, array_like=True, tag=0):
    robot: NodeId
    outlook: Outlook
    goal: NodeId | None


class StationReport(Struct, frozen=True, array_like=True, tag=1):
    induct: NodeId
    arrivals: int  # since the last report
    waited_s: list[float]  # for each parcel, in the order in which they will go
    busy_s: float  # until the dock is free


encode = msgpack.Encoder().encode
decode_report = msgpack.Decoder(RobotReport | StationReport).decode
_decode_goal = msgpack.Decoder(NodeId | None).decode


class _NoNotes:
    def note(self, now: float) -> bytes:
        return b""

    def on_note(self, note: bytes, now: float) -> None:
        """The dispatcher knows it already."""


class CentralBidder(_NoNotes):
    def __init__(self, setting: Setting, radio: Radio) -> None:
        self.goal: NodeId | None = None
        self._me = setting.me
        self._radio = radio
        self._outlook: Outlook | None = None
        self._report_at = inf

    def on_outlook(self, outlook: Outlook, now: float) -> None:
        self._outlook = outlook
        self._report_at = now

    def on_silent_dock(self, induct: NodeId, now: float) -> None:
        """The dispatcher hears the station's silence too, and decides how long to wait."""

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if frames:
            self.goal = _decode_goal(frames[-1])
        if self._outlook is not None and now >= self._report_at:
            self._radio.send(encode(RobotReport(self._me, self._outlook, self.goal)))
            self._report_at = now + BEAT_S
        return self._report_at


class _Parcel(Struct):
    lot: int
    rank_s: float
    awarded_to: NodeId | None = None


class CentralDesk(_NoNotes):
    def __init__(self, setting: Setting, radio: Radio) -> None:
        self._setting = setting
        self._radio = radio
        self._parcels: dict[str, _Parcel] = {}
        self._last_lot = 0
        self._arrivals = 0
        self._busy_until = -inf
        self._report_at = inf

    def open(self, epoch: int, now: float) -> None:
        self._last_lot = self._setting.me << 47 | (epoch & 0x7FFF) << 32
        self._report_at = now

    def offer(self, task: str, eject: NodeId, rank_s: float, now: float, *, fresh: bool) -> None:
        self.close(task, now)
        self._last_lot += 1
        self._parcels[task] = _Parcel(self._last_lot, rank_s)
        self._setting.recorder.lot(self._last_lot, task)
        self._arrivals += fresh
        self._report_at = now

    def close(self, task: str, now: float) -> None:
        if parcel := self._parcels.pop(task, None):
            self._report_at = now
            if parcel.awarded_to is not None:
                self._setting.recorder.view(parcel.lot, NOBODY)

    def claimant(self, task: str) -> NodeId | None:
        return self._parcels[task].awarded_to if task in self._parcels else None

    def award(self, ready: Sequence[NodeId], now: float) -> tuple[str, NodeId] | None:
        waiting = self._waiting()
        if not ready or not waiting:
            return None
        parcel = self._parcels[waiting[0]]
        parcel.awarded_to = ready[0]
        self._setting.recorder.view(parcel.lot, ready[0])
        self._busy_until = now + self._setting.handling_s
        return waiting[0], ready[0]

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if now >= self._report_at:
            waited_s = [max(0.0, now - self._parcels[task].rank_s) for task in self._waiting()[:MOST_PARCELS]]
            busy_s = max(0.0, self._busy_until - now)
            self._radio.send(encode(StationReport(self._setting.me, self._arrivals, waited_s, busy_s)))
            self._arrivals = 0
            self._report_at = now + BEAT_S
        return self._report_at

    def _waiting(self) -> list[str]:
        tasks = (task for task, parcel in self._parcels.items() if parcel.awarded_to is None)
        return sorted(tasks, key=lambda task: self._parcels[task].rank_s)

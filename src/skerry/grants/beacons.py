# cython: infer_types=True
"""A robot's port for traffic: it sends the robot's *beacon*, and keeps what neighbours and stations say.

A robot's body in a frame is a byte for how long the beacon has waited, a byte for the length of the vehicle's
part, that part, and any `Report`. A station's body is a run of answers, each after its robot and its length.

A beacon waits for a frame of the strategy's to ride on. It goes alone if none comes, or if its report has
news. A robot at a dock also sends it over the dock link, so one with no radio still answers roll calls.
"""

from collections.abc import Callable, Sequence
from math import inf

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from skerry.grants.frames import (
    BODY_AT,
    BODY_END,
    FRAME,
    MARK,
    NO_DIGEST,
    OVERHEAD_BYTES,
    SENDER,
    SENT_S,
    TrafficFrames,
)
from skerry.grants.messages import Answer, Done, Report
from skerry.grants.terms import Terms
from skerry.model.flat import FlatTable, cells_for, number_at
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.ports import DIGEST_AT, Link, NodeContext, Radio
from skerry.net.radio.heard import CALLEE_END

MOST_VEHICLE_BYTES = 55
"""With the longest report, a beacon then fits the smallest frame that a plan allows."""
KEPT_S = 3.0
RIDE_WITHIN_S = 0.3
_READ_ANSWER_S = 0.11
"""No answer wakes a robot, so it steps this long after a request. If none has come, it asks again."""
_TRIES = 3
_DONE_SAID_S = 1.0
_DOCKED_S = 2.0
_TICK_S = 0.004  # the unit of the time for which a beacon has waited
_MOST_DONES = 4
_MOST_ANSWERS = 32
_SAID_S, _VEHICLE = 1, 2
_FIRST_STATION = int(Kind.INDUCT)

_encode = msgpack.Encoder().encode
_decode_answer = msgpack.Decoder(Answer).decode
_decode_report = msgpack.Decoder(Report).decode


class Beacons:
    def __init__(self, context: NodeContext, terms: Terms, key: bytes, radio: Radio) -> None:
        self.terms = terms
        self.on_answer: Callable[[], object] = bool
        """Is called when a station's answer has come, before the robot's step."""
        self.radio: Radio = _RiddenRadio(self, radio)
        """The strategy uses this in place of the real one."""
        self._frames = TrafficFrames(context.me, key, context.recorder)
        self.clock = self._frames.clock
        self._me, self._count = context.me, context.recorder.count
        self._radio = radio
        self._dock: Link | None = None
        self._latest = FlatTable(_VEHICLE + cells_for(MOST_VEHICLE_BYTES))
        """By the neighbour: when it said its vehicle's part, on the traffic clock, and that part."""
        self._answers: list[Answer] = []
        self._waiting = b""  # the body that is to be sent, without its first byte
        self._report = Report(context.me, terms.plan)
        self._digest = NO_DIGEST
        self._dones: dict[Done, float] = {}  # the newest first, each with when it was first said
        self._station, self._tries = NOBODY, 0
        self._now = self._said_at = self._forget_at = 0.0
        self._send_at = self._read_at = inf
        self._docked_until = -inf
        radio.sleep_through(NO_DIGEST)

    def watch(self, dock: Link) -> Link:
        """Gives the link that the robot is to use in place of this one."""
        self._dock = dock
        return _WatchedDock(self, dock)

    def on_plan(self, terms: Terms, key: bytes) -> None:
        self.terms = terms
        self._frames.use_key(key)

    def send(self, vehicle: bytes, report: Report, now: float) -> None:
        """It replaces a beacon that has not left yet. Each `Done` is repeated for a moment."""
        assert len(vehicle) <= MOST_VEHICLE_BYTES
        last, self._report = self._report, report
        asks_anew = any(ask not in last.asks for ask in report.asks)
        has_news = asks_anew or report.dones or report.presents
        if report.dones or self._dones:
            kept = {done: at for done, at in self._dones.items() if now < at + _DONE_SAID_S}
            self._dones = dict(list((dict.fromkeys(report.dones, now) | kept).items())[:_MOST_DONES])
        dones = tuple(self._dones)
        self._waiting, self._said_at = bytes([len(vehicle)]) + vehicle, now
        if report.asks or dones or report.holds or report.presents or report.which_plan is not None:
            self._waiting += _encode(replace(report, dones=dones))
        if self._dock and now < self._docked_until:
            self._dock.send(self._station, self._frame(NO_DIGEST, now))
        self._send_at = min(self._send_at, now if has_news else now + RIDE_WITHIN_S)
        if asks_anew:
            self._read_at, self._tries = now + _READ_ANSWER_S, 1

    def heard(self, now: float) -> list[tuple[NodeId, float, bytes]]:
        """Each neighbour's latest vehicle's part, after when it was said, on this robot's own clock."""
        latest, ahead_s, beacons, row = self._latest, self.clock.at(now) - now, [], 0
        while row := latest.after(row):
            if (said_at := latest.floats[row + _SAID_S] - ahead_s) > now - KEPT_S:
                beacons.append((latest.ints[row], said_at, latest.string(row + _VEHICLE)))
        return beacons

    def take_answers(self) -> list[Answer]:
        answers, self._answers = self._answers, []
        return answers

    def sift(self, frames: Sequence[bytes], now: float) -> Sequence[bytes]:
        """Begins a step. It takes what is traffic's, and gives the rest."""
        self._now = now
        if not frames:
            return frames
        others, heard, row = self._frames.sift(frames, now), self._frames.heard, 0
        while row := heard.after(row):
            frame, end = frames[heard.ints[row + FRAME]], heard.ints[row + BODY_END]
            if heard.ints[row + SENDER] >= _FIRST_STATION:
                self._take_answers(frame, end)
            elif end >= BODY_AT + 2:
                self._keep(heard.ints[row + SENDER], heard.floats[row + SENT_S], frame, end)
        if now >= self._forget_at:
            self._forget(now)
        return others

    def on_dock(self, message: bytes, now: float) -> bool:
        """Is shown each dock message first. True if it was traffic's."""
        self.sift([bytes(message)] if (is_traffic := message.startswith(MARK)) else (), now)
        return is_traffic

    def flush(self, now: float) -> float:
        """Ends a step. It sends a beacon that can wait no longer, and says when to step next."""
        if now >= self._read_at:
            self._read_at = inf
            if self._report.asks and self._tries < _TRIES:
                self._send_at, self._read_at, self._tries = now, now + _READ_ANSWER_S, self._tries + 1
        if now >= self._send_at:
            self._radio.send(self._frame(self._digest, now))
            self._send_at = inf
        return min(self._send_at, self._read_at)

    def _frame(self, digest: bytes, now: float) -> bytes:
        ticks = min(255, max(0, int((now - self._said_at) / _TICK_S)))
        return self._frames.close(bytes([ticks]) + self._waiting, digest, now)

    def _with_beacon(self, frame: bytes) -> bytes:
        """Only a transceiver's frame is sure to be a broadcast, and that begins with its sender."""
        fits = CALLEE_END <= len(frame) < self._radio.mtu - OVERHEAD_BYTES - len(self._waiting)
        if self._send_at == inf or not fits or number_at(frame, 0, 2) != self._me:
            return frame
        self._send_at = inf
        return self._frame(frame[DIGEST_AT:CALLEE_END], self._now) + frame

    def _keep(self, sender: NodeId, sent_s: float, frame: bytes, end: int) -> None:
        latest, said_s, size = self._latest, sent_s - frame[BODY_AT] * _TICK_S, frame[BODY_AT + 1]
        if size <= min(MOST_VEHICLE_BYTES, end - BODY_AT - 2):
            row = latest.add(sender)
            if said_s >= latest.floats[row + _SAID_S]:
                latest.floats[row + _SAID_S] = said_s
                latest.put_string(row + _VEHICLE, frame, BODY_AT + 2, BODY_AT + 2 + size)

    def _take_answers(self, frame: bytes, end: int) -> None:
        at = BODY_AT
        while at + 3 <= end:
            robot, start, at = number_at(frame, at, 2), at + 3, at + 3 + frame[at + 2]
            if robot == self._me and at <= end and len(self._answers) < _MOST_ANSWERS:
                try:
                    self._answers.append(_decode_answer(frame[start:at]))
                except DecodeError:
                    self._count("traffic_malformed")
                self._read_at = inf
                self.on_answer()

    def _forget(self, now: float) -> None:
        self._forget_at, latest, row = now + KEPT_S, self._latest, 0
        while row := latest.after(row):
            if latest.floats[row + _SAID_S] <= self.clock.at(now) - KEPT_S:
                latest.remove(row)


def report_in(frame: bytes, end: int) -> Report | None:
    """For a station: the report in a robot's frame, whose body has this end. It may raise `DecodeError`."""
    at = BODY_AT + 2 + frame[BODY_AT + 1]
    return _decode_report(frame[at:end]) if at < end else None


def packed_answer(robot: NodeId, answer: Answer) -> bytes:
    """For a station's body."""
    packed = _encode(answer)
    return (robot << 8 | len(packed)).to_bytes(3) + packed


class _RiddenRadio:
    def __init__(self, beacons: Beacons, radio: Radio) -> None:
        self._beacons, self._radio = beacons, radio
        self.mtu, self.nap = radio.mtu, radio.nap

    @property
    def kbit_s(self) -> float:
        return self._radio.kbit_s

    def send(self, frame: bytes) -> None:
        self._radio.send(self._beacons._with_beacon(frame))

    def sleep_through(self, digest: bytes) -> None:
        self._beacons._digest = digest
        self._radio.sleep_through(digest)


class _WatchedDock:
    """A robot that speaks to a station is at its dock."""

    def __init__(self, beacons: Beacons, dock: Link) -> None:
        self._beacons, self._dock = beacons, dock

    def send(self, to: NodeId, message: bytes) -> None:
        self._beacons._station, self._beacons._docked_until = to, self._beacons._now + _DOCKED_S
        self._dock.send(to, message)

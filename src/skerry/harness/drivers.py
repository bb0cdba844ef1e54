"""The emulated hardware as a node sees it: the hub's ports, and nothing of the world but what they tell."""

import socket
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Generic, TypeVar

import msgspec

from skerry.harness import calls
from skerry.harness.children import Orphaned
from skerry.harness.stage import Stage
from skerry.history import NodeRecorder, Writer
from skerry.hub.floor import Cell
from skerry.hub.names import NodeId
from skerry.hub.ports import Label, VehicleState
from skerry.site.udp import DRAIN_LIMIT

T = TypeVar("T")

_NEWS_BYTES = 2048
_SCAN_BYTES = 1 << 20

_encode = msgspec.msgpack.Encoder().encode
_decode_news = msgspec.msgpack.Decoder(VehicleState | bytes).decode


class Tether:
    """A connection to the keeper, which loses and reorders nothing."""

    def __init__(self, stage: Stage, node: NodeId, *, listens: bool, ready: bool = True) -> None:
        """Unless it is `ready`, the keeper knows nothing of it until `say_hello`."""
        self._hello = calls.Hello(node, listens)
        self._sock = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        try:
            self._sock.connect(stage.keeper_address)
        except ConnectionError:
            raise Orphaned from None
        self.reports: list[VehicleState] = []
        self.messages: list[bytes] = []
        if ready:
            self.say_hello()

    def say_hello(self) -> None:
        self.tell(self._hello)

    def fileno(self) -> int:
        return self._sock.fileno()

    def tell(self, call: calls.Call) -> None:
        try:
            self._sock.send(_encode(call))
        except ConnectionError:
            raise Orphaned from None

    def wait(self, most_bytes: int = _NEWS_BYTES, flags: int = 0) -> bytes:
        try:
            if answer := self._sock.recv(most_bytes, flags):
                return answer
        except ConnectionError:  # a reset, not an end, if the keeper left with a call unread
            pass
        raise Orphaned

    def listen(self) -> None:
        with suppress(BlockingIOError):
            for _ in range(DRAIN_LIMIT):
                news = _decode_news(self.wait(flags=socket.MSG_DONTWAIT))
                if isinstance(news, bytes):
                    self.messages.append(news)
                else:
                    self.reports.append(news)


class _Tethered(Generic[T]):
    def __init__(self, tether: Tether, news: list[T], *, listens: bool = True) -> None:
        self._tether = tether
        self._news = news
        self._listens = listens

    def fileno(self) -> int:
        return self._tether.fileno()

    def drain(self) -> Sequence[T]:
        if self._listens:
            self._tether.listen()
        news = self._news.copy()
        self._news.clear()
        return news


class EmulatedVehicle(_Tethered[VehicleState]):
    def __init__(self, tether: Tether) -> None:
        super().__init__(tether, tether.reports)

    def drive(self, goal: Cell) -> None:
        self._tether.tell(calls.Drive(int(goal)))

    def reject(self, task: str) -> None:
        self._tether.tell(calls.Reject(task))


class EmulatedDock(_Tethered[bytes]):
    """On a robot it shares the vehicle's tether, and takes what the vehicle's drain has just read."""

    def __init__(self, tether: Tether, *, alone: bool) -> None:
        super().__init__(tether, tether.messages, listens=alone)

    def send(self, to: NodeId, message: bytes) -> None:
        self._tether.tell(calls.Say(to, message))


class Conveyor:
    """An induct station's belt, or an eject station's chute."""

    def __init__(self, tether: Tether) -> None:
        self._tether = tether

    def admit(self, label: Label) -> None:
        self._ask(calls.Admit(label))

    def divert(self, task: str) -> None:
        self._ask(calls.Divert(task))

    def scan(self) -> Sequence[Label]:
        self._tether.tell(calls.Scan())
        return msgspec.msgpack.decode(self._tether.wait(_SCAN_BYTES), type=list[Label])

    def hand_over(self, task: str, robot: NodeId, token: str) -> bool:
        return self._ask(calls.HandOver(task, robot, token))

    def take(self, task: str, robot: NodeId) -> bool:
        return self._ask(calls.Take(task, robot))

    def _ask(self, call: calls.Call) -> bool:
        self._tether.tell(call)
        return bool(msgspec.msgpack.decode(self._tether.wait()))


class RobotRecorder(NodeRecorder):
    """Also shows whether the robot's view names the robot, for faults that aim at claimants."""

    def __init__(self, writer: Writer, node: NodeId, claiming: "memoryview[bool]") -> None:
        super().__init__(writer, node)
        self._claiming = claiming
        self._claimed: set[int] = set()

    def view(self, lot: int, claimant: NodeId) -> None:
        self._writer.view(self._node, lot, claimant)
        if claimant == self._node:
            self._claimed.add(lot)
            self._claiming[self._node] = True
        elif lot in self._claimed:
            self._claimed.remove(lot)
            self._claiming[self._node] = bool(self._claimed)


class InductRecorder(NodeRecorder):
    def __init__(self, writer: Writer, node: NodeId, tell: Callable[[calls.Call], None]) -> None:
        super().__init__(writer, node)
        self._tell = tell

    def lot(self, lot: int, task: str) -> None:
        self._tell(calls.Name(lot, task, self._writer.clock()))
        super().lot(lot, task)

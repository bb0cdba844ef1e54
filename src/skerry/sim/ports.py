"""The hub's ports, filled by the world. Each effect gives the hazards a chance to cut the power."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

from skerry.history import MemoryWriter, Writer
from skerry.hub.floor import Cell
from skerry.hub.names import NOBODY, NodeId
from skerry.hub.ports import Label
from skerry.sim.hazards import Hazards, Port
from skerry.sim.timeline import Timeline
from skerry.world.physics import Physics


@dataclass(frozen=True, slots=True)
class SimRadio:
    me: NodeId
    mtu: int
    kbit_s: float
    hazards: Hazards
    carry: Callable[[NodeId, bytes, bool], None]
    nap: Callable[[float], None]

    def send(self, frame: bytes, urgent: bool = True) -> None:
        self.hazards.touch(self.me, "radio")
        self.carry(self.me, frame, urgent)


@dataclass(frozen=True, slots=True)
class SimLine:
    me: NodeId
    port: Port
    hazards: Hazards
    carry: Callable[[NodeId, NodeId, bytes], None]

    def send(self, to: NodeId, message: bytes) -> None:
        self.hazards.touch(self.me, self.port)
        self.carry(self.me, to, message)
        self.hazards.touch(self.me, self.port)


class Machinery:
    """A robot's vehicle, an induct station's belt or an eject station's chute."""

    def __init__(
        self, me: NodeId, port: Port, physics: Physics, timeline: Timeline, hazards: Hazards
    ) -> None:
        self.attached = True  # to the node's computer; if not, parcels still come, but no vehicle is served
        self._me = me
        self._physics = physics
        self._timeline = timeline
        self._touch = partial(hazards.touch, me, port)

    def drive(self, goal: Cell) -> None:
        self._act(partial(self._physics.drive, self._me, goal))

    def reject(self, task: str) -> None:
        self._act(partial(self._physics.reject, self._me, task))

    def admit(self, label: Label) -> None:
        self._act(partial(self._physics.admit, label), moves=False)

    def divert(self, task: str) -> None:
        self._act(partial(self._physics.divert, self._me, task), moves=False)

    def scan(self) -> Sequence[Label]:
        return self._physics.scan(self._me)

    def hand_over(self, task: str, robot: NodeId, token: str) -> bool:
        return self._act(partial(self._physics.hand_over, self._me, task, robot, token))

    def take(self, task: str, robot: NodeId) -> bool:
        return self._act(partial(self._physics.take, self._me, task, robot))

    def _act(self, effect: Callable[[float], bool | None], *, moves: bool = True) -> bool:
        if moves and not self.attached:
            return False
        self._touch()
        done = effect(self._timeline.now)
        self._touch()
        return bool(done)


class Witness:
    """The recorder for one life of a node. It also keeps the view, by which faults find who is claiming."""

    def __init__(self, me: NodeId, writer: Writer) -> None:
        self.claimants: dict[int, NodeId] = {}
        self._me = me
        self._recorder = writer.recorder(me)
        self._view = writer.view
        self._count = writer.count

    def mute(self) -> None:
        """From now on only its counters are recorded, since a history has one view for each node."""
        self._recorder = (unread := MemoryWriter(float)).recorder(self._me)
        self._view = unread.view

    def view(self, lot: int, claimant: NodeId) -> None:
        self._view(self._me, lot, claimant)
        if claimant == NOBODY:
            self.claimants.pop(lot, None)
        else:
            self.claimants[lot] = claimant

    def lot(self, lot: int, task: str) -> None:
        self._recorder.lot(lot, task)

    def bid(self, lot: int, cost_s: float | None, *, halted: bool) -> None:
        self._recorder.bid(lot, cost_s, halted=halted)

    def event(self, ev: str, **fields: object) -> None:
        self._recorder.event(ev, **fields)

    def count(self, counter: str, by: int = 1) -> None:
        self._count(counter, by)

"""A few real bidders and desks on a radio whose links a test draws by hand, on virtual time."""

from collections import Counter
from collections.abc import Callable, Iterable
from random import Random

from skerry.auction import AuctionConfig, tuned
from skerry.hub.floor import Cell, Floor, parse_floor
from skerry.hub.names import NOBODY, Kind, NodeId
from skerry.hub.ports import Setting
from skerry.hub.strategy import Bidder, Desk, Outlook, Party

INDUCT, OTHER_INDUCT, EJECT = Kind.INDUCT + 0, Kind.INDUCT + 1, Kind.EJECT + 0
CORRIDOR = parse_floor("type octile\nheight 1\nwidth 201\nmap\nE" + "." * 99 + "S" + "." * 99 + "E")
"""A robot at cell x, driving 1 m/s, is x seconds from INDUCT."""
TICK_S = 0.01


class Member:
    """One node's ports."""

    mtu = 1200
    kbit_s = 6000.0

    def __init__(self, rig: "Rig", me: NodeId) -> None:
        self.rig, self.me = rig, me
        self.setting = Setting(me, rig.floor, 3.0, b"key", Random(rig.dice.random()), self.wall, self)
        self.origin = rig.dice.uniform(0, 1e6)
        self.inbox: list[bytes] = []
        self.views: dict[int, NodeId] = {}
        self.running = True
        self.wake = self.asleep_until = 0.0
        self.party: Party

    def wall(self) -> float:
        raise AssertionError("the auction read a wall clock")

    @property
    def now(self) -> float:
        return self.origin + self.rig.now

    def send(self, frame: bytes, urgent: bool = True) -> None:
        assert len(frame) <= self.mtu
        rig = self.rig
        rig.sent_bytes += len(frame)
        for other in rig.members.values():
            if other is not self and rig.hears(self.me, other.me) and rig.dice.random() >= rig.loss:
                rig.in_flight.append((other, frame, urgent))

    def nap(self, seconds: float) -> None:
        self.asleep_until = self.rig.now + seconds

    def view(self, lot: int, claimant: NodeId) -> None:
        self.rig.view_changes += 1
        if claimant == NOBODY:
            del self.views[lot]
        else:
            self.views[lot] = claimant
            assert len({self.rig.tasks[lot] for lot in self.views}) == len(self.views), "a task is held twice"

    def lot(self, lot: int, task: str) -> None:
        self.rig.tasks[lot] = task

    def bid(self, lot: int, cost_s: float | None, *, halted: bool) -> None: ...

    def event(self, ev: str, **fields: object) -> None: ...

    def count(self, counter: str, by: int = 1) -> None:
        self.rig.counts[counter] += by


class Rig:
    def __init__(self, loss: float = 0.0, seed: int = 1, floor: Floor = CORRIDOR, **tuning: object) -> None:
        self.strategy = tuned(AuctionConfig.of(**tuning))
        self.floor, self.loss, self.dice = floor, loss, Random(seed)
        self.hears: Callable[[NodeId, NodeId], bool] = lambda sender, hearer: True
        self.members: dict[NodeId, Member] = {}
        self.in_flight: list[tuple[Member, bytes, bool]] = []
        self.tasks: dict[int, str] = {}
        self.counts: Counter[str] = Counter()
        self.now = 0.0
        self.sent_bytes = self.view_changes = 0

    def robot(self, me: NodeId, cell: Cell, *, halted: bool = True) -> Bidder:
        member = self.members[me] = Member(self, me)
        member.party = bidder = self.strategy.bidder(member.setting, member)
        self.place(me, cell, halted=halted)
        return bidder

    def place(self, robot: NodeId, cell: Cell, *, halted: bool = True, free_in_s: float = 0.0) -> None:
        member = self.members[robot]
        member.party.on_outlook(Outlook(cell, 1.0, cell, free_in_s, halted, True), member.now)
        member.wake = 0.0

    def station(self, me: NodeId = INDUCT, epoch: int = 1) -> Desk:
        member = self.members[me] = Member(self, me)
        member.party = desk = self.strategy.desk(member.setting, member)
        desk.open(epoch, member.now)
        return desk

    def offer(self, *tasks: str, at: NodeId = INDUCT, eject: NodeId = EJECT) -> None:
        member = self.members[at]
        for order, task in enumerate(tasks):
            member.party.offer(task, eject, member.now + order / 5, member.now, fresh=True)
        member.wake = 0.0

    def split(self, island: Iterable[NodeId]) -> None:
        side = set(island)
        self.hears = lambda sender, hearer: (sender in side) == (hearer in side)

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            arriving, self.in_flight = self.in_flight, []
            for member, frame, urgent in arriving:
                member.inbox.append(frame)
                if urgent:
                    member.wake = min(member.wake, member.origin + member.asleep_until)
            for member in self.members.values():
                if member.running and member.now >= member.wake:
                    frames, member.inbox = member.inbox, []
                    member.wake = member.party.step(member.now, frames)

    def view(self, node: NodeId) -> dict[str, NodeId]:
        return {self.tasks[lot]: robot for lot, robot in self.members[node].views.items()}

    def agreed(self) -> dict[str, NodeId]:
        first, *others = (self.view(node) for node, member in self.members.items() if member.running)
        assert all(view == first for view in others), [first, *others]
        return first

"""A few real bidders and auctioneers on a radio whose links a test draws by hand, on virtual time."""

from collections import Counter
from collections.abc import Callable, Iterable
from random import Random

from skerry.auction import AuctionConfig, tuned
from skerry.floors.floor import Cell, Floor, parse_floor
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.ports import DIGEST_AT, DIGEST_END
from skerry.model.strategy import Auctioneer, Availability, Bidder, Participant
from skerry.net.radio.heard import CALLEE_AT, CALLEE_END
from tests.contexts import context_of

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
        self.context = context_of(me, rig.floor, 3.0, b"key", Random(rig.rng.random()), self.wall, self)
        self.context.robots = rig.robots
        self.origin = rig.rng.uniform(0, 1e6)
        self.inbox: list[bytes] = []
        self.views: dict[int, NodeId] = {}
        self.running = True
        self.digest: bytes | None = None
        self.wake = self.asleep_until = 0.0
        self.participant: Participant

    def wall(self) -> float:
        raise AssertionError("the auction read a wall clock")

    @property
    def now(self) -> float:
        return self.origin + self.rig.now

    def send(self, frame: bytes) -> None:
        assert len(frame) <= self.mtu
        rig = self.rig
        rig.sent_bytes += len(frame)
        for other in rig.members.values():
            if other is not self and rig.hears(self.me, other.me) and rig.rng.random() >= rig.loss:
                rig.in_flight.append((other, frame))

    def sleep_through(self, digest: bytes) -> None:
        self.digest = digest

    def nap(self, seconds: float) -> None:
        self.asleep_until = self.rig.now + seconds

    def view(self, task_key: int, claimant: NodeId) -> None:
        self.rig.view_changes += 1
        if claimant == NOBODY:
            del self.views[task_key]
        else:
            self.views[task_key] = claimant
            assert len({self.rig.tasks[task_key] for task_key in self.views}) == len(self.views), (
                "a task is held twice"
            )

    def task_key(self, task_key: int, task: str) -> None:
        self.rig.tasks[task_key] = task

    def bid(self, task_key: int, cost_s: float | None, *, halted: bool) -> None: ...

    def event(self, ev: str, **fields: object) -> None: ...

    def count(self, counter: str, by: int = 1) -> None:
        self.rig.counts[counter] += by


class Rig:
    def __init__(self, loss: float = 0.0, seed: int = 1, floor: Floor = CORRIDOR, **tuning: object) -> None:
        self.strategy = tuned(AuctionConfig.of(**tuning))
        self.floor, self.loss, self.rng = floor, loss, Random(seed)
        self.hears: Callable[[NodeId, NodeId], bool] = lambda sender, hearer: True
        self.members: dict[NodeId, Member] = {}
        self.robots: set[NodeId] = set()
        self.in_flight: list[tuple[Member, bytes]] = []
        self.tasks: dict[int, str] = {}
        self.counts: Counter[str] = Counter()
        self.now = 0.0
        self.sent_bytes = self.view_changes = 0

    def robot(self, me: NodeId, cell: Cell, *, halted: bool = True) -> Bidder:
        self.robots.add(me)
        member = self.members[me] = Member(self, me)
        member.participant = bidder = self.strategy.bidder(member.context, member)
        self.place(me, cell, halted=halted)
        return bidder

    def place(self, robot: NodeId, cell: Cell, *, halted: bool = True, free_in_s: float = 0.0) -> None:
        member = self.members[robot]
        member.participant.on_availability(Availability(cell, 1.0, cell, free_in_s, halted, True), member.now)
        member.wake = 0.0

    def station(self, me: NodeId = INDUCT, epoch: int = 1) -> Auctioneer:
        member = self.members[me] = Member(self, me)
        member.participant = auctioneer = self.strategy.auctioneer(member.context, member)
        auctioneer.open(epoch, member.now)
        return auctioneer

    def offer(self, *tasks: str, at: NodeId = INDUCT, eject: NodeId = EJECT) -> None:
        member = self.members[at]
        for order, task in enumerate(tasks):
            member.participant.offer(task, eject, member.now + order / 5, member.now, fresh=True)
        member.wake = 0.0

    def split(self, island: Iterable[NodeId]) -> None:
        side = set(island)
        self.hears = lambda sender, hearer: (sender in side) == (hearer in side)

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            arriving, self.in_flight = self.in_flight, []
            for member, frame in arriving:
                member.inbox.append(frame)
                is_called = frame[CALLEE_AT:CALLEE_END] == member.me.to_bytes(2)
                if is_called or frame[DIGEST_AT:DIGEST_END] != member.digest:
                    member.wake = min(member.wake, member.origin + member.asleep_until)
            for member in self.members.values():
                if member.running and member.now >= member.wake:
                    frames, member.inbox = member.inbox, []
                    member.wake = member.participant.step(member.now, frames)

    def view(self, node: NodeId) -> dict[str, NodeId]:
        return {self.tasks[task_key]: robot for task_key, robot in self.members[node].views.items()}

    def agreed(self) -> dict[str, NodeId]:
        first, *others = (self.view(node) for node, member in self.members.items() if member.running)
        assert all(view == first for view in others), [first, *others]
        return first

"""Robots that stand in one corridor, and a station at each end: whole stories, with explicit time."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from random import Random

from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.floors.floor import parse_floor
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.ports import LEASE_S, NodeContext
from skerry.model.strategy import DOCK_SYNC_BYTES, Availability
from skerry_testbed.baselines.cbba.auctioneer import CbbaAuctioneer
from skerry_testbed.baselines.cbba.belief_message import (
    BeliefMessage,
    ListedTask,
    Timestamp,
    WinningBid,
    encode,
)
from skerry_testbed.baselines.cbba.bidder import CbbaBidder
from skerry_testbed.baselines.cbba.bundle import CbbaBundle
from tests.contexts import context_of

FLOOR = parse_floor("type octile\nheight 1\nwidth 101\nmap\nES" + "." * 48 + "S" + "." * 48 + "SE")
WEST, EAST = Kind.INDUCT + 0, Kind.INDUCT + 1
BY_WEST, MIDDLE, BY_EAST = Kind.EJECT + 0, Kind.EJECT + 1, Kind.EJECT + 2
TICK_S = 0.02


@dataclass
class Ports:
    """One node's radio and recorder."""

    tasks: dict[int, str]
    counts: Counter[str]
    mtu: int = 1200
    kbit_s: float = 6000
    sent: list[bytes] = field(default_factory=list)
    names: dict[int, NodeId] = field(default_factory=dict)

    def send(self, frame: bytes) -> None:
        assert len(frame) <= self.mtu
        self.counts["bytes"] += len(frame)
        self.sent.append(frame)

    def view(self, listed: int, claimant: NodeId) -> None:
        self.names[listed] = claimant

    def task_key(self, listed: int, task: str) -> None:
        self.tasks[listed] = task

    def bid(self, listed: int, cost_s: float | None, *, halted: bool) -> None: ...

    def event(self, ev: str, **fields: object) -> None:
        pass

    def count(self, counter: str, by: int = 1) -> None:
        self.counts[counter] += by


class Corridor:
    """Each node hears the next one on either side. Every clock is different."""

    def __init__(
        self, cells: Iterable[int], loss: float = 0.0, seed: int = 1, mtu: int = 1200, kbit_s: float = 6000
    ) -> None:
        self.kbit_s = kbit_s
        self.now, self.loss, self.mtu, self.random = 0.0, loss, mtu, Random(seed)
        self.cells = dict(enumerate(cells))
        self.order = [WEST, *self.cells, EAST]
        self.cut_after: NodeId | None = None
        self.counts: Counter[str] = Counter()
        self.tasks: dict[int, str] = {}
        self.ports: dict[NodeId, Ports] = {}
        self.settings: dict[NodeId, NodeContext] = {}
        self.origins: dict[NodeId, float] = {}
        self.robots: dict[NodeId, CbbaBidder] = {}
        self.auctioneers: dict[NodeId, CbbaAuctioneer] = {}
        for node in self.order:
            self.start(node)
        self.run(1)

    def start(self, node: NodeId, epoch: int = 1) -> None:
        ports = self.ports[node] = Ports(self.tasks, self.counts, self.mtu, self.kbit_s)
        skew_s = self.origins[node] = self.random.uniform(0, 7200)
        context = context_of(node, FLOOR, 3.0, b"k" * 32, Random(skew_s), lambda: self.now + skew_s, ports)
        self.settings[node] = context
        if node in self.cells:
            self.robots[node] = CbbaBidder(context, ports)
            self.move(node, self.cells[node])
        else:
            self.auctioneers[node] = CbbaAuctioneer(context, ports)
            self.auctioneers[node].open(epoch, self.clock(node))

    def clock(self, node: NodeId) -> float:
        return self.now + self.origins[node]

    def move(self, robot: NodeId, cell: int, available: bool = True) -> None:
        self.robots[robot].on_availability(
            Availability(cell, 1.0, cell, 0.0, False, available), self.clock(robot)
        )

    def offer(self, task: str, induct: NodeId = WEST, eject: NodeId = MIDDLE) -> None:
        self.auctioneers[induct].offer(task, eject, self.clock(induct), self.clock(induct), fresh=True)

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            heard: dict[NodeId, list[bytes]] = {node: [] for node in self.order}
            for west, east in zip(self.order, self.order[1:], strict=False):
                for sender, receiver in () if west == self.cut_after else ((west, east), (east, west)):
                    heard[receiver] += [
                        f for f in self.ports[sender].sent if self.random.random() >= self.loss
                    ]
            for node in self.order:
                self.ports[node].sent.clear()
                (self.robots.get(node) or self.auctioneers[node]).step(self.clock(node), heard[node])

    def view(self, node: NodeId) -> dict[str, NodeId]:
        return {
            self.tasks[listed]: robot for listed, robot in self.ports[node].names.items() if robot != NOBODY
        }

    def agreed(self) -> dict[str, NodeId]:
        views = [self.view(node) for node in self.order]
        assert all(view == views[0] for view in views), views
        return views[0]


def test_the_nearest_robot_wins_and_drives_there() -> None:
    hall = Corridor([10, 40, 95])
    hall.offer("a", WEST)
    hall.offer("b", EAST)
    hall.run(1)
    assert hall.agreed() == {"a": 0, "b": 2}
    assert (hall.robots[0].goal, hall.robots[2].goal) == (WEST, EAST)
    assert hall.auctioneers[EAST].claimant("b") == 2


def test_equation_6_an_outbid_robot_releases_every_task_that_it_added_later() -> None:
    hall = Corridor([30, 60])
    hall.robots[1].bundle = CbbaBundle(hall.settings[1], length=1)
    hall.move(1, 60, available=False)
    hall.offer("first", WEST, BY_EAST)
    hall.offer("second", EAST)
    hall.run(1)
    assert hall.agreed() == {"first": 0, "second": 0}
    assert not hall.counts["cbba_released"]
    hall.move(1, 5)
    hall.run(1)
    assert hall.counts["cbba_released"]
    assert hall.agreed() == {"first": 1, "second": 0}


def test_a_task_is_inserted_at_its_best_place_in_the_path_and_its_bid_is_warped() -> None:
    hall = Corridor([95])
    hall.offer("far", WEST)
    hall.run(1)
    hall.offer("near", EAST, BY_EAST)
    hall.run(1)
    bundle = hall.robots[0].bundle
    assert [stop.beliefs.induct for stop in bundle.added] == [0, 1]
    assert [stop.beliefs.induct for stop in bundle.path] == [1, 0]
    assert bundle.added[1].claim == bundle.added[0].claim  # it costs 21 s against 95 s, but may bid no more


def test_islands_work_alone_and_the_merge_keeps_the_better_claim() -> None:
    hall = Corridor([10, 20, 30, 40])
    hall.offer("a")
    hall.run(1)
    hall.cut_after = 1
    hall.run(LEASE_S + 1)
    assert (hall.view(1), hall.view(3)) == ({"a": 0}, {"a": 2})
    hall.cut_after = None
    hall.run(1)
    assert hall.agreed() == {"a": 0}


def test_a_crashed_robots_claim_ends_with_its_lease_despite_the_echo() -> None:
    hall = Corridor([10, 20, 30])
    hall.offer("a")
    hall.run(1)
    hall.order.remove(0)
    hall.run(LEASE_S - 1)
    assert hall.agreed() == {"a": 0}
    hall.run(2)
    assert hall.agreed() == {"a": 1}


def test_a_lease_that_has_ended_is_not_revived_by_a_neighbour_whose_copy_ends_later() -> None:
    hall = Corridor([10])
    robot, now = hall.robots[0], hall.clock(0)

    def echo(count: int) -> bytes:
        return encode(
            [
                BeliefMessage(
                    0,
                    9,
                    1,
                    (ListedTask(1, 0, 0),),
                    [WinningBid(0xFFFF, 7)],
                    [Timestamp(7, count, lease_cs=5)],
                )
            ]
        )

    def named() -> NodeId:
        return robot.peer.beliefs_by_station[0].claims[1].robot

    robot.on_dock_sync(echo(count=3), now)
    assert named() == 7
    robot.step(now + 0.1, [])
    robot.on_dock_sync(echo(count=3), now + 0.1)
    assert named() == 0
    robot.on_dock_sync(echo(count=4), now + 0.1)
    assert named() == 7


def test_a_restarted_robot_disowns_its_old_claims_without_waiting_for_the_lease() -> None:
    hall = Corridor([10, 20])
    hall.offer("a")
    hall.run(3)
    hall.cells[0] = 90
    hall.start(0)
    hall.run(2)
    assert hall.agreed() == {"a": 1}
    assert hall.counts["cbba_count_resumed"]


def test_a_restarted_stations_list_replaces_its_old_one() -> None:
    hall = Corridor([10, 20])
    hall.offer("gone")
    hall.run(1)
    hall.start(WEST, epoch=2)
    hall.offer("kept")
    hall.run(2)
    assert hall.agreed() == {"kept": 0}


def test_an_awarded_parcel_stays_with_the_robot_at_the_dock_whoever_bids() -> None:
    hall = Corridor([10, 20])
    hall.offer("a")
    hall.run(1)
    assert hall.auctioneers[WEST].award([1], hall.clock(WEST)) == ("a", 1)
    hall.run(0.5)
    assert (hall.view(WEST), hall.view(0)) == ({"a": 1}, {})
    hall.offer("a")  # the handover failed
    hall.run(1)
    assert hall.agreed() == {"a": 0}


def test_a_group_still_agrees_now_and_then_while_a_blocked_dock_is_tried_again_and_again() -> None:
    hall = Corridor([0, 0])
    hall.offer("a")
    for _ in range(3):
        assert hall.auctioneers[WEST].award([1], hall.clock(WEST)) == ("a", 1)
        hall.run(0.9)
        hall.offer("a")
        assert hall.auctioneers[WEST].award([1], hall.clock(WEST)) is None
        hall.run(0.06)
        assert hall.agreed() == {}
        hall.run(0.06)


def test_a_robot_with_no_radio_learns_at_the_dock_that_its_parcel_has_gone() -> None:
    hall = Corridor([0])
    hall.offer("a")
    hall.run(1)
    hall.cut_after = WEST
    hall.auctioneers[WEST].close("a", hall.clock(WEST))
    hall.run(1)
    assert hall.view(0) == {"a": 0}
    hall.robots[0].on_dock_sync(hall.auctioneers[WEST].dock_sync(hall.clock(WEST)), hall.clock(0))
    assert hall.view(0) == {}


def test_an_idle_robot_visits_a_station_that_nobody_hears() -> None:
    hall = Corridor([0])
    hall.cut_after = 0
    assert hall.robots[0].goal == WEST
    hall.run(65)
    assert hall.robots[0].goal == EAST


def test_a_robot_leaves_a_silent_dock() -> None:
    hall = Corridor([0])
    hall.offer("a")
    hall.run(1)
    hall.robots[0].on_silent_dock(WEST, hall.clock(0))
    hall.run(1)
    assert (hall.agreed(), hall.robots[0].goal) == ({}, EAST)


def test_a_long_queue_is_cut_to_the_mtu_with_the_oldest_parcels_first() -> None:
    hall = Corridor(range(5, 100, 3), mtu=300)
    for robot, cell in hall.cells.items():
        hall.move(robot, cell, available=False)
    for number in range(100):
        hall.offer(f"p{number}")
    hall.run(2)
    for robot, cell in hall.cells.items():  # all bid at once, so there are more timestamps than fit
        hall.move(robot, cell)
    hall.run(4)
    assert {"p0", "p1", "p2"} <= set(hall.agreed()) and "p99" not in hall.agreed()
    assert hall.counts["cbba_page_cut"]
    assert len(hall.auctioneers[WEST].dock_sync(hall.clock(WEST))) <= DOCK_SYNC_BYTES


def test_nodes_slow_down_to_share_a_narrow_radio() -> None:
    hall = Corridor([10, 20, 30], kbit_s=40)
    for number in range(20):
        hall.offer(f"p{number}")
    hall.run(5)
    before = hall.counts["bytes"]
    hall.run(10)
    each_bytes_s = (hall.counts["bytes"] - before) / 10 / len(hall.order)
    assert 2 * each_bytes_s * 8 < 40_000  # what a robot hears of its two neighbours
    assert len(hall.agreed()) == 9


def test_a_page_that_makes_no_sense_is_counted_and_dropped() -> None:
    hall = Corridor([10])
    listed_tasks = (ListedTask(1, 0, 0),)
    for dock_sync in (
        b"\xc1",
        encode([BeliefMessage(7, 9, 1, (), [], [])]),
        encode([BeliefMessage(0, 9, 1, listed_tasks, [], [])]),
        encode([BeliefMessage(0, 9, 1, listed_tasks, [WinningBid(5, 3)], [])]),
    ):
        hall.robots[0].on_dock_sync(dock_sync, hall.clock(0))
    assert hall.counts["cbba_bad_page"] == 4


@settings(max_examples=15, deadline=None, derandomize=True)
@given(st.lists(st.integers(0, 100), min_size=2, max_size=6), st.integers(1, 12), st.integers())
def test_theorem_1_it_converges_to_a_conflict_free_assignment(
    cells: list[int], tasks: int, seed: int
) -> None:
    hall = Corridor(cells, loss=0.3, seed=seed)
    for number in range(tasks):
        hall.offer(f"p{number}", hall.random.choice([WEST, EAST]), Kind.EJECT + hall.random.randrange(3))
    hall.run(6)
    settled, bids = hall.agreed(), hall.counts["cbba_bid"]
    assert len(settled) == min(tasks, 3 * len(cells))
    hall.run(3)
    assert (hall.agreed(), hall.counts["cbba_bid"]) == (settled, bids)

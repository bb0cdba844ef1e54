"""On a busy site news goes to one station and comes back in waves, and no fault on the way loses any."""

from itertools import count
from math import inf
from random import Random

import pytest

from skerry.auction.consensus.claim import Claim
from skerry.auction.consensus.records import RecordStore
from skerry.auction.gossip.config import GossipConfig
from skerry.auction.gossip.message_format import NO_DEPTH
from skerry.auction.gossip.waves import Waves
from skerry.floors.floor import Floor
from skerry.model.node_names import NOBODY
from tests.auction.rig import CORRIDOR, EJECT, INDUCT, TICK_S, Rig

THREE_BELTS = Floor(CORRIDOR.free, [80, 100, 120], CORRIDOR.ejects)
WEST, MIDDLE, EAST = INDUCT, INDUCT + 1, INDUCT + 2
LINE = [WEST, 0, 1, 2, 3, MIDDLE, 4, 5, 6, 7, EAST]


class Line:
    """Each node hears only the next two on either side. The outer stations write records."""

    def __init__(self, **options: object) -> None:
        self.rig = rig = Rig(floor=THREE_BELTS, busy_robots=0.7 * 8, **options)
        rig.robots.update(range(8))
        self.cut: set[tuple[int, int]] = set()
        rig.hears = lambda a, b: abs(LINE.index(a) - LINE.index(b)) <= 2 and (a, b) not in self.cut
        for place, node in enumerate(LINE):
            rig.station(node) if node >= INDUCT else rig.robot(node, 79 + 4 * place, halted=False)
        self._versions, self._random = count(1), Random(1)
        rig.run(2)

    def gossip(self, node: int):
        return self.rig.members[node].participant._gossip

    def now_s(self, node: int) -> float:
        return self.gossip(node).clock.at(self.rig.members[node].now)

    def write(self, station: int) -> bytes:
        """A record that says that a slot is empty, as when a parcel has left."""
        member, version = self.rig.members[station], next(self._versions)
        claim = Claim(station, 10 + version % 100, 1, version, eject=NOBODY)
        self.gossip(station).publish(
            claim._replace(epoch=member.participant._slots.epoch), self.now_s(station)
        )
        member.participant._slots.is_foreign = lambda _: False
        member.wake = 0.0
        return member.participant._table.store.held(claim.key)

    def work(self, seconds: float) -> None:
        """With 20 records a second."""
        for tick in range(round(seconds / TICK_S)):
            if tick % 5 == 0:
                self.write(self._random.choice([WEST, EAST]))
            self.rig.run(TICK_S)

    def depths(self) -> list[int]:
        return [self.gossip(node)._waves.depth(self.now_s(node)) for node in LINE]

    def lacking(self, record: bytes) -> list[int]:
        running = [node for node in LINE if self.rig.members[node].running]
        return [node for node in running if self.gossip(node)._store.held(record) != record]

    def digests(self) -> set[int]:
        return {self.gossip(node)._store.digest for node in LINE}


@pytest.fixture
def busy() -> Line:
    line = Line()
    line.work(7)
    return line


def test_the_station_in_the_middle_is_the_root_while_the_site_is_busy(busy: Line) -> None:
    assert busy.depths() == [3, 2, 2, 1, 1, 0, 1, 1, 2, 2, 3]
    busy.rig.run(4)
    assert set(busy.depths()) == {NO_DEPTH} and len(busy.digests()) == 1


def test_a_burst_begins_no_waves() -> None:
    line = Line()
    line.work(2)
    assert set(line.depths()) == {NO_DEPTH}


def ticks_until_root(robots: int) -> int | None:
    waves = Waves(INDUCT, CORRIDOR, robots, GossipConfig())
    for tick in range(200):
        waves.on_news(10_000 + tick / 5)
        if waves.tick_s < inf:
            return tick
    return None


def test_a_small_fleet_has_no_waves_but_a_large_fleet_has_them_at_once() -> None:
    assert ticks_until_root(600) is None and 15 <= ticks_until_root(1100) <= 25
    assert ticks_until_root(3300) <= 5


def test_a_fleet_that_is_in_a_rush_for_good_begins_waves_all_the_same() -> None:
    line = Line()
    for _ in range(140):
        for _ in range(8):
            line.write(WEST)
        line.rig.run(0.05)
    assert line.depths() == [3, 2, 2, 1, 1, 0, 1, 1, 2, 2, 3]


def test_a_node_learns_twenty_records_a_second_in_five_steps(busy: Line) -> None:
    digests = set()
    for _ in range(40):
        busy.work(0.05)
        digests.add(busy.gossip(2)._store.digest)
    assert 9 <= len(digests) <= 12


def test_a_writer_acts_on_its_record_at_once_but_keeps_its_neighbours_digest(busy: Line) -> None:
    busy.rig.run(0.35)
    digests, record = busy.digests(), busy.write(WEST)
    assert len(digests) == 1 and busy.digests() == digests and busy.lacking(record) == LINE[1:]
    busy.rig.run(0.3)
    assert not busy.lacking(record) and len(busy.digests()) == 1 and not busy.gossip(WEST)._store.shown


def test_a_parcel_that_is_open_to_bids_and_the_bid_wait_for_no_wave(busy: Line) -> None:
    busy.rig.members[WEST].participant._bids.tie = lambda *_: None
    for task in "abcd":  # at each phase of the waves
        busy.rig.offer(task, at=WEST)
        busy.work(0.15)
        assert task in busy.rig.view(EAST)
        busy.rig.members[WEST].participant.close(task, busy.rig.members[WEST].now)
        busy.work(1.1)


def test_a_robot_near_the_dock_learns_before_the_wave_that_it_has_got_a_parcel(busy: Line) -> None:
    busy.rig.run(0.35)
    while busy.now_s(MIDDLE) % 0.2 > 0.02:
        busy.rig.run(TICK_S)
    busy.rig.offer("a", at=WEST)
    busy.rig.run(0.03)
    busy.rig.members[0].wake = 0.0
    busy.rig.run(TICK_S)
    assert [node for node in LINE if busy.rig.view(node)] == [WEST, 0] and len(busy.digests()) == 1


def test_a_wave_is_no_rush_but_a_flood_of_the_same_size_is(busy: Line) -> None:
    def rushes_after(floods: int) -> bool:
        busy.rig.run(0.5)
        for _ in range(floods):
            for _ in range(12):
                busy.write(MIDDLE)
            busy.rig.run(TICK_S)
            busy.gossip(MIDDLE).merge(busy.gossip(MIDDLE)._inward.release(), busy.now_s(MIDDLE), relay=True)
            busy.rig.members[MIDDLE].wake = 0.0
            busy.rig.run(0.03)
        return busy.gossip(4)._naps.in_rush(busy.now_s(4))

    assert not rushes_after(1) and rushes_after(3)


def test_a_record_goes_round_a_parent_that_has_crashed(busy: Line) -> None:
    waves = busy.gossip(WEST)._waves
    number = waves.number
    while waves.number == number:  # the next wave would lay another way
        busy.rig.run(TICK_S)
    busy.rig.members[waves.parent(0)].running = False
    record = busy.write(WEST)
    busy.rig.run(0.12)
    assert record in busy.gossip(MIDDLE)._inward._gathered


def test_a_node_whose_parents_are_all_deaf_to_it_soon_floods_the_record(busy: Line) -> None:
    busy.cut, record = {(WEST, 0), (WEST, 1)}, busy.write(WEST)
    busy.rig.run(0.5)  # the wave that should bring it is not overdue yet
    assert busy.gossip(WEST)._store.shown_for(record) == record


def test_a_record_that_can_get_no_nearer_to_the_root_is_flooded_on_the_way(busy: Line) -> None:
    busy.cut = {(1, 3), (1, 2), (0, 2)}
    record = busy.write(WEST)
    busy.work(0.45)
    assert not {0, 1} & set(busy.lacking(record))


def test_a_record_that_dies_with_the_root_is_flooded_by_its_writer_and_another_root_takes_over(
    busy: Line,
) -> None:
    while busy.now_s(MIDDLE) % 0.2 > 0.02:
        busy.rig.run(TICK_S)
    record = busy.write(WEST)
    busy.rig.run(0.08)
    assert record in busy.gossip(MIDDLE)._inward._gathered
    busy.rig.members[MIDDLE].running = False
    busy.work(1.1)
    assert not busy.lacking(record)
    busy.work(1)
    assert busy.depths().count(0) == 1 and busy.depths().count(NO_DEPTH) == 1


def test_a_node_that_has_missed_a_wave_says_so_and_is_pushed_its_records(busy: Line) -> None:
    digest = busy.gossip(EAST)._store.digest
    while busy.gossip(EAST)._store.digest == digest:
        busy.write(WEST)
        busy.rig.run(0.02)
    busy.cut, record = {(6, EAST), (7, EAST)}, busy.write(WEST)
    while 7 in busy.lacking(record):
        busy.rig.run(TICK_S)
    busy.rig.run(0.02)
    for node in (6, 7, EAST):  # no beacon is to come by chance
        busy.gossip(node)._beacon_s = busy.gossip(node)._early_beacon_s = busy.now_s(node) + 1
    busy.cut, answered = set(), busy.rig.counts["gossip_summary_answered"]
    assert busy.lacking(record) == [EAST]
    busy.rig.run(0.08)
    assert not busy.lacking(record) and busy.rig.counts["gossip_summary_answered"] == answered


@pytest.mark.parametrize("seed", range(3))
def test_every_record_crosses_a_lossy_line_within_the_time_that_promise_3_allows(seed: int) -> None:
    line = Line(loss=0.3, seed=seed)
    line.work(7)
    for _ in range(4):
        assert line.depths().count(NO_DEPTH) < len(LINE) / 2
        records = [line.write(WEST), line.write(EAST)]
        line.work(1.5)
        assert [line.lacking(record) for record in records] == [[], []]


@pytest.mark.parametrize("root_runs", [True, False])
def test_a_heartbeat_reaches_its_own_robot_with_everyone_else(busy: Line, root_runs: bool) -> None:
    def vouching() -> set[int]:
        return {node for node in LINE if busy.gossip(node)._table.heartbeats.vouches_for(0, halted=False)}

    busy.rig.members[MIDDLE].running = root_runs
    busy.gossip(0).heartbeat(0, busy.now_s(0), halted=False)
    busy.rig.members[0].wake = 0.0
    assert not vouching()
    busy.work(0.4 if root_runs else 1.1)
    assert vouching() | {MIDDLE} == set(LINE)


def test_any_change_of_a_hidden_record_leaves_the_digest_that_of_what_is_held() -> None:
    old, new, newer = (Claim(INDUCT, 0, 1, version, eject=EJECT).pack() for version in (1, 2, 3))
    hiding, plain = RecordStore(), RecordStore()
    plain.put(old, old, 0.0)
    hiding.put(new, new, 0.0)
    hiding.show(new, old, 0.0)
    assert (hiding.held(new), hiding.digest, hiding.summary(0, 99)) == (
        new,
        plain.digest,
        plain.summary(0, 99),
    )
    for store in (hiding, plain):
        store.put(newer, newer, 0.0)
    assert (hiding.digest, hiding.shown) == (plain.digest, {})


def test_parents_are_the_least_deep_neighbours_of_the_latest_wave() -> None:
    waves, now_s = Waves(0, CORRIDOR, 9, GossipConfig()), 10_000.1
    number = 50_000 << 16 & 0xFFFFFF
    waves.on_frame(9, number - (1 << 16), 0, now_s, now_s)
    for sender, depth in ((1, 5), (2, 4), (3, 4), (4, 6), (2, 4)):
        waves.on_frame(sender, number, depth, now_s, now_s)
    assert waves.depth(now_s) == 5 and waves.depth(now_s + 1) == NO_DEPTH
    assert [waves.parent(turn) for turn in range(6)] == [2, 3, 2, 2, 3, 1]


def test_calls_do_not_use_up_the_roots_share_of_a_crowded_air(busy: Line) -> None:
    busy.gossip(MIDDLE).neighbours.set_rate(120)
    busy.work(5)
    record = busy.write(MIDDLE)
    busy.work(0.3)
    assert not busy.lacking(record)


def test_a_relay_does_not_nap_between_waves(busy: Line) -> None:
    relays = [node for node in LINE if not busy.gossip(node).neighbours.quiet]
    busy.work(1)
    assert relays and all(busy.rig.members[node].asleep_until < busy.rig.now - 1 for node in relays)


@pytest.mark.parametrize(("records", "naps"), [(20, False), (200, True)])
def test_between_waves_a_relay_naps_in_a_surge_but_not_in_a_mere_rush(
    busy: Line, records: int, naps: bool
) -> None:
    relay = next(node for node in range(8) if not busy.gossip(node).neighbours.quiet)
    began = busy.rig.now
    for _ in range(4):
        busy.gossip(relay)._naps.on_news(records // 2, busy.now_s(relay), busy.now_s(relay))
        busy.work(0.1)
    assert (busy.rig.members[relay].asleep_until > began) == naps


def sent_number(tick: int, rank: int) -> int:
    return (tick << 16 | rank) & 0xFFFFFF


def test_a_far_root_keeps_its_followers_until_it_falls_silent_and_its_last_wave_is_not_handed_back() -> None:
    """A nearer root's waves are always newer. Those once won, so two roots far apart both lasted."""
    waves = Waves(0, CORRIDOR, 9, GossipConfig())

    def depth_after(tick: int, rank: int, depth: int, now_s: float) -> int:
        waves.on_frame(1, sent_number(50_000 + tick, rank), depth, 10_000 + now_s, 10_000 + now_s)
        return waves.depth(10_000 + now_s)

    assert depth_after(5, rank=1, depth=2, now_s=1.0) == 3
    assert depth_after(0, rank=7, depth=90, now_s=1.1) == 91 == depth_after(6, rank=1, depth=2, now_s=1.2)
    assert depth_after(10, rank=1, depth=2, now_s=2.0) == 3 == depth_after(0, rank=7, depth=90, now_s=2.1)
    assert depth_after(6, rank=7, depth=90, now_s=2.2) == 91


def test_a_site_that_waves_take_over_a_second_to_cross_has_one_root() -> None:
    rig, chain = Rig(floor=THREE_BELTS, busy_robots=0.0), [WEST, *range(100), MIDDLE]
    places = {node: place for place, node in enumerate(chain)}
    rig.hears = lambda a, b: abs(places[a] - places[b]) == 1
    stations = {node: rig.station(node) for node in (WEST, MIDDLE)}
    for robot in range(100):
        rig.robot(robot, 90)
    for version in range(1, 50):
        for node, station in stations.items():
            station._slots.is_foreign, member = lambda _: False, rig.members[node]
            claim = Claim(node, 10, max(1, station._slots.epoch), version, eject=NOBODY)
            station._gossip.publish(claim, station._gossip.clock.at(member.now))
            member.wake = 0.0
        rig.run(0.15)
    assert [node for node, station in stations.items() if station._gossip._waves.tick_s < inf] == [MIDDLE]


def test_a_record_that_is_lost_on_its_way_is_sent_inward_again_and_not_flooded(busy: Line) -> None:
    while busy.now_s(MIDDLE) % 0.2 > 0.02:
        busy.rig.run(TICK_S)
    record, root = busy.write(WEST), busy.gossip(MIDDLE)._inward
    busy.rig.run(0.08)
    root._gathered.remove(record)
    for _ in range(20):
        busy.work(0.05)
        if record in root._gathered:
            break
    assert record in root._gathered and busy.lacking(record) == LINE[1:]


def test_a_record_that_the_root_swallows_twice_is_flooded_within_promise_3(busy: Line) -> None:
    record, root = busy.write(WEST), busy.gossip(MIDDLE)._inward
    for tick in range(round(1.6 / TICK_S)):
        if tick % 5 == 0:
            busy.write(EAST)
        busy.rig.run(TICK_S)
        root._gathered[:] = [one for one in root._gathered if one != record]
    assert not busy.lacking(record)


def test_robots_that_wait_for_their_processors_keep_their_root_and_get_fewer_waves(
    busy: Line, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tests.auction.rig.TICK_S", tick_s := 0.002)  # or else the rig itself would be late

    def waves_in_three_seconds(wait_s: float) -> int:
        digests, ready_at = set(), dict.fromkeys(range(8), inf)
        for tick in range(round(3 / tick_s)):
            for robot in range(8):
                member = busy.rig.members[robot]
                is_wanted = member.now >= member.wake
                ready_at[robot] = min(ready_at[robot], busy.rig.now + wait_s) if is_wanted else inf
                member.running = not wait_s or busy.rig.now >= ready_at[robot]
            if tick % 25 == 0:
                busy.write(WEST)
            busy.rig.run(tick_s)
            digests.add(busy.gossip(EAST)._store.digest)
        return len(digests)

    waves_in_three_seconds(0.08)
    assert 4 <= waves_in_three_seconds(0.08) <= 7
    assert busy.depths().count(0) == 1 and NO_DEPTH not in busy.depths()
    waves_in_three_seconds(0.0)
    assert waves_in_three_seconds(0.0) >= 14


def test_a_node_with_few_neighbours_says_again_that_it_has_missed_a_wave(busy: Line) -> None:
    digest = busy.gossip(EAST)._store.digest
    while busy.gossip(EAST)._store.digest == digest:
        busy.write(WEST)
        busy.rig.run(0.02)
    busy.cut, record = {(6, EAST), (7, EAST), (EAST, 6), (EAST, 7)}, busy.write(WEST)
    while 7 in busy.lacking(record):
        busy.rig.run(TICK_S)
    busy.rig.run(0.07)  # its first beacon is lost
    for node in (6, 7, EAST):  # no beacon is to come by chance
        busy.gossip(node)._beacon_s = busy.gossip(node)._early_beacon_s = busy.now_s(node) + 1
    busy.cut = set()
    assert busy.lacking(record) == [EAST]
    busy.rig.run(0.1)
    assert not busy.lacking(record)

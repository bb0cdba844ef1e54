"""No answer goes back on one that a client has had, at a station or at its mirror."""

import math
from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.model.ports import Transfer
from skerry.model.requests import Query
from skerry.model.tasks import State, StatusCode, TaskRequest, TaskResponse, TaskStatus
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite, on_time
from tests.induct.fakes import FakeHardware

LAST = HOME + 5


def part(site: FakeSite, *these: NodeId) -> None:
    """From the other induct stations. Clients, robots and eject stations still reach them."""
    site.parted |= {frozenset((one, other)) for one in these for other in site.inducts if other not in these}


def listed(site: FakeSite, at: NodeId) -> dict[str, str]:
    page = site.get(at, "page", Query(induct=HOME, limit=500))
    assert page.code is StatusCode.OK, page
    return {status.task_request.barcode: status.state.value for status in page.tasks}


def streamed(site: FakeSite) -> list[str]:
    return [one.status.task_request.barcode for one in site.get(HOME, "outcomes", 0, 9).outcomes]


def is_ever_ready(site: FakeSite) -> bool:
    site.run(30, until=lambda: site.get(HOME, "health").ready)
    return site.get(HOME, "health").ready


class TestLists:
    def test_a_mirror_that_lags_lists_what_its_dead_station_had_saved(self) -> None:
        site = FakeSite(inducts=6, robots=0)
        site.submit("old")
        site.run(2)
        site.parted.add(frozenset((HOME, FIRST)))
        site.ask(HOME, "cancel", "old")
        site.submit("new")
        site.run(2)
        site.crash(HOME)
        site.run(30)
        assert listed(site, FIRST) == {"old": "cancelled", "new": "waiting"}

    def test_it_catches_up_on_many_long_rows_over_a_poor_wire(self) -> None:
        site, rng = FakeSite(inducts=6, robots=0, queue=200), Random(1)
        tasks = [f"{number:064}" for number in range(200)]
        for number, task in enumerate(tasks):
            if number == 80:
                site.parted.add(frozenset((HOME, FIRST)))
            site.submit(task)
        site.crash(HOME)
        site.fate = lambda point: math.inf if point.what == "wire" and rng.random() < 0.05 else 0.0
        assert list(listed(site, FIRST)) == tasks

    def test_a_mirror_lists_a_task_as_soon_as_it_is_saved(self) -> None:
        site = FakeSite(inducts=6, robots=0)
        site.submit("p")
        assert listed(site, LAST) == {"p": "waiting"}

    def test_an_only_mirror_lists_the_tasks_of_its_dead_station_once_that_is_written_off(self) -> None:
        site = FakeSite(inducts=2, robots=0)
        site.submit("p")
        site.crash(HOME)
        assert site.ask(FIRST, "retire", HOME, accept_loss=True).code is StatusCode.OK
        site.run(60)
        assert listed(site, FIRST) == {"p": "undeliverable"}
        assert site.outcome("p", FIRST) == "induct_retired"

    def test_until_then_it_gives_no_list_and_says_whom_it_waits_for(self) -> None:
        site = FakeSite(inducts=2, robots=0)
        site.submit("p")
        assert listed(site, FIRST) == {"p": "waiting"}
        site.crash(HOME)
        for wait_s in (0, 60):
            site.run(wait_s)
            page = site.get(FIRST, "page", Query(induct=HOME))
            assert (page.code, page.tasks) == (503, ()) and "waiting for induct-0" in page.detail
        site.start(HOME)
        site.run(1)
        assert listed(site, FIRST) == {"p": "waiting"}

    def test_of_two_mirrors_each_lists_the_tasks_of_their_dead_station_at_once(self) -> None:
        site = FakeSite(inducts=3, robots=0)
        site.submit("p")
        site.run(2)
        site.crash(HOME)
        assert listed(site, FIRST) == listed(site, HOME + 2) == {"p": "waiting"}


class TestStream:
    def test_its_end_waits_for_an_outcome_that_only_the_mirrors_know(self) -> None:
        site = FakeSite(inducts=6)
        site.submit("p")
        site.run(2)
        site.cut.add(HOME)
        site.run(40, until=lambda: site.delivered)
        site.run(5)
        assert site.outcome("p", FIRST) == "delivered"
        site.cut.clear()
        assert streamed(site) == ["p"]

    @pytest.mark.parametrize("fault", ["pause", "cut"])
    def test_an_outcome_ages_only_while_it_can_be_read(self, fault: str) -> None:
        site = FakeSite(robots=0, retention_s=20.0)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.run(1)
        site.pause(HOME) if fault == "pause" else site.cut.add(HOME)
        site.run(60)
        site.cut.clear()
        site.resume(HOME)
        site.run(5)
        assert streamed(site) == ["p"]
        site.run(30)
        assert streamed(site) == []

    def test_an_outcome_does_not_age_while_the_station_s_plan_is_unconfirmed(self) -> None:
        """Bug 364. The station then lets no reader in."""
        site = FakeSite(robots=0, retention_s=20.0)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.nodes[HOME].plan_confirmation = Mock(confirmed=False, step=lambda now: math.inf)
        site.run(60)
        site.nodes[HOME].plan_confirmation.confirmed = True
        assert streamed(site) == ["p"]
        site.run(35)
        assert streamed(site) == []

    def test_a_pause_does_not_count_though_the_wire_was_heard_lately(self) -> None:
        site = FakeSite(robots=0, retention_s=10.0)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.pause(HOME)
        site.run(15)
        site.resume(HOME)
        site.run(1)
        assert streamed(site) == ["p"]

    def test_an_outcome_does_not_age_at_a_lone_station_whose_cable_is_dead(self) -> None:
        site = FakeSite(inducts=1, robots=0, retention_s=60.0)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.cut.add(HOME)
        site.run(120)
        site.cut.clear()
        assert streamed(site) == ["p"]
        site.run(80)
        assert streamed(site) == []

    @pytest.mark.parametrize(("verb", "arguments"), [("outcomes", (0, 9)), ("page", (Query(),))])
    def test_a_reader_shows_a_lone_station_that_its_wire_works(self, verb: str, arguments: tuple) -> None:
        site = FakeSite(inducts=1, robots=0, late=[EJECT, OTHER_EJECT])
        site.confirm_plan(HOME)
        site.submit("p")
        for _ in range(80):
            site.get(HOME, verb, *arguments)
            site.run(4)
        assert streamed(site) == ["p"]


@pytest.mark.parametrize(
    ("verb", "arguments"),
    [
        ("submit", (TaskRequest("p", EJECT),)),
        ("submit", (TaskRequest("p", OTHER_EJECT),)),
        ("read", (HOME, "p")),
        ("read", (HOME, "ended")),
        ("read", (HOME, "unknown")),
        ("cancel", ("unknown",)),
        ("prioritise", ("p", 0)),
        ("redirect", ("p", EJECT)),
        ("page", (Query(),)),
        ("accept_loss", ()),
    ],
)
def test_a_station_that_is_cut_from_its_mirrors_answers_503(verb: str, arguments: tuple) -> None:
    """It can't tell whether it has been retired, or whether a second copy has taken its place."""
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.submit("ended")
    site.ask(HOME, "cancel", "ended")
    part(site, HOME)
    assert site.ask(HOME, verb, *arguments).code is StatusCode.UNAVAILABLE


def test_an_only_mirror_that_was_written_off_behind_a_cut_denies_no_saved_task() -> None:
    site = FakeSite(inducts=2, robots=0)
    site.submit("old")
    part(site, FIRST)
    assert site.ask(HOME, "retire", FIRST, accept_loss=True).code is StatusCode.OK
    site.run(5)
    assert (site.ask(HOME, "cancel", "old").code, site.submit("new")) == (200, 201)
    answers = [site.ask(FIRST, "read", HOME, barcode) for barcode in ("old", "new")]
    assert [one.code for one in (*answers, site.get(FIRST, "page", Query(induct=HOME)))] == [503] * 3


def test_a_cut_off_station_still_tells_final_outcomes_but_not_that_they_are_all() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.ask(HOME, "cancel", "p")
    part(site, HOME)
    assert site.ask(HOME, "read", HOME, "p", attempt=1).code is StatusCode.OK
    [outcome] = site.get(HOME, "outcomes", 0, 9).outcomes
    assert site.get(HOME, "outcomes", outcome.cursor, 9).code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize(
    ("verb", "arguments"),
    [("read", (HOME, "p")), ("submit", (TaskRequest("p", EJECT),)), ("cancel", ("p",)), ("page", (Query(),))],
)
def test_a_pickup_is_told_only_once_it_is_committed(verb: str, arguments: tuple) -> None:
    """Three replicas of six are a read quorum, on either side of the split."""
    site = FakeSite(inducts=6, late=[0])
    site.submit("p")
    site.run(2)
    site.as_the_next_lift_starts(lambda: part(site, *site.inducts[:3]))
    site.start(0)
    site.run(3)
    assert site.handovers
    assert site.ask(HOME, verb, *arguments).code is StatusCode.UNAVAILABLE
    assert site.outcome("p", LAST) == "waiting"


def test_a_mirror_that_lags_shows_no_ended_attempt_as_open() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.run(2)
    site.parted.add(frozenset((HOME, FIRST)))
    site.ask(HOME, "cancel", "p")
    site.submit("p", attempt=2)
    assert [status.state for status in site.ask(FIRST, "read", HOME, "p").earlier] == [State.CANCELLED]


def test_a_mirror_tells_a_later_attempt_at_once_if_all_before_it_have_ended() -> None:
    site = FakeSite(inducts=6, robots=0)
    for attempt in (1, 2):
        site.submit("p", attempt=attempt)
        site.ask(HOME, "cancel", "p")
    site.run(2)
    part(site, FIRST)
    assert len(site.ask(FIRST, "read", HOME, "p", attempt=2).earlier) == 1


def test_a_priority_that_a_pickup_overtakes_is_not_refused() -> None:
    site = FakeSite(late=[0])
    site.submit("older")
    site.submit("p")
    part(site, HOME)
    answers = site.send(HOME, "prioritise", "p", 9)
    site.start(0)
    site.run(1, until=lambda: site.handovers)
    site.parted.clear()
    site.run(2)
    assert [(one.code, one.status and one.status.state) for one in answers] == [(200, State.PICKED_UP)]
    assert site.ask(HOME, "prioritise", "p", 9).code is StatusCode.OK


def test_an_idle_station_notices_that_it_can_save_nothing() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.run(10)
    part(site, *site.inducts[:3])
    site.run(7)
    assert not any(site.get(station, "health").ready for station in site.inducts)
    site.parted.clear()
    site.run(2)
    assert all(site.get(station, "health").ready for station in site.inducts)


def test_a_station_that_hears_its_mirrors_and_is_not_heard_is_not_ready() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.fate = lambda point: math.inf if (point.node, point.what) == (HOME, "wire") else 0.0
    site.run(7)
    assert not is_ever_ready(site)
    site.fate = on_time
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED


def test_a_station_whose_mirrors_run_but_cannot_rejoin_is_not_ready() -> None:
    """Two are dead and two have restarted, which leaves too few for a new generation."""
    site = FakeSite(inducts=6, robots=0)
    for mirror, for_s in zip(site.inducts[2:], (1, 1, math.inf, math.inf), strict=True):
        site.crash(mirror, for_s=for_s)
    site.run(7)
    assert not is_ever_ready(site)
    site.start(LAST)
    site.run(3)
    assert site.submit("p") is StatusCode.SAVED


def test_a_station_is_not_ready_while_too_many_mirrors_have_full_disks() -> None:
    site = FakeSite(inducts=6, robots=0)
    for mirror in site.inducts[1:4]:
        site.hardware[mirror].failing = "unwritten"
    assert site.submit("p") is StatusCode.UNAVAILABLE
    site.run(7)
    assert not is_ever_ready(site)


def test_an_idle_station_with_a_full_disk_is_not_ready() -> None:
    site = FakeSite(robots=0)
    site.hardware[HOME].failing = "unwritten"
    site.run(600)
    assert not is_ever_ready(site), site.get(HOME, "health")


def test_a_drained_station_says_that_its_disk_is_full() -> None:
    """It is still a mirror."""
    site = FakeSite(robots=0)
    assert site.ask(HOME, "drain", True).code is StatusCode.OK
    site.run(5)
    site.hardware[HOME].failing = "unwritten"
    assert "disk" in site.get(HOME, "health").detail


def test_a_station_is_not_ready_while_an_idle_mirror_that_it_needs_has_a_full_disk() -> None:
    site = FakeSite(inducts=3, robots=0)
    site.hardware[mirror := site.inducts[1]].failing = "unwritten"
    assert not site.get(mirror, "health").ready
    site.run(7)
    assert not is_ever_ready(site)
    site.hardware[mirror].failing = ""
    site.run(7)
    assert site.submit("p") is StatusCode.SAVED


@pytest.mark.parametrize(("inducts", "dead"), [(2, 0), (3, 0), (3, 1), (6, 0), (6, 2)])
def test_tasks_can_be_read_while_every_disk_is_full(inducts: int, dead: int) -> None:
    """As when all stations share one computer."""
    site = FakeSite(inducts, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    for station in site.inducts:
        site.hardware[station].failing = "unwritten"
    for station in site.inducts[1 : 1 + dead]:
        site.crash(station)
    for _ in range(10):
        site.run(3.3)
        assert site.outcome("p") == "waiting"


@pytest.mark.parametrize("inducts", [1, 2, 3, 6])
@pytest.mark.parametrize("full", [slice(None), slice(1), slice(1, None)], ids=["all", "its own", "mirrors"])
def test_a_write_that_waits_for_room_holds_up_only_the_reads_of_its_own_task(
    inducts: int, full: slice
) -> None:
    site = FakeSite(inducts, robots=0)
    assert site.submit("p") == site.submit("cancelled") == StatusCode.SAVED
    site.run(10)
    for station in site.inducts[full]:
        site.hardware[station].failing = "unwritten"
    is_stuck = bool(site.inducts[full])
    assert site.ask(HOME, "cancel", "cancelled").code == (503 if is_stuck else 200)
    for _ in range(10):
        site.run(3.3)
        assert {site.outcome("p", at) for at in site.inducts} == {"waiting"}
        assert site.ask(HOME, "read", HOME, "cancelled").code == (503 if is_stuck else 200)
    for station in site.inducts:
        site.hardware[station].failing = ""
    site.run(5)
    assert site.outcome("cancelled") == "cancelled"


def test_a_row_that_is_on_no_disk_is_not_committed_by_the_probes_of_reads() -> None:
    site = FakeSite(inducts=3, robots=0)
    site.submit("p")
    site.run(2)
    for mirror in site.inducts[1:]:
        site.hardware[mirror].failing = "unwritten"
    assert site.ask(HOME, "cancel", "p").code is StatusCode.UNAVAILABLE
    assert {site.ask(at, "read", HOME, "p").code for at in site.inducts * 2} == {StatusCode.UNAVAILABLE}


def test_a_station_that_restarts_with_a_full_disk_says_so_and_its_mirrors_answer() -> None:
    """It can't promise to a new generation, and so can't know that its disk is not an old one."""
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.hardware[HOME].failing = "unwritten"
    site.restart(HOME)
    for _ in range(10):
        site.run(3.3)
        assert "disk is full" in site.ask(HOME, "read", HOME, "p").detail
        assert site.outcome("p", FIRST) == "waiting"
    site.hardware[HOME].failing = ""
    site.run(5)
    assert site.outcome("p") == "waiting"


def test_a_read_does_not_make_a_station_ready_whose_mirror_has_a_full_disk() -> None:
    site = FakeSite(inducts=3, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    site.run(10)
    for mirror in site.inducts[1:]:
        site.hardware[mirror].failing = "unwritten"
    site.run(7)
    for _ in range(20):
        site.run(0.7)
        assert site.outcome("p") == "waiting" and not site.get(HOME, "health").ready


@pytest.mark.parametrize(("robots", "outcome"), [(0, "no_robot"), (1, "unconfirmed")])
def test_a_lone_station_ends_its_tasks_though_no_client_asks(robots: int, outcome: str) -> None:
    site = FakeSite(inducts=1, robots=robots, late=[EJECT, OTHER_EJECT])
    site.confirm_plan(HOME)
    site.submit("p")
    site.run(site.config.no_robot_s + 600)
    assert site.outcome("p") == outcome


def test_but_its_own_dead_cable_costs_no_parcel_until_then() -> None:
    site = FakeSite(inducts=1, late=[0])
    site.submit("p")
    site.run(10)
    site.cut.add(HOME)
    site.start(0)
    site.run(site.config.no_robot_s)
    site.cut.clear()
    site.run(120)
    assert site.outcome("p") == "delivered"


def test_nor_while_a_client_that_does_not_need_that_cable_keeps_asking() -> None:
    """`tests/runtime` has the tests of which clients those are."""
    site = FakeSite(inducts=1, robots=0, give_up_s=28.0)
    site.nodes[HOME].requests.client_vouches = lambda: False
    site.submit("p")
    site.parted |= {frozenset((HOME, eject)) for eject in (EJECT, OTHER_EJECT)}
    for _ in range(20):
        site.run(4)
        assert site.outcome("p") == "waiting"


def test_a_mirror_that_lags_does_not_take_a_carrier_back_to_where_it_was_seen_before() -> None:
    site = FakeSite(inducts=6, replace_after_s=1000.0)
    site.hardware[EJECT].take = lambda *_: False
    site.submit("p")
    site.run(5)
    site.parted |= {frozenset((LAST, other)) for other in (HOME, EJECT)}
    committed = site.nodes[HOME]._own.ledger.committed
    site.run(100, until=lambda: committed[site.handovers[0][1]].carrier_status.at_eject)
    lagging = site.nodes[LAST]._held[HOME].ledger.rows[site.handovers[0][1]]
    assert not lagging.carrier_status.at_eject
    assert [site.status("p", at).last_seen for at in (HOME, LAST)] == [site.floor.cell_of(EJECT)] * 2


def test_a_delivery_keeps_the_time_that_a_client_was_told() -> None:
    site = FakeSite(inducts=6)
    site.submit("p")
    site.run(60, until=lambda: site.delivered)
    part(site, HOME)
    site.run(30)
    told = site.status("p", FIRST)
    assert told.state is State.DELIVERED
    site.parted.clear()
    site.run(10)
    assert site.status("p", FIRST) == told and told.ended_at


def delivered_by_its_carriers_word(*unaware: NodeId) -> FakeSite:
    """The eject station lost its wire as it took the parcel, and still has the receipt."""
    site = FakeSite(inducts=6)
    site.submit("p")
    site.fate = lambda point: (
        math.inf if site.delivered and (point.node, point.what) == (EJECT, "wire") else 0.0
    )
    site.run(60, until=lambda: site.delivered)
    for station in unaware:
        part(site, station)
    site.run(60)
    assert (site.outcome("p"), site.status("p").ended_at) == ("delivered", None)
    return site


def told_everywhere(site: FakeSite) -> set[TaskStatus]:
    """In reads, lists and the stream."""
    listed = (site.get(at, "page", Query(induct=HOME)).tasks[0] for at in site.inducts)
    streamed = (one.status for one in site.get(HOME, "outcomes", 0, 9).outcomes)
    return {*(site.status("p", at) for at in site.inducts), *listed, *streamed}


def test_a_delivery_that_its_carrier_reported_gets_no_time_from_the_receipt() -> None:
    site = delivered_by_its_carriers_word()
    told = site.status("p")
    site.fate = on_time
    site.run(30)
    assert told_everywhere(site) == {told}


def test_a_delivery_that_its_carrier_reported_reads_the_same_once_the_receipt_has_come() -> None:
    site = FakeSite(inducts=1)
    site.submit("p")
    site.fate = lambda point: (
        math.inf if site.delivered and (point.node, point.what) == (EJECT, "wire") else 0.0
    )
    site.run(120)
    told = site.status("p")
    site.fate = on_time
    site.run(30)
    assert site.outcome("p") == "delivered"
    assert site.status("p") == told


def test_nor_from_a_mirror_that_wrote_the_receipt_behind_a_cut() -> None:
    site = delivered_by_its_carriers_word(FIRST)
    told = site.status("p")
    site.parted = {frozenset((EJECT, station)) for station in site.inducts if station != FIRST}
    part(site, FIRST)
    site.fate = on_time
    site.run(30)
    assert site.nodes[FIRST]._held[HOME].ledger.rows[told.task].end.at
    site.parted.clear()
    part(site, LAST)
    site.parted.add(frozenset((EJECT, LAST)))
    site.run(10)
    assert site.status("p") == told == site.ask(LAST, "read", HOME, "p", attempt=1).status
    site.parted.clear()
    site.run(10)
    assert told_everywhere(site) == {told}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_delivery_that_mirrors_have_told_gets_no_time_of_pickup_from_its_station(restarts: bool) -> None:
    site = FakeSite(inducts=6, late=[0])
    site.submit("p")
    site.as_the_next_lift_starts(lambda: part(site, HOME))
    site.start(0)
    site.run(60)
    told = site.status("p", LAST)
    assert (told.state, told.picked_up_at) == (State.DELIVERED, None)
    site.parted.clear()
    part(site, LAST)
    site.run(10)
    assert site.status("p") == told == site.ask(LAST, "read", HOME, "p", attempt=1).status
    site.parted.clear()
    for station in site.inducts * restarts:
        site.restart(station)
    site.run(10)
    assert told_everywhere(site) == {told}


@pytest.mark.parametrize("at", [FIRST, LAST])
@pytest.mark.parametrize("heals_after_ms", range(20))
def test_the_times_stand_though_the_missing_one_comes_during_the_vote(
    heals_after_ms: int, at: NodeId
) -> None:
    site = FakeSite(inducts=6, late=[0])
    site.submit("p")
    site.as_the_next_lift_starts(lambda: part(site, HOME))
    site.start(0)
    held = [site.nodes[mirror]._held[HOME].ledger for mirror in site.inducts[1:]]
    site.run(
        60, until=lambda: any(not (row.open or row.is_page) for one in held for row in one.rows.values())
    )
    assert site.counts["receipt_at_mirror"]
    site.at(site.now + heals_after_ms / 1000, site.parted.clear)
    site.at(site.now + heals_after_ms / 1000, lambda: site.send(HOME, "read", HOME, "p"))
    told = {site.status("p", at) for _ in range(20)}
    site.run(10)
    assert len({one for one in told if one.state is State.DELIVERED} | told_everywhere(site)) == 1


def test_a_loading_that_is_confirmed_too_late_gives_an_outcome_no_time_of_pickup() -> None:
    site = FakeSite(inducts=6, give_up_s=28.0)
    belt = site.hardware[HOME]
    belt.hand_over, belt.result = lambda *_: True, lambda _: Transfer.IN_DOUBT
    site.submit("p")
    rows = site.nodes[HOME]._own.ledger.rows
    site.run(60, until=lambda: not all(row.open or row.is_page for row in rows.values()))
    part(site, HOME)
    site.run(5)
    told = site.status("p", FIRST)
    belt.result = lambda _: Transfer.MOVED
    site.run(1)
    site.parted.clear()
    site.run(5)
    assert told.reason == "unconfirmed" and site.status("p") == told


class TestOldCopy:
    """A spare has taken over from a station that lost its wire. Clients and robots reach the old copy."""

    @pytest.fixture
    def site(self) -> FakeSite:
        site = FakeSite(inducts=6, late=[0])
        site.submit("cancelled")
        old = site.nodes.pop(HOME), site.hardware[HOME], site.auctioneers[HOME], site._origins[HOME]
        site.hardware[HOME] = FakeHardware(site, HOME)
        site.hardware[HOME].parcels = old[1].parcels  # a parcel is on one belt, which has a scanner
        site.start(HOME)
        site.run(1)
        assert (site.ask(HOME, "cancel", "cancelled").code, site.submit("saved")) == (200, 201)
        site.parted |= {frozenset((HOME, other)) for other in (*site.inducts, EJECT, OTHER_EJECT)}
        site.nodes[HOME], site.hardware[HOME], site.auctioneers[HOME], site._origins[HOME] = old
        return site

    def test_it_denies_no_saved_task(self, site: FakeSite) -> None:
        assert site.ask(HOME, "read", HOME, "saved").code is StatusCode.UNAVAILABLE
        assert site.submit("cancelled") is StatusCode.UNAVAILABLE

    def test_the_belt_has_no_cancelled_parcel_left_for_it(self) -> None:
        """Nothing can keep it from ordering a loading, so the parcel has to be gone before the 200."""
        site = FakeSite(inducts=6, robots=0)
        site.submit("p")
        site.restart(HOME, "empty")
        site.run(1)
        belt, seen = site.hardware[HOME], []

        def look(answer: TaskResponse) -> None:
            seen.append((answer.code, list(belt.belt)))

        assert list(belt.belt) == ["p"]
        site.call(HOME, lambda spare, now: spare.requests.cancel("p", now, look))
        site.run(1)
        assert seen == [(200, [])]


def test_the_time_of_a_delivery_stands_though_an_earlier_release_left_a_mirror_another() -> None:
    """There each replica that got the receipt wrote its own time, until it had the numbered outcome."""
    site = FakeSite()
    site.submit("p")
    site.run(60)
    told = site.status("p")
    assert told.ended_at
    site.crash(FIRST)
    row, disk = site.nodes[HOME]._ledgers.own.rows[told.task], site.hardware[FIRST]
    lagging = replace(row, end=row.end._replace(cursor=0, at=row.end.at + 0.01), renewed=0)
    disk.table = disk.table | {f"{HOME}/{row.task}": msgpack.encode(lagging)}
    site.start(FIRST)
    site.run(5)
    assert site.status("p") == told


def test_a_cancelled_task_keeps_the_priority_that_a_mirror_has_told() -> None:
    site = FakeSite(inducts=6, robots=0)
    site.submit("p")
    site.run(2)
    site.send(HOME, "cancel", "p")
    part(site, HOME)
    told = site.status("p", FIRST)
    assert told.state is State.CANCELLED
    site.send(HOME, "prioritise", "p", 5)
    site.parted.clear()
    site.run(10)
    assert site.outcome("p") == "cancelled"
    assert site.status("p").task_request == told.task_request

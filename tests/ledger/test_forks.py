"""Three stations of six are written off behind a cut, and a station with a new disk goes on with them there.

Before the cut heals, the plan changes, or more stations are written off.
"""

import pytest

from skerry.induct import InductNode
from skerry.ledger.forks import BALLOTS_A_WRITE_OFF
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.net.wire.replication import Ballot
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, grow, retire, site_of
from tests.ledger.test_saved_retirements import losing_service_states

FAR, NEAR, LEFT = [HOME, HOME + 1, HOME + 2], [HOME + 3, HOME + 4], HOME + 5


def write_off(site: FakeSite, stations: list[int]) -> None:
    for station in stations:
        assert retire(site, station, NEAR[0], accept_loss=True).code is StatusCode.OK
    site.run(10)


def three_written_off(stations: int = 6, **config: float) -> FakeSite:
    site = site_of(stations, room_for=max(stations, 9), **config)
    cut(site, FAR)
    write_off(site, FAR)
    return site


def save(site: FakeSite, owner: int, barcode: str, *, cancel: bool = True) -> None:
    assert site.ask(owner, "submit", TaskRequest(barcode, EJECT)).code is StatusCode.SAVED
    if cancel:
        assert site.ask(owner, "cancel", barcode).code is StatusCode.OK
    site.run(2)


def fork(site: FakeSite, *, plan: str = "the same") -> None:
    """`LEFT` gets its new disk. The stations in service have had no chance to form a generation since."""
    site.crash(LEFT, "empty")
    site.parted.clear()
    cut(site, [*FAR, LEFT])
    site.plan.version += plan != "the same"
    site.plan.hosts_since += plan == "other hosts"
    site.start(LEFT)
    site.run(10)


def heal(site: FakeSite) -> None:
    site.parted.clear()
    site.run(60)


def read(site: FakeSite, owner: int, barcode: str) -> str:
    answer = site.ask(NEAR[0], "read", owner, barcode)
    return answer.status.state.value if answer.status else answer.code.name


def phases(site: FakeSite, stations: list[int]) -> set[str]:
    return {site.get(station, "health").phase for station in stations}


@pytest.mark.parametrize("plan", ["the same", "another floor", "other hosts"])
@pytest.mark.parametrize("then", ["nothing", "a new disk", "restarts", "late news", "restarts, late news"])
def test_neither_side_loses_a_task_under_any_plan(plan: str, then: str) -> None:
    site = three_written_off()
    save(site, NEAR[0], "near")
    save(site, LEFT, "before")
    fork(site, plan=plan)
    save(site, LEFT, "far")
    if then == "a new disk":
        site.crash(LEFT, "empty", for_s=5)
    for station in NEAR if "restarts" in then else ():
        site.restart(station)
    if "late news" in then:  # `LEFT` hears of the other side's generation before it hears of the write-offs
        site.parted.clear()
        with losing_service_states():
            for _ in range(2):
                site.restart(LEFT)
                site.run(5)
    heal(site)
    told = read(site, NEAR[0], "near"), read(site, LEFT, "before"), read(site, LEFT, "far")
    assert told == ("cancelled",) * 3
    assert phases(site, [*NEAR, LEFT]) == {"serving"}


def test_nor_where_the_ledgers_have_moved_to_other_stations() -> None:
    site = three_written_off(9)
    fork(site, plan="another floor")
    save(site, NEAR[0], "near")
    save(site, HOME + 8, "moved")
    for station in site.inducts[3:]:
        site.restart(station)
    heal(site)
    assert (read(site, NEAR[0], "near"), read(site, HOME + 8, "moved")) == ("cancelled",) * 2
    assert phases(site, site.inducts[3:]) == {"serving"}


@pytest.mark.parametrize("plan", ["the same", "other hosts"])
@pytest.mark.parametrize("also", [[], [NEAR[1]]])
def test_what_the_new_disk_saved_is_taken_back_though_its_station_is_written_off_too(
    plan: str, also: list[int]
) -> None:
    site = three_written_off()
    for station in NEAR[:1] * 3:
        site.restart(station)
        site.run(3)
    fork(site, plan=plan)
    save(site, LEFT, "cancelled")
    save(site, LEFT, "open", cancel=False)
    for station in also:
        site.crash(station)
    write_off(site, [LEFT, *also])
    heal(site)
    assert (read(site, LEFT, "cancelled"), read(site, LEFT, "open")) == ("cancelled", "undeliverable")
    assert phases(site, NEAR[:1]) == {"serving"}
    if not also:
        assert read(site, LEFT, "other") == "NOT_FOUND"


def test_a_task_of_that_station_does_not_replace_one_that_it_saved_on_this_side() -> None:
    site = three_written_off()
    save(site, LEFT, "p")
    saved = site.ask(NEAR[0], "read", LEFT, "p").status
    fork(site)
    save(site, LEFT, "p", cancel=False)
    write_off(site, [LEFT])
    heal(site)
    assert site.ask(NEAR[0], "read", LEFT, "p").status == saved


@pytest.mark.parametrize("written_off", [False, True])
def test_a_task_is_taken_back_once_though_this_side_has_pruned_later_numbers(written_off: bool) -> None:
    site = three_written_off(retention_s=90.0)
    fork(site)
    save(site, LEFT, "far")
    site.crash(LEFT, "empty")
    site.parted.clear()
    cut(site, FAR)
    for _ in range(3):
        site.restart(LEFT)
        site.run(10)
    site.confirm_plan(LEFT)
    save(site, LEFT, "near")
    site.run(150)
    assert read(site, LEFT, "near") == "GONE"
    if written_off:
        site.crash(LEFT)
        write_off(site, [LEFT])
    heal(site)
    assert read(site, LEFT, "far") == "cancelled"
    site.run(150)
    site.restart(HOME)
    site.run(30)
    assert read(site, LEFT, "far") == "GONE"


@pytest.mark.parametrize("plan_changes", [False, True])
def test_two_write_offs_without_a_fork_mark_no_ledger(plan_changes: bool) -> None:
    site = three_written_off()
    site.plan.version += plan_changes
    site.restart(LEFT, "empty")
    site.run(10)
    save(site, LEFT, "p")
    cut(site, [LEFT])
    write_off(site, [LEFT])
    heal(site)
    assert not any(one.header.doubt_epoch for one in site.nodes[NEAR[0]]._ledgers.replicas.values())


def test_a_write_off_at_a_station_with_an_old_plan_does_not_outrank_the_ledger_of_the_grown_site() -> None:
    site = site_of(3, room_for=8)
    site.back_up()
    small = site.config
    site.plan.version = site.plan.hosts_since = 1
    grow(site, 5)
    save(site, HOME, "p")
    for station in FAR:
        site.crash(station, "old")
    cut(site, [HOME])
    grown, site.config = site.config, small
    site.plan.version = site.plan.hosts_since = 0
    site.start(HOME)
    for station in FAR[1:]:
        assert retire(site, station, HOME, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.config = grown
    site.plan.version = site.plan.hosts_since = 1
    for station in (HOME, *site.inducts[3:]):
        site.restart(station)
    heal(site)
    assert read(site, HOME, "p") == "cancelled"


def add_stations_behind_the_cut(site: FakeSite, count: int, *, near_restart: bool = True) -> None:
    """`LEFT` gets a new disk, and starts with them and the written-off. The ledgers move there."""
    site.crash(LEFT, "empty")
    site.parted.clear()
    site.inducts += range(LEFT + 1, LEFT + 1 + count)
    site.replan("")
    site.plan.version = site.plan.hosts_since = 1
    cut(site, NEAR)
    for station in NEAR:
        if near_restart:
            site.restart(station)
        else:
            site.nodes[station]._config = site.config
            site.auctioneers[station].on_plan = lambda now: None
            site.call(station, InductNode._on_plan)
    for station in range(LEFT, LEFT + 1 + count):
        site.start(station)
        site.run(3)
    site.run(30)


def set_aside_on_disks(site: FakeSite) -> list[str]:
    disks = (site.hardware[station].table for station in site.inducts[3:])
    return [key for disk in disks for key in disk if key.startswith("aside/")]


def test_a_task_is_kept_though_a_new_plan_adds_stations_behind_the_cut() -> None:
    """Bug 412."""
    site = three_written_off()
    save(site, LEFT, "p")
    add_stations_behind_the_cut(site, 3)
    heal(site)
    assert read(site, LEFT, "p") == "cancelled"


@pytest.mark.parametrize(
    ("added", "near_restart", "then"),
    [(3, False, "nothing"), (6, False, "restarts"), (6, True, "nothing"), (3, True, "a long cut")],
)
def test_both_sides_keep_their_tasks_whichever_wins(added: int, near_restart: bool, then: str) -> None:
    site = site_of(6, room_for=12, retention_s=200.0)
    save(site, LEFT, "shared", cancel=False)
    cut(site, FAR)
    write_off(site, FAR)
    assert site.ask(LEFT, "cancel", "shared").code is StatusCode.OK
    near = [f"near-{number}" for number in range(12)]
    for barcode in near:
        save(site, LEFT, barcode)
    save(site, NEAR[0], "own")
    add_stations_behind_the_cut(site, added, near_restart=near_restart)
    if then == "a long cut":
        save(site, LEFT, "pruned")
        site.run(250)
    save(site, LEFT, "far")
    site.parted.clear()
    for _ in range(4) if then == "restarts" else ():
        site.run(0.3)
        for station in NEAR:
            site.restart(station)
    heal(site)
    told = {barcode: site.ask(LEFT, "read", LEFT, barcode) for barcode in (*near, "far")}
    assert {b: a.code for b, a in told.items() if not a.status or a.status.state != "cancelled"} == {}
    assert read(site, NEAR[0], "own") == "cancelled"
    assert phases(site, site.inducts[3:]) == {"serving"} and not set_aside_on_disks(site)


def test_an_open_task_of_the_losing_side_ends_unconfirmed_and_is_taken_back_once() -> None:
    site = three_written_off(retention_s=90.0)
    save(site, LEFT, "p", cancel=False)
    site.hardware[LEFT].parcels.clear()  # as if a robot had fetched it
    add_stations_behind_the_cut(site, 3)
    site.back_up(NEAR[1])
    heal(site)
    assert site.ask(LEFT, "read", LEFT, "p").status.reason == "unconfirmed"
    site.run(100)
    site.restart(NEAR[1], "old")
    site.run(20)
    assert read(site, LEFT, "p") == "GONE" and not set_aside_on_disks(site)


@pytest.mark.parametrize("added", [1, 2])
def test_an_old_disk_that_outranks_the_grown_ledger_by_its_write_offs_costs_no_task(added: int) -> None:
    """Bug 443. The write-offs leave the grown ledger too few members to commit, so it loses."""
    site = site_of(3, room_for=8)
    site.back_up()
    small = site.config
    site.plan.version = site.plan.hosts_since = 1
    grow(site, added)
    save(site, HOME, "p")
    for station in FAR:
        site.crash(station, "old")
    cut(site, [HOME])
    grown, site.config = site.config, small
    site.plan.version = site.plan.hosts_since = 0
    site.start(HOME)
    for station in FAR[1:]:
        assert retire(site, station, HOME, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.config = grown
    site.plan.version = site.plan.hosts_since = 1
    for station in (HOME, *site.inducts[3:]):
        site.restart(station)
    heal(site)
    assert read(site, HOME, "p") == "cancelled"


@pytest.mark.parametrize("ranges", [1, 3])
@pytest.mark.parametrize("plan", ["the same", "other hosts"])
def test_no_task_is_lost_though_a_ledger_has_used_up_whole_ranges_of_ballots(ranges: int, plan: str) -> None:
    """Bug 444. Each such range looks like a write-off."""
    site = site_of(6, room_for=9)
    for replica in site.nodes[LEFT]._ledgers.replicas.values():
        replica._storage.promise(Ballot(ranges * BALLOTS_A_WRITE_OFF))
        replica._storage.flush()
    site.restart(LEFT)
    site.run(10)
    cut(site, FAR)
    write_off(site, FAR)
    save(site, NEAR[0], "near")
    save(site, LEFT, "before")
    fork(site, plan=plan)
    for _ in range(3):
        site.restart(LEFT)
        site.run(5)
    save(site, LEFT, "far")
    for station in NEAR:
        site.restart(station)
    heal(site)
    told = read(site, NEAR[0], "near"), read(site, LEFT, "before"), read(site, LEFT, "far")
    assert told == ("cancelled",) * 3

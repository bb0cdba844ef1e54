"""Three stations of six are written off behind a cut, and a station with a new disk goes on with them there.

So its ledger gets tasks in two volumes. Whatever happens before the cut heals, both sides' tasks are kept.
"""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from skerry.net.wire.replication import BALLOTS_A_VOLUME, Ballot
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import DiskFate
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.test_saved_retirements import losing_service_states
from tests.ledger.write_offs import in_a_word
from tests.site_plan.test_earlier_places import plan_after

FAR, NEAR, LEFT = [HOME, HOME + 1, HOME + 2], [HOME + 3, HOME + 4], HOME + 5


def write_off(site: FakeSite, stations: list[int]) -> None:
    for station in stations:
        assert retire(site, station, NEAR[0], accept_loss=True).code is StatusCode.OK
    site.run(10)


def three_written_off(stations: int = 6, **config: float) -> FakeSite:
    site = FakeSite(stations, robots=0, **config)
    site.run(1)
    cut(site, FAR)
    write_off(site, FAR)
    return site


def save(site: FakeSite, owner: int, barcode: str, *, cancel: bool = True) -> None:
    assert site.ask(owner, "submit", TaskRequest(barcode, EJECT)).code is StatusCode.SAVED
    if cancel:
        assert site.ask(owner, "cancel", barcode).code is StatusCode.OK
    site.run(2)


def fork(
    site: FakeSite, *, plan: str = "the same", hears_keepers: bool = False, confirms: bool = True
) -> None:
    """`LEFT` gets its new disk. The stations in service have had no chance to form a generation since."""
    site.crash(LEFT, "empty")
    site.parted.clear()
    cut(site, [*FAR, LEFT])
    site.parted |= {frozenset((LEFT, eject)) for eject in site.floor.eject_ids if not hears_keepers}
    site.plan.version += plan != "the same"
    site.plan.hosts_since += plan == "other hosts"
    site.start(LEFT)
    site.run(10)
    if confirms:  # in place of its keepers
        site.confirm_plan(LEFT)


def heal(site: FakeSite) -> None:
    site.parted.clear()
    site.run(60)


def read(site: FakeSite, owner: int, barcode: str) -> str:
    return in_a_word(site.ask(NEAR[0], "read", owner, barcode))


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
    assert (phases(site, NEAR), phases(site, [LEFT])) == ({"serving"}, {"lost"})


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
    assert (read(site, LEFT, "cancelled"), read(site, LEFT, "open")) == ("cancelled", "unconfirmed")
    assert phases(site, NEAR[:1]) == {"serving"}
    assert read(site, LEFT, "other") == "UNAVAILABLE"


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
    """A second write-off opens a third volume, by when the second has used the epoch of that task."""
    site = three_written_off(retention_s=90.0)
    fork(site)
    save(site, LEFT, "far")
    site.crash(LEFT, "empty")
    site.parted.clear()
    cut(site, FAR)
    for _ in range(3):
        site.restart(LEFT)
        site.run(10)
    save(site, LEFT, "near")
    site.run(150)
    assert site.ask(NEAR[0], "read", LEFT, "near").code is StatusCode.GONE
    if written_off:
        site.crash(LEFT)
        write_off(site, [LEFT])
    heal(site)
    assert read(site, LEFT, "far") == "cancelled"
    for station in NEAR if written_off else [LEFT]:
        assert site.ask(station, "accept_loss").code is StatusCode.OK
    site.run(150)
    site.restart(HOME)
    site.run(30)
    code = (
        StatusCode.OK if written_off else StatusCode.GONE
    )  # a retired station's ledger with a gap keeps all
    assert (site.ask(NEAR[0], "read", LEFT, "far").code, read(site, LEFT, "far")) == (code, "cancelled")


@pytest.mark.parametrize("ranges", [1, 3])
@pytest.mark.parametrize("plan", ["the same", "other hosts"])
def test_no_task_is_lost_though_a_ledger_has_used_up_whole_ranges_of_ballots(ranges: int, plan: str) -> None:
    """Bug 444. Each such range looks like a write-off."""
    site = FakeSite(6, robots=0)
    site.run(1)
    for replica in site.nodes[LEFT]._ledgers.replicas.values():
        replica._storage.promise(Ballot(ranges * BALLOTS_A_VOLUME))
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
    site.confirm_plan(LEFT)  # the last confirmation ended with its start
    save(site, LEFT, "far")
    for station in NEAR:
        site.restart(station)
    heal(site)
    told = read(site, NEAR[0], "near"), read(site, LEFT, "before"), read(site, LEFT, "far")
    assert told == ("cancelled",) * 3


def with_an_empty_disk_and_no_mirror(stations: int) -> FakeSite:
    site = FakeSite(stations, robots=0)
    site.run(1)
    save(site, HOME, "p")
    mirrors, other = site.inducts[1:6], site.inducts[6]
    site.crash(HOME, "empty")
    cut(site, mirrors)
    for station in mirrors:
        assert retire(site, station, other, accept_loss=True).code is StatusCode.OK
    return site


@pytest.mark.parametrize("stations", [8, 12])
def test_an_owner_with_an_empty_disk_says_lost_if_all_its_mirrors_are_written_off(stations: int) -> None:
    site = with_an_empty_disk_and_no_mirror(stations)
    site.start(HOME)
    site.run(20)
    assert phases(site, [HOME]) == {"lost"}
    assert site.ask(HOME, "read", HOME, "p").code is site.submit("p") is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("stations", [8, 12])
def test_also_once_they_have_been_removed_from_the_plan(stations: int) -> None:
    """Bug 663."""
    site = with_an_empty_disk_and_no_mirror(stations)
    site.run(5)
    for station in site.inducts[1:6]:
        site.crash(station)
    del site.inducts[1:6]
    site.replan("")
    site.plan.version = site.plan.hosts_since = 1
    for station in site.inducts[1:]:
        site.restart(station)
    site.start(HOME)
    site.run(20)
    assert phases(site, [HOME]) == {"lost"}
    assert site.ask(HOME, "read", HOME, "p").code is site.submit("p") is StatusCode.UNAVAILABLE


def with_removed_mirrors_on(hosts: str, number: int, new_hosts: str = "", began_small: int = 0) -> FakeSite:
    site = FakeSite(len(hosts), robots=0, hosts=hosts)
    site.run(1)
    owner = site.inducts[number]
    assert site.ask(owner, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    assert site.ask(owner, "cancel", "p").code is StatusCode.OK
    mirrors = site.get(owner, "health").mirrors
    others = [station for station in site.inducts if station not in (owner, *mirrors)]
    site.crash(owner, "empty")
    for station in mirrors:
        site.crash(station)
    for station in mirrors:
        assert retire(site, station, others[0], accept_loss=True).code is StatusCode.OK
    site.run(5)
    site.inducts = sorted([owner, *others])
    site.replan(new_hosts or "".join(hosts[station - HOME] for station in site.inducts))
    site.plan.version = site.plan.hosts_since = 1
    site.plan.inducts_began_small = began_small
    for station in others:
        site.restart(station)
    site.start(owner)
    site.run(20)
    return site


@pytest.mark.parametrize(("hosts", "number"), [("aaaabbbb", 3), ("abababab", 4), ("aaaaaaaa", 3)])
def test_also_if_the_removed_shared_one_or_two_hosts(hosts: str, number: int) -> None:
    """Bug 802. A plan notes shared hosts only where there were three or more."""
    site, owner = with_removed_mirrors_on(hosts, number), HOME + number
    assert site.ask(owner, "read", owner, "p").code is StatusCode.UNAVAILABLE
    assert phases(site, [owner]) == {"lost"}


def test_also_if_the_survivors_move_to_three_hosts() -> None:
    """Bug 803."""
    plan = plan_after("aaaabbbb", "xyz", "xyw")
    site = with_removed_mirrors_on("aaaabbbb", 0, "xyz", plan.inducts_began_small)
    assert site.ask(HOME, "read", HOME, "p").code is StatusCode.UNAVAILABLE
    assert phases(site, [HOME]) == {"lost"}


def restart_as_the_cut_heals(site: FakeSite, disk: DiskFate = "kept") -> None:
    """It returns at the first moment at which `LEFT` serves."""
    site.crash(LEFT, disk)
    site.parted.clear()
    site.run(5)
    site.start(LEFT)
    site.run(30, until=lambda: site.nodes[LEFT]._readiness.serving)


def test_a_station_that_returns_hands_over_no_parcel_that_it_has_cancelled() -> None:
    """Bug 500."""
    site = FakeSite(6, robots=0)
    site.hardware[LEFT].forgets_diversions = True
    site.run(1)
    for number in range(100):
        save(site, LEFT, f"history-{number}")
    save(site, LEFT, "p", cancel=False)
    cut(site, FAR)
    write_off(site, FAR)
    fork(site)
    for barcode in (*(f"far-{number}" for number in range(100)), "p"):
        assert site.ask(LEFT, "submit", TaskRequest(barcode, EJECT)).status
        assert site.ask(LEFT, "cancel", barcode).code is StatusCode.OK
    restart_as_the_cut_heals(site)
    assert not site.hardware[LEFT].parcels


def test_a_cancel_just_before_the_restart_is_kept() -> None:
    """Bug 504. The mirrors have yet to hear that it was committed."""
    site = three_written_off()
    fork(site)
    save(site, LEFT, "p", cancel=False)
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    site.crash(LEFT, for_s=1)
    heal(site)
    assert read(site, LEFT, "p") == "cancelled"


def test_a_station_on_an_old_disk_of_the_old_volume_does_not_deny_a_later_task() -> None:
    """Bug 551. That disk has the row of the parcel on its belt, and lacks the next."""
    site = three_written_off()
    fork(site)
    save(site, LEFT, "p", cancel=False)
    site.hardware[LEFT].backup = dict(site.hardware[LEFT].table)
    save(site, LEFT, "later")
    told = site.ask(LEFT, "read", LEFT, "later").status
    assert told
    restart_as_the_cut_heals(site, "old")
    assert site.ask(LEFT, "submit", TaskRequest("later", EJECT)).code is not StatusCode.SAVED
    site.run(30)
    assert site.ask(LEFT, "submit", TaskRequest("later", EJECT)).status == told

"""Old disks from before a site changed, and retirements by an operator who sees only part of it."""

from functools import partial
from unittest.mock import patch

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.induct.roles.readiness import RETIRED
from skerry.ledger.generation_proposer import Proposer
from skerry.model.ledger_rows import ServiceMode
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import DiskFate
from tests.ledger.test_generations import all_take_tasks, code, protections, replicas, restart_all


def site_of(stations: int, *, room_for: int, **config: float) -> FakeSite:
    site = FakeSite(room_for, robots=0, late=range(HOME, HOME + room_for), **config)
    site.inducts = []
    grow(site, stations)
    return site


def grow(site: FakeSite, by: int) -> None:
    site.inducts = [HOME + number for number in range(len(site.inducts) + by)]
    site.plan.sizes.append(len(site.inducts))
    site.config = replace(site.config, hosts={station: str(station) for station in site.inducts})
    restart_all(site, *(station for station in site.inducts[:-by] if not site.running(station)))
    site.run(6)


def retire(site: FakeSite, station: NodeId, at: NodeId = HOME, *, accept_loss: bool = False) -> TaskResponse:
    return site.ask(at, "retire", station, accept_loss=accept_loss)


def cut(site: FakeSite, far: list[NodeId]) -> None:
    site.parted |= {frozenset((one, other)) for one in far for other in site.inducts if other not in far}


def as_an_earlier_release_wrote(key: str, value: bytes) -> bytes:
    if not key.removesuffix("/").isdecimal():
        return value
    metadata = msgpack.decode(value)
    return msgpack.encode({field: metadata[field] for field in metadata.keys() - {"write_offs_served"}})


def old_disks_wait_and_then_catch_up(site: FakeSite, old: list[NodeId], ahead: list[NodeId]) -> None:
    """The stations `ahead` run with the old disks for a while, and pass on their service states."""
    assert site.submit("p") is StatusCode.SAVED and site.ask(HOME, "cancel", "p").code is StatusCode.OK
    site.run(2)
    running = [station for station in site.inducts if site.running(station)]
    for station in running:
        site.crash(station, "old" if station in old else "kept", 0.1 if station in old + ahead else 30)
    site.run(20)
    assert (code(site, HOME, "p"), site.submit("p")) == (StatusCode.UNAVAILABLE,) * 2, "it went on alone"
    site.run(20)
    assert site.outcome("p") == "cancelled" and all_take_tasks(site, "q")
    assert Protection.DEGRADED not in protections(site) and not site.counts["ledger_damaged"]


class TestOldDisks:
    @pytest.mark.parametrize(("size", "old"), [(2, 1), (3, 1), (6, 2)])
    def test_from_before_the_other_stations_were_replaced(self, size: int, old: int) -> None:
        """The backup has every notice, as if a neighbour had passed them on, and so the acceptances too."""
        site = site_of(size, room_for=2 * size - old)
        site.back_up()
        for station in site.inducts[old:]:
            site.crash(station)
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
            grow(site, 1)
        for hardware in map(site.hardware.get, site.inducts[:old]):
            hardware.backup = hardware.backup | {k: v for k, v in hardware.table.items() if "notice" in k}
        old_disks_wait_and_then_catch_up(site, site.inducts[:old], [])

    @pytest.mark.parametrize(("size", "grown", "old"), [(1, 2, 1), (1, 6, 1), (2, 4, 2), (2, 12, 2)])
    def test_from_before_the_site_grew(self, size: int, grown: int, old: int) -> None:
        site = site_of(size, room_for=grown)
        site.back_up()
        grow(site, grown - size)
        old_disks_wait_and_then_catch_up(site, site.inducts[:old], site.inducts[6:])

    @pytest.mark.parametrize(("size", "grown"), [(1, 2), (1, 3), (2, 4), (3, 6)])
    def test_they_say_lost_if_all_that_came_later_are_written_off(self, size: int, grown: int) -> None:
        site = site_of(size, room_for=grown)
        site.back_up()
        grow(site, grown - size)
        assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
        for station in site.inducts[size:]:
            site.crash(station)
        for station in site.inducts[:size]:
            site.crash(station, "old", 0.1)
        site.run(5)
        for station in site.inducts[size:]:
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert (code(site, HOME, "p"), site.get(HOME, "health").phase) == (503, "lost")
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
        assert site.submit("q") is StatusCode.SAVED

    @pytest.mark.parametrize(("size", "grown"), [(1, 2), (1, 3), (2, 4), (3, 6)])
    @pytest.mark.parametrize("version", [1, 0], ids=["the plan shows the growth", "only the disks do"])
    def test_they_say_lost_though_they_restart_just_as_the_last_is_written_off(
        self, size: int, grown: int, version: int
    ) -> None:
        site = site_of(size, room_for=grown)
        site.back_up()
        site.plan.version = site.plan.hosts_since = version
        grow(site, grown - size)
        assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
        for station in site.inducts[size:]:
            site.crash(station)
        for station in site.inducts[:size]:
            site.crash(station, "old", 0.1)
        site.run(5)
        for station in site.inducts[size:]:
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        for station in site.inducts[:size]:
            site.restart(station)
        site.run(10)
        assert (code(site, HOME, "p"), site.get(HOME, "health").phase) == (503, "lost")

    @pytest.mark.parametrize("backup_has_the_plan", [False, True])
    @pytest.mark.parametrize(("size", "grown"), [(2, 3), (2, 4), (3, 6)])
    def test_they_say_lost_though_one_is_off_until_the_later_stations_are_written_off(
        self, size: int, grown: int, backup_has_the_plan: bool
    ) -> None:
        site = site_of(size, room_for=grown)
        site.plan.version = site.plan.hosts_since = 1
        if backup_has_the_plan:  # each ledger has formed a generation under it, and has yet to move
            restart_all(site)
            site.run(6)
        site.back_up()
        grow(site, grown - size)
        assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
        for station in site.inducts[size:]:
            site.crash(station)
        for station in site.inducts[:size]:
            site.crash(station, "old", 60 if station == HOME + 1 else 0.1)
        site.run(5)
        for station in site.inducts[size:]:
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        site.run(70)
        assert (code(site, HOME, "p"), site.get(HOME, "health").phase) == (503, "lost")

    @pytest.mark.parametrize("size", [2, 3])
    def test_so_does_the_last_station_on_an_empty_disk_once_the_others_are_written_off(
        self, size: int
    ) -> None:
        site = site_of(size, room_for=size)
        assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
        site.run(3)
        for station in site.inducts[1:]:
            site.crash(station)
        site.crash(HOME, "empty", 0.1)
        site.run(5)
        for station in site.inducts[1:]:
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert (code(site, HOME, "p"), site.submit("p"), site.get(HOME, "health").phase) == (503, 503, "lost")
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
        assert site.submit("q") is StatusCode.SAVED

    @pytest.mark.parametrize(("size", "grown"), [(1, 2), (1, 3), (2, 3), (2, 4), (3, 4), (3, 5), (4, 5)])
    def test_the_preview_tells_what_a_write_off_of_stations_that_never_ran_will_seal(
        self, size: int, grown: int
    ) -> None:
        site = site_of(size, room_for=grown)
        assert site.submit("p") is StatusCode.SAVED
        site.run(3)
        site.inducts = [HOME + number for number in range(grown)]
        site.plan.sizes.append(grown)
        site.plan.version = site.plan.hosts_since = 1
        site.replan("abcde"[:grown])
        restart_all(site, *site.inducts[size:])
        site.run(10)
        warned = set()
        for station in site.inducts[size:]:
            warned.add(
                "seals the ledgers of induct-0" in site.ask(HOME, "retire", station, preview=True).detail
            )
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert warned == {site.outcome("p") == "unconfirmed"} == {(size, grown) not in ((3, 4), (4, 5))}

    def test_a_written_off_station_that_returns_says_only_that_it_is_retired(self) -> None:
        site = site_of(3, room_for=3)
        site.crash(HOME + 2)
        assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
        site.start(HOME + 2)
        site.run(5)
        assert site.get(HOME + 2, "health").detail == RETIRED

    @pytest.mark.parametrize("size", [2, 3, 4, 6])
    def test_a_ledger_that_a_write_off_has_shrunk_is_not_taken_for_one(self, size: int) -> None:
        """The site is stopped, and started with a plan that has changed the hosts."""
        site = site_of(size, room_for=size)
        site.crash(site.inducts[-1])
        assert retire(site, site.inducts[-1], accept_loss=True).code is StatusCode.OK
        site.run(10)
        for station in site.inducts[:-1]:
            site.crash(station, for_s=1)
        site.plan.version = site.plan.hosts_since = 1
        site.run(10)
        assert site.submit("p") is StatusCode.SAVED

    def test_nor_when_its_last_member_restarts_before_a_second_write_off(self) -> None:
        site = site_of(3, room_for=3)
        site.crash(HOME + 2)
        assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert site.submit("p") is StatusCode.SAVED
        site.crash(HOME + 1)
        site.restart(HOME)
        site.run(5)
        assert retire(site, HOME + 1, accept_loss=True).code is StatusCode.OK
        site.run(10)
        assert (code(site, HOME, "p"), site.submit("q")) == (200, 201)

    @pytest.mark.parametrize("story", ["two on one host", "it never ran", "it was retired first"])
    def test_nor_is_one_that_has_served_since_a_write_off_which_formed_no_generation(
        self, story: str
    ) -> None:
        first = [HOME, HOME + 1, HOME + 2]
        if story == "it never ran":
            site = site_of(3, room_for=4)
            site.inducts.append(HOME + 3)
            site.replan("abcd")
            for station in first:
                site.restart(station)
                site.run(5)
        else:
            site = FakeSite(5, robots=0, hosts="abcdd") if story == "two on one host" else FakeSite(4, 0)
            site.run(5)
        for station in site.inducts[3:]:
            site.crash(station)
        for station in site.inducts[3:]:
            for accept_loss in (False, True) if story == "it was retired first" else (True,):
                assert retire(site, station, accept_loss=accept_loss).code is StatusCode.OK
                site.run(10)
        assert site.submit("p") is StatusCode.SAVED
        for station in first:
            site.crash(station, for_s=1)
        site.plan.version = site.plan.hosts_since = 1
        site.run(10)
        assert (site.submit("q"), site.counts["ledger_damaged"]) == (StatusCode.SAVED, 0)

    @pytest.mark.parametrize("restored", [False, True])
    def test_on_disks_of_an_earlier_release_only_a_write_off_that_is_news_counts(
        self, restored: bool
    ) -> None:
        """That release's ballots and disks don't say which write-offs a ledger has served with."""
        with patch.object(Proposer, "_lowest_number", return_value=0):
            site = site_of(2 if restored else 3, room_for=3)
            if not restored:
                site.crash(HOME + 2)
                assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
                site.run(10)
        site.back_up()
        for hardware in site.hardware.values():
            hardware.backup = {key: as_an_earlier_release_wrote(key, v) for key, v in hardware.backup.items()}
        site.plan.version = site.plan.hosts_since = 1
        if restored:
            grow(site, 1)
            assert site.submit("p") is StatusCode.SAVED
            site.crash(HOME + 2)
        site.crash(HOME, "old", 0.1)
        site.crash(HOME + 1, "old", 30)
        site.run(5)
        if restored:
            assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
            site.restart(HOME)
        site.run(40)
        assert site.get(HOME, "health").phase == ("lost" if restored else "serving")

    @pytest.mark.parametrize("size", [3, 4])
    def test_a_proposal_for_a_generation_that_is_long_past_holds_up_no_recovery(self, size: int) -> None:
        """The old disks propose in vain, ever more patiently. Then all stations run, but only for 3 s."""
        site = site_of(size, room_for=size + 1)
        site.back_up()
        grow(site, 1)
        *old, leaving, staying = site.inducts
        for station in old:
            site.crash(station, "old", 0.1)
        for station in (leaving, staying):
            site.crash(station, "kept", 9)
        site.run(12)
        site.crash(leaving)
        site.run(20)
        assert all_take_tasks(site, "p")

    def test_two_of_three_and_a_retired_third_that_is_switched_on_again(self) -> None:
        site = site_of(3, room_for=7)
        site.back_up()
        site.crash(third := HOME + 2)
        assert retire(site, third, accept_loss=True).code is StatusCode.OK
        grow(site, 4)
        site.at(site.now + 5, partial(site.start, third))
        site.at(site.now + 28, partial(site.crash, third))
        old_disks_wait_and_then_catch_up(site, site.inducts[:2], [])

    def test_of_a_whole_host_from_when_it_was_the_only_one(self) -> None:
        """By now each ledger has one replica there, so that is one lost disk for each."""
        site = site_of(6, room_for=11)
        site.back_up()
        site.inducts = [HOME + number for number in range(11)]
        site.replan("aaaaaabcdef")
        restart_all(site)
        site.run(6)
        old_disks_wait_and_then_catch_up(site, site.inducts[:6], [])

    def test_a_ledger_is_not_given_up_for_lost_while_it_may_have_moved(self) -> None:
        """Its former mirrors have all had new disks since."""
        site = FakeSite(11, robots=0)
        site.back_up()
        site.replan("aaaaaabcdef")
        restart_all(site)
        site.run(6)
        for station in site.inducts[1:6]:
            site.restart(station, "empty")
            site.run(3)
        old_disks_wait_and_then_catch_up(site, [HOME], site.inducts[1:6])


@pytest.mark.parametrize("disks", ["kept", "old"])
def test_two_replicas_that_restart_wait_for_a_third_station_that_is_cut_off(disks: DiskFate) -> None:
    """Bug 310. They can't tell whether their ledger never reached it, or has saved a task there."""
    site, third = site_of(2, room_for=3), HOME + 2
    site.back_up()
    if disks == "kept":
        site.cut.add(third)
    grow(site, 1)
    if disks == "old":
        assert site.submit("p") is StatusCode.SAVED
        site.cut.add(third)
    for station in site.inducts[:2]:
        site.crash(station, disks, 0.1)
    site.run(30)
    assert (code(site, HOME, "p"), site.submit("q")) == (StatusCode.UNAVAILABLE,) * 2
    refusal = retire(site, third)
    assert refusal.code is StatusCode.CONFLICT and "the ledger of induct-2 has 2 of its 3" in refusal.detail
    site.cut.clear()
    site.run(3)
    if disks == "old":  # the third disk has all that was committed
        assert site.outcome("p") == "waiting" and all_take_tasks(site, "r")
    else:
        assert code(site, HOME, "p") is StatusCode.NOT_FOUND and all_take_tasks(site, "r")


@pytest.mark.parametrize(("replaced", "dead"), [((2, 5), 3), ((3, 5), 4), ((2, 4), 5)])
def test_a_ledger_that_has_moved_restarts_without_one_dead_station(
    replaced: tuple[int, int], dead: int
) -> None:
    """Too few of its members are on any one planned ledger, so the planned replicas have to answer too."""
    site = FakeSite(12, robots=0)
    site.run(3)
    for number in replaced:
        site.crash(HOME + number)
    site.submit("p")
    site.run(45)
    for station in filter(site.running, site.inducts):
        site.crash(station)
    for station in site.inducts:
        if station != HOME + dead:
            site.start(station)
    site.run(5)
    assert (site.submit("q"), site.outcome("p")) == (StatusCode.SAVED, "waiting")


def is_refused_amid_silence(answer):
    """A silent station may hold an earlier request's grant, so the refusal is a 503."""
    is_explained = "--accept-loss" in answer.detail and "This request did nothing" in answer.detail
    return answer.code is StatusCode.UNAVAILABLE and is_explained


class TestRetirement:
    @pytest.mark.parametrize(("size", "behind"), [(2, 1), (6, 3), (6, 4), (12, 6), (12, 9), (40, 20)])
    def test_no_station_behind_a_cut_is_retired(self, size: int, behind: int) -> None:
        site = FakeSite(size, robots=0)
        site.run(3)
        cut(site, far := site.inducts[:behind])
        saved = [
            at for at in far[:2] if site.ask(at, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
        ]
        for station in far:
            answer = retire(site, station, site.inducts[-1])
            is_final = answer.code is StatusCode.CONFLICT and "--accept-loss" in answer.detail
            assert is_final if size == 2 else is_refused_amid_silence(answer)
        site.parted.clear()
        site.run(8)
        assert {site.ask(at, "read", at, "p").code for at in saved} <= {StatusCode.OK}
        assert all_take_tasks(site, "q")

    def test_nor_one_to_which_a_ledger_may_have_moved_behind_the_cut(self) -> None:
        site = FakeSite(18, robots=0)
        cut(site, [*site.inducts[:5], lone := HOME + 11])
        site.submit("p")
        site.run(45)
        assert lone in replicas(site, HOME)
        assert "the ledger of induct-0" in retire(site, lone, HOME + 10).detail

    def test_dead_stations_go_one_after_another_until_two_mirrors_are_left(self) -> None:
        site = FakeSite(7, robots=0)
        site.submit("p")
        for station in site.inducts[3:]:
            site.crash(station)
            assert retire(site, station).code is StatusCode.OK
            site.run(3)
        assert replicas(site, HOME) == {HOME, HOME + 1, HOME + 2} and all_take_tasks(site, "q")
        site.crash(HOME + 2)
        assert "has 2 of its 3 replicas, and it takes 3" in retire(site, HOME + 2).detail
        assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
        site.run(3)
        assert replicas(site, HOME) == {HOME, HOME + 1} and all_take_tasks(site, "r")
        site.crash(HOME + 1)
        assert "has 1 of its 2 replicas, and it takes 2" in retire(site, HOME + 1).detail

    @pytest.mark.parametrize("power_cut", [False, True])
    @pytest.mark.parametrize(("size", "dead"), [(2, 1), (5, 2), (6, 3), (6, 5), (12, 4), (12, 7)])
    def test_the_site_carries_on_once_the_loss_is_accepted(
        self, size: int, dead: int, power_cut: bool
    ) -> None:
        site = FakeSite(size, robots=0)
        site.submit("p")
        for station in (gone := site.inducts[1 : 1 + dead]):
            site.crash(station)
        refusal = retire(site, gone[0])
        assert is_refused_amid_silence(refusal) if gone[1:] else refusal.code is StatusCode.CONFLICT
        for station in gone:
            if power_cut:
                restart_all(site, *gone)
            assert retire(site, station, accept_loss=True).code is StatusCode.OK
        site.run(10)
        for station in set(site.inducts) - set(gone):
            assert site.ask(station, "accept_loss").code is StatusCode.OK
        is_continued = (size, dead) in ((2, 1), (5, 2))
        assert site.outcome("p") == ("waiting" if is_continued else "unconfirmed")
        assert all_take_tasks(site, "r")

    def test_a_ledger_that_retirements_have_stranded_says_so_and_waits_for_the_acceptance(self) -> None:
        """As when a plan that removes a station is forced on the site."""
        site = FakeSite(2, robots=0)
        site.crash(HOME + 1)
        site.nodes[HOME]._registry.post(HOME + 1, ServiceMode.RETIRED)
        assert "--accept-loss" in site.ask(HOME, "submit", TaskRequest("p", EJECT)).detail
        assert retire(site, HOME + 1).code is StatusCode.CONFLICT
        assert retire(site, HOME + 1, accept_loss=True).code is StatusCode.OK
        site.run(2)
        assert site.submit("q") is StatusCode.SAVED
        assert retire(site, HOME + 1).code is StatusCode.OK

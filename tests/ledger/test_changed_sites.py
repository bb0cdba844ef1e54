"""Old disks from before a site changed, and retirements by an operator who sees only part of it."""

from functools import partial

import pytest
from msgspec.structs import replace

from skerry.model.ledger_rows import ServiceMode
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from tests.induct.hall import EJECT, HOME, Hall
from tests.ledger.test_generations import all_take_tasks, code, protections, replicas, restart_all


def site_of(stations: int, *, room_for: int) -> Hall:
    hall = Hall(room_for, robots=0, late=range(HOME, HOME + room_for))
    hall.inducts = []
    grow(hall, stations)
    return hall


def grow(hall: Hall, by: int) -> None:
    hall.inducts = [HOME + number for number in range(len(hall.inducts) + by)]
    hall.config = replace(hall.config, hosts={station: str(station) for station in hall.inducts})
    restart_all(hall, *(station for station in hall.inducts[:-by] if not hall.running(station)))
    hall.run(6)


def retire(hall: Hall, station: NodeId, at: NodeId = HOME, *, accept_loss: bool = False) -> TaskResponse:
    return hall.ask(at, "retire", station, accept_loss=accept_loss)


def cut(hall: Hall, far: list[NodeId]) -> None:
    hall.parted |= {frozenset((one, other)) for one in far for other in hall.inducts if other not in far}


def old_disks_wait_and_then_catch_up(hall: Hall, old: list[NodeId], ahead: list[NodeId]) -> None:
    """The stations `ahead` run with the old disks for a while, and pass on what notices they have."""
    assert hall.submit("p") is StatusCode.SAVED and hall.ask(HOME, "cancel", "p").code is StatusCode.OK
    hall.run(2)
    running = [station for station in hall.inducts if hall.running(station)]
    for station in running:
        hall.crash(station, "old" if station in old else "kept", 0.1 if station in old + ahead else 30)
    hall.run(20)
    assert (code(hall, HOME, "p"), hall.submit("p")) == (StatusCode.UNAVAILABLE,) * 2, "it went on alone"
    hall.run(20)
    assert hall.outcome("p") == "cancelled" and all_take_tasks(hall, "q")
    assert Protection.DEGRADED not in protections(hall) and not hall.counts["ledger_damaged"]


class TestOldDisks:
    @pytest.mark.parametrize(("size", "old"), [(2, 1), (3, 1), (6, 2)])
    def test_from_before_the_other_stations_were_replaced(self, size: int, old: int) -> None:
        """The backup has every notice, as if a neighbour had passed them on, and so the acceptances too."""
        hall = site_of(size, room_for=2 * size - old)
        hall.back_up()
        for station in hall.inducts[old:]:
            hall.crash(station)
            assert retire(hall, station, accept_loss=True).code is StatusCode.OK
            grow(hall, 1)
        for hardware in map(hall.hardware.get, hall.inducts[:old]):
            hardware.backup = hardware.backup | {k: v for k, v in hardware.table.items() if "notice" in k}
        old_disks_wait_and_then_catch_up(hall, hall.inducts[:old], [])

    @pytest.mark.parametrize(("size", "grown", "old"), [(1, 2, 1), (1, 6, 1), (2, 4, 2), (2, 12, 2)])
    def test_from_before_the_site_grew(self, size: int, grown: int, old: int) -> None:
        hall = site_of(size, room_for=grown)
        hall.back_up()
        grow(hall, grown - size)
        old_disks_wait_and_then_catch_up(hall, hall.inducts[:old], hall.inducts[6:])

    def test_two_of_three_and_a_retired_third_that_is_switched_on_again(self) -> None:
        hall = site_of(3, room_for=7)
        hall.back_up()
        hall.crash(third := HOME + 2)
        assert retire(hall, third).code is StatusCode.OK
        grow(hall, 4)
        hall.at(hall.now + 5, partial(hall.start, third))
        hall.at(hall.now + 28, partial(hall.crash, third))
        old_disks_wait_and_then_catch_up(hall, hall.inducts[:2], [])

    def test_of_a_whole_host_from_when_it_was_the_only_one(self) -> None:
        """By now each ledger has one replica there, so that is one lost disk for each."""
        hall = site_of(6, room_for=11)
        hall.back_up()
        hall.inducts = [HOME + number for number in range(11)]
        hall.replan("aaaaaabcdef")
        restart_all(hall)
        hall.run(6)
        old_disks_wait_and_then_catch_up(hall, hall.inducts[:6], [])

    def test_a_ledger_is_not_given_up_for_lost_while_it_may_have_moved(self) -> None:
        """Its former mirrors have all had new disks since."""
        hall = Hall(11, robots=0)
        hall.back_up()
        hall.replan("aaaaaabcdef")
        restart_all(hall)
        hall.run(6)
        for station in hall.inducts[1:6]:
            hall.restart(station, "empty")
            hall.run(3)
        old_disks_wait_and_then_catch_up(hall, [HOME], hall.inducts[1:6])


class TestRetirement:
    @pytest.mark.parametrize(("size", "behind"), [(2, 1), (6, 3), (6, 4), (12, 6), (12, 9), (40, 20)])
    def test_no_station_behind_a_cut_is_retired(self, size: int, behind: int) -> None:
        hall = Hall(size, robots=0)
        hall.run(3)
        cut(hall, far := hall.inducts[:behind])
        saved = [
            at for at in far[:2] if hall.ask(at, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
        ]
        for station in far:
            answer = retire(hall, station, hall.inducts[-1])
            assert answer.code is StatusCode.CONFLICT and "--accept-loss" in answer.detail
        hall.parted.clear()
        hall.run(8)
        assert {hall.ask(at, "read", at, "p").code for at in saved} <= {StatusCode.OK}
        assert all_take_tasks(hall, "q")

    def test_nor_one_to_which_a_ledger_may_have_moved_behind_the_cut(self) -> None:
        hall = Hall(18, robots=0)
        cut(hall, [*hall.inducts[:5], lone := HOME + 11])
        hall.submit("p")
        hall.run(45)
        assert lone in replicas(hall, HOME)
        assert "the ledger of induct-0" in retire(hall, lone, HOME + 10).detail

    def test_dead_stations_go_one_after_another_until_one_mirror_is_left(self) -> None:
        hall = Hall(7, robots=0)
        hall.submit("p")
        for station in hall.inducts[2:]:
            hall.crash(station)
            assert retire(hall, station).code is StatusCode.OK
            hall.run(3)
        assert replicas(hall, HOME) == {HOME, HOME + 1} and all_take_tasks(hall, "q")
        hall.crash(HOME + 1)
        assert "has 1 of its 2 replicas, and it takes 2" in retire(hall, HOME + 1).detail

    @pytest.mark.parametrize("power_cut", [False, True])
    @pytest.mark.parametrize(("size", "dead"), [(2, 1), (5, 2), (6, 3), (6, 5), (12, 4), (12, 7)])
    def test_the_site_carries_on_once_the_loss_is_accepted(
        self, size: int, dead: int, power_cut: bool
    ) -> None:
        hall = Hall(size, robots=0)
        hall.submit("p")
        for station in (gone := hall.inducts[1 : 1 + dead]):
            hall.crash(station)
        assert retire(hall, gone[0]).code is StatusCode.CONFLICT
        for station in gone:
            if power_cut:
                restart_all(hall, *gone)
            assert retire(hall, station, accept_loss=True).code is StatusCode.OK
        hall.run(10)
        for station in set(hall.inducts) - set(gone):
            assert hall.ask(station, "accept_loss").code is StatusCode.OK
        assert hall.outcome("p") == "waiting" and all_take_tasks(hall, "r")

    def test_a_ledger_that_retirements_have_stranded_says_so_and_waits_for_the_acceptance(self) -> None:
        """As when a plan that removes a station is forced on the site."""
        hall = Hall(2, robots=0)
        hall.crash(HOME + 1)
        hall.nodes[HOME]._registry.post(HOME + 1, ServiceMode.RETIRED)
        assert "--accept-loss" in hall.ask(HOME, "submit", TaskRequest("p", EJECT)).detail
        assert retire(hall, HOME + 1).code is StatusCode.CONFLICT
        assert retire(hall, HOME + 1, accept_loss=True).code is StatusCode.OK
        hall.run(2)
        assert hall.submit("q") is StatusCode.SAVED
        assert retire(hall, HOME + 1).code is StatusCode.OK

"""Stories of whole stations: one dies, disks go back, hosts change, and the ledgers move with them."""

from random import Random

import pytest
from msgspec import msgpack

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection, Query
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fakes import DiskFate
from tests.induct.hall import EJECT, HOME, Hall

A, B, C, D, E, F = (HOME + number for number in range(1, 7))


def restart_all(hall: Hall, *but: NodeId) -> None:
    stations = [station for station in hall.inducts if station not in but]
    for station in stations:
        hall.crash(station)
    for station in stations:
        hall.start(station)


def replicas(hall: Hall, at: NodeId, owner: NodeId = HOME) -> set[NodeId]:
    return next(set(one.replicas) for one in hall.get(at, "health").ledgers if one.induct == owner)


def protections(hall: Hall) -> set[Protection]:
    healths = [hall.get(station, "health") for station in hall.inducts if hall.running(station)]
    return {ledger.protection for health in healths for ledger in health.ledgers}


def all_take_tasks(hall: Hall, barcode: str) -> bool:
    running = [station for station in hall.inducts if hall.running(station)]
    answers = [hall.ask(station, "submit", TaskRequest(barcode, EJECT)).code for station in running]
    return set(answers) == {StatusCode.SAVED}


def code(hall: Hall, at: NodeId, barcode: str) -> StatusCode:
    return hall.ask(at, "read", HOME, barcode).code


class TestOneDeadStation:
    @pytest.mark.parametrize("inducts", [5, 6, 9])
    def test_after_a_power_cut_the_others_take_tasks_and_deliver_its_parcels(self, inducts: int) -> None:
        hall = Hall(inducts)
        hall.submit("done")
        hall.run(28)
        hall.submit("moving")
        hall.run(5, until=lambda: len(hall.handovers) == 2)
        hall.run(0.1)
        hall.crash(HOME)
        restart_all(hall, HOME)
        hall.run(2)
        assert all_take_tasks(hall, "new")
        assert [hall.outcome(task, D) for task in ("done", "moving")] == ["delivered", "picked_up"]
        assert code(hall, D, "never") is StatusCode.NOT_FOUND
        hall.run(15)
        assert [hall.outcome("moving", mirror) for mirror in (A, B, C, D)] == ["delivered"] * 4

    @pytest.mark.parametrize("disk", ["kept", "old", "empty"])
    def test_its_tasks_stay_readable_while_one_mirror_after_another_restarts(self, disk: DiskFate) -> None:
        hall = Hall(5)
        hall.back_up()
        hall.submit("p")
        hall.run(1)
        hall.crash(HOME)
        for mirror in (A, B, C, D):
            hall.restart(mirror, disk)
            hall.run(1.5)
            assert hall.status("p", mirror).robot == 0
        hall.run(10)
        assert (hall.outcome("p", A), hall.rejected) == ("delivered", [])

    def test_it_is_replaced_so_that_a_second_death_stops_nobody_and_gets_its_place_back(self) -> None:
        hall = Hall(8, robots=0)
        hall.crash(A)
        assert all_take_tasks(hall, "p")
        hall.run(2)
        assert hall.get(HOME, "health").protection is Protection.DEGRADED
        hall.run(22)
        assert replicas(hall, HOME) == {HOME, B, C, D, E, F}
        hall.crash(B)
        restart_all(hall, A, B)
        hall.run(2)
        assert all_take_tasks(hall, "q")
        hall.start(A)
        hall.start(B)
        hall.run(5)
        assert (replicas(hall, HOME), protections(hall)) == ({HOME, A, B, C, D, E}, {Protection.FULL})
        assert hall.outcome("q", A) == "waiting"
        assert [key for key in hall.hardware[F].table if key.startswith(f"{HOME}/")] == [f"{HOME}/"]

    def test_a_mirror_whose_disk_is_full_is_replaced_too(self) -> None:
        hall = Hall(7, robots=0)
        hall.hardware[A].failing = "unwritten"
        hall.submit("p")
        hall.run(25)
        assert replicas(hall, HOME) == {HOME, B, C, D, E, F}

    def test_two_that_die_together_stop_nobody_and_are_replaced(self) -> None:
        hall = Hall(8, robots=0)
        hall.crash(A)
        hall.crash(B)
        assert all_take_tasks(hall, "p")
        hall.run(25)
        restart_all(hall, A, B)
        hall.run(2)
        assert all_take_tasks(hall, "q")


class TestHosts:
    def test_one_host_of_six_goes_down_and_the_rest_restart(self) -> None:
        hall = Hall(18, robots=0, hosts="aaabbbcccdddeeefff")
        for station in (C, D, E):
            hall.crash(station)
        assert all_take_tasks(hall, "p")
        restart_all(hall, C, D, E)
        hall.run(2)
        assert all_take_tasks(hall, "q")
        hall.run(30)
        assert len({hall.config.hosts[node] for node in replicas(hall, HOME)}) == 6

    def test_the_wire_parts_one_host_from_the_others(self) -> None:
        hall = Hall(12, robots=0, hosts="aabbccddeeff")
        hall.parted |= {
            frozenset((near, far)) for near in (B, C) for far in hall.inducts if far not in (B, C)
        }
        saved = {
            s for s in hall.inducts if hall.ask(s, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
        }
        assert saved == set(hall.inducts) - {B, C}
        hall.run(60)
        hall.parted.clear()
        hall.run(8)
        assert all_take_tasks(hall, "q") and protections(hall) == {Protection.FULL}

    def test_five_stations_on_three_hosts_found_no_ledger_while_its_only_mirror_may_be_silent(self) -> None:
        """For all that the owner can tell, it has lost its disk, and the silent one has the other copy."""
        hall = Hall(5, robots=0, hosts="aaabc", late=[D])
        hall.run(5)
        assert hall.submit("p") is StatusCode.UNAVAILABLE
        hall.start(D)
        hall.run(5)
        assert hall.submit("p") is StatusCode.SAVED

    def test_a_ledger_that_is_founded_without_one_of_five_still_restarts_without_another(self) -> None:
        """Found by the fuzzer: it was founded on the four that answered, and a restart needed all four."""
        hall = Hall(5, robots=0, late=[D])
        hall.run(5)
        assert hall.submit("p") is StatusCode.SAVED
        hall.crash(A)
        restart_all(hall, A)
        hall.run(5)
        assert (hall.submit("q"), hall.outcome("p")) == (StatusCode.SAVED, "waiting")

    def test_three_stations_leave_a_dead_host_for_their_own_with_empty_disks(self) -> None:
        """The replicas used to be worked out anew from the addresses, and so were looked for elsewhere."""
        hall = Hall(5, hosts="aaabc")
        hall.submit("done")
        hall.run(15)
        hall.crash(0)
        hall.submit("waiting")
        assert replicas(hall, HOME) == {HOME, C, D}
        for station in (HOME, A, B):
            hall.crash(station, "empty")
        hall.replan("xyzbc")
        restart_all(hall)
        hall.run(5)
        assert (hall.outcome("done"), hall.outcome("waiting")) == ("delivered", "waiting")
        assert hall.submit("done") is StatusCode.OK
        assert protections(hall) == {Protection.FULL}

    def test_an_owner_with_an_empty_disk_finds_its_ledger_where_the_new_plan_would_not_put_it(self) -> None:
        hall = Hall(11, robots=0)
        hall.submit("p")
        hall.replan("aaaaaabcdef")
        hall.crash(HOME, "empty")
        restart_all(hall, A, B, C, D, E)
        for mirror in (A, B, C, D, E):
            hall.crash(mirror)
        hall.run(30)
        assert code(hall, HOME, "p") is StatusCode.UNAVAILABLE
        assert "waiting for induct-1, induct-2" in hall.get(HOME, "health").detail
        for mirror in (A, B, C, D, E):
            hall.start(mirror)
        hall.run(5)
        assert hall.outcome("p") == "waiting" and not replicas(hall, HOME) & {A, B, C, D, E}

    def test_the_wire_splits_between_the_old_mirrors_and_the_new_in_the_middle_of_a_move(self) -> None:
        hall, old = Hall(11, robots=0), {A, B, C, D, E}
        hall.submit("p")
        hall.run(2)
        hall.replan("aaaaaabcdef")
        hall.crash(HOME)
        hall.start(HOME)
        hall.run(2, until=lambda: not replicas(hall, HOME) & old)
        hall.parted |= {frozenset((one, other)) for one in old for other in set(hall.inducts) - old}
        hall.run(4)
        cancelled = hall.ask(HOME, "cancel", "p").code is StatusCode.OK
        assert not (cancelled and hall.outcome("p", A) == "waiting"), "both sides went on"
        hall.parted.clear()
        hall.run(5)
        assert hall.ask(HOME, "cancel", "p").code is StatusCode.OK and not replicas(hall, HOME) & old

    def test_a_mirror_that_was_away_while_the_ledger_left_it_finds_that_out(self) -> None:
        hall = Hall(7, robots=0)
        hall.submit("p")
        hall.run(2)
        hall.cut.add(A)
        hall.replan("aabcdef")
        hall.restart(HOME)
        hall.run(5)
        hall.cut.clear()
        hall.run(3)
        assert HOME not in [ledger.induct for ledger in hall.get(A, "health").ledgers]

    def test_a_parcel_is_delivered_though_its_ledger_has_left_every_planned_mirror(self) -> None:
        hall = Hall(11, late=[0], replace_after_s=2.0)
        for mirror in (A, B, C, D, E):
            hall.crash(mirror)
            hall.ask(HOME, "submit", TaskRequest(f"for-{mirror}", EJECT))
            hall.run(5)
        hall.start(0)
        hall.run(2, until=lambda: hall.handovers)
        hall.crash(HOME)
        hall.run(20)
        assert hall.outcome(f"for-{A}", F) == "delivered"


class TestLostDisks:
    @pytest.mark.parametrize("inducts", [5, 6])
    @pytest.mark.parametrize("disk", ["old", "empty"])
    @pytest.mark.parametrize(("lost", "silent"), [((HOME, A), B), ((HOME, B), D), ((A, B), HOME)])
    def test_two_at_once_beside_a_silent_third(
        self, lost: tuple[NodeId, ...], silent: NodeId, disk: DiskFate, inducts: int
    ) -> None:
        hall = Hall(inducts, robots=0)
        hall.back_up()
        hall.cut |= {C, E}
        hall.submit("p")
        assert hall.ask(HOME, "cancel", "p").code is StatusCode.OK
        hall.crash(silent)
        for station in lost:
            hall.crash(station, disk)
        restart_all(hall, silent)
        hall.cut.clear()
        hall.run(4)
        assert {hall.outcome("p", at) for at in hall.inducts if at != silent} == {"cancelled"}
        assert not hall.counts["ledger_damaged"]

    def test_two_old_disks_and_a_laggard_do_not_outvote_those_who_know(self) -> None:
        hall = Hall(5, robots=0)
        hall.back_up()
        hall.cut.add(B)
        hall.submit("p")
        hall.ask(HOME, "cancel", "p")
        hall.cut = {C, D}
        for station in (HOME, A):
            hall.crash(station, "old", for_s=1)
        hall.run(10)
        assert {code(hall, at, "p") for at in (HOME, A, B)} == {StatusCode.UNAVAILABLE}
        hall.cut = {C}
        hall.run(4)
        assert hall.outcome("p") == "cancelled"

    def test_with_three_it_waits_for_everybody(self) -> None:
        hall = Hall(5, robots=0)
        hall.cut.add(C)
        hall.submit("p")
        hall.crash(D)
        for station in (HOME, A, B):
            hall.crash(station, "empty", for_s=1)
        hall.cut.clear()
        hall.run(10)
        assert {code(hall, at, "p") for at in (HOME, A, B, C)} == {StatusCode.UNAVAILABLE}
        hall.start(D)
        hall.run(4)
        assert (hall.outcome("p"), hall.counts["ledger_damaged"]) == ("waiting", 0)

    def test_with_four_it_says_so(self) -> None:
        hall = Hall(5, robots=0)
        hall.back_up()
        hall.submit("seen")
        hall.run(2)
        hall.cut.add(D)
        hall.submit("forgotten")
        hall.ask(HOME, "cancel", "forgotten")
        for station in (HOME, A, B, C):
            hall.crash(station, "old", for_s=1)
        hall.cut.clear()
        hall.run(4)
        assert hall.get(HOME, "health").phase == "lost"
        assert (hall.outcome("seen"), code(hall, A, "forgotten")) == ("waiting", StatusCode.UNAVAILABLE)

    def test_a_silent_fifth_says_so_when_it_finds_that_the_other_four_went_back(self) -> None:
        hall = Hall(5, robots=0)
        hall.back_up()
        hall.submit("p")
        hall.ask(HOME, "cancel", "p")
        hall.run(2)
        hall.cut.add(D)
        for station in (HOME, A, B, C):
            hall.crash(station, "old", for_s=1)
        hall.run(4)
        hall.cut.clear()
        hall.run(5)
        assert (hall.get(HOME, "health").phase, hall.outcome("p")) == ("lost", "cancelled")

    def test_a_cancellation_that_reached_one_mirror_does_not_come_back_after_the_pickup(self) -> None:
        hall = Hall(5, late=[0])
        hall.submit("p")
        hall.run(2)
        hall.parted |= {frozenset((HOME, mirror)) for mirror in (A, B, C)}
        hall.send(HOME, "cancel", "p")
        hall.run(0.1)
        hall.cut.add(D)
        hall.parted.clear()
        hall.restart(HOME, "empty")
        hall.start(0)
        hall.run(3)
        assert hall.handovers
        hall.cut.clear()
        hall.run(5)
        assert (told := {hall.outcome("p", at) for at in hall.inducts}) == {"picked_up"}, told

    def test_a_station_that_missed_a_change_of_generation_keeps_the_handovers_that_it_made_meanwhile(
        self,
    ) -> None:
        hall = Hall(5, late=[0])
        hall.submit("p")
        hall.cut.add(HOME)
        hall.start(0)
        hall.restart(A)
        hall.run(2)
        hall.cut.clear()
        hall.run(3)
        assert hall.status("p", A).robot == 0


class TestRetirement:
    def retire(self, hall: Hall, *stations: NodeId, accept_loss: bool = False) -> None:
        for station in stations:
            hall.crash(station)
        for station in stations:
            assert (
                hall.ask(hall.inducts[-1], "retire", station, accept_loss=accept_loss).code is StatusCode.OK
            )

    def test_every_ledger_is_fully_protected_again_with_nothing_more_to_do(self) -> None:
        hall = Hall(7, robots=0)
        hall.submit("p")
        self.retire(hall, HOME)
        hall.run(25)
        assert (protections(hall), replicas(hall, A)) == ({Protection.FULL}, {A, B, C, D, E, F})
        assert hall.outcome("p", E) == "induct_retired"
        assert len(hall.get(A, "outcomes", 0, 10, induct=HOME).outcomes) == 1

    @pytest.mark.parametrize("inducts", [5, 8])
    def test_two_neighbours_die_together(self, inducts: int) -> None:
        hall = Hall(inducts, robots=0)
        hall.submit("p")
        self.retire(hall, HOME, A, accept_loss=inducts == 5)
        restart_all(hall, HOME, A)
        hall.run(25)
        assert (hall.outcome("p", B), code(hall, B, "never")) == ("induct_retired", StatusCode.NOT_FOUND)
        assert all_take_tasks(hall, "q")

    def test_the_loss_of_a_retired_stations_tasks_can_be_accepted(self) -> None:
        hall = Hall(3, robots=0)
        self.retire(hall, HOME, A, accept_loss=True)
        hall.run(3)
        assert code(hall, B, "never") is StatusCode.UNAVAILABLE
        assert hall.ask(B, "accept_loss").code is StatusCode.OK
        assert code(hall, B, "never") is StatusCode.NOT_FOUND

    def test_when_the_heir_dies_too_another_decides_the_tasks(self) -> None:
        hall = Hall(8, robots=0)
        hall.submit("p")
        self.retire(hall, HOME)
        hall.run(1)
        hall.crash(A)
        assert hall.outcome("p", B) == "waiting" and all_take_tasks(hall, "q")
        hall.run(60)
        assert hall.outcome("p", B) == "induct_retired"


def test_a_lone_station_with_a_new_disk_streams_its_outcomes_to_a_client_with_an_old_cursor() -> None:
    def end(*barcodes: str) -> None:
        for barcode in barcodes:
            hall.submit(barcode)
            hall.ask(HOME, "cancel", barcode)

    for restarts in range(3):
        hall = Hall(1, robots=0)
        for _ in range(restarts):
            hall.restart(HOME)
        end("old")
        cursor = hall.get(HOME, "outcomes", 0, 10).outcomes[-1].cursor
        hall.restart(HOME, "empty")
        end("new", "newer")
        news = hall.get(HOME, "outcomes", cursor, 10).outcomes
        assert [outcome.status.task_request.barcode for outcome in news] == ["new", "newer"]
        assert not hall.get(HOME, "outcomes", news[-1].cursor, 10).outcomes


def test_a_mirror_that_has_just_lost_its_disk_does_not_deny_holding_a_ledger() -> None:
    hall = Hall(6, robots=0)
    hall.submit("p")
    hall.cut.add(D)
    hall.restart(D, "empty")
    assert HOME in hall.nodes[D].requests.mirrored()
    assert hall.get(D, "page", Query(induct=HOME)).code is StatusCode.UNAVAILABLE


def test_a_restart_with_a_good_disk_copies_no_rows_and_one_with_an_empty_disk_is_quick() -> None:
    def messages_for_a_restart() -> int:
        sent = hall.counts["sent on the wire"]
        hall.restart(HOME)
        assert hall.get(HOME, "health").ready
        return hall.counts["sent on the wire"] - sent

    hall = Hall(5, robots=0, queue=2000)
    with_no_rows = messages_for_a_restart()
    for number in range(1000):
        hall.send(HOME, "submit", TaskRequest(f"p{number}", EJECT))
        hall.run(0.003)
    hall.run(3)
    assert messages_for_a_restart() < with_no_rows + 50
    hall.restart(HOME, "empty")
    assert hall.get(HOME, "health").waiting == 1000


def test_a_disk_in_another_format_is_refused_and_left_alone() -> None:
    hall = Hall(robots=0)
    hall.crash(HOME)
    hall.hardware[HOME].table = table = {f"{HOME}/": msgpack.encode({"format": 3})}
    with pytest.raises(BadInput, match="format 3"):
        hall.start(HOME)
    assert hall.hardware[HOME].table == table


def test_stations_that_take_seconds_to_answer_still_recover() -> None:
    """As on slow disks or a starved machine. With a fixed patience, every proposal was given up too soon."""
    hall = Hall(6, robots=0)
    hall.submit("p")
    hall.fate = lambda point: 0.8
    hall.restart(HOME, "empty")
    hall.run(200, until=lambda: hall.get(HOME, "health").phase == "serving")
    assert hall.get(HOME, "health").waiting == 1


@pytest.mark.parametrize("seed", range(20))
def test_recovery_that_needs_every_replica_leaves_none_waiting_for_an_abandoned_proposal(seed: int) -> None:
    """Each proposer went ahead without the replica that the last had left waiting, and left another."""
    hall, dice = Hall(3, robots=0), Random(seed)
    hall.submit("p")
    hall.fate = lambda point: dice.uniform(0, 0.2)
    for _ in range(4):
        for station in hall.inducts:
            hall.crash(station, for_s=0.05)
            hall.run(dice.uniform(0, 0.6))
    hall.run(10)
    assert [hall.get(station, "health").phase for station in hall.inducts] == ["serving"] * 3


def test_a_move_is_recorded_as_soon_as_it_binds(monkeypatch: pytest.MonkeyPatch) -> None:
    """Were the stations to crash before it is established, the history would not say whom they wait for."""
    hall, said = Hall(7, robots=0), []
    hall.run(2)
    monkeypatch.setattr(hall.hardware[HOME], "event", lambda ev, **fields: said.append(fields))
    hall.replan("aabcdef")
    hall.crash(HOME)
    hall.start(HOME)
    hall.run(5, until=lambda: hall.nodes[HOME]._ledgers.own.generation.previous)
    assert [len(fields["groups"]) for fields in said if fields.get("induct") == "induct-0"][-1:] == [2]

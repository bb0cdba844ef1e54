"""Stories of whole stations: one dies, disks go back, hosts change, and the ledgers move with them."""

import math
from random import Random

import pytest

from skerry.induct.roles.ledger_roles import Primary
from skerry.model.node_names import NodeId
from skerry.model.requests import Protection, Query
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import DiskFate
from tests.ledger.no_keepers import keep_no_checkpoints

A, B, C, D, E, F = (HOME + number for number in range(1, 7))


def restart_all(site: FakeSite, *but: NodeId) -> None:
    stations = [station for station in site.inducts if station not in but]
    for station in stations:
        site.crash(station)
    for station in stations:
        site.start(station)


def replicas(site: FakeSite, at: NodeId, owner: NodeId = HOME) -> set[NodeId]:
    return next(set(one.replicas) for one in site.get(at, "health").ledgers if one.induct == owner)


def protections(site: FakeSite) -> set[Protection]:
    healths = [site.get(station, "health") for station in site.inducts if site.running(station)]
    return {ledger.protection for health in healths for ledger in health.ledgers}


def all_take_tasks(site: FakeSite, barcode: str) -> bool:
    running = [station for station in site.inducts if site.running(station)]
    answers = [site.ask(station, "submit", TaskRequest(barcode, EJECT)).code for station in running]
    return set(answers) == {StatusCode.SAVED}


def code(site: FakeSite, at: NodeId, barcode: str) -> StatusCode:
    return site.ask(at, "read", HOME, barcode).code


class TestOneDeadStation:
    @pytest.mark.parametrize("inducts", [5, 6, 9])
    def test_after_a_power_cut_the_others_take_tasks_and_deliver_its_parcels(self, inducts: int) -> None:
        site = FakeSite(inducts)
        site.submit("done")
        site.run(28)
        site.submit("moving")
        site.run(5, until=lambda: len(site.handovers) == 2)
        site.run(0.1)
        site.crash(HOME)
        restart_all(site, HOME)
        site.run(2)
        assert all_take_tasks(site, "new")
        assert [site.outcome(task, D) for task in ("done", "moving")] == ["delivered", "picked_up"]
        assert site.ask(D, "read", HOME, "never", may_write=False).code is StatusCode.NOT_FOUND
        site.run(15)
        assert [site.outcome("moving", mirror) for mirror in (A, B, C, D)] == ["delivered"] * 4

    @pytest.mark.parametrize("disk", ["kept", "old", "empty"])
    def test_its_tasks_stay_readable_while_one_mirror_after_another_restarts(self, disk: DiskFate) -> None:
        site = FakeSite(5)
        site.back_up()
        site.submit("p")
        site.run(1)
        site.crash(HOME)
        for mirror in (A, B, C, D):
            site.restart(mirror, disk)
            site.run(1.5)
            assert site.status("p", mirror).robot == 0
        site.run(10)
        assert (site.outcome("p", A), site.rejected) == ("delivered", [])

    def test_it_is_replaced_so_that_a_second_death_stops_nobody_and_gets_its_place_back(self) -> None:
        site = FakeSite(8, robots=0)
        site.crash(A)
        assert all_take_tasks(site, "p")
        site.run(2)
        assert site.get(HOME, "health").protection is Protection.DEGRADED
        site.run(22)
        assert replicas(site, HOME) == {HOME, B, C, D, E, F}
        site.crash(B)
        restart_all(site, A, B)
        site.run(2)
        assert all_take_tasks(site, "q")
        site.start(A)
        site.start(B)
        site.run(5)
        assert (replicas(site, HOME), protections(site)) == ({HOME, A, B, C, D, E}, {Protection.FULL})
        assert site.outcome("q", A) == "waiting"
        assert [key for key in site.hardware[F].table if key.startswith(f"{HOME}/")] == [f"{HOME}/"]

    def test_a_mirror_whose_disk_is_full_is_replaced_too(self) -> None:
        site = FakeSite(7, robots=0)
        site.hardware[A].failing = "unwritten"
        site.submit("p")
        site.run(25)
        assert replicas(site, HOME) == {HOME, B, C, D, E, F}

    def test_two_that_die_together_stop_nobody_and_are_replaced(self) -> None:
        site = FakeSite(8, robots=0)
        site.crash(A)
        site.crash(B)
        assert all_take_tasks(site, "p")
        site.run(25)
        restart_all(site, A, B)
        site.run(2)
        assert all_take_tasks(site, "q")


class TestHosts:
    def test_one_host_of_six_goes_down_and_the_rest_restart(self) -> None:
        site = FakeSite(18, robots=0, hosts="aaabbbcccdddeeefff")
        for station in (C, D, E):
            site.crash(station)
        assert all_take_tasks(site, "p")
        restart_all(site, C, D, E)
        site.run(2)
        assert all_take_tasks(site, "q")
        site.run(30)
        assert len({site.config.hosts[node] for node in replicas(site, HOME)}) == 6

    def test_the_wire_parts_one_host_from_the_others(self) -> None:
        site = FakeSite(12, robots=0, hosts="aabbccddeeff")
        site.parted |= {
            frozenset((near, far)) for near in (B, C) for far in site.inducts if far not in (B, C)
        }
        saved = {
            s for s in site.inducts if site.ask(s, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
        }
        assert saved == set(site.inducts) - {B, C}
        site.run(60)
        site.parted.clear()
        site.run(8)
        assert all_take_tasks(site, "q") and protections(site) == {Protection.FULL}

    def test_five_stations_on_three_hosts_found_no_ledger_while_its_only_mirror_may_be_silent(self) -> None:
        """For all that the owner can tell, it has lost its disk, and the silent one has the other copy."""
        site = FakeSite(5, robots=0, hosts="aaabc", late=[D])
        site.run(5)
        assert site.submit("p") is StatusCode.UNAVAILABLE
        site.start(D)
        site.run(5)
        assert site.submit("p") is StatusCode.SAVED

    def test_a_ledger_that_is_founded_without_one_of_five_still_restarts_without_another(self) -> None:
        """Found by the fuzzer: it was founded on the four that answered, and a restart needed all four."""
        site = FakeSite(5, robots=0, late=[D])
        site.run(5)
        assert site.submit("p") is StatusCode.SAVED
        site.crash(A)
        restart_all(site, A)
        site.run(5)
        assert (site.submit("q"), site.outcome("p")) == (StatusCode.SAVED, "waiting")

    def test_a_ledger_is_not_founded_on_a_stand_in_that_the_others_may_retire(self) -> None:
        """Found by the fuzzer. `HOME` has had every greeting answered, and is then cut off with two
        that are not its planned mirrors. The others take its ledger to be where the plan puts it."""
        site = FakeSite(12, robots=0, hosts="abcdabcdabcd", late=[E])
        cut_off = {HOME, E, HOME + 10}
        others = set(site.inducts) - cut_off
        site.parted = {frozenset((near, far)) for near in cut_off for far in others}
        site.start(E)
        site.run(2)
        assert site.ask(A, "retire", E).code is StatusCode.OK
        site.parted = set()
        site.run(5)
        assert (site.submit("p"), replicas(site, HOME)) == (StatusCode.SAVED, {HOME, A, B, C})

    def test_three_stations_leave_a_dead_host_for_their_own_with_empty_disks(self) -> None:
        """The replicas used to be worked out anew from the addresses, and so were looked for elsewhere."""
        site = FakeSite(5, hosts="aaabc")
        site.submit("done")
        site.run(15)
        site.crash(0)
        site.submit("waiting")
        assert replicas(site, HOME) == {HOME, C, D}
        for station in (HOME, A, B):
            site.crash(station, "empty")
        site.replan("xyzbc")
        restart_all(site)
        site.run(5)
        assert (site.outcome("done"), site.outcome("waiting")) == ("delivered", "waiting")
        assert site.submit("done") is StatusCode.OK
        assert protections(site) == {Protection.FULL}

    def test_an_owner_with_an_empty_disk_finds_its_ledger_where_the_new_plan_would_not_put_it(self) -> None:
        site = FakeSite(11, robots=0)
        site.submit("p")
        site.replan("aaaaaabcdef")
        site.crash(HOME, "empty")
        restart_all(site, A, B, C, D, E)
        for mirror in (A, B, C, D, E):
            site.crash(mirror)
        site.run(30)
        assert code(site, HOME, "p") is StatusCode.UNAVAILABLE
        assert "waiting for induct-1, induct-2" in site.get(HOME, "health").detail
        for mirror in (A, B, C, D, E):
            site.start(mirror)
        site.run(5)
        assert site.outcome("p") == "waiting" and not replicas(site, HOME) & {A, B, C, D, E}

    def test_the_wire_splits_between_the_old_mirrors_and_the_new_in_the_middle_of_a_move(self) -> None:
        site, old = FakeSite(11, robots=0), {A, B, C, D, E}
        site.submit("p")
        site.run(2)
        site.replan("aaaaaabcdef")
        site.crash(HOME)
        site.start(HOME)
        site.run(2, until=lambda: not replicas(site, HOME) & old)
        site.parted |= {frozenset((one, other)) for one in old for other in set(site.inducts) - old}
        site.run(4)
        cancelled = site.ask(HOME, "cancel", "p").code is StatusCode.OK
        assert not (cancelled and site.outcome("p", A) == "waiting"), "both sides went on"
        site.parted.clear()
        site.run(5)
        assert site.ask(HOME, "cancel", "p").code is StatusCode.OK and not replicas(site, HOME) & old

    def test_a_mirror_that_was_away_while_the_ledger_left_it_finds_that_out(self) -> None:
        site = FakeSite(7, robots=0)
        site.submit("p")
        site.run(2)
        site.cut.add(A)
        site.replan("aabcdef")
        site.restart(HOME)
        site.run(5)
        site.cut.clear()
        site.run(3)
        assert HOME not in [ledger.induct for ledger in site.get(A, "health").ledgers]

    def test_a_parcel_is_delivered_though_its_ledger_has_left_every_planned_mirror(self) -> None:
        site = FakeSite(11, late=[0], replace_after_s=2.0)
        for mirror in (A, B, C, D, E):
            site.crash(mirror)
            site.ask(HOME, "submit", TaskRequest(f"for-{mirror}", EJECT))
            site.run(5)
        site.start(0)
        site.run(2, until=lambda: site.handovers)
        site.crash(HOME)
        site.run(20)
        assert site.outcome(f"for-{A}", F) == "delivered"


class TestLostDisks:
    @pytest.mark.parametrize("inducts", [5, 6])
    @pytest.mark.parametrize("disk", ["old", "empty"])
    @pytest.mark.parametrize(("lost", "silent"), [((HOME, A), B), ((HOME, B), D), ((A, B), HOME)])
    def test_two_at_once_beside_a_silent_third(
        self, lost: tuple[NodeId, ...], silent: NodeId, disk: DiskFate, inducts: int
    ) -> None:
        site = FakeSite(inducts, robots=0)
        site.back_up()
        site.cut |= {C, E}
        site.submit("p")
        assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
        site.crash(silent)
        for station in lost:
            site.crash(station, disk)
        restart_all(site, silent)
        site.cut.clear()
        site.run(4)
        assert {site.outcome("p", at) for at in site.inducts if at != silent} == {"cancelled"}
        assert not site.counts["ledger_damaged"]

    def test_two_old_disks_and_a_laggard_do_not_outvote_those_who_know(self) -> None:
        site = FakeSite(5, robots=0)
        site.back_up()
        site.cut.add(B)
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.cut = {C, D}
        for station in (HOME, A):
            site.crash(station, "old", for_s=1)
        site.run(10)
        assert {code(site, at, "p") for at in (HOME, A, B)} == {StatusCode.UNAVAILABLE}
        site.cut = {C}
        site.run(4)
        assert site.outcome("p") == "cancelled"

    def test_with_three_it_waits_for_everybody(self) -> None:
        site = FakeSite(5, robots=0)
        site.cut.add(C)
        site.submit("p")
        site.crash(D)
        for station in (HOME, A, B):
            site.crash(station, "empty", for_s=1)
        site.cut.clear()
        site.run(10)
        assert {code(site, at, "p") for at in (HOME, A, B, C)} == {StatusCode.UNAVAILABLE}
        site.start(D)
        site.run(4)
        assert (site.outcome("p"), site.counts["ledger_damaged"]) == ("waiting", 0)

    def test_with_four_it_says_so(self) -> None:
        site = FakeSite(5, robots=0)
        site.back_up()
        site.submit("seen")
        site.run(2)
        site.cut.add(D)
        site.submit("forgotten")
        site.ask(HOME, "cancel", "forgotten")
        for station in (HOME, A, B, C):
            site.crash(station, "old", for_s=1)
        site.cut.clear()
        site.run(4)
        assert site.get(HOME, "health").phase == "lost"
        assert code(site, HOME, "seen") is code(site, A, "forgotten") is StatusCode.UNAVAILABLE
        assert site.ask(HOME, "accept_loss").code is StatusCode.OK
        assert site.outcome("seen") == "waiting"

    def test_a_silent_fifth_says_so_when_it_finds_that_the_other_four_went_back(self) -> None:
        site = FakeSite(5, robots=0)
        site.back_up()
        site.submit("p")
        site.ask(HOME, "cancel", "p")
        site.run(2)
        site.cut.add(D)
        for station in (HOME, A, B, C):
            site.crash(station, "old", for_s=1)
        site.run(4)
        site.cut.clear()
        site.run(5)
        assert (site.get(HOME, "health").phase, site.outcome("p")) == ("lost", "cancelled")

    def test_a_cancellation_that_reached_one_mirror_does_not_come_back_after_the_pickup(self) -> None:
        site = FakeSite(5, late=[0])
        site.submit("p")
        site.run(2)
        site.parted |= {frozenset((HOME, mirror)) for mirror in (A, B, C)}
        site.send(HOME, "cancel", "p")
        site.run(0.1)
        site.cut.add(D)
        site.parted.clear()
        site.restart(HOME, "empty")
        site.start(0)
        site.run(3)
        assert site.handovers
        site.cut.clear()
        site.run(5)
        assert (told := {site.outcome("p", at) for at in site.inducts}) == {"picked_up"}, told

    def test_a_station_that_missed_a_change_of_generation_keeps_the_handovers_that_it_made_meanwhile(
        self,
    ) -> None:
        site = FakeSite(5, late=[0])
        site.submit("p")
        site.cut.add(HOME)
        site.start(0)
        site.restart(A)
        site.run(2)
        site.cut.clear()
        site.run(3)
        assert site.status("p", A).robot == 0


class TestRetirement:
    def retire(self, site: FakeSite, *stations: NodeId, accept_loss: bool = False) -> None:
        for station in stations:
            site.crash(station)
        for station in stations:
            assert (
                site.ask(site.inducts[-1], "retire", station, accept_loss=accept_loss).code is StatusCode.OK
            )

    def test_every_ledger_is_fully_protected_again_with_nothing_more_to_do(self) -> None:
        site = FakeSite(7, robots=0)
        site.submit("p")
        self.retire(site, HOME)
        site.run(25)
        assert (protections(site), replicas(site, A)) == ({Protection.FULL}, {A, B, C, D, E, F})
        assert site.outcome("p", E) == "induct_retired"
        assert len(site.get(A, "outcomes", 0, 10, induct=HOME).outcomes) == 1

    @pytest.mark.parametrize("inducts", [5, 8])
    def test_two_neighbours_die_together(self, inducts: int) -> None:
        site = FakeSite(inducts, robots=0)
        site.submit("p")
        self.retire(site, HOME, A, accept_loss=inducts == 5)
        restart_all(site, HOME, A)
        site.run(25)
        assert (site.outcome("p", B), code(site, B, "never")) == ("induct_retired", StatusCode.NOT_FOUND)
        assert all_take_tasks(site, "q")

    def test_the_loss_of_a_retired_stations_tasks_can_be_accepted(self) -> None:
        site = FakeSite(3, robots=0)
        self.retire(site, HOME, A, accept_loss=True)
        site.run(3)
        assert code(site, B, "never") is StatusCode.UNAVAILABLE
        assert site.ask(B, "accept_loss").code is StatusCode.OK
        assert code(site, B, "never") is StatusCode.GONE

    def test_when_the_heir_dies_too_another_decides_the_tasks(self) -> None:
        site = FakeSite(8, robots=0)
        site.submit("p")
        self.retire(site, HOME)
        heir = site.nodes[A]._held[HOME]
        for _ in range(1000):  # it dies as soon as it is in office, since it would decide at once
            if isinstance(heir.role, Primary):
                break
            site.run(0.001)
        assert isinstance(heir.role, Primary)
        site.crash(A)
        assert site.outcome("p", B) == "waiting" and all_take_tasks(site, "q")
        site.run(60)
        assert site.outcome("p", B) == "induct_retired"


def test_a_lone_station_with_a_new_disk_streams_its_outcomes_to_a_client_with_an_old_cursor(monkeypatch):
    keep_no_checkpoints(monkeypatch)

    def end(*barcodes: str) -> None:
        for barcode in barcodes:
            site.submit(barcode)
            site.ask(HOME, "cancel", barcode)

    for restarts in range(3):
        site = FakeSite(1, robots=0)
        for _ in range(restarts):
            site.restart(HOME)
        end("old")
        cursor = site.get(HOME, "outcomes", 0, 10).outcomes[-1].cursor
        site.restart(HOME, "empty")
        end("new", "newer")
        news = site.get(HOME, "outcomes", cursor, 10).outcomes
        assert [outcome.status.task_request.barcode for outcome in news] == ["new", "newer"]
        assert not site.get(HOME, "outcomes", news[-1].cursor, 10).outcomes


def test_a_mirror_that_has_just_lost_its_disk_does_not_deny_holding_a_ledger() -> None:
    site = FakeSite(6, robots=0)
    site.submit("p")
    site.cut.add(D)
    site.restart(D, "empty")
    assert HOME in site.nodes[D].requests.mirrored()
    assert site.get(D, "page", Query(induct=HOME)).code is StatusCode.UNAVAILABLE


def test_a_restart_with_a_good_disk_copies_no_rows_and_one_with_an_empty_disk_is_quick() -> None:
    def messages_for_a_restart() -> int:
        sent = site.counts["sent on the wire"]
        site.restart(HOME)
        assert site.get(HOME, "health").ready
        return site.counts["sent on the wire"] - sent

    site = FakeSite(5, robots=0, queue=2000)
    with_no_rows = messages_for_a_restart()
    for number in range(1000):
        site.send(HOME, "submit", TaskRequest(f"p{number}", EJECT))
        site.run(0.003)
    site.run(3)
    assert messages_for_a_restart() < with_no_rows + 50
    site.restart(HOME, "empty")
    assert site.get(HOME, "health").waiting == 1000


def test_stations_that_take_seconds_to_answer_still_recover() -> None:
    """As on slow disks or a starved machine. With a fixed patience, every proposal was given up too soon."""
    site = FakeSite(6, robots=0)
    site.submit("p")
    site.fate = lambda point: 0.8
    site.restart(HOME, "empty")
    site.run(200, until=lambda: site.get(HOME, "health").phase == "serving")
    assert site.get(HOME, "health").waiting == 1


@pytest.mark.parametrize("seed", range(20))
def test_recovery_that_needs_every_replica_leaves_none_waiting_for_an_abandoned_proposal(seed: int) -> None:
    """Each proposer went ahead without the replica that the last had left waiting, and left another."""
    site, rng = FakeSite(3, robots=0), Random(seed)
    site.submit("p")
    site.fate = lambda point: rng.uniform(0, 0.2)
    for _ in range(4):
        for station in site.inducts:
            site.crash(station, for_s=0.05)
            site.run(rng.uniform(0, 0.6))
    site.run(10)
    assert [site.get(station, "health").phase for station in site.inducts] == ["serving"] * 3


def test_a_lossy_wire_does_not_keep_a_ledger_changing_its_generation() -> None:
    """Found by the fuzzer. Each recovery left out a replica, which then began the next."""
    site, rng = FakeSite(6, robots=0), Random(0)
    site.fate = lambda point: math.inf if rng.random() < 0.2 else rng.uniform(0, 0.1)
    before = site.counts["generation_formed"]
    for _ in range(10):
        restart_all(site)
        site.run(15)
    assert site.counts["generation_formed"] - before <= 1.25 * 10 * len(site.inducts)


def test_a_new_station_that_has_long_waited_for_another_still_greets_it_often() -> None:
    """Found by the fuzzer. With a greeting every 2 s, a few that were lost kept it from work for 10 s."""
    rng, slow = Random(0), 0
    for _ in range(40):
        site = FakeSite(4, robots=0, late=[A], fate=lambda point: math.inf if rng.random() < 0.2 else 0.0)
        site.run(rng.uniform(10, 12))
        site.start(A)
        site.run(3)
        slow += any(site.get(station, "health").phase != "serving" for station in site.inducts)
    assert slow <= 2


def test_a_move_is_recorded_as_soon_as_it_binds(monkeypatch: pytest.MonkeyPatch) -> None:
    """Were the stations to crash before it is established, the history would not say whom they wait for."""
    site, said = FakeSite(7, robots=0), []
    site.run(2)
    monkeypatch.setattr(
        site.hardware[HOME], "event", lambda ev, **fields: ev == "replicas" and said.append(fields)
    )
    site.replan("aabcdef")
    site.crash(HOME)
    site.start(HOME)
    site.run(5, until=lambda: site.nodes[HOME]._ledgers.own.generation.previous)
    assert [len(fields["groups"]) for fields in said if fields.get("induct") == "induct-0"][-1:] == [2]

"""Outcomes that are true and final, with the default timeouts."""

import math
from random import Random

import pytest

from skerry.floors.floor import Floor
from skerry.ledger.replica import Replica
from skerry.model.tasks import StatusCode
from skerry.robot import RobotConfig
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, FakeSite
from tests.induct.fakes import DiskFate, Point, PowerCut
from tests.known_issues import expect, known_issue


def loaded(**settings: int) -> FakeSite:
    site = FakeSite(**settings)
    site.submit("p")
    site.run(1)
    return site


def cut_power_at(site: FakeSite, what: str) -> None:
    def fate(point: Point) -> float:
        if point.what == what:
            site.fate = lambda point: 0.0
            site.crash(0)
            raise PowerCut
        return 0.0

    site.fate = fate


def cut_power_once_the_receipt_is_on_disk(site: FakeSite) -> None:
    def fate(point: Point) -> float:
        if site.delivered and point == Point(EJECT, "after disk"):
            site.fate = lambda point: 0.0
            site.crash(0)
            raise PowerCut(for_s=400)
        return 0.0

    site.fate = fate


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_overdue_then_void_then_the_reject_lane(disk: DiskFate) -> None:
    site = loaded()
    site.pause(0)
    site.run(60)
    status = site.status("p", FIRST)
    assert (status.state, status.overdue, status.robot) == ("picked_up", True, 0)
    assert status.last_seen == site.floor.cell_of(HOME)
    site.restart(EJECT, disk)  # it was never cleared, so its disk doesn't matter
    site.run(235)
    assert site.outcome("p") == "carrier_lost"
    site.restart(EJECT, disk)
    site.resume(0)
    site.run(20)
    assert (site.delivered, site.rejected, site.counts["voided_token"]) == ([], ["p"], 1)


def test_a_restart_does_not_count_an_early_overdue_as_a_finished_trip() -> None:
    """The parcel is overdue after a minute only because its eject station is silent."""
    site = loaded(trip_m=600)
    site.pause(EJECT)
    site.run(90)
    assert site.status("p").overdue
    site.restart(HOME)
    site.resume(EJECT)
    site.run(400)
    assert site.outcome("p") == "delivered"


def test_a_long_trip_and_a_long_freeze_are_not_given_up_on() -> None:
    site = loaded(trip_m=1500)
    site.pause(0)
    site.run(112)
    site.resume(0)
    site.run(760)
    assert site.outcome("p") == "delivered"


def test_nor_is_a_long_queue_at_the_eject_station() -> None:
    site = loaded()
    site.hardware[EJECT].busy_until = 900
    site.run(890)
    status = site.status("p")
    assert (status.overdue, status.last_seen) == (False, site.floor.cell_of(EJECT))
    site.run(15)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize("second", range(4))
def test_nor_is_a_queued_robot_that_is_heard_only_between_the_ledgers_questions(second: int) -> None:
    """Found by the fuzzer. The ledger asks every 4 s, and a visit ends 1.6 s after the robot's last word."""
    site = loaded()
    site.hardware[EJECT].busy_until = math.inf
    site.run(25)
    site.fate = lambda point: math.inf if point.node == 0 and int(site.now) % 4 != second else 0.0
    site.run(400)
    assert (site.outcome("p"), site.counts["overdue"]) == ("picked_up", 0)


def test_a_station_that_is_cut_off_blames_nobody() -> None:
    site = FakeSite(robots=0)
    site.submit("p")
    site.cut.add(HOME)
    site.run(900)
    site.cut.clear()
    site.run(30)
    assert site.outcome("p") == "waiting"


def test_an_eject_station_that_stays_dead_leaves_no_task_open_and_no_robot_loaded() -> None:
    site = loaded()
    site.crash(EJECT)
    site.submit("on the belt")
    site.run(298)
    assert (site.outcome("p"), site.outcome("on the belt")) == ("unconfirmed", "eject_down")
    assert (site.rejected, site.hardware[HOME].belt) == (["p"], {})
    site.submit("later")
    site.submit("elsewhere", OTHER_EJECT)
    site.run(40)
    assert (site.outcome("later"), site.outcome("elsewhere")) == ("eject_down", "delivered")


def test_parcels_wait_on_the_belt_for_a_silent_eject_station_and_go_when_it_is_back() -> None:
    site = FakeSite(late=[0, EJECT])
    site.submit("p")
    site.run(100)
    assert "p" in site.auctioneers[HOME].ranks  # a fleet that stands still sees no change
    site.start(0)
    site.run(100)
    assert not site.handovers
    site.start(EJECT)
    site.run(20)
    assert site.outcome("p") == "delivered"


def test_questions_that_were_lost_before_an_outage_do_not_shorten_the_patience() -> None:
    site = FakeSite(robots=0)
    site.cut.add(EJECT)
    site.submit("p")
    site.run(6)
    site.cut.clear()
    site.pause(EJECT)
    site.run(site.config.give_up_s - 1)
    assert site.outcome("p") == "waiting"


def test_a_restarted_eject_station_gets_time_to_hear_the_carrier_on_its_dock() -> None:
    site = loaded()
    site.crash(EJECT)
    site.run(262)
    site.fate = lambda point: math.inf if {point.node, point.to} == {0, EJECT} else 0.0
    site.start(EJECT)
    site.run(14)
    site.fate = lambda point: 0.0
    site.run(30)
    assert site.outcome("p") == "delivered"


def test_a_lossy_wire_is_not_taken_for_a_dead_eject_station() -> None:
    """Found by the fuzzer, with short timeouts: a few questions in a row were lost."""
    site, rng = FakeSite(robots=0, give_up_s=16.0), Random(0)
    site.submit("p")
    site.fate = lambda point: math.inf if EJECT in (point.node, point.to) and rng.random() < 0.45 else 0.0
    site.run(1500)
    assert site.outcome("p") == "waiting"


def test_a_receipt_lost_with_the_eject_station_and_the_carrier_is_unconfirmed() -> None:
    site = loaded()
    cut_power_at(site, "after chute")
    site.run(298)
    assert (site.delivered, site.outcome("p")) == (["p"], "unconfirmed")


def test_the_carrier_vouches_for_an_unloading_that_the_eject_station_forgot() -> None:
    site = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            raise PowerCut("empty", math.inf)
        return 0.0

    site.fate = fate
    site.run(14)
    site.restart(0)  # found by the fuzzer: it had kept its word in memory only
    site.run(20)
    assert (site.outcome("p"), site.counts["receipt_from_robot"] > 0) == ("delivered", True)


def test_an_unload_permit_that_was_left_unused_casts_no_doubt() -> None:
    """Found by the fuzzer: the carrier stopped at the dock, and the eject station restarted later."""
    site = loaded()
    site.hardware[EJECT].busy_until = 30
    site.run(15)
    site.crash(0)
    site.run(5)
    site.restart(EJECT)
    site.run(290)
    assert site.outcome("p") == "carrier_lost"


def waiting_for_a_ledger_that_cannot_commit() -> FakeSite:
    site = loaded()
    site.cut.add(SECOND)
    site.run(20)
    assert site.nodes[EJECT]._unloading.visits and not site.delivered
    return site


@pytest.mark.parametrize("restarts", [3, 6])
def test_nor_do_requests_that_many_incarnations_made_while_the_ledger_could_not_commit(restarts: int) -> None:
    """Bug 363, as are the next three."""
    site = waiting_for_a_ledger_that_cannot_commit()
    for _ in range(restarts):
        site.restart(EJECT)
        site.run(12)
    site.crash(0)
    site.run(5)
    site.cut.clear()
    site.run(400)
    assert site.outcome("p") == "carrier_lost"


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_nor_does_one_that_was_long_unanswered_when_station_and_carrier_lost_power(disk: DiskFate) -> None:
    """Each repeat of the request has told the ledger that it is withdrawn."""
    site = waiting_for_a_ledger_that_cannot_commit()
    site.crash(0)
    site.restart(EJECT, disk)
    site.cut.clear()
    site.run(400)
    assert (site.delivered, site.outcome("p")) == ([], "carrier_lost")


def test_a_request_that_was_recorded_as_unused_does_not_hide_the_unloading_that_follows() -> None:
    site = waiting_for_a_ledger_that_cannot_commit()
    cut_power_at(site, "after chute")
    site.cut.clear()
    site.run(400)
    assert (site.delivered, site.outcome("p")) == (["p"], "unconfirmed")


def test_a_ledger_whose_permits_are_always_late_still_has_its_parcels_unloaded() -> None:
    site = loaded()
    site.fate = lambda point: 2.5 if point.to == EJECT and point.node in site.inducts else 0.0
    site.run(40)
    assert site.outcome("p") == "delivered"


def test_a_late_permit_for_an_earlier_parcel_leaves_no_later_request_standing() -> None:
    """Bug 430."""
    site = loaded()
    site.fate = lambda point: 2.5 if point.to == EJECT and point.node in site.inducts else 0.0
    site.run(40)
    site.fate = lambda point: 0.0
    site.submit("q")
    site.run(60, until=lambda: site.outcome("q") == "picked_up")
    site.cut.add(SECOND)
    site.run(20)
    assert site.nodes[EJECT]._unloading.visits and site.delivered == ["p"]
    site.crash(0)
    site.restart(EJECT)
    site.cut.clear()
    site.run(400)
    assert site.outcome("q") == "carrier_lost"


def test_unused_permits_of_four_incarnations_cast_no_doubt() -> None:
    """Bug 390."""
    site = loaded()
    site.hardware[EJECT].busy_until, site.hardware[EJECT].is_clear = math.inf, lambda: False
    site.run(15)
    for _ in range(3):
        site.restart(EJECT)
        site.run(5)
    site.crash(0)
    site.run(400)
    assert not site.delivered
    expect(site.outcome("p") == "carrier_lost", site.outcome("p"))


def test_a_late_receipt_corrects_unconfirmed_and_is_streamed_again() -> None:
    site = loaded()
    cut_power_once_the_receipt_is_on_disk(site)
    site.run(320)
    [first] = site.get(HOME, "outcomes", 0, 9).outcomes
    site.run(100)
    [second] = site.get(HOME, "outcomes", first.cursor, 9).outcomes
    assert (first.status.reason, second.status.state) == ("unconfirmed", "delivered")


def test_a_carrier_that_waited_for_the_replicas_is_not_given_up_on_when_they_return() -> None:
    site = loaded()
    site.cut |= {FIRST, SECOND, HOME}
    site.run(350)
    assert not site.delivered
    site.cut.clear()
    site.run(3)
    assert site.outcome("p") == "delivered"
    assert site.submit("q") is StatusCode.SAVED


def test_an_heir_that_is_the_last_station_left_still_gives_outcomes() -> None:
    """Found by the fuzzer: with nobody to answer, it took itself for cut off, though clients reached it."""
    site = loaded(inducts=2)
    for node in (HOME, EJECT, OTHER_EJECT):
        site.crash(node)
    site.ask(FIRST, "retire", HOME, accept_loss=True)
    for _ in range(58):
        site.run(5)
        outcome = site.outcome("p", FIRST)
    assert outcome == "unconfirmed"


@pytest.mark.parametrize(("others_drive", "outcome"), [(False, "delivered"), (True, "carrier_lost")])
def test_an_emergency_stop_of_the_fleet_is_not_held_against_a_carrier(
    others_drive: bool, outcome: str
) -> None:
    """Found by the audit. The only halted robot that can be heard stands at an eject station."""
    site = loaded(robots=3)
    site.bidders[1].goal = None
    site.vehicles[1].cell = site.floor.cell_of(OTHER_EJECT)
    site.vehicles[1].report()
    site.run(1)
    site.pause(0)
    site.vehicles[1].halted = True
    site.vehicles[1].report()
    if not others_drive:
        site.crash(2)
    site.run(600)
    site.resume(0)
    site.run(15)
    assert site.outcome("p") == outcome


@pytest.mark.parametrize("back_after_s", [200, 202])
def test_a_brief_return_between_two_tasks_ends_the_silence(back_after_s) -> None:
    """Bug 2771."""
    site = FakeSite(robots=0, late=[EJECT])
    site.submit("earlier")
    site.run(10)
    site.ask(HOME, "cancel", "earlier")
    site.run(back_after_s)
    site.start(EJECT)
    site.run(1.5)
    site.crash(EJECT)
    site.submit("p")
    site.run(265)
    assert site.outcome("p") == "waiting"
    site.run(30)
    assert site.outcome("p") == "eject_down"


def test_an_eject_station_that_keeps_returning_briefly_is_not_gone() -> None:
    """Found by the fuzzer: it was up only between the questions."""
    site = FakeSite(robots=0, late=[EJECT])
    site.submit("p")
    for _ in range(8):
        site.run(1.5)
        site.start(EJECT)
        site.run(1.0)
        site.crash(EJECT)
        site.run(97.5)
    assert site.outcome("p") == "waiting"


def test_nor_is_one_whose_brief_returns_are_on_a_lossy_wire() -> None:
    """Found by the fuzzer: a new incarnation and its caller must first exchange tickets."""
    site, rng = FakeSite(robots=0, late=[EJECT], give_up_s=28.0), Random(0)
    site.submit("p")
    site.fate = lambda point: math.inf if EJECT in (point.node, point.to) and rng.random() < 0.2 else 0.0
    for _ in range(20):
        site.run(20)
        site.start(EJECT)
        site.run(1.5)
        site.crash(EJECT)
    assert site.outcome("p") == "waiting"


def test_a_carriers_word_does_not_account_for_the_eject_stations_earlier_incarnations() -> None:
    """A permitted incarnation crashed, and only the robot told the next that it still had the parcel."""
    site = loaded()
    site.hardware[EJECT].busy_until = 60
    site.run(15)
    site.restart(EJECT)
    site.run(2)
    site.crash(0)
    site.run(5)
    site.restart(EJECT)
    site.run(350)
    assert site.outcome("p") == "unconfirmed"


def test_the_only_witness_of_a_delivery_stays_until_the_eject_station_has_its_word() -> None:
    """Found by the fuzzer: it drove on, and lost its disk before any replica had heard it."""
    site = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            site.cut |= {HOME, FIRST, SECOND}
            raise PowerCut(for_s=30)
        return 0.0

    site.fate = fate
    site.run(40)
    assert (site.vehicles[0].goal, site.bidders[0].availability.available) == (None, False)
    site.run(5)
    assert (site.vehicles[0].goal, site.bidders[0].availability.available) == (site.floor.cell_of(HOME), True)
    site.crash(0, "empty")
    site.cut.clear()
    site.run(10)
    assert site.outcome("p") == "delivered"


def test_an_eject_station_that_wakes_asks_no_unload_permit_for_a_robot_that_died_meanwhile() -> None:
    """Found by the fuzzer: it read the robot's old words, was cleared, and crashed."""
    site = loaded()
    site.hardware[EJECT].busy_until = 60
    site.run(15)
    site.pause(0)
    site.run(5)
    site.pause(EJECT)
    site.resume(0)
    site.run(2)
    site.crash(0)
    site.run(10)
    site.resume(EJECT)
    site.run(1)
    site.restart(EJECT)
    site.run(290)
    assert site.outcome("p") == "carrier_lost"


def test_a_witness_is_heard_by_an_eject_station_that_is_back_only_briefly() -> None:
    """Found by the fuzzer: the station crashed again between two reminders, and then the carrier did."""
    site = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            site.at(site.now + 0.8, lambda: site.crash(EJECT, for_s=5))
            site.at(site.now + 0.9, lambda: site.crash(0, "empty"))
            raise PowerCut(for_s=0.3)
        return 0.0

    site.fate = fate
    site.run(30)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize("restarted", [False, True])
def test_no_parcel_is_handed_out_for_an_eject_station_that_died_long_before_it_came(restarted: bool) -> None:
    """With twelve induct stations, this one is no monitor of that eject station, and has to be told."""
    site = FakeSite(inducts=12)
    site.crash(OTHER_EJECT)
    site.run(100)
    if restarted:
        site.restart(HOME)
        site.run(30)
    site.submit("p", OTHER_EJECT)
    site.run(100)
    assert (site.handovers, site.outcome("p")) == ([], "waiting")  # others' word decides no outcome
    site.run(200)
    assert (site.handovers, site.outcome("p")) == ([], "eject_down")


def test_a_monitors_word_holds_up_no_parcel_at_a_station_that_can_reach_the_eject_station() -> None:
    site = FakeSite()
    site.parted |= {frozenset((FIRST, EJECT)), frozenset((SECOND, EJECT))}
    site.run(400)
    site.submit("p")
    site.run(20)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize("down_s", [1, 10, 18])
@pytest.mark.parametrize("outcome", ["carrier_lost", "unconfirmed"])
def test_an_eject_station_that_keeps_restarting_does_not_put_off_an_outcome(
    down_s: int, outcome: str
) -> None:
    site = loaded()
    if outcome == "unconfirmed":
        cut_power_at(site, "after chute")
        site.run(20)
    site.crash(0)
    for _ in range(36):
        site.crash(EJECT, for_s=down_s)
        site.run(20)
    assert site.outcome("p") == outcome


def test_a_parcel_for_an_eject_station_that_has_left_the_plan_gets_an_outcome_and_can_be_read() -> None:
    site = FakeSite()
    site.submit("done", OTHER_EJECT)
    site.run(40)
    site.crash(0)
    site.submit("waiting", OTHER_EJECT)
    site.submit("rescued", OTHER_EJECT)
    site.crash(OTHER_EJECT)
    floor = site.floor
    site.floor = Floor(floor.free, floor.inducts, floor.ejects, floor.cell_m, removed=[OTHER_EJECT])
    for node in (*site.inducts, 0):
        site.restart(node)
    site.run(5)
    assert [site.submit(task, OTHER_EJECT) for task in ("done", "new")] == [StatusCode.OK, StatusCode.INVALID]
    assert site.ask(HOME, "redirect", "rescued", EJECT).code is StatusCode.OK
    site.run(300)
    outcomes = [site.outcome(task, FIRST) for task in ("done", "waiting", "rescued")]
    assert (outcomes, len(site.handovers)) == (["delivered", "eject_down", "delivered"], 2)


def test_a_late_receipt_corrects_an_outcome_whose_task_is_older_than_all_that_is_retained() -> None:
    """The receipt takes the row's cursor away for a moment, which must not put it behind the horizon."""
    site = loaded(retention_s=200)
    cut_power_once_the_receipt_is_on_disk(site)
    site.run(150)
    site.submit("q", OTHER_EJECT)
    site.ask(HOME, "cancel", "q")
    site.run(230)
    assert (site.outcome("p"), site.counts["ledger_pruned"]) == ("unconfirmed", 1)
    site.run(50)
    assert site.outcome("p") == "delivered"


def test_questions_that_were_lost_before_any_task_came_give_no_parcel_up() -> None:
    """Found by the fuzzer: the survey's few questions were all lost, and then came a short outage."""
    site = FakeSite(robots=0)
    site.cut.add(EJECT)
    site.run(300)
    site.cut.clear()
    site.pause(EJECT)
    site.submit("p")
    site.run(site.config.give_up_s - 1)
    assert site.outcome("p") == "waiting"


def test_a_robot_that_has_long_waited_hurries_a_handshake_whose_packets_are_lost() -> None:
    site = loaded()
    site.crash(EJECT)
    site.run(40)
    eject_spoke, lost = [-math.inf], []

    def fate(point: Point) -> float:
        if point.what == "dock" and point.node == EJECT:
            eject_spoke.append(site.now)
        elif point.what == "dock" and site.now < eject_spoke[-1] + 0.01 and len(lost) < 6:
            lost.append(site.now)  # the robot's immediate replies
            return math.inf
        return 0.0

    site.fate = fate
    site.start(EJECT)
    site.run(3)
    assert (len(lost), site.delivered) == (6, ["p"])


def test_an_eject_station_gets_permits_in_more_incarnations_than_a_row_keeps() -> None:
    """Found by the fuzzer: the row kept four incarnations, so a fifth never saw its request committed."""
    site = loaded()
    site.hardware[EJECT].busy_until = 60
    site.run(15)
    for _ in range(16):
        site.restart(EJECT)
        site.run(2)
    site.run(30)
    assert site.outcome("p") == "delivered" and site.counts["cleared_beyond_the_lives_kept"]


def test_a_robot_that_is_heard_only_now_and_then_still_waits_for_its_unload_permit() -> None:
    site = loaded()
    site.cut |= {HOME, FIRST, SECOND}
    site.fate = lambda point: math.inf if point.node == 0 and site.now % 20 > 17 else 0.0
    site.run(700)
    site.cut.clear()
    site.run(10)
    assert (site.outcome("p"), site.rejected) == ("delivered", [])


class TestSplitWire:
    """Six induct stations. `HOME` is on the near side with the others that come first."""

    def split(self, site: FakeSite, near: int, *, eject_is_near: bool) -> None:
        far = {*site.inducts[near:], *(() if eject_is_near else (EJECT,))}
        stations = {*site.inducts, EJECT, OTHER_EJECT}
        site.parted = {frozenset((one, other)) for one in far for other in stations - far}

    @pytest.mark.parametrize("eject_is_near", [True, False])
    def test_parcels_wait_while_neither_half_can_commit(self, eject_is_near: bool) -> None:
        site = loaded(inducts=6)
        site.submit("on the belt")
        self.split(site, 3, eject_is_near=eject_is_near)
        site.run(900)
        assert not site.delivered
        site.parted.clear()
        site.run(60)
        assert (site.outcome("p"), site.outcome("on the belt")) == ("delivered", "delivered")
        assert not site.rejected and not site.counts["unconfirmed_corrected"]

    def test_the_reject_lane_counts_though_it_is_reported_to_replicas_that_know_of_no_permit(self) -> None:
        """Found by the fuzzer: they acknowledged the report and dropped it, and the permit came later."""
        site = loaded(inducts=6)
        self.split(site, 1, eject_is_near=True)
        site.run(30)
        site.crash(EJECT)
        site.run(900, until=lambda: site.rejected)
        self.split(site, 1, eject_is_near=False)
        site.start(EJECT)
        site.run(30)
        site.parted.clear()
        site.run(400)
        assert site.outcome("p") == "carrier_lost"

    def test_a_carriers_absence_counts_only_from_the_healing(self) -> None:
        site = loaded(inducts=6)
        site.pause(0)
        self.split(site, 3, eject_is_near=True)
        site.run(480)
        site.parted.clear()
        site.run(260)
        assert site.outcome("p") == "picked_up"
        site.run(30)
        assert site.outcome("p") == "carrier_lost"

    def test_an_eject_station_that_a_working_ledger_cannot_reach_is_gone(self) -> None:
        site = loaded(inducts=6)
        site.submit("on the belt")
        self.split(site, 4, eject_is_near=False)
        site.run(298)
        assert (site.outcome("p"), site.outcome("on the belt")) == ("unconfirmed", "eject_down")

    @pytest.mark.parametrize("blind", ["cut", "paused"])
    def test_two_silences_are_not_added_across_a_time_when_a_return_could_not_be_seen(
        self, blind: str
    ) -> None:
        """Found by the fuzzer."""
        site = FakeSite(6, robots=0, late=[EJECT])
        site.submit("p")
        site.run(200)
        (site.cut.add if blind == "cut" else site.pause)(HOME)
        site.start(EJECT)
        site.run(4)
        site.crash(EJECT)
        (site.cut.remove if blind == "cut" else site.resume)(HOME)
        site.run(265)
        assert site.outcome("p") == "waiting"
        site.run(30)
        assert site.outcome("p") == "eject_down"

    def test_a_silence_during_a_split_with_no_open_task_does_not_count_against_a_later_parcel(self) -> None:
        """Found by the fuzzer: the ledger was tested only while the silent eject station had open tasks."""
        site = FakeSite(6, robots=0, late=[EJECT])
        site.submit("earlier")
        site.run(10)
        site.ask(HOME, "cancel", "earlier")
        site.run(1)
        self.split(site, 3, eject_is_near=False)
        site.run(200)
        site.parted.clear()
        site.run(5)
        site.submit("p")
        site.run(260)
        assert site.outcome("p") == "waiting"
        site.run(30)
        assert site.outcome("p") == "eject_down"


@known_issue(920, "a write that a split has kept from being committed is never taken back")
def test_a_parcel_is_not_given_up_for_a_chute_that_has_been_back_for_minutes() -> None:
    site = FakeSite(5, late=[0])
    site.run(2)
    assert site.submit("p") is StatusCode.SAVED
    site.crash(EJECT)
    side = {HOME, FIRST, EJECT, None}
    site.fate = lambda at: (
        math.inf if site.counts["eject_down"] and (at.node in side) != (at.to in side) else 0.0
    )
    site.run(400, until=lambda: site.counts["eject_down"])
    site.start(EJECT)
    site.run(120)
    assert site.counts["eject_down"] and site.outcome("p", SECOND) == "waiting"
    site.fate = lambda at: 0.0
    site.run(10)
    expect(site.outcome("p") == "waiting", site.outcome("p"))


@pytest.mark.parametrize("from_s", [0.9, 1.2, 1.5, 1.8])
def test_a_moment_without_commits_does_not_renew_all_patience(monkeypatch, from_s) -> None:
    """As in a change of replicas. The outcome came 270 s late if a test of the ledger fell into it."""
    site = FakeSite(6, late=[0])
    assert site.submit("p") is StatusCode.SAVED
    site.crash(HOME)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    recommit, last_s = Replica.recommit_header, [math.inf]

    def with_gaps(ledger) -> bool:
        if from_s <= site.now - last_s[0] <= from_s + 0.35 or not recommit(ledger):
            return False
        last_s[0] = site.now
        return True

    monkeypatch.setattr(Replica, "recommit_header", with_gaps)
    site.run(30)
    assert site.outcome("p", FIRST) == "induct_retired"


@pytest.mark.parametrize("stalled_s", [0, 4])
def test_a_stall_does_not_put_off_the_end_of_a_parcel_that_no_robot_was_given(stalled_s: int) -> None:
    """Bug 3204."""
    site = FakeSite(6, robots=0)
    site.submit("p")
    site.crash(HOME)
    site.run(5)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(5)
    others = site.inducts[2:]
    for station in others:
        site.pause(station)
    site.run(stalled_s)
    for station in others:
        site.resume(station)
    site.run(40)
    assert site.outcome("p", FIRST) == "induct_retired"


def test_a_station_that_hears_but_is_not_heard_gives_no_parcel_up() -> None:
    """Bug 4201. Its mirrors keep sending it the row of the parcel that was on its way."""
    site = FakeSite(6)
    site.submit("carried")
    site.submit("waiting")
    site.run(5)
    site.fate = lambda point: math.inf if (point.node, point.what) == (HOME, "wire") else 0.0
    site.run(400)
    site.fate = lambda point: 0.0
    site.run(60)
    assert [site.outcome("carried"), site.outcome("waiting")] == ["delivered"] * 2


def test_a_retired_belts_parcel_needs_no_word_from_its_chute() -> None:
    """Bug 4064."""
    site = FakeSite(6, robots=0)
    site.submit("p")
    site.crash(HOME)
    site.crash(EJECT)
    site.run(5)
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(20)
    assert site.outcome("p", FIRST) == "induct_retired"


@pytest.mark.parametrize("back_after_s", [100, 130])
def test_a_robots_patience_with_a_silent_chute_does_not_run_out_in_a_pause(back_after_s: int) -> None:
    """Bug 4063. The chute is back just before the pause ends, or just after."""
    site = FakeSite(robot_config=RobotConfig(eject_patience_s=40.0))
    site.submit("p")
    site.run(5)
    site.crash(EJECT)
    site.run(20)
    site.at(site.now + back_after_s, lambda: site.start(EJECT))
    for is_halted in (True, False):
        site.vehicles[0].halted = is_halted
        site.vehicles[0].report()
        site.run(120)
    assert (site.outcome("p"), site.rejected) == ("delivered", [])

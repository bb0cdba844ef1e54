"""Outcomes that are true and final, with the default timeouts."""

import math
from random import Random

import pytest

from skerry.model.floor import Floor
from skerry.model.tasks import StatusCode
from tests.induct.fakes import DiskFate, Point, PowerCut
from tests.induct.hall import EJECT, FIRST, HOME, OTHER_EJECT, SECOND, Hall


def loaded(**settings: int) -> Hall:
    hall = Hall(**settings)
    hall.submit("p")
    hall.run(1)
    return hall


def cut_power_at(hall: Hall, what: str) -> None:
    def fate(point: Point) -> float:
        if point.what == what:
            hall.fate = lambda point: 0.0
            hall.crash(0)
            raise PowerCut
        return 0.0

    hall.fate = fate


def cut_power_once_the_receipt_is_on_disk(hall: Hall) -> None:
    def fate(point: Point) -> float:
        if hall.delivered and point == Point(EJECT, "after disk"):
            hall.fate = lambda point: 0.0
            hall.crash(0)
            raise PowerCut(for_s=400)
        return 0.0

    hall.fate = fate


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_overdue_then_void_then_the_reject_lane(disk: DiskFate) -> None:
    hall = loaded()
    hall.pause(0)
    hall.run(60)
    status = hall.status("p", FIRST)
    assert (status.state, status.overdue, status.robot) == ("picked_up", True, 0)
    assert status.last_seen == hall.floor.cell_of(HOME)
    hall.restart(EJECT, disk)  # it was never cleared, so its disk doesn't matter
    hall.run(235)
    assert hall.outcome("p") == "carrier_lost"
    hall.restart(EJECT, disk)
    hall.resume(0)
    hall.run(20)
    assert (hall.delivered, hall.rejected, hall.counts["voided_token"]) == ([], ["p"], 1)


def test_a_restart_does_not_count_an_early_overdue_as_a_finished_trip() -> None:
    """The parcel is overdue after a minute only because its eject station is silent."""
    hall = loaded(trip_m=600)
    hall.pause(EJECT)
    hall.run(90)
    assert hall.status("p").overdue
    hall.restart(HOME)
    hall.resume(EJECT)
    hall.run(400)
    assert hall.outcome("p") == "delivered"


def test_a_long_trip_and_a_long_freeze_are_not_given_up_on() -> None:
    hall = loaded(trip_m=1500)
    hall.pause(0)
    hall.run(112)
    hall.resume(0)
    hall.run(760)
    assert hall.outcome("p") == "delivered"


def test_nor_is_a_long_queue_at_the_eject_station() -> None:
    hall = loaded()
    hall.hardware[EJECT].busy_until = 900
    hall.run(890)
    status = hall.status("p")
    assert (status.overdue, status.last_seen) == (False, hall.floor.cell_of(EJECT))
    hall.run(15)
    assert hall.outcome("p") == "delivered"


def test_a_station_that_is_cut_off_blames_nobody() -> None:
    hall = Hall(robots=0)
    hall.submit("p")
    hall.cut.add(HOME)
    hall.run(900)
    hall.cut.clear()
    hall.run(30)
    assert hall.outcome("p") == "waiting"


def test_an_eject_station_that_stays_dead_leaves_no_task_open_and_no_robot_loaded() -> None:
    hall = loaded()
    hall.crash(EJECT)
    hall.submit("on the belt")
    hall.run(298)
    assert (hall.outcome("p"), hall.outcome("on the belt")) == ("unconfirmed", "eject_down")
    assert (hall.rejected, hall.hardware[HOME].belt) == (["p"], {})
    hall.submit("later")
    hall.submit("elsewhere", OTHER_EJECT)
    hall.run(40)
    assert (hall.outcome("later"), hall.outcome("elsewhere")) == ("eject_down", "delivered")


def test_parcels_wait_on_the_belt_for_a_silent_eject_station_and_go_when_it_is_back() -> None:
    hall = Hall(late=[0, EJECT])
    hall.submit("p")
    hall.run(100)
    assert "p" in hall.auctioneers[HOME].ranks  # a fleet that stands still sees no change
    hall.start(0)
    hall.run(100)
    assert not hall.handovers
    hall.start(EJECT)
    hall.run(20)
    assert hall.outcome("p") == "delivered"


def test_questions_that_were_lost_before_an_outage_do_not_shorten_the_patience() -> None:
    hall = Hall(robots=0)
    hall.cut.add(EJECT)
    hall.submit("p")
    hall.run(6)
    hall.cut.clear()
    hall.pause(EJECT)
    hall.run(hall.config.give_up_s - 1)
    assert hall.outcome("p") == "waiting"


def test_a_restarted_eject_station_gets_time_to_hear_the_carrier_on_its_dock() -> None:
    hall = loaded()
    hall.crash(EJECT)
    hall.run(262)
    hall.fate = lambda point: math.inf if {point.node, point.to} == {0, EJECT} else 0.0
    hall.start(EJECT)
    hall.run(14)
    hall.fate = lambda point: 0.0
    hall.run(30)
    assert hall.outcome("p") == "delivered"


def test_a_lossy_wire_is_not_taken_for_a_dead_eject_station() -> None:
    """Found by the fuzzer, with short timeouts: a few questions in a row were lost."""
    hall, dice = Hall(robots=0, give_up_s=16.0), Random(0)
    hall.submit("p")
    hall.fate = lambda point: math.inf if EJECT in (point.node, point.to) and dice.random() < 0.45 else 0.0
    hall.run(1500)
    assert hall.outcome("p") == "waiting"


def test_a_receipt_lost_with_the_eject_station_and_the_carrier_is_unconfirmed() -> None:
    hall = loaded()
    cut_power_at(hall, "after chute")
    hall.run(298)
    assert (hall.delivered, hall.outcome("p")) == (["p"], "unconfirmed")


def test_the_carrier_vouches_for_an_unloading_that_the_eject_station_forgot() -> None:
    hall = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            raise PowerCut("empty", math.inf)
        return 0.0

    hall.fate = fate
    hall.run(14)
    hall.restart(0)  # found by the fuzzer: it had kept its word in memory only
    hall.run(20)
    assert (hall.outcome("p"), hall.counts["receipt_from_robot"] > 0) == ("delivered", True)


def test_an_unload_permit_that_was_left_unused_casts_no_doubt() -> None:
    """Found by the fuzzer: the carrier stopped at the dock, and the eject station restarted later."""
    hall = loaded()
    hall.hardware[EJECT].busy_until = 30
    hall.run(15)
    hall.crash(0)
    hall.run(5)
    hall.restart(EJECT)
    hall.run(290)
    assert hall.outcome("p") == "carrier_lost"


def test_a_late_receipt_corrects_unconfirmed_and_is_streamed_again() -> None:
    hall = loaded()
    cut_power_once_the_receipt_is_on_disk(hall)
    hall.run(320)
    [first] = hall.nodes[HOME].requests.outcomes(0, 9, 0.0).outcomes
    hall.run(100)
    [second] = hall.nodes[HOME].requests.outcomes(first.cursor, 9, 0.0).outcomes
    assert (first.status.reason, second.status.state) == ("unconfirmed", "delivered")


def test_a_carrier_that_waited_for_the_replicas_is_not_given_up_on_when_they_return() -> None:
    hall = loaded()
    hall.cut |= {FIRST, SECOND, HOME}
    hall.run(350)
    assert not hall.delivered
    hall.cut.clear()
    hall.run(3)
    assert hall.outcome("p") == "delivered"
    assert hall.submit("q") is StatusCode.SAVED


def test_an_heir_that_is_the_last_station_left_still_gives_outcomes() -> None:
    """Found by the fuzzer: with nobody to answer, it took itself for cut off, though clients reached it."""
    hall = loaded(inducts=2)
    for node in (HOME, EJECT, OTHER_EJECT):
        hall.crash(node)
    hall.ask(FIRST, "retire", HOME, accept_loss=True)
    for _ in range(58):
        hall.run(5)
        outcome = hall.outcome("p", FIRST)
    assert outcome == "unconfirmed"


@pytest.mark.parametrize(("others_drive", "outcome"), [(False, "delivered"), (True, "carrier_lost")])
def test_an_emergency_stop_of_the_fleet_is_not_held_against_a_carrier(
    others_drive: bool, outcome: str
) -> None:
    """Found by the audit. The only halted robot that can be heard stands at an eject station."""
    hall = loaded(robots=3)
    hall.bidders[1].goal = None
    hall.vehicles[1].cell = hall.floor.cell_of(OTHER_EJECT)
    hall.vehicles[1].report()
    hall.run(1)
    hall.pause(0)
    hall.vehicles[1].halted = True
    hall.vehicles[1].report()
    if not others_drive:
        hall.crash(2)
    hall.run(600)
    hall.resume(0)
    hall.run(15)
    assert hall.outcome("p") == outcome


def test_an_eject_station_that_keeps_returning_briefly_is_not_gone() -> None:
    """Found by the fuzzer: it was up only between the questions."""
    hall = Hall(robots=0, late=[EJECT])
    hall.submit("p")
    for _ in range(8):
        hall.run(1.5)
        hall.start(EJECT)
        hall.run(1.0)
        hall.crash(EJECT)
        hall.run(97.5)
    assert hall.outcome("p") == "waiting"


def test_nor_is_one_whose_brief_returns_are_on_a_lossy_wire() -> None:
    """Found by the fuzzer: a new incarnation and its caller must first exchange tickets."""
    hall, dice = Hall(robots=0, late=[EJECT], give_up_s=28.0), Random(0)
    hall.submit("p")
    hall.fate = lambda point: math.inf if EJECT in (point.node, point.to) and dice.random() < 0.2 else 0.0
    for _ in range(20):
        hall.run(20)
        hall.start(EJECT)
        hall.run(1.5)
        hall.crash(EJECT)
    assert hall.outcome("p") == "waiting"


def test_a_carrier_seen_with_its_parcel_accounts_for_the_eject_stations_earlier_lives() -> None:
    """Found by the fuzzer: a cleared incarnation crashed, the next saw the parcel, yet it was unconfirmed."""
    hall = loaded()
    hall.hardware[EJECT].busy_until = 60
    hall.run(15)
    hall.restart(EJECT)
    hall.run(2)
    hall.crash(0)
    hall.run(5)
    hall.restart(EJECT)
    hall.run(290)
    assert hall.outcome("p") == "carrier_lost"


def test_the_only_witness_of_a_delivery_stays_until_the_eject_station_has_its_word() -> None:
    """Found by the fuzzer: it drove on, and lost its disk before any replica had heard it."""
    hall = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            hall.cut |= {HOME, FIRST, SECOND}
            raise PowerCut(for_s=30)
        return 0.0

    hall.fate = fate
    hall.run(40)
    assert (hall.vehicles[0].goal, hall.bidders[0].availability.available) == (None, False)
    hall.run(5)
    assert (hall.vehicles[0].goal, hall.bidders[0].availability.available) == (hall.floor.cell_of(HOME), True)
    hall.crash(0, "empty")
    hall.cut.clear()
    hall.run(10)
    assert hall.outcome("p") == "delivered"


def test_an_eject_station_that_wakes_asks_no_unload_permit_for_a_robot_that_died_meanwhile() -> None:
    """Found by the fuzzer: it read the robot's old words, was cleared, and crashed."""
    hall = loaded()
    hall.hardware[EJECT].busy_until = 60
    hall.run(15)
    hall.pause(0)
    hall.run(5)
    hall.pause(EJECT)
    hall.resume(0)
    hall.run(2)
    hall.crash(0)
    hall.run(10)
    hall.resume(EJECT)
    hall.run(1)
    hall.restart(EJECT)
    hall.run(290)
    assert hall.outcome("p") == "carrier_lost"


def test_a_witness_is_heard_by_an_eject_station_that_is_back_only_briefly() -> None:
    """Found by the fuzzer: the station crashed again between two reminders, and then the carrier did."""
    hall = loaded()

    def fate(point: Point) -> float:
        if point.what == "after chute":
            hall.at(hall.now + 0.8, lambda: hall.crash(EJECT, for_s=5))
            hall.at(hall.now + 0.9, lambda: hall.crash(0, "empty"))
            raise PowerCut(for_s=0.3)
        return 0.0

    hall.fate = fate
    hall.run(30)
    assert hall.outcome("p") == "delivered"


@pytest.mark.parametrize("restarted", [False, True])
def test_no_parcel_is_handed_out_for_an_eject_station_that_died_long_before_it_came(restarted: bool) -> None:
    """With twelve induct stations, this one is no monitor of that eject station, and has to be told."""
    hall = Hall(inducts=12)
    hall.crash(OTHER_EJECT)
    hall.run(100)
    if restarted:
        hall.restart(HOME)
        hall.run(30)
    hall.submit("p", OTHER_EJECT)
    hall.run(100)
    assert (hall.handovers, hall.outcome("p")) == ([], "waiting")  # others' word decides no outcome
    hall.run(200)
    assert (hall.handovers, hall.outcome("p")) == ([], "eject_down")


def test_a_monitors_word_holds_up_no_parcel_at_a_station_that_can_reach_the_eject_station() -> None:
    hall = Hall()
    hall.parted |= {frozenset((FIRST, EJECT)), frozenset((SECOND, EJECT))}
    hall.run(400)
    hall.submit("p")
    hall.run(20)
    assert hall.outcome("p") == "delivered"


@pytest.mark.parametrize("down_s", [1, 10, 18])
@pytest.mark.parametrize("outcome", ["carrier_lost", "unconfirmed"])
def test_an_eject_station_that_keeps_restarting_does_not_put_off_an_outcome(
    down_s: int, outcome: str
) -> None:
    hall = loaded()
    if outcome == "unconfirmed":
        cut_power_at(hall, "after chute")
        hall.run(20)
    hall.crash(0)
    for _ in range(36):
        hall.crash(EJECT, for_s=down_s)
        hall.run(20)
    assert hall.outcome("p") == outcome


def test_a_parcel_for_an_eject_station_that_has_left_the_plan_gets_an_outcome_and_can_be_read() -> None:
    hall = Hall()
    hall.submit("done", OTHER_EJECT)
    hall.run(40)
    hall.crash(0)
    hall.submit("waiting", OTHER_EJECT)
    hall.submit("rescued", OTHER_EJECT)
    hall.crash(OTHER_EJECT)
    floor = hall.floor
    hall.floor = Floor(floor.free, floor.inducts, floor.ejects, floor.cell_m, removed=[OTHER_EJECT])
    for node in (*hall.inducts, 0):
        hall.restart(node)
    hall.run(5)
    assert [hall.submit(task, OTHER_EJECT) for task in ("done", "new")] == [StatusCode.OK, StatusCode.INVALID]
    assert hall.ask(HOME, "redirect", "rescued", EJECT).code is StatusCode.OK
    hall.run(300)
    outcomes = [hall.outcome(task, FIRST) for task in ("done", "waiting", "rescued")]
    assert (outcomes, len(hall.handovers)) == (["delivered", "eject_down", "delivered"], 2)


def test_a_late_receipt_corrects_an_outcome_whose_task_is_older_than_all_that_is_retained() -> None:
    """The receipt takes the row's cursor away for a moment, which must not put it behind the horizon."""
    hall = loaded(retention_s=200)
    cut_power_once_the_receipt_is_on_disk(hall)
    hall.run(150)
    hall.submit("q", OTHER_EJECT)
    hall.ask(HOME, "cancel", "q")
    hall.run(230)
    assert (hall.outcome("p"), hall.counts["ledger_pruned"]) == ("unconfirmed", 1)
    hall.run(50)
    assert hall.outcome("p") == "delivered"


def test_questions_that_were_lost_before_any_task_came_give_no_parcel_up() -> None:
    """Found by the fuzzer: the survey's few questions were all lost, and then came a short outage."""
    hall = Hall(robots=0)
    hall.cut.add(EJECT)
    hall.run(300)
    hall.cut.clear()
    hall.pause(EJECT)
    hall.submit("p")
    hall.run(hall.config.give_up_s - 1)
    assert hall.outcome("p") == "waiting"


def test_a_robot_that_has_long_waited_hurries_a_handshake_whose_packets_are_lost() -> None:
    hall = loaded()
    hall.crash(EJECT)
    hall.run(40)
    eject_spoke, lost = [-math.inf], []

    def fate(point: Point) -> float:
        if point.what == "dock" and point.node == EJECT:
            eject_spoke.append(hall.now)
        elif point.what == "dock" and hall.now < eject_spoke[-1] + 0.01 and len(lost) < 6:
            lost.append(hall.now)  # the robot's immediate replies
            return math.inf
        return 0.0

    hall.fate = fate
    hall.start(EJECT)
    hall.run(3)
    assert (len(lost), hall.delivered) == (6, ["p"])


def test_an_eject_station_is_cleared_in_more_lives_than_a_row_keeps() -> None:
    """Found by the fuzzer: the row kept the four lowest lives, so a fifth never saw its request committed."""
    hall = loaded()
    hall.hardware[EJECT].busy_until = 60
    hall.run(15)
    for _ in range(16):
        hall.restart(EJECT)
        hall.run(2)
    hall.run(30)
    assert hall.outcome("p") == "delivered" and hall.counts["cleared_beyond_the_lives_kept"]


def test_a_robot_that_is_heard_only_now_and_then_still_waits_for_its_unload_permit() -> None:
    hall = loaded()
    hall.cut |= {HOME, FIRST, SECOND}
    hall.fate = lambda point: math.inf if point.node == 0 and hall.now % 20 > 17 else 0.0
    hall.run(700)
    hall.cut.clear()
    hall.run(10)
    assert (hall.outcome("p"), hall.rejected) == ("delivered", [])


class TestSplitWire:
    """Six induct stations. `HOME` is on the near side with the others that come first."""

    def split(self, hall: Hall, near: int, *, eject_is_near: bool) -> None:
        far = {*hall.inducts[near:], *(() if eject_is_near else (EJECT,))}
        stations = {*hall.inducts, EJECT, OTHER_EJECT}
        hall.parted = {frozenset((one, other)) for one in far for other in stations - far}

    @pytest.mark.parametrize("eject_is_near", [True, False])
    def test_parcels_wait_while_neither_half_can_commit(self, eject_is_near: bool) -> None:
        hall = loaded(inducts=6)
        hall.submit("on the belt")
        self.split(hall, 3, eject_is_near=eject_is_near)
        hall.run(900)
        assert not hall.delivered
        hall.parted.clear()
        hall.run(60)
        assert (hall.outcome("p"), hall.outcome("on the belt")) == ("delivered", "delivered")
        assert not hall.rejected and not hall.counts["unconfirmed_corrected"]

    def test_a_carriers_absence_counts_only_from_the_healing(self) -> None:
        hall = loaded(inducts=6)
        hall.pause(0)
        self.split(hall, 3, eject_is_near=True)
        hall.run(480)
        hall.parted.clear()
        hall.run(260)
        assert hall.outcome("p") == "picked_up"
        hall.run(30)
        assert hall.outcome("p") == "carrier_lost"

    def test_an_eject_station_that_a_working_ledger_cannot_reach_is_gone(self) -> None:
        hall = loaded(inducts=6)
        hall.submit("on the belt")
        self.split(hall, 4, eject_is_near=False)
        hall.run(298)
        assert (hall.outcome("p"), hall.outcome("on the belt")) == ("unconfirmed", "eject_down")

    @pytest.mark.parametrize("blind", ["cut", "paused"])
    def test_two_silences_are_not_added_across_a_time_when_a_return_could_not_be_seen(
        self, blind: str
    ) -> None:
        """Found by the fuzzer."""
        hall = Hall(6, robots=0, late=[EJECT])
        hall.submit("p")
        hall.run(200)
        (hall.cut.add if blind == "cut" else hall.pause)(HOME)
        hall.start(EJECT)
        hall.run(4)
        hall.crash(EJECT)
        (hall.cut.remove if blind == "cut" else hall.resume)(HOME)
        hall.run(265)
        assert hall.outcome("p") == "waiting"
        hall.run(30)
        assert hall.outcome("p") == "eject_down"

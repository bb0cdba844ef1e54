"""A robot finishes its job whatever it forgets, and is quiet in between."""

import math
from itertools import groupby
from typing import Any
from unittest.mock import Mock, patch

import pytest
from msgspec import msgpack

from skerry.ledger.skipped_numbers import SKIPPED_NUMBERS
from skerry.model.ports import Label
from skerry.model.tasks import StatusCode
from skerry.robot import RobotNode
from skerry.robot.jobs import Purpose
from skerry.robot.report_trip import ReportTrip
from skerry.robot.store import RobotStore
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite
from tests.induct.fakes import FakeHardware, PowerCut


def test_it_finishes_the_job_after_a_restart_with_an_empty_disk() -> None:
    site = FakeSite()
    site.submit("p")
    site.run(5)
    site.restart(0, "empty")
    site.run(15)
    assert site.outcome("p") == "delivered"


def test_its_availability_says_where_and_when_it_will_be_free() -> None:
    site = FakeSite()
    assert (site.bidders[0].availability.free_in_s, site.bidders[0].availability.available) == (0, True)
    with patch.object(site.vehicles[0], "drive"):
        site.submit("p")
        site.run(0.01)
    availability = site.bidders[0].availability
    assert (availability.free_cell, round(availability.free_in_s)) == (site.floor.cell_of(EJECT), 3 + 10 + 3)


def test_it_is_unavailable_while_it_waits_at_an_eject_station_that_is_down() -> None:
    site = FakeSite(late=[EJECT])
    site.submit("p")
    site.run(20)
    assert not site.bidders[0].availability.available
    site.start(EJECT)
    site.run(5)
    assert (site.delivered, site.bidders[0].availability.available) == (["p"], True)


def test_so_is_it_a_moment_after_a_drop_whose_receipt_is_not_stored() -> None:
    site = FakeSite()
    take = FakeHardware.take

    def take_and_crash(*arguments: Any) -> None:
        take(*arguments)
        raise PowerCut("kept", for_s=60)

    with patch.object(FakeHardware, "take", take_and_crash):
        site.submit("p")
        site.run(30, until=lambda: site.nodes[0].job.purpose is Purpose.AWAIT_RECEIPT)
    site.run(3 + 1.5)  # the rest of its lift, and that moment
    assert site.nodes[0].job.purpose is Purpose.AWAIT_RECEIPT
    assert not site.bidders[0].availability.available


def test_its_own_pause_is_not_held_against_the_eject_station() -> None:
    site = FakeSite(late=[EJECT], give_up_s=math.inf)
    site.submit("p")
    site.run(20)
    site.pause(0)
    site.run(400)
    site.resume(0)
    site.run(5)
    assert not site.rejected


def test_it_waits_longer_for_a_station_that_may_have_been_cleared_to_unload_it() -> None:
    """Found by the fuzzer: it left just before the station was back, and the parcel ended `unconfirmed`."""
    site = FakeSite(give_up_s=290)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=280)):
        site.submit("p")
        site.run(20)
    site.run(600)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize("restarts", [False, True])
def test_its_word_for_the_reject_lane_is_heard_but_proves_nothing(restarts: bool) -> None:
    """Bug 341. The eject station crashed with a permit, and is back just after the robot gave up."""
    site = FakeSite(trip_m=60)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=math.inf)):
        site.submit("p")
        site.run(200)
    site.restart(HOME)
    site.run(300, until=lambda: site.rejected)
    if restarts:
        site.restart(0, "empty")
    site.run(4)
    site.start(EJECT)
    site.run(300)
    assert (site.outcome("p"), site.counts["rejection_from_robot"] > 0) == ("unconfirmed", True)


def test_its_word_reaches_the_ledger_even_if_it_is_given_at_a_retired_station() -> None:
    """Found by the fuzzer: replicas ignored all that came from there."""
    site = FakeSite(4, trip_m=60)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=math.inf)):
        site.submit("p")
        site.run(200)
    site.crash(FIRST)
    assert site.ask(HOME, "retire", FIRST).code is StatusCode.OK
    site.start(FIRST)
    site.bidders[0].goal = FIRST
    site.restart(HOME)
    site.run(300, until=lambda: site.rejected)
    site.run(4)
    site.start(EJECT)
    site.run(300)
    [row] = (row for row in site.nodes[HOME]._own.ledger.committed.values() if row.task != SKIPPED_NUMBERS)
    assert (site.get(FIRST, "health").phase, row.rejected) == ("retired", True)


def test_so_does_its_word_for_a_drop_and_it_hears_there_that_this_is_committed() -> None:
    site = FakeSite(4)
    site.crash(FIRST)
    assert site.ask(HOME, "retire", FIRST).code is StatusCode.OK
    site.start(FIRST)
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    site.run(5)
    site.bidders[0].goal = FIRST
    take = FakeHardware.take

    def take_and_die(hardware: FakeHardware, *arguments: Any) -> None:
        take(hardware, *arguments)
        raise PowerCut("empty", for_s=math.inf)

    with patch.object(FakeHardware, "take", take_and_die):
        site.run(400)
    assert (site.outcome("p"), len(site.nodes[0]._store.drops)) == ("delivered", 0)


@pytest.mark.parametrize("tells_of_the_push_first", [False, True])
def test_it_reports_a_drop_though_it_was_paused_during_that_and_pushed_clear(
    tells_of_the_push_first: bool,
) -> None:
    """Found by the fuzzer. The eject station has crashed, so only the robot knows."""
    site = FakeSite()
    vehicle = site.vehicles[0]

    def order_the_drop_and_die(*_: object) -> None:
        vehicle.handle(vehicle.deck)
        raise PowerCut("kept", for_s=10)

    site.submit("p")
    with patch.object(FakeHardware, "take", order_the_drop_and_die):
        site.run(60, until=lambda: not site.running(EJECT))
    site.run(1)
    site.pause(0)
    vehicle.cell -= 1
    site.run(20)
    if tells_of_the_push_first:
        vehicle.busy_until = site.now + 0.001
        site.resume(0)
        site.run(0.002)
    vehicle.deck = None
    site.resume(0)
    site.run(400)
    assert site.outcome("p") == "delivered"


def outwaited_witness(*, unloaded: bool, late: tuple[int, ...] = ()) -> FakeSite:
    """The robot has given up an eject station that crashed in the act, and its bidder wants it at no dock."""
    site, take = FakeSite(give_up_s=600, late=late), FakeHardware.take

    def die(hardware: FakeHardware, *arguments: Any) -> None:
        if unloaded:
            take(hardware, *arguments)
        raise PowerCut("kept", for_s=450)

    with patch.object(FakeHardware, "take", die):
        site.submit("p")
        site.run(20)
    site.bidders[0].charger = site.floor.cell_of(EJECT) - 5
    return site


@pytest.mark.parametrize(("unloaded", "outcome"), [(True, "delivered"), (False, "unconfirmed")])
@pytest.mark.parametrize("late", [(), (OTHER_EJECT,)])
def test_it_takes_its_word_for_a_drop_to_a_dock_before_it_goes_to_a_charger(
    unloaded: bool, outcome: str, late: tuple[int, ...]
) -> None:
    """Found by the fuzzer: it queued at a charger for minutes, and the parcel ended `unconfirmed`."""
    site = outwaited_witness(unloaded=unloaded, late=late)
    site.run(1200)
    assert site.outcome("p") == outcome
    assert (site.vehicles[0].cell, site.bidders[0].availability.available) == (site.bidders[0].charger, True)


def test_it_comes_back_with_its_word_if_no_other_station_hears_it() -> None:
    site = outwaited_witness(unloaded=True)
    site.fate = lambda point: math.inf if (point.node, point.what) == (0, "dock") and point.to != EJECT else 0
    site.run(1200)
    assert site.outcome("p") == "delivered"


def test_a_word_that_nobody_hears_does_not_keep_it_from_work_for_ever() -> None:
    site = outwaited_witness(unloaded=True)
    site.fate = lambda point: math.inf if (point.node, point.what) == (0, "dock") else 0
    site.run(1200)
    assert not site.bidders[0].availability.available
    site.run(500)
    assert (site.vehicles[0].cell, site.bidders[0].availability.available) == (site.bidders[0].charger, True)


def test_it_is_available_while_its_battery_cannot_afford_the_trip_with_its_word() -> None:
    site = outwaited_witness(unloaded=True)
    with patch.object(ReportTrip, "_battery_lasts", return_value=False):
        site.run(420)
        assert site.nodes[0]._drop_reporter.trip and site.bidders[0].availability.available
    site.vehicles[0].report()
    site.run(1)
    assert not site.bidders[0].availability.available


def test_it_does_not_vouch_for_a_reject_that_the_chute_forestalled() -> None:
    site = FakeSite(give_up_s=600)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=450)):
        site.submit("p")
        site.run(20)
    with patch.object(site.vehicles[0], "reject", side_effect=lambda task: site.vehicles[0].handle(None)):
        site.run(800)
    assert site.outcome("p") == "unconfirmed"


def test_it_is_not_loaded_once_it_is_leaving_for_another_goal() -> None:
    site = FakeSite()
    site.bidders[0].goal = FIRST
    site.call(0)
    site.submit("p")
    site.run(5)
    assert (site.vehicles[0].cell, site.counts["belt_refused"]) == (site.floor.cell_of(FIRST), 0)


def test_it_tells_its_bidder_of_a_station_that_does_not_answer() -> None:
    site = FakeSite()
    site.run(10)
    assert not site.bidders[0].silent_docks
    site.crash(HOME)
    site.run(5)
    assert site.bidders[0].silent_docks == [HOME]


def test_it_speaks_once_a_second_at_a_dock_and_radio_frames_cost_it_nothing() -> None:
    site = FakeSite()
    site.run(5)
    sent = site.counts["sent on the dock"]
    with patch.object(RobotNode, "_act", autospec=True, side_effect=RobotNode._act) as act:
        for _ in range(600):
            site.run(1 / 60)
            site.call(0)
    assert (site.counts["sent on the dock"] - sent, act.call_count) == (20, 20)


def test_being_drained_survives_a_restart_and_a_parcel_is_still_delivered() -> None:
    site = FakeSite()
    site.submit("p")
    site.submit("q")
    site.call(0, lambda robot, now: robot.drain(True, now))
    site.restart(0)
    site.run(60)
    assert site.delivered == ["p"]


def test_a_witness_speaks_as_soon_as_it_comes_to_a_dock() -> None:
    """Found by the fuzzer: each of its stays fell between two reminders, so no station heard of the drop."""
    site, sent = FakeSite(), []
    drop_reporter, label = site.nodes[0]._drop_reporter, Label("p", HOME, EJECT)
    site.nodes[0]._store.keep_drop(label)
    with patch.object(site.nodes[0]._dock, "send", lambda to, message: sent.append((to, message.label))):
        for now, station in ((0.0, None), (0.3, FIRST), (0.5, FIRST), (0.6, None), (0.9, HOME)):
            drop_reporter.speak(station, now)
    assert sent == [(FIRST, label), (HOME, label)]


def test_the_version_of_its_service_state_keeps_its_key_on_the_disk() -> None:
    disk = Mock(load=lambda: {"pocket": msgpack.encode({"notice": 3})})
    assert not RobotStore(disk, Mock()).heed(3, drained=True)


def test_its_job_follows_the_parcel_and_then_the_drain() -> None:
    site = FakeSite()
    site.submit("p")
    site.call(0, lambda node, now: node.drain(True, now))
    jobs = []
    for _ in range(300):
        site.run(0.1)
        jobs.append(site.nodes[0].job)
    seen = [(job.purpose, job.station) for job, _ in groupby(jobs)]
    nearest = min(
        site.inducts, key=lambda induct: abs(site.floor.cell_of(induct) - site.floor.cell_of(EJECT))
    )
    assert (seen[0], seen[-1]) == ((Purpose.DELIVER, EJECT), (Purpose.PARK, nearest))

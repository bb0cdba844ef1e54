"""A robot finishes its job whatever it forgets, and is quiet in between."""

import math
from typing import Any
from unittest.mock import Mock, patch

import pytest
from msgspec import msgpack

from skerry.model.ports import Label
from skerry.model.tasks import StatusCode
from skerry.robot import RobotNode
from skerry.robot.store import RobotStore
from tests.induct.fakes import FakeHardware, PowerCut
from tests.induct.hall import EJECT, FIRST, HOME, Hall


def test_it_finishes_the_job_after_a_restart_with_an_empty_disk() -> None:
    hall = Hall()
    hall.submit("p")
    hall.run(5)
    hall.restart(0, "empty")
    hall.run(15)
    assert hall.outcome("p") == "delivered"


def test_its_availability_says_where_and_when_it_will_be_free() -> None:
    hall = Hall()
    assert (hall.bidders[0].availability.free_in_s, hall.bidders[0].availability.available) == (0, True)
    with patch.object(hall.vehicles[0], "drive"):
        hall.submit("p")
        hall.run(0.01)
    availability = hall.bidders[0].availability
    assert (availability.free_cell, round(availability.free_in_s)) == (hall.floor.cell_of(EJECT), 3 + 10 + 3)


def test_it_is_unavailable_while_it_waits_at_an_eject_station_that_is_down() -> None:
    hall = Hall(late=[EJECT])
    hall.submit("p")
    hall.run(20)
    assert not hall.bidders[0].availability.available
    hall.start(EJECT)
    hall.run(5)
    assert (hall.delivered, hall.bidders[0].availability.available) == (["p"], True)


def test_its_own_pause_is_not_held_against_the_eject_station() -> None:
    hall = Hall(late=[EJECT], give_up_s=math.inf)
    hall.submit("p")
    hall.run(20)
    hall.pause(0)
    hall.run(400)
    hall.resume(0)
    hall.run(5)
    assert not hall.rejected


def test_it_waits_longer_for_a_station_that_may_have_been_cleared_to_unload_it() -> None:
    """Found by the fuzzer: it left just before the station was back, and the parcel ended `unconfirmed`."""
    hall = Hall(give_up_s=290)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=280)):
        hall.submit("p")
        hall.run(20)
    hall.run(600)
    assert hall.outcome("p") == "delivered"


@pytest.mark.parametrize("restarts", [False, True])
def test_it_vouches_for_the_reject_lane_if_the_station_is_back_just_too_late(restarts: bool) -> None:
    """Found by the fuzzer: the ledger's own wait had been put off, so the parcel ended `unconfirmed`."""
    hall = Hall(trip_m=60)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=math.inf)):
        hall.submit("p")
        hall.run(200)
    hall.restart(HOME)
    hall.run(300, until=lambda: hall.rejected)
    if restarts:
        hall.restart(0, "empty")
    hall.run(4)
    hall.start(EJECT)
    hall.run(300)
    assert (hall.outcome("p"), hall.counts["rejection_from_robot"] > 0) == ("carrier_lost", True)


def test_its_word_counts_even_if_it_is_given_at_a_retired_station() -> None:
    """Found by the fuzzer: keepers ignored all that came from there, so the parcel ended `unconfirmed`."""
    hall = Hall(trip_m=60)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=math.inf)):
        hall.submit("p")
        hall.run(200)
    hall.crash(FIRST)
    assert hall.ask(HOME, "retire", FIRST).code is StatusCode.OK
    hall.start(FIRST)
    hall.bidders[0].goal = FIRST
    hall.restart(HOME)
    hall.run(300, until=lambda: hall.rejected)
    hall.run(4)
    hall.start(EJECT)
    hall.run(300)
    assert (hall.get(FIRST, "health").phase, hall.outcome("p")) == ("retired", "carrier_lost")


def test_so_does_its_word_for_a_drop_and_it_hears_there_that_this_is_filed() -> None:
    hall = Hall()
    hall.crash(FIRST)
    assert hall.ask(HOME, "retire", FIRST).code is StatusCode.OK
    hall.start(FIRST)
    hall.run(5)
    assert hall.submit("p") is StatusCode.SAVED
    hall.run(5)
    hall.bidders[0].goal = FIRST
    take = FakeHardware.take

    def take_and_die(hardware: FakeHardware, *arguments: Any) -> None:
        take(hardware, *arguments)
        raise PowerCut("empty", for_s=math.inf)

    with patch.object(FakeHardware, "take", take_and_die):
        hall.run(400)
    assert (hall.outcome("p"), len(hall.nodes[0]._store.drops)) == ("delivered", 0)


def test_it_does_not_vouch_for_a_reject_that_the_chute_forestalled() -> None:
    hall = Hall(give_up_s=600)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=450)):
        hall.submit("p")
        hall.run(20)
    with patch.object(hall.vehicles[0], "reject", side_effect=lambda task: hall.vehicles[0].handle(None)):
        hall.run(800)
    assert hall.outcome("p") == "unconfirmed"


def test_it_is_not_loaded_once_it_is_leaving_for_another_goal() -> None:
    hall = Hall()
    hall.bidders[0].goal = FIRST
    hall.call(0)
    hall.submit("p")
    hall.run(5)
    assert (hall.vehicles[0].cell, hall.counts["belt_refused"]) == (hall.floor.cell_of(FIRST), 0)


def test_it_tells_its_bidder_of_a_station_that_does_not_answer() -> None:
    hall = Hall()
    hall.run(10)
    assert not hall.bidders[0].silent_docks
    hall.crash(HOME)
    hall.run(5)
    assert hall.bidders[0].silent_docks == [HOME]


def test_it_speaks_once_a_second_at_a_dock_and_radio_frames_cost_it_nothing() -> None:
    hall = Hall()
    hall.run(5)
    sent = hall.counts["sent on the dock"]
    with patch.object(RobotNode, "_act", autospec=True, side_effect=RobotNode._act) as act:
        for _ in range(600):
            hall.run(1 / 60)
            hall.call(0)
    assert (hall.counts["sent on the dock"] - sent, act.call_count) == (20, 20)


def test_being_drained_survives_a_restart_and_a_parcel_is_still_delivered() -> None:
    hall = Hall()
    hall.submit("p")
    hall.submit("q")
    hall.call(0, lambda robot, now: robot.drain(True, now))
    hall.restart(0)
    hall.run(60)
    assert hall.delivered == ["p"]


def test_a_witness_speaks_as_soon_as_it_comes_to_a_dock() -> None:
    """Found by the fuzzer: each of its stays fell between two reminders, so no station heard of the drop."""
    hall, sent = Hall(), []
    drop_reporter, label = hall.nodes[0]._drop_reporter, Label("p", HOME, EJECT)
    hall.nodes[0]._store.keep_drop(label)
    with patch.object(hall.nodes[0]._dock, "send", lambda to, message: sent.append((to, message.label))):
        for now, station in ((0.0, None), (0.3, FIRST), (0.5, FIRST), (0.6, None), (0.9, HOME)):
            drop_reporter.speak(station, now)
    assert sent == [(FIRST, label), (HOME, label)]


def test_the_version_of_its_service_state_keeps_its_key_on_the_disk() -> None:
    disk = Mock(load=lambda: {"pocket": msgpack.encode({"notice": 3})})
    assert not RobotStore(disk, Mock()).heed(3, drained=True)

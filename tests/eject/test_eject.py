"""The eject station's queue and receipt store."""

import math

from skerry.model.ports import Label
from skerry.model.tasks import TaskRequest
from tests.induct.fakes import Point
from tests.induct.hall import EJECT, HANDLING_S, HOME, Hall


def queueing(robots: int) -> Hall:
    """Loaded robots that all wait at an eject station that is down."""
    hall = Hall(robots=robots, late=[EJECT])
    for number in range(robots):
        hall.submit(f"p{number}")
    hall.run(15 + robots * HANDLING_S)
    return hall


def test_a_queue_is_unloaded_without_a_gap() -> None:
    hall = queueing(4)
    hall.start(EJECT)
    hall.run(5, until=lambda: hall.delivered)
    hall.run(3 * HANDLING_S + 0.001)
    assert len(hall.delivered) == 4


def test_a_robot_that_cannot_be_cleared_does_not_block_the_queue() -> None:
    hall = Hall(inducts=9, robots=2, late=[EJECT])
    hall.bidders[1].goal = HOME + 3
    hall.call(1)
    hall.submit("blocked")
    hall.ask(HOME + 3, "submit", TaskRequest("free", EJECT))
    hall.run(20)
    hall.cut |= {HOME, HOME + 1, HOME + 2}
    hall.start(EJECT)
    hall.run(3)
    assert hall.delivered == ["free"]
    hall.run(900)
    hall.cut.clear()
    hall.run(5)
    assert (hall.delivered, hall.rejected) == (["free", "blocked"], [])


def test_a_parcel_from_a_station_that_the_plan_lacks_waits_for_a_newer_plan() -> None:
    """Found by the fuzzer: the eject station and the carrier had both restarted on an old plan file."""
    hall = Hall()
    hall.vehicles[0].handle(Label("new", HOME + 3, EJECT))
    hall.run(260)
    assert not hall.rejected
    hall.run(40)
    assert hall.rejected == ["new"]


def test_a_parcel_that_no_ledger_knows_goes_to_the_reject_lane() -> None:
    hall = Hall()
    hall.vehicles[0].handle(Label("stranger", HOME, EJECT))
    hall.run(15)
    assert (hall.delivered, hall.rejected) == ([], ["stranger"])


def test_only_the_robot_that_was_handed_a_parcel_may_deliver_it() -> None:
    hall = Hall(robots=2)
    hall.submit("p")
    hall.run(1)
    hall.crash(0)
    hall.vehicles[1].handle(hall.vehicles[0].deck)
    hall.run(20)
    assert (hall.delivered, hall.counts["clearance_wrong_carrier"]) == ([], 1)


def test_a_receipt_outlasts_a_restart_and_is_pruned_once_it_is_filed() -> None:
    hall = queueing(1)

    def lose_receipts(point: Point) -> float:
        return math.inf if hall.delivered and point.what == "wire" else 0.0

    hall.fate = lose_receipts
    hall.start(EJECT)
    hall.run(2)
    hall.crash(0)
    hall.crash(EJECT, for_s=1)
    hall.fate = lambda point: 0.0
    hall.run(2)
    assert hall.outcome("p0") == "delivered"
    hall.run(901)
    assert (len(hall.nodes[EJECT]._receipts), list(hall.hardware[EJECT].table)) == (0, ["lives"])
    assert hall.nodes[EJECT].step(0.0, ()) == hall.nodes[EJECT]._telemetry._send_at  # its only timer


def test_the_note_of_an_unused_unload_permit_outlasts_a_long_emergency_stop() -> None:
    """Found by the fuzzer: it was pruned before the ledger asked, which made a certain loss `unconfirmed`."""
    hall = Hall(give_up_s=1500)
    hall.hardware[EJECT].busy_until = 30
    hall.submit("p")
    hall.run(16)
    hall.crash(0)
    hall.run(5)
    hall.restart(EJECT)
    hall.run(1550)
    assert hall.outcome("p") == "carrier_lost"
    hall.run(1000)
    assert len(hall.nodes[EJECT]._receipts) == 0

"""The eject station's queue and receipt store."""

import math

from skerry.model.ports import Label
from skerry.model.tasks import TaskRequest
from tests.induct.fake_site import EJECT, HANDLING_S, HOME, FakeSite, on_time
from tests.induct.fakes import Point


def queueing(robots: int) -> FakeSite:
    """Loaded robots that all wait at an eject station that is down. It ran until they were loaded."""
    site = FakeSite(robots=robots, fate=lambda point: math.inf if point[:2] == (EJECT, "dock") else 0.0)
    for number in range(robots):
        site.submit(f"p{number}")
    site.run(15, until=lambda: len(site.handovers) == robots)
    site.crash(EJECT)
    site.fate = on_time
    site.run(15 + robots * HANDLING_S - site.now)
    return site


def test_a_queue_is_unloaded_without_a_gap() -> None:
    site = queueing(4)
    site.start(EJECT)
    site.run(5, until=lambda: site.delivered)
    site.run(3 * HANDLING_S + 0.001)
    assert len(site.delivered) == 4


def test_a_robot_that_cannot_be_cleared_does_not_block_the_queue() -> None:
    site = FakeSite(inducts=9, robots=2, late=[EJECT])
    site.bidders[1].goal = HOME + 3
    site.call(1)
    site.submit("blocked")
    site.ask(HOME + 3, "submit", TaskRequest("free", EJECT))
    site.run(20)
    site.cut |= {HOME, HOME + 1, HOME + 2}
    site.start(EJECT)
    site.run(3)
    assert site.delivered == ["free"]
    site.run(900)
    site.cut.clear()
    site.run(5)
    assert (site.delivered, site.rejected) == (["free", "blocked"], [])


def test_a_parcel_from_a_station_that_the_plan_lacks_waits_for_a_newer_plan() -> None:
    """Found by the fuzzer: the eject station and the carrier had both restarted on an old plan file."""
    site = FakeSite()
    site.vehicles[0].handle(Label("new", HOME + 3, EJECT))
    site.run(260)
    assert not site.rejected
    site.run(40)
    assert site.rejected == ["new"]


def test_a_parcel_that_no_ledger_knows_goes_to_the_reject_lane() -> None:
    site = FakeSite()
    site.vehicles[0].handle(Label("stranger", HOME, EJECT))
    site.run(15)
    assert (site.delivered, site.rejected) == ([], ["stranger"])


def test_only_the_robot_that_was_handed_a_parcel_may_deliver_it() -> None:
    site = FakeSite(robots=2)
    site.submit("p")
    site.run(1)
    site.crash(0)
    site.vehicles[1].handle(site.vehicles[0].deck)
    site.run(20)
    assert (site.delivered, site.counts["clearance_wrong_carrier"]) == ([], 1)


def test_a_receipt_outlasts_a_restart_and_is_pruned_once_it_is_committed() -> None:
    site = queueing(1)

    def lose_receipts(point: Point) -> float:
        return math.inf if site.delivered and point.what == "wire" else 0.0

    site.fate = lose_receipts
    site.start(EJECT)
    site.run(2)
    site.crash(0)
    site.crash(EJECT, for_s=1)
    site.fate = lambda point: 0.0
    site.run(2)
    assert site.outcome("p0") == "delivered"
    site.run(901)
    assert len(site.nodes[EJECT]._receipts) == 0
    assert list(site.hardware[EJECT].table) == [f"chute/checkpoint/{HOME}"]
    assert site.nodes[EJECT].step(0.0, ()) == site.nodes[EJECT]._telemetry._send_at  # its only timer


def test_the_record_of_an_unused_unload_permit_outlasts_a_long_emergency_stop() -> None:
    """Found by the fuzzer: it was pruned before the ledger asked, which made a certain loss `unconfirmed`."""
    site = FakeSite(give_up_s=1500)
    site.hardware[EJECT].busy_until = 30
    site.submit("p")
    site.run(16)
    site.crash(0)
    site.run(5)
    site.restart(EJECT)
    site.run(1550)
    assert site.outcome("p") == "carrier_lost"
    site.run(1000)
    assert len(site.nodes[EJECT]._receipts) == 0


def test_a_carrier_that_dies_at_the_chute_is_not_reported_present_for_ever() -> None:
    site = FakeSite()
    site.hardware[EJECT].busy_until = 30
    site.submit("p")
    site.run(16)
    site.crash(0)
    site.run(320)
    assert site.outcome("p") == "carrier_lost"

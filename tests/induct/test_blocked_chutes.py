"""A chute that is full or drained unloads nothing, and delays only the parcels that have no other."""

import math

import pytest

from skerry.model.tasks import StatusCode
from skerry.robot.jobs import Purpose
from tests.induct.chute_site import FAR, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME
from tests.induct.test_fifo_belt import FifoSite


def test_every_station_knows_within_a_second_though_the_first_messages_are_lost():
    site = ChuteSite(inducts=6)
    for full in (True, False):
        lost_until = site.now + 0.5
        site.fate = lambda point, until=lost_until: math.inf if point.to and site.now < until else 0.0
        site.fill(NEAR, full=full)
        site.run(1)
        assert [site.get(station, "chute", NEAR).full for station in site.inducts] == [full] * 6


@pytest.mark.parametrize("lost_s", [2, 7])
def test_the_news_is_repeated_until_each_station_has_it(lost_s):
    site = ChuteSite()
    until = site.now + lost_s
    site.fate = lambda point: math.inf if point.to and site.now < until else 0.0
    site.fill(NEAR)
    site.restart(NEAR)
    site.run(lost_s + 0.5)
    assert all(site.get(station, "chute", NEAR).full for station in site.inducts)


def test_a_chute_that_was_emptied_while_its_station_was_down_is_used_again():
    site = ChuteSite()
    site.fill(NEAR)
    site.sort("p", NEAR)
    site.crash(NEAR, for_s=2)
    site.empty(NEAR)
    site.run(35)
    assert site.went_down("p") == NEAR


def test_a_parcel_with_nowhere_to_go_ties_up_no_robot_and_keeps_its_place():
    site = ChuteSite()
    site.fill(NEAR)
    for barcode, chute in [("blocked", NEAR), ("free", FAR), ("later", FAR)]:
        site.sort(barcode, chute)
    site.run(25)
    assert (site.delivered, site.outcome("blocked")) == (["free"], "waiting")
    site.empty(NEAR)
    site.run(90)
    assert site.delivered == ["free", "blocked", "later"]


@pytest.mark.parametrize("restarted", [None, HOME, NEAR, 0])
def test_a_wait_for_a_full_chute_does_not_count_against_the_carrier(restarted):
    site = ChuteSite()
    site.sort("p", NEAR)
    site.run(5)
    site.fill(NEAR)
    site.run(100)
    if restarted is not None:
        site.restart(restarted, "empty")
    site.run(480)
    assert (site.outcome("p"), site.counts["overdue"]) == ("picked_up", 0)
    assert site.nodes[0].job.purpose is Purpose.AWAIT_CHUTE and not site.bidders[0].availability.available
    site.empty(NEAR)
    site.run(8)
    assert site.went_down("p") == NEAR


@pytest.mark.parametrize("how", ["full", "drained"])
def test_parcels_end_chute_full_once_all_their_chutes_are_out_of_service(how):
    site = ChuteSite()
    site.sort("carried", NEAR)
    site.run(5)
    site.fill(NEAR) if how == "full" else site.ask(FIRST, "drain_chute", NEAR, True)
    site.sort("waiting", NEAR)
    site.run(100)
    site.fill(FAR)
    site.sort("either", NEAR, FAR)
    site.run(495)
    barcodes = "carried", "waiting", "either"
    assert list(map(site.outcome, barcodes)) == ["picked_up", "waiting", "waiting"]
    site.run(20)
    assert list(map(site.outcome, barcodes)) == ["chute_full", "chute_full", "waiting"]
    assert (site.rejected, list(site.hardware[HOME].belt)) == (["carried"], ["either"])
    assert site.get(FIRST, "chute", NEAR).out_of_service
    site.run(100)
    assert site.outcome("either") == "chute_full"


def test_a_station_that_was_cut_off_does_not_take_two_fillings_for_one():
    site = ChuteSite(late=[0], chute_full_s=60)
    site.fill(NEAR)
    site.sort("p", NEAR)
    site.run(50)
    site.cut.add(NEAR)
    site.empty(NEAR)
    site.run(2)
    site.fill(NEAR)
    site.run(10)
    site.heal()
    site.run(40)
    assert site.outcome("p") == "waiting"


def test_a_full_chute_that_goes_unheard_is_not_taken_to_be_free():
    site = ChuteSite()
    site.fill(NEAR)
    site.sort("p", NEAR)
    site.cut.add(NEAR)
    site.run(40)
    assert site.outcome("p") == "waiting"
    site.empty(NEAR)
    site.run(2)
    site.heal()
    site.run(20)
    assert site.went_down("p") == NEAR


def test_no_parcel_is_given_up_on_news_that_is_older_than_its_task():
    site = ChuteSite(chute_full_s=10)
    site.fill(NEAR)
    site.run(11)
    site.cut.add(NEAR)
    site.empty(NEAR)
    site.run(1)
    site.heal()
    site.sort("p", NEAR)
    site.run(25)
    assert site.went_down("p") == NEAR


def test_a_carrier_is_lost_as_soon_as_ever_if_only_one_of_its_chutes_is_full():
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.fill(NEAR)
    site.crash(0)
    site.run(300)
    assert site.outcome("p") == "carrier_lost"


def test_a_permit_that_can_be_released_strands_no_parcel_that_has_another_chute():
    site = ChuteSite(chute_full_s=10)
    site.hold_with_a_permit("p", NEAR, FAR)
    site.pause(0)
    site.fill(NEAR)
    site.run(40)
    site.resume(0)
    site.run(15)
    assert site.went_down("p") == FAR


def test_a_carrier_whose_task_has_ended_does_not_wait_for_a_chute_that_is_out_of_service():
    site = ChuteSite(chute_full_s=60)
    site.sort("p", NEAR)
    site.cut.add(NEAR)
    site.run(320)
    assert site.outcome("p") == "unconfirmed"
    site.fill(NEAR)
    site.heal()
    site.run(50)
    assert not site.rejected
    site.run(30)
    assert (site.rejected, site.row().void) == (["p"], True)


def test_two_incarnations_of_a_chute_do_not_restart_each_other_s_read_of_its_drain():
    site = ChuteSite()
    chutes, sent = site.nodes[HOME]._chutes, site.counts["sent on the wire"]
    for incarnation in (1, 2) * 20:
        assert chutes.read_drain(NEAR, incarnation) is None
    assert site.counts["sent on the wire"] - sent == 2 * (len(site.inducts) - 1)


def test_a_drain_is_pending_until_its_chute_has_stored_it():
    site = ChuteSite()
    site.hardware[NEAR].failing = "unwritten"
    assert site.ask(FIRST, "drain_chute", NEAR, True).code is StatusCode.PENDING
    assert site.get(FIRST, "chute", NEAR).pending
    site.hardware[NEAR].failing = ""
    site.run(1)
    status = site.get(FIRST, "chute", NEAR)
    assert (status.drained, status.pending) == (True, False)
    assert site.ask(HOME, "drain_chute", NEAR, False).code is StatusCode.OK
    assert site.ask(HOME, "drain_chute", FAR + 1, True).code is StatusCode.INVALID


def test_a_drained_chute_that_has_lost_its_disk_unloads_nothing():
    """The ledger that it asks for a permit is on a side of a split that has never heard of the drain."""
    site = ChuteSite(inducts=12, late=[NEAR])
    site.run(2)
    site.sort("p", NEAR)
    site.run(15)
    site.pause(0)
    few, many = site.inducts[:4], site.inducts[4:]
    site.parted = {frozenset((one, other)) for one in few for other in (*many, NEAR)}
    site.start(NEAR)
    assert site.ask(many[0], "drain_chute", NEAR, True).code is StatusCode.OK
    site.crash(NEAR, "empty", for_s=1)
    site.parted = {frozenset((one, other)) for one in (*few, NEAR) for other in many}
    site.resume(0)
    site.run(30)
    assert site.row().permits and site.row().permit_owners.chutes == (NEAR,)
    site.heal()
    site.run(30)
    assert not site.delivered
    assert site.ask(HOME, "drain_chute", NEAR, False).code is StatusCode.OK
    site.run(10)
    assert site.went_down("p") == NEAR


def test_a_chute_on_an_old_disk_learns_that_its_drain_was_undone():
    site = ChuteSite()
    site.ask(HOME, "drain_chute", NEAR, True)
    site.back_up(NEAR)
    site.ask(HOME, "drain_chute", NEAR, False)
    site.run(30)
    site.restart(NEAR, "old")
    site.sort("p", NEAR)
    site.run(20)
    assert site.went_down("p") == NEAR


def test_the_head_of_a_belt_is_not_diverted_on_old_news(monkeypatch):
    site = FifoSite(monkeypatch, give_up_s=270, withhold_s=60)
    site.hardware[NEAR].full = True
    site.call(NEAR)
    site.put_on(["P"])
    site.run(10)
    site.cut.add(NEAR)
    site.hardware[NEAR].full = False
    site.run(20)
    site.cut.clear()
    site.start(0)
    assert site.follow("P") == ["delivered"]


def test_a_head_s_wait_begins_anew_after_a_time_in_which_its_station_could_not_watch_it(monkeypatch):
    site = FifoSite(monkeypatch, give_up_s=270, withhold_s=60)
    site.hardware[NEAR].full = True
    site.call(NEAR)
    site.put_on(["P"])
    site.run(7)
    site.cut.add(FIRST)
    for full in (True, False, True):
        site.hardware[NEAR].full = full
        site.call(NEAR)
        site.run(9)
    site.cut.clear()
    site.run(12)
    assert site.read("P") == "waiting"
    site.run(15)
    assert site.read("P") == "chute_full"


@pytest.mark.parametrize("inducts", [3, 6])
def test_a_station_that_is_cut_off_from_one_chute_hears_from_a_mirror_that_it_has_been_emptied(inducts):
    site = ChuteSite(inducts)
    site.fill(NEAR)
    site.run(2)
    site.parted |= {frozenset((station, NEAR)) for station in site.inducts[:-1]}
    site.empty(NEAR)
    site.run(15)
    assert not site.get(HOME, "chute", NEAR).full
    site.sort("p", NEAR)
    site.run(25)
    assert site.went_down("p") == NEAR


def test_it_hears_in_the_same_way_that_the_chute_is_full_and_then_out_of_service():
    site = ChuteSite(late=[0], chute_full_s=60)
    site.parted.add(frozenset((HOME, NEAR)))
    site.fill(NEAR)
    site.sort("p", NEAR)
    site.run(10)
    site.start(0)
    site.run(65)
    assert (site.outcome("p"), site.handovers) == ("chute_full", [])

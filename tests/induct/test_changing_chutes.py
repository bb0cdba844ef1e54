"""A parcel with several chutes goes down one that can take it, and its outcome names that one."""

import math

import pytest

from skerry.model.ports import Label
from skerry.model.tasks import StatusCode
from tests.induct.chute_site import ALL, FAR, MIDDLE, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME, SECOND
from tests.induct.fakes import PowerCut
from tests.known_issues import expect, known_issue


def test_the_chute_with_the_shortest_cycle_is_chosen_whatever_the_order_of_the_list():
    site = ChuteSite()
    site.sort("p", FAR, NEAR, MIDDLE, destination="LEEDS")
    request = site.status("p").task_request
    assert (request.eject, request.ejects, request.destination) == (NEAR, (FAR, NEAR, MIDDLE), "LEEDS")
    site.run(30)
    assert site.went_down("p") == NEAR
    assert site.submit("p", FAR, ejects=(FAR, NEAR, MIDDLE), destination="LEEDS") is StatusCode.OK
    assert site.submit("p", FAR, ejects=(FAR, NEAR), destination="LEEDS") is StatusCode.CONFLICT
    report = site.nodes[HOME].chute_report(0.0)
    assert (report.delivered_by_chute, report.delivered_by_destination) == ({NEAR: 1}, {"LEEDS": 1})


@pytest.mark.parametrize(
    "more",
    [{"ejects": (NEAR, NEAR)}, {"ejects": (NEAR, FAR + 1)}, {"overflow": HOME}, {"destination": "é" * 33}],
)
def test_a_bad_list_is_refused(more):
    assert ChuteSite().submit("p", NEAR, **more) is StatusCode.INVALID


def test_on_the_belt_it_goes_to_the_overflow_only_while_no_other_chute_can_take_it():
    site = ChuteSite(late=[0])
    site.sort("p", MIDDLE, FAR, overflow=NEAR)
    bound_for = [site.bound_for("p")]
    for chute, full in [(MIDDLE, True), (FAR, True), (FAR, False), (MIDDLE, False)]:
        site.fill(chute, full=full)
        site.run(0.1)
        bound_for.append(site.bound_for("p"))
    assert bound_for == [MIDDLE, FAR, NEAR, FAR, FAR]
    site.start(0)
    site.run(30)
    assert (site.went_down("p"), site.counts["robot_changed_chute"]) == (FAR, 0)


def test_a_carrier_is_sent_on_from_each_full_chute_and_the_tombstone_names_the_last():
    site = ChuteSite(retention_s=60)
    site.sort("p", NEAR, MIDDLE, overflow=FAR)
    site.run(5)
    site.fill(NEAR)
    site.run(20, until=lambda: site.counts["robot_changed_chute"])
    assert site.bound_for("p") == MIDDLE
    site.fill(MIDDLE)
    site.run(15)
    assert (site.went_down("p"), site.counts["overdue"]) == (FAR, 0)
    site.run(120)
    assert site.ask(HOME, "read", HOME, "p").gone.eject == FAR


def test_a_mirror_sends_it_on_while_its_station_is_down():
    site = ChuteSite(inducts=6)
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.crash(HOME)
    site.fill(NEAR)
    site.run(25)
    assert site.went_down("p", FIRST) == FAR


@pytest.mark.parametrize("fault", ["crash", "cut"])
def test_a_chute_that_is_dead_or_cut_off_is_passed_over_if_it_has_no_permit(fault):
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.crash(NEAR) if fault == "crash" else site.cut.add(NEAR)
    site.run(35)
    assert (site.went_down("p"), site.counts["robot_asked_next_door"]) == (FAR, 1)
    site.sort("next", NEAR, FAR)
    assert site.bound_for("next") == FAR


@pytest.mark.parametrize(("full", "chute"), [((), FAR), ((FAR,), MIDDLE)])
def test_the_overflow_does_not_take_a_parcel_merely_because_its_carrier_asks_the_way_there(full, chute):
    site = ChuteSite()
    site.sort("p", NEAR, FAR, overflow=MIDDLE)
    site.run(5)
    site.crash(NEAR)
    site.fill(*full)
    site.run(35)
    assert site.went_down("p") == chute


def test_a_carrier_goes_back_to_a_chute_that_it_found_silent_sooner_than_wait_at_a_full_one():
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.fill(FAR)
    site.crash(NEAR, for_s=40)
    site.run(60)
    assert (site.went_down("p"), site.counts["robot_asked_next_door"]) == (NEAR, 1)


def test_a_chute_that_fills_while_it_has_a_permit_releases_it():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.fill(NEAR)
    site.free_the_gate()
    site.run(15)
    assert (site.went_down("p"), site.counts["permit_released"]) == (FAR, 1)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_dead_chute_that_has_a_permit_is_not_passed_over(disk):
    site = ChuteSite()
    site.hold_with_a_permit("p", *ALL)
    site.crash(NEAR, disk, for_s=100)
    site.free_the_gate()
    site.run(99)
    assert site.counts["robot_asked_next_door"] and not site.delivered
    site.run(30)
    assert site.went_down("p") == NEAR


def test_a_parcel_that_an_old_deck_file_brings_back_goes_down_no_second_chute():
    site = ChuteSite()

    def die_in_the_act(point):
        if point.what == "after chute":
            raise PowerCut("empty", for_s=5)
        return 0.0

    site.fate = die_in_the_act
    site.sort("p", *ALL)
    site.run(20, until=lambda: site.delivered)
    site.heal()
    site.crash(0, "empty", for_s=4)
    site.vehicles[0].deck = Label(site.row().task, HOME, NEAR)
    site.fill(NEAR)
    site.run(900)
    assert (site.delivered, site.outcome("p"), site.bound_for("p")) == (["p"], "unconfirmed", NEAR)


def test_a_carrier_that_forgets_its_new_chute_is_told_again():
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.fill(NEAR)
    site.run(20, until=lambda: site.counts["robot_changed_chute"])
    site.restart(0, "empty")
    site.run(20)
    assert (site.went_down("p"), site.counts["robot_changed_chute"]) == (FAR, 2)


def test_the_only_witness_of_a_drop_names_the_chute_at_which_it_was_made():
    site = ChuteSite()

    def both_lose_their_disks(point):
        if point.what == "after chute":
            site.crash(0, "empty", for_s=1)
            vehicle = site.vehicles[0]
            vehicle.deck = Label(site.row().task, HOME, NEAR)  # a real one reports it until the drop ends
            site.at(site.now + 2, lambda: vehicle.handle(None))
            raise PowerCut("empty", for_s=5)
        return 0.0

    site.fate = both_lose_their_disks
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.fill(NEAR)
    site.run(40)
    assert (site.went_down("p"), site.counts["receipt_from_robot"] > 0) == (FAR, True)


def test_a_carrier_that_dies_after_a_released_permit_is_lost_for_certain():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.fill(NEAR)
    site.run(5, until=lambda: site.counts["robot_changed_chute"])
    site.crash(0)
    site.crash(NEAR)
    site.run(400)
    assert (site.outcome("p"), site.status("p").last_seen) == ("carrier_lost", site.floor.cell_of(NEAR))


def test_a_holder_that_is_not_the_heading_is_asked_too_before_the_outcome():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.crash(0)
    site.call(FIRST, lambda node, now: node._held[HOME].ledger.write(site.row().bound_for(FAR, NEAR)))
    site.run(400)
    assert site.outcome("p") == "carrier_lost"


def test_a_parcel_ends_eject_down_only_once_all_its_chutes_are_gone():
    site = ChuteSite(late=[0, NEAR])
    site.sort("p", NEAR, FAR)
    site.run(200)
    site.crash(FAR)
    site.run(250)
    assert site.outcome("p") == "waiting"
    site.run(100)
    assert site.outcome("p") == "eject_down"


@pytest.mark.parametrize("restarts", [1, 6])
@pytest.mark.parametrize("then", ["it is drained", "the carrier dies"])
def test_orderly_restarts_of_a_chute_leave_no_permit_in_doubt(restarts, then):
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    for _ in range(restarts):
        site.call(NEAR, lambda node, now: node.close(now))
        site.run(2)  # a transfer may put the stop off, and the robot goes on asking
        site.restart(NEAR)
        site.run(4)
        assert site.row().holders == {NEAR}
    if then == "it is drained":
        site.ask(HOME, "drain_chute", NEAR, True)
        site.run(15)
        assert site.went_down("p") == FAR
    else:
        site.crash(0)
        site.run(300)
        assert site.outcome("p") == "carrier_lost"


def test_a_chute_that_can_send_but_hears_nothing_is_passed_over():
    site = ChuteSite(robots=2)
    site.sort("stays", NEAR)
    site.sort("p", NEAR, FAR)
    site.run(7)
    site.fate = lambda point: math.inf if point.to == NEAR and point.node in site.inducts else 0.0
    site.run(40)
    site.sort("next", NEAR, FAR)
    assert site.bound_for("next") == FAR
    assert site.went_down("p") == FAR


def test_a_carrier_that_knows_of_no_other_chute_still_leaves_one_that_is_cut_off():
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(5)
    site.restart(0, "empty")  # as if it had never heard the grant
    site.cut.add(NEAR)
    site.run(100)
    assert site.went_down("p") == FAR


def test_a_chute_that_is_stopped_in_order_and_left_off_is_passed_over():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.call(NEAR, lambda node, now: node.close(now))
    site.crash(NEAR)
    site.run(30)
    assert site.went_down("p") == FAR


def stop_in_order(site, chute):
    """As its process does after SIGTERM."""
    is_closed = []
    for _ in range(12):
        site.call(chute, lambda node, now: is_closed.append(node.close(now)))
        if is_closed[-1]:
            break
        site.run(0.25)
    site.crash(chute)


@pytest.mark.parametrize("hearers", [(HOME, FIRST, SECOND), (SECOND,)])
def test_so_is_one_whose_release_overtakes_its_request(hearers):
    """Bug 1760. It is enough that one replica hears the release, and that need not hear the request."""
    site = ChuteSite()
    site.sort("p", NEAR, FAR)
    site.run(9)
    site.fate = lambda point: {HOME: 2.0}.get(point.to, math.inf) if point[:2] == (NEAR, "wire") else 0.0
    site.run(10, until=lambda: site.nodes[NEAR]._unloading.visits)
    site.run(0.05)
    site.fate = lambda point: math.inf if point.node == NEAR and point.to not in hearers else 0.0
    stop_in_order(site, NEAR)
    assert not site.row().permits
    site.run(3)
    assert site.row().permits
    site.run(30)
    assert site.went_down("p") == FAR


@pytest.mark.parametrize("restarts", [False, True])
def test_and_one_whose_visit_had_lapsed_before_the_stop(restarts):
    """Bug 1761."""
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.pause(0)
    site.run(10)
    if restarts:
        site.restart(NEAR)
    stop_in_order(site, NEAR)
    site.resume(0)
    site.run(30)
    assert site.went_down("p") == FAR


def test_and_one_whose_first_release_is_lost():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.cut.add(NEAR)
    site.at(site.now + 0.1, site.heal)
    stop_in_order(site, NEAR)
    site.run(30)
    assert site.went_down("p") == FAR


@known_issue(1800, "no replica has heard its release")
def test_and_one_that_is_cut_off_during_its_whole_stop():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.cut.add(NEAR)
    site.at(site.now + 2, site.heal)
    stop_in_order(site, NEAR)
    site.run(60)
    expect(site.outcome("p") == "delivered", "its carrier still waits at the stopped chute")


def test_a_release_that_is_remembered_frees_no_later_permit():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    site.fill(NEAR, FAR)
    site.run(2)
    assert not site.row().holders
    site.empty(NEAR)
    site.run(60, until=lambda: site.row().holders)
    site.crash(NEAR)
    site.empty(FAR)
    site.run(60)
    assert (site.row().holders, site.hardware[FAR].taken) == ({NEAR}, [])


def test_one_cut_link_sends_no_parcel_to_the_overflow():
    site = ChuteSite()
    site.parted.add(frozenset((HOME, NEAR)))
    site.run(100)
    site.sort("p", NEAR, overflow=FAR)
    site.run(25)
    assert site.went_down("p") == NEAR


@pytest.mark.parametrize("outage_s", [18, 24, 100])
def test_nor_does_a_time_in_which_the_ledger_cannot_commit(outage_s):
    site = ChuteSite()
    site.sort("p", NEAR, overflow=MIDDLE)
    site.run(5)
    site.crash(FIRST, for_s=outage_s)
    site.run(outage_s + 25)
    assert site.went_down("p") == NEAR

"""A client redirects a parcel that is on its way."""

import math

import pytest

from skerry.model.ledger_rows import OutcomeKind
from skerry.model.ports import Label
from skerry.model.tasks import Redirect, StatusCode, TaskRequest
from skerry.net.wire.messages import CHUTE_STATE_EVERY_S, Released
from tests.induct.chute_site import ALL, FAR, MIDDLE, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME
from tests.induct.fakes import PowerCut
from tests.ledger.test_changed_sites import cut


def on_its_way(*ejects, **more):
    site = ChuteSite(**more)
    site.sort("p", *ejects)
    site.run(5)
    return site


def test_a_robot_with_an_old_label_gets_the_new_route():
    site = on_its_way(NEAR)
    answer = site.ask(HOME, "redirect", "p", Redirect((FAR, MIDDLE), destination="YORK"))
    assert (answer.code, answer.status.task_request.ejects) == (StatusCode.OK, (FAR, MIDDLE))
    site.run(20)
    assert (site.went_down("p"), site.status("p").task_request.destination) == (MIDDLE, "YORK")
    assert site.ask(HOME, "redirect", "p", NEAR).code is StatusCode.CONFLICT


@pytest.mark.parametrize(
    "write", [("submit", TaskRequest("p", NEAR)), ("prioritise", "p", 9), ("cancel", "p")]
)
def test_no_write_is_answered_while_a_redirect_that_got_503_may_yet_act(write):
    """Bug 4203."""
    site = on_its_way(NEAR, inducts=6)
    site.pause(0)
    cut(site, site.inducts[3:])
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.UNAVAILABLE
    assert site.ask(HOME, *write).code is StatusCode.UNAVAILABLE
    assert site.outcome("p") == "picked_up"
    site.parted.clear()
    site.run(5)
    assert site.ask(HOME, *write).status.task_request.eject == FAR


def test_no_automatic_change_overrides_a_redirect():
    site = on_its_way(*ALL)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.OK
    site.fill(FAR)
    site.run(200)
    assert not site.delivered
    site.empty(FAR)
    site.run(10)
    assert site.went_down("p") == FAR


def test_a_carrier_that_waits_at_a_dead_chute_learns_of_it_next_door():
    site = on_its_way(NEAR, late=[NEAR])
    site.run(100)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.OK
    site.run(90)
    assert site.went_down("p") == FAR


def test_a_permit_is_taken_back_first():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.OK
    site.free_the_gate()
    site.run(15)
    assert site.went_down("p") == FAR


def test_a_permit_that_cannot_be_taken_back_leaves_the_route_as_it_was():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR)
    site.crash(NEAR)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.UNAVAILABLE
    site.start(NEAR)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.CONFLICT
    site.free_the_gate()
    site.run(15)
    assert site.went_down("p") == NEAR


def test_a_request_of_the_old_chute_that_is_listed_too_late_does_not_hold_the_parcel():
    site = on_its_way(NEAR)
    listed_by_a_mirror = site.row(FIRST).with_permit(NEAR, 1, 1)
    site.crash(NEAR)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.OK
    site.call(FIRST, lambda node, now: node._held[HOME].ledger.write(listed_by_a_mirror))
    site.run(100)
    assert site.went_down("p") == FAR


def test_a_redirect_that_got_no_answer_takes_effect_as_soon_as_it_can_be_committed():
    """Or else the task could end for its old chute, and then be shown with the new list."""
    site = on_its_way(NEAR)
    site.crash(0)
    site.cut.add(FIRST)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.UNAVAILABLE
    site.heal()
    site.run(5)
    assert site.status("p").task_request.ejects == (FAR,)


def test_a_carrier_is_let_go_if_a_crashed_chute_s_permit_keeps_both_routes_closed():
    site = on_its_way(NEAR)
    listed_by_a_mirror = site.row(FIRST).with_permit(NEAR, 1, 1)
    site.call(FIRST, lambda node, now: node._held[HOME].ledger.write(listed_by_a_mirror))
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.UNAVAILABLE
    site.run(20)
    assert site.rejected == ["p"]
    site.run(300)
    assert site.outcome("p") == "unconfirmed"


def test_a_parcel_is_not_given_up_for_its_old_chute_while_a_redirect_is_being_committed():
    site = on_its_way(NEAR, chute_full_s=5)
    site.fill(NEAR)
    site.run(CHUTE_STATE_EVERY_S - 0.25)  # just before the chute says that it is out of service
    assert not site.get(HOME, "chute", NEAR).out_of_service
    site.fate = lambda point: 1.3 if point.node == FIRST and point.to else 0.0
    site.ask(HOME, "redirect", "p", FAR)
    assert site.nodes[HOME]._chutes.is_out_of_service(NEAR)
    site.heal()
    site.run(30)
    assert site.went_down("p") == FAR


def test_no_task_ends_for_its_old_chute_while_a_mirror_may_be_opening_its_new_route():
    site = on_its_way(NEAR)
    site.crash(0)
    site.cut.add(FIRST)
    assert site.ask(HOME, "redirect", "p", FAR).code is StatusCode.UNAVAILABLE
    tracker = site.nodes[HOME]._own.overdue_tracker
    site.call(HOME, lambda node, now: tracker._end(site.row(), OutcomeKind.UNCONFIRMED, "eject_gone"))
    site.heal()
    site.start(0)
    site.run(30)
    assert (site.went_down("p"), site.status("p").task_request.ejects) == (FAR, (FAR,))


def test_a_redirect_that_races_a_mirror_s_permit_is_answered_truly():
    def unheard_at_home():
        site = on_its_way(NEAR, inducts=6)
        site.fate = lambda point: math.inf if (point.node, point.to) == (NEAR, HOME) else 0.0
        return site

    trial, results = unheard_at_home(), set()
    trial.run(20, until=lambda: trial.delivered)
    for half_ms in range(30):
        site = unheard_at_home()
        site.run(trial.now - half_ms / 2000 - site.now)
        answers = site.send(HOME, "redirect", "p", FAR)
        site.run(0.05)
        site.heal()
        site.run(20)
        results.add((answers[0].code, site.went_down("p"), site.status("p").task_request.ejects))
    assert results == {(StatusCode.OK, FAR, (FAR,)), (StatusCode.CONFLICT, NEAR, (NEAR,))}


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_crash_at_any_point_of_a_redirect_leaves_one_true_route(disk):
    """The station stays down, so its mirrors finish a redirect that it has begun."""
    chutes = set()
    for crash_at in range(1, 22):
        site = ChuteSite(inducts=6)
        site.hold_with_a_permit("p", NEAR)
        points = []

        def fate(point, points=points, crash_at=crash_at):
            if point.node == HOME and not point.other_ledger:
                points.append(point)
                if len(points) == crash_at:
                    raise PowerCut(disk, for_s=40)
            return 0.0

        site.fate = fate
        answer = site.ask(HOME, "redirect", "p", FAR)
        site.free_the_gate()
        site.run(25)
        chutes.add(chute := site.went_down("p", FIRST))
        assert chute == FAR or answer.code is StatusCode.UNAVAILABLE
        site.run(30)
        assert site.status("p").task_request.ejects == (chute,)
    assert chutes == {NEAR, FAR}


def test_a_late_answer_to_an_earlier_recall_is_no_refusal_of_a_later_permit():
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR)
    [(incarnation, number)] = site.row().permits
    earlier = ((incarnation, number - 1),)
    late = Released(Label(site.row().task, HOME, NEAR), earlier, earlier)
    site.fate = lambda point: 0.3 if point.node == NEAR and point.to else 0.0
    answers = site.send(HOME, "redirect", "p", FAR)
    site.run(0.1)
    site.call(HOME, lambda node, now: node._own.delivery.recall.on_released(late, now))
    site.run(25)
    assert (answers[0].code, site.went_down("p")) == (StatusCode.OK, FAR)

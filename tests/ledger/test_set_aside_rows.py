"""What the losing side of a fork has told its clients, and what they are told once the cut has healed."""

from itertools import chain, cycle
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from skerry.induct.loading.handover import HandoverControl
from skerry.induct.membership import salvage
from skerry.model.ledger_rows import OutcomeKind, Route, Row, RowOutcome, Terms
from skerry.model.ports import Transfer
from skerry.model.tasks import StatusCode, TaskRequest, TaskStatus
from tests.induct.fake_site import EJECT, OTHER_EJECT, FakeSite
from tests.induct.fakes import DiskFate, FakeHardware
from tests.known_issues import expect, known_issue
from tests.ledger.test_changed_sites import cut
from tests.ledger.test_forks import (
    FAR,
    LEFT,
    NEAR,
    add_stations_behind_the_cut,
    fork,
    heal,
    read,
    save,
    set_aside_on_disks,
    three_written_off,
    write_off,
)

ROBOT = 0


def site_with_a_robot() -> FakeSite:
    """The robot is off."""
    return FakeSite(6, late=[ROBOT], trip_m=60)


def forked(site: FakeSite) -> None:
    cut(site, FAR)
    write_off(site, FAR)
    fork(site)


def pick_up(site: FakeSite) -> None:
    """The robot then stands still with the parcel."""
    site.start(ROBOT)
    site.bidders[ROBOT].goal = LEFT
    site.vehicles[ROBOT].report()
    site.run(60, until=lambda: site.handovers)
    site.run(1)
    site.pause(ROBOT)
    assert status(site, "p").state == "picked_up"
    site.run(2)


def restart_as_the_cut_heals(site: FakeSite, disk: DiskFate = "kept") -> None:
    """It returns at the first moment at which `LEFT` serves."""
    site.crash(LEFT, disk)
    site.parted.clear()
    site.run(5)
    site.start(LEFT)
    site.run(30, until=lambda: site.nodes[LEFT]._readiness.serving)


def status(site: FakeSite, barcode: str) -> TaskStatus:
    answer = site.ask(LEFT, "read", LEFT, barcode)
    assert answer.status, answer
    return answer.status


def test_a_station_answers_nothing_until_it_has_taken_its_own_rows_back() -> None:
    """Bug 500."""
    site = site_with_a_robot()
    save(site, LEFT, "shared", cancel=False)
    forked(site)
    for number in range(30):
        save(site, LEFT, f"history-{number}")
    save(site, LEFT, "far")
    assert site.ask(LEFT, "cancel", "shared").code is StatusCode.OK
    told = status(site, "far")
    restart_as_the_cut_heals(site)
    repeat = site.ask(LEFT, "submit", TaskRequest("far", EJECT))
    assert (repeat.code, repeat.status) == (StatusCode.OK, told)
    assert status(site, "shared").state == "cancelled"


def test_nor_does_it_hand_over_a_parcel_that_it_has_cancelled() -> None:
    """Bug 500."""
    site = site_with_a_robot()
    for number in range(100):
        save(site, LEFT, f"history-{number}")
    save(site, LEFT, "p", cancel=False)
    forked(site)
    for barcode in (*(f"far-{number}" for number in range(100)), "p"):
        assert site.ask(LEFT, "submit", TaskRequest(barcode, EJECT)).status
        assert site.ask(LEFT, "cancel", barcode).code is StatusCode.OK
    restart_as_the_cut_heals(site)
    assert not site.hardware[LEFT].parcels


def test_a_redirect_and_a_priority_of_the_losing_side_are_kept() -> None:
    """Bug 501."""
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    forked(site)
    assert site.ask(LEFT, "redirect", "p", OTHER_EJECT).code is StatusCode.OK
    assert site.ask(LEFT, "prioritise", "p", 7).code is StatusCode.OK
    restart_as_the_cut_heals(site)
    site.run(10)
    request = status(site, "p").task_request
    assert (request.eject, request.priority) == (OTHER_EJECT, 7)
    assert [label.eject for label in site.hardware[LEFT].scan()] == [OTHER_EJECT]


def test_so_is_a_pickup() -> None:
    """Bug 501."""
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    forked(site)
    pick_up(site)
    told = status(site, "p")
    restart_as_the_cut_heals(site)
    site.run(2)
    assert status(site, "p") == told
    site.resume(ROBOT)
    site.run(120)
    assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


def test_an_adopted_task_does_not_come_back_once_it_has_been_pruned() -> None:
    """Bug 502."""
    site = three_written_off(retention_s=90.0)
    save(site, LEFT, "p", cancel=False)
    add_stations_behind_the_cut(site, 3)
    assert site.ask(LEFT, "accept_loss").code is StatusCode.OK
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    site.run(150)
    assert site.ask(LEFT, "read", LEFT, "p").code is StatusCode.GONE
    heal(site)
    assert site.ask(LEFT, "read", LEFT, "p").code is StatusCode.GONE and not set_aside_on_disks(site)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_carried_task_of_the_losing_side_is_delivered(disk: str) -> None:
    """Bugs 504 and 503."""
    site = site_with_a_robot()
    forked(site)
    save(site, LEFT, "p", cancel=False)
    pick_up(site)
    site.crash(LEFT, "kept" if disk == "kept" else "empty", for_s=1)
    heal(site)
    assert status(site, "p").reason == "unconfirmed"
    site.resume(ROBOT)
    site.run(120)
    assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


def test_a_cancel_just_before_the_restart_is_kept() -> None:
    """Bug 504. The mirrors have yet to hear that it was committed."""
    site = site_with_a_robot()
    forked(site)
    save(site, LEFT, "p", cancel=False)
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    site.crash(LEFT, for_s=1)
    heal(site)
    assert status(site, "p").state == "cancelled"


def test_a_task_that_was_saved_between_two_write_offs_is_taken_back() -> None:
    """Bug 505. The winner has pruned later numbers than that task's."""
    site = three_written_off(retention_s=200.0)
    save(site, LEFT, "between")
    site.crash(NEAR[1])
    write_off(site, NEAR[1:])
    assert len(site.nodes[LEFT]._ledgers.own.abandonments) == 2
    add_stations_behind_the_cut(site, 3)
    site.crash(NEAR[1])
    for _ in range(3):
        site.restart(LEFT)
        site.run(10)
    save(site, LEFT, "pruned")
    site.run(250)
    heal(site)
    assert status(site, "between").state == "cancelled"


def test_a_delivery_corrects_a_task_that_was_taken_back_under_a_new_number() -> None:
    """Bug 538."""
    site = site_with_a_robot()
    forked(site)
    save(site, LEFT, "p", cancel=False)
    pick_up(site)
    carried = site.nodes[LEFT]._ledgers.own.rows[status(site, "p").task]
    site.crash(LEFT, for_s=1)
    heal(site)
    ledger = site.nodes[LEFT]._ledgers.own
    known = ledger.rows[carried.task]
    assert status(site, "p").reason == "unconfirmed"
    delivered = replace(carried, serial=known.serial - 1, end=RowOutcome(OutcomeKind.DELIVERED))
    salvage._take(ledger, Mock(rows=(delivered,)), known.serial, None)
    site.run(10)
    assert status(site, "p").state == "delivered"


def test_a_cancel_under_an_older_number_does_not_end_a_trip() -> None:
    """Bug 548. The parcel was adopted from the belt after that cancel, and has been picked up."""
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    ledger = site.nodes[LEFT]._ledgers.own
    waiting = ledger.rows[status(site, "p").task]
    pick_up(site)
    cancelled = replace(waiting, serial=waiting.serial - 1, end=RowOutcome(OutcomeKind.CANCELLED))
    salvage._take(ledger, Mock(rows=(cancelled,)), waiting.serial, None)
    site.run(2)
    assert status(site, "p").state == "picked_up"


def test_a_cancel_of_the_losing_side_does_not_end_a_trip() -> None:
    """Bug 549. Both sides have the task under one number."""
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    forked(site)
    with patch.object(HandoverControl, "on_change"):  # it dies before it has diverted the parcel
        site.ask(LEFT, "cancel", "p")
        site.run(2)
        site.crash(LEFT, "empty")
    site.parted.clear()
    cut(site, FAR)
    site.start(LEFT)
    site.run(10)
    pick_up(site)
    site.parted.clear()
    site.run(20)
    assert status(site, "p").state == "picked_up"
    site.resume(ROBOT)
    site.run(120)
    assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


@pytest.mark.parametrize("retired", [False, True])
@pytest.mark.parametrize(
    ("picked", "call_offs", "is_taken"),
    [(False, 1, True), (False, 0, False), (True, 1, False)],
)
def test_a_cancel_ends_a_loading_only_if_that_has_been_called_off(
    picked: bool, call_offs: int, retired: bool, is_taken: bool
) -> None:
    """Bugs 549 and 552."""
    waiting = Row("p", Terms(EJECT), serial=1, salt=b"")
    cancelled = replace(waiting, call_offs=call_offs, end=RowOutcome(OutcomeKind.CANCELLED))
    known = replace(waiting, carrier=ROBOT, picked=picked)
    assert salvage.corrects(cancelled, known, owner_is_retired=retired) is is_taken


def redirected_on_the_winning_side(*ejects: int) -> FakeSite:
    """`LEFT` is then on the losing side, which knows nothing of that."""
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    cut(site, FAR)
    write_off(site, FAR)
    for eject in ejects:
        assert site.ask(LEFT, "redirect", "p", eject).code is StatusCode.OK
    fork(site)
    return site


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_delivery_of_the_losing_side_names_the_chute_that_the_parcel_reached(disk: DiskFate) -> None:
    """Bug 539. Without that disk, only the written-off stations know of the delivery."""
    site = redirected_on_the_winning_side(OTHER_EJECT)
    pick_up(site)
    site.resume(ROBOT)
    site.run(120)
    told = status(site, "p")
    assert (told.state, told.task_request.eject) == ("delivered", EJECT)
    restart_as_the_cut_heals(site, disk)
    site.run(20)
    assert status(site, "p") == site.ask(NEAR[0], "read", LEFT, "p").status == told


def test_a_parcel_that_the_losing_side_has_handed_over_goes_to_the_chute_on_its_label() -> None:
    """Bug 539."""
    site = redirected_on_the_winning_side(OTHER_EJECT)
    pick_up(site)
    told = status(site, "p")
    restart_as_the_cut_heals(site)
    site.run(2)
    assert status(site, "p") == told
    site.resume(ROBOT)
    site.run(120)
    assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


@pytest.mark.parametrize(
    "is_in_doubt",
    [pytest.param(True, marks=known_issue(554, "a row with no pickup doesn't bring its route")), False],
)
def test_a_loading_of_the_losing_side_keeps_its_chute_if_the_belt_still_awaits_it(is_in_doubt: bool) -> None:
    """Bug 554. If the belt doesn't, the row may be from before a call-off, and the redirect stands."""
    site = redirected_on_the_winning_side(OTHER_EJECT)
    belt = site.hardware[LEFT]
    label = belt.belt["p"]
    site.start(ROBOT)
    site.bidders[ROBOT].goal = LEFT
    site.vehicles[ROBOT].report()
    with patch.object(belt, "result", side_effect=chain([Transfer.HELD], cycle([Transfer.IN_DOUBT]))):
        site.run(60, until=lambda: site.handovers)
        site.pause(ROBOT)
        site.run(2)
        with patch.object(belt, "in_doubt", return_value={label: ROBOT} if is_in_doubt else {}):
            restart_as_the_cut_heals(site)
    eject = status(site, "p").task_request.eject
    expect(eject == (EJECT if is_in_doubt else OTHER_EJECT), eject)
    if is_in_doubt:
        site.resume(ROBOT)
        site.run(120)
        assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


@known_issue(553, "a cancel is final, so it outlasts what the other side has done with the parcel")
@pytest.mark.parametrize("state", ["picked_up", "delivered"])
def test_a_cancel_of_the_winning_side_does_not_deny_a_trip_of_the_other(state: str) -> None:
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    cut(site, FAR)
    write_off(site, FAR)
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    fork(site)
    pick_up(site)
    if state == "delivered":
        site.resume(ROBOT)
        site.run(120)
    assert status(site, "p").state == state
    restart_as_the_cut_heals(site)
    site.run(20)
    expect(status(site, "p").state == state, status(site, "p"))


def test_a_pickup_that_the_losing_side_has_only_inferred_undoes_no_redirect() -> None:
    """Bug 539."""
    waiting = Row("p", Terms(EJECT), serial=1, salt=b"")
    known, row = replace(waiting, route=Route(1, OTHER_EJECT)), replace(waiting, picked=True)
    assert salvage.route_taken(row, known) < known.route


@pytest.mark.parametrize("is_redirected", [False, True])
def test_a_waiting_task_of_the_losing_side_keeps_its_terms(is_redirected: bool) -> None:
    """Bug 540."""
    site = site_with_a_robot()
    forked(site)
    request = TaskRequest("p", OTHER_EJECT if is_redirected else EJECT, cutoff=2e9, priority=7)
    assert site.ask(LEFT, "submit", request).code is StatusCode.SAVED
    if is_redirected:
        assert site.ask(LEFT, "redirect", "p", EJECT).code is StatusCode.OK
        assert site.ask(LEFT, "prioritise", "p", 3).code is StatusCode.OK
    told = status(site, "p")
    restart_as_the_cut_heals(site)
    assert status(site, "p") == told
    site.run(30)
    assert (site.ask(LEFT, "submit", request).status, site.get(LEFT, "health").phase) == (told, "lost")
    pick_up(site)
    site.resume(ROBOT)
    site.run(120)
    assert (read(site, LEFT, "p"), site.delivered) == ("delivered", ["p"])


def test_a_station_on_an_old_disk_of_the_losing_side_does_not_deny_a_later_task() -> None:
    """Bug 551. That disk has the row of the parcel on its belt, and lacks the next."""
    site = site_with_a_robot()
    forked(site)
    save(site, LEFT, "p", cancel=False)
    site.hardware[LEFT].backup = dict(site.hardware[LEFT].table)
    save(site, LEFT, "later")
    told = status(site, "later")
    restart_as_the_cut_heals(site, "old")
    assert site.ask(LEFT, "submit", TaskRequest("later", EJECT)).code is not StatusCode.SAVED
    site.run(30)
    assert site.ask(LEFT, "submit", TaskRequest("later", EJECT)).status == told


@known_issue(6, "the parcel is adopted from an old list, before the written-off stations return its delivery")
def test_a_station_restored_with_its_belt_file_does_not_offer_a_parcel_that_it_has_delivered() -> None:
    site = site_with_a_robot()
    forked(site)
    save(site, LEFT, "p", cancel=False)
    hardware = site.hardware[LEFT]
    hardware.backup, listed = dict(hardware.table), dict(hardware.parcels)
    pick_up(site)
    site.resume(ROBOT)
    site.run(120)
    assert status(site, "p").state == "delivered"
    site.crash(LEFT, "old")
    hardware.parcels = listed
    site.parted.clear()
    site.run(5)
    site.start(LEFT)
    site.run(30, until=lambda: site.nodes[LEFT]._readiness.serving)
    expect(status(site, "p").state == "delivered", status(site, "p"))


@known_issue(550, "a ledger that has pruned rows starts no loading of a parcel that it has adopted")
def test_a_waiting_task_of_the_losing_side_is_picked_up_though_the_ledger_has_pruned_others() -> None:
    site = FakeSite(6, late=[ROBOT], trip_m=60, retention_s=20.0)
    save(site, LEFT, "pruned")
    site.run(90)
    assert read(site, LEFT, "pruned") == "GONE"
    forked(site)
    save(site, LEFT, "p", cancel=False)
    restart_as_the_cut_heals(site)
    site.start(ROBOT)
    site.bidders[ROBOT].goal = LEFT
    site.vehicles[ROBOT].report()
    results = [Transfer.HELD, Transfer.MOVED]  # as the stand-in belt gives them
    with patch.object(FakeHardware, "result", side_effect=results):
        site.run(60, until=lambda: site.handovers)
        site.pause(ROBOT)
        site.run(5)
    expect(status(site, "p").state == "picked_up", status(site, "p"))


@known_issue(6, "the parcel is adopted from the belt, and its label has no terms")
def test_a_waiting_task_keeps_its_terms_though_only_written_off_stations_hold_them() -> None:
    site = site_with_a_robot()
    forked(site)
    assert site.ask(LEFT, "submit", TaskRequest("p", EJECT, priority=7)).code is StatusCode.SAVED
    restart_as_the_cut_heals(site, "empty")
    site.run(30)
    expect(status(site, "p").task_request.priority == 7, status(site, "p"))


@known_issue(6, "the route with the higher version wins, and not the later one")
def test_the_later_change_stands_if_both_sides_have_redirected_a_task() -> None:
    site = redirected_on_the_winning_side(OTHER_EJECT, EJECT, OTHER_EJECT)
    for eject in (OTHER_EJECT, EJECT):
        assert site.ask(LEFT, "redirect", "p", eject).code is StatusCode.OK
    restart_as_the_cut_heals(site)
    site.run(30)
    expect(status(site, "p").task_request.eject == EJECT, status(site, "p"))


@known_issue(6, "the priority with the higher version wins, and not the later one")
def test_the_later_change_stands_if_both_sides_have_changed_a_priority() -> None:
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    cut(site, FAR)
    write_off(site, FAR)
    assert site.ask(LEFT, "prioritise", "p", 7).code is StatusCode.OK
    fork(site)
    assert site.ask(LEFT, "prioritise", "p", 3).code is StatusCode.OK
    restart_as_the_cut_heals(site)
    site.run(30)
    expect(status(site, "p").task_request.priority == 3, status(site, "p"))


@known_issue(6, "only outcomes are taken from a written-off station for a task that the ledger has")
@pytest.mark.parametrize("change", ["redirect", "priority", "pickup"])
def test_a_change_is_kept_though_only_written_off_stations_hold_it(change: str) -> None:
    site = site_with_a_robot()
    save(site, LEFT, "p", cancel=False)
    forked(site)
    if change == "pickup":
        pick_up(site)
    else:
        call = ("redirect", "p", OTHER_EJECT) if change == "redirect" else ("prioritise", "p", 7)
        assert site.ask(LEFT, *call).code is StatusCode.OK
    told = status(site, "p")
    restart_as_the_cut_heals(site, "empty")
    site.run(20)
    expect(status(site, "p") == told, status(site, "p"))


@known_issue(6, "nothing crosses the cut")
def test_a_task_of_the_losing_side_is_not_denied_on_the_other() -> None:
    site = three_written_off()
    fork(site)
    save(site, LEFT, "p", cancel=False)
    answer = site.ask(NEAR[0], "read", LEFT, "p", may_write=False)
    expect(answer.code is not StatusCode.NOT_FOUND, answer)


@known_issue(6, "the station can't know that its mirrors hold rows from the other side")
def test_a_repeat_saves_no_second_task_while_only_mirrors_hold_the_first() -> None:
    site = three_written_off()
    fork(site)
    save(site, LEFT, "p")
    site.crash(LEFT, "empty")
    site.parted.clear()
    site.start(LEFT)
    site.run(30, until=lambda: site.nodes[LEFT]._readiness.serving)
    expect((code := site.ask(LEFT, "submit", TaskRequest("p", EJECT)).code) is not StatusCode.SAVED, code)


@known_issue(6, "a written-off station's open row may never have been committed, so it is not taken")
def test_a_waiting_task_of_the_losing_side_is_kept_though_its_disk_and_its_parcel_are_gone() -> None:
    site = three_written_off()
    fork(site)
    save(site, LEFT, "p", cancel=False)
    site.hardware[LEFT].parcels.clear()
    site.crash(LEFT, "empty", for_s=1)
    heal(site)
    assert site.ask(LEFT, "accept_loss").code is StatusCode.OK
    expect((state := read(site, LEFT, "p")) != "NOT_FOUND", f"it reads {state}")

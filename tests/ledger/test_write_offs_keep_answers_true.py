"""A write-off accepts that tasks are lost. It does not accept a false answer, or a parcel saved twice.

Each story runs twice: without its trigger, and with it.
"""

from functools import partial
from itertools import product

import pytest

from skerry.induct.roles.quorum_read import GAP
from skerry.model.node_names import name_of
from skerry.model.requests import Query
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT
from tests.known_issues import expect
from tests.ledger.test_changed_sites import cut
from tests.ledger.test_old_volume_goes_on import FAR, LEFT, fork, save, three_written_off
from tests.ledger.write_offs import ROBOT, WriteOff, in_a_word


@pytest.mark.parametrize(("new_disk", "hears_keepers"), [(False, True), (True, True), (True, False)])
def test_a_repeat_is_not_saved_again_with_the_written_off(new_disk, hears_keepers):
    site = three_written_off()
    save(site, LEFT, "p")
    if new_disk:
        fork(site, hears_keepers=hears_keepers, confirms=False)
    answer = site.ask(LEFT, "submit", TaskRequest("p", EJECT))
    assert answer.code is not StatusCode.SAVED
    for at, may_write in product((LEFT, HOME), (True, False)):
        assert site.ask(at, "read", LEFT, "p", may_write=may_write).code is not StatusCode.NOT_FOUND


@pytest.mark.parametrize("write_offs", [None, 3])
def test_nor_after_a_true_word_of_the_operator(write_offs):
    """Bug 1125. The plan is indeed the newest, and three stations have been written off."""
    site = three_written_off()
    save(site, LEFT, "p")
    fork(site, confirms=False)
    answer = site.ask(LEFT, "confirm_plan", site.plan.version, write_offs=write_offs)
    assert answer.code is (StatusCode.CONFLICT if write_offs else StatusCode.OK)
    site.run(10)
    assert site.ask(LEFT, "submit", TaskRequest("p", EJECT)).code is StatusCode.UNAVAILABLE
    for at, may_write in product((LEFT, HOME), (True, False)):
        assert site.ask(at, "read", LEFT, "p", may_write=may_write).code is StatusCode.UNAVAILABLE


def test_nor_on_a_disk_from_before_the_write_off():
    story = WriteOff(owner_is_far=False)
    site = story.site
    site.back_up()
    story.cut()
    story.write_off()
    assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
    site.crash(HOME, "old", for_s=1)
    site.parted.clear()
    site.cut = {*story.near[1:], *site.floor.eject_ids}
    site.run(10)
    expect(site.submit("p") is not StatusCode.SAVED, "it is saved again")


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_disk_takes_new_tasks_once_half_of_its_keepers_vouch_for_its_mirrors(restarts):
    site = WriteOff().site
    assert site.submit("p") is StatusCode.SAVED
    site.cut = set(site.floor.eject_ids)
    for disk in ("empty", "kept")[: 1 + restarts]:
        site.restart(HOME, disk)
        site.run(5)
    assert site.submit("q") is StatusCode.UNAVAILABLE
    assert "eject-0" in site.get(HOME, "health").detail
    assert site.ask(HOME, "cancel", "p").code is StatusCode.UNAVAILABLE
    assert site.outcome("p", HOME + 1) == "waiting"
    site.cut.remove(EJECT)
    site.run(2)
    assert site.ask(HOME, "cancel", "p").code is StatusCode.OK
    assert site.submit("q") is StatusCode.SAVED
    site.cut.add(EJECT)
    site.restart(HOME)
    site.run(5)
    assert site.submit("r") is StatusCode.UNAVAILABLE
    site.cut.remove(OTHER_EJECT)
    site.run(2)
    assert site.submit("r") is StatusCode.SAVED


@pytest.mark.parametrize("restarts", [False, True])
def test_a_new_disk_does_not_go_on_with_tasks_that_have_ended_since_a_write_off(restarts):
    """Bug 1934."""
    story = WriteOff(owner_is_far=False)
    site = story.site
    assert story.save("p") == "waiting"
    label = site.hardware[HOME].belt["p"]
    story.cut()
    story.write_off()
    assert story.read("p") == "unconfirmed"
    site.crash(HOME, "empty", for_s=0.1)
    site.hardware[HOME].parcels, site.hardware[HOME].diverted = {label.task: label}, set()
    site.parted.clear()
    site.cut = {*story.near[1:], *site.floor.eject_ids}
    site.run(5)
    if restarts:
        site.restart(HOME)
    site.start(ROBOT)
    site.run(20)
    assert not site.handovers
    assert story.read("p") == story.cancel("p") == "UNAVAILABLE"
    assert site.get(HOME, "page", Query()).code is StatusCode.UNAVAILABLE
    assert site.get(HOME, "outcomes", 0, 10).code is StatusCode.UNAVAILABLE


def test_an_earlier_confirmation_stands_in_for_no_keeper_that_has_yet_to_be_asked():
    """Bug 1931. The keepers know of the write-off, and take longer to answer than the written-off."""
    site = three_written_off()
    save(site, LEFT, "p")
    site.crash(LEFT, "empty")
    site.parted.clear()
    site.cut = {*site.inducts, *site.floor.eject_ids} - {LEFT}
    site.start(LEFT)
    site.confirm_plan(LEFT)
    site.fate = lambda point: 0.2 * (point.what == "wire" and point.node in site.floor.eject_ids)
    site.cut = set(site.inducts) - {LEFT, *FAR}
    for _ in range(100):
        site.send(LEFT, "submit", TaskRequest("p", EJECT))
        site.run(0.05)
    assert not site.hardware[LEFT].belt and site.get(LEFT, "health").phase == "lost"


def test_a_keeper_that_knows_of_the_write_off_does_not_vouch():
    site = three_written_off()
    save(site, LEFT, "p")
    site.crash(OTHER_EJECT)
    fork(site, hears_keepers=True, confirms=False)
    assert site.ask(LEFT, "submit", TaskRequest("p", EJECT)).code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("written_off", [4, 5])
def test_nor_in_the_moment_in_which_the_written_off_let_its_station_in(written_off, disk):
    story = WriteOff(far=written_off, owner_is_far=False)
    site = story.site
    site.back_up()
    story.cut()
    story.write_off()
    assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
    site.run(2)
    site.crash(HOME, disk)
    site.parted.clear()
    cut(site, [*story.far, HOME])
    for eject in site.floor.eject_ids:  # they answer, but later than the mirrors
        site.pause(eject)
        site.at(site.now + 0.8, partial(site.resume, eject))
    site.start(HOME)
    assert [site.submit("p") for _ in range(3)] == [StatusCode.UNAVAILABLE] * 3
    assert site.get(HOME, "health").phase == "lost"


def test_a_dead_stations_mirror_says_404_to_a_reader_on_the_word_of_all_its_keepers():
    site = WriteOff().site
    site.crash(HOME)
    assert site.ask(HOME + 1, "read", HOME, "p", may_write=False).code is StatusCode.NOT_FOUND
    site.crash(EJECT)
    assert site.ask(HOME + 1, "read", HOME, "p", may_write=False).code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize(
    ("healed", "keepers_miss_it"),
    [
        (True, False),
        (False, False),
        (False, True),
    ],
)
def test_the_written_off_do_not_deny_a_task_that_was_saved_without_them(healed, keepers_miss_it):
    story = WriteOff(owner_is_far=False)
    story.cut()
    for eject in story.site.floor.eject_ids if keepers_miss_it else ():
        story.site.hardware[eject].failing = "unwritten"
    story.write_off()
    for eject in story.site.floor.eject_ids if keepers_miss_it else ():
        assert story.site.submit("p") is StatusCode.UNAVAILABLE
        assert name_of(eject) in story.site.get(HOME, "health").detail
        story.site.hardware[eject].failing = ""
        story.site.run(2)
    story.accept_loss()
    assert story.save("p") == "waiting"
    if healed:
        story.heal()
    told = in_a_word(story.site.ask(story.far[0], "read", HOME, "p", may_write=False))
    expect(told != "NOT_FOUND", told)


def test_survivors_that_cannot_know_of_a_task_say_lost_and_never_deny_it():
    """Their disks are the same, whether or not the written-off have saved it behind the cut."""
    disks = []
    for is_saved in (True, False):
        story = WriteOff()
        site = story.site
        story.cut()
        answers = site.send(HOME, "submit", TaskRequest("p", EJECT)) if is_saved else []
        site.run(5)
        assert [answer.code for answer in answers] == [StatusCode.SAVED] * is_saved
        disks.append([site.hardware[station].table for station in story.near])
        story.write_off()
        listing = site.get(story.near[0], "page", Query(induct=HOME))
        assert (story.read("p"), listing.detail) == ("UNAVAILABLE", GAP)
        story.accept_loss()
        assert story.read("p") == "written_off"
        story.heal()
        assert story.read("p") == ("unconfirmed" if is_saved else "written_off")
    assert disks[0] == disks[1]


@pytest.mark.parametrize("before_cut_s", [10, 0])
def test_a_sealed_ledger_keeps_an_acknowledged_task_that_its_survivors_hold(before_cut_s):
    story = WriteOff()
    assert story.save("p") == "waiting"
    story.site.run(before_cut_s)
    for station in story.far:
        story.site.crash(station)
    story.site.run(5)
    story.write_off()
    assert story.read("p") == "unconfirmed"

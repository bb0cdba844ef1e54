"""Stations are written off while they run behind a cut. No two answers contradict each other.

One story is told for each split and each course of events. `test_volumes.py` has the rules one by one.
"""

from functools import partial

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.test_saved_retirements import losing_service_states
from tests.ledger.write_offs import ROBOT, WriteOff

SEALED = [(6, 4), (6, 3), (6, 5), (4, 2), (3, 2), (9, 5), (12, 6)]
CONTINUED = [(5, 2), (3, 1), (2, 1)]


def nothing_more(story):
    pass


def the_written_off_restart(story):
    for station in story.far:
        story.site.crash(station, for_s=1)
    story.site.run(5)


def every_station_restarts(story):
    for station in story.site.inducts:
        story.site.crash(station, for_s=1)
    story.site.run(5)


def the_written_off_form_many_generations(story):
    for station in story.far * 2:
        story.site.restart(station)
        story.site.run(2)


def a_new_disk_joins_them(story, *, plan="the same", which=-1):
    """The near side keeps its other disks, and the cut then heals with the news of the retirements late."""
    site, station = story.site, story.near[which]
    site.plan.version += plan != "the same"
    site.plan.hosts_since += plan == "other hosts"
    story.new_disk_joins_the_written_off(station)
    story.cancel("open")
    story.read_everywhere()
    site.parted.clear()
    with losing_service_states():
        site.restart(station)
        site.run(3)


def a_backup_joins_them(story):
    site, station = story.site, story.near[-1]
    site.crash(station, "old")
    site.parted.clear()
    cut(site, [*story.far, station])
    site.start(station)
    site.run(10)
    story.cancel("open")


def both_sides_prune(story):
    story.site.run(story.site.config.retention_s + 30)


def the_owner_redirects(story):
    story.site.ask(HOME, "redirect", "open", OTHER_EJECT)


def the_other_side_retires_the_owner(story):
    if HOME in story.near and retire(story.site, HOME, story.far[0]).code is StatusCode.OK:
        story.site.run(40)


def the_carrier_is_given_up(story):
    story.site.run(330)


COURSES = {
    course.__name__: course
    for course in (
        nothing_more,
        the_written_off_restart,
        every_station_restarts,
        the_written_off_form_many_generations,
        a_new_disk_joins_them,
        a_backup_joins_them,
        both_sides_prune,
        the_owner_redirects,
        the_other_side_retires_the_owner,
        the_carrier_is_given_up,
    )
} | {
    "a_new_disk_and_a_new_plan_join_them": partial(a_new_disk_joins_them, plan="another floor"),
    "a_new_disk_and_other_hosts_join_them": partial(a_new_disk_joins_them, plan="other hosts"),
    "the_first_station_joins_them_with_a_new_disk": partial(a_new_disk_joins_them, which=0),
}


def cases():
    for stations, far in (*SEALED, *CONTINUED):
        for owner_is_far in (True, False):
            for name in COURSES:
                # The last survivor's disk is all that knows of the write-off.
                if "join" in name and stations - far == 1:
                    continue
                is_quick = (stations, far) in ((6, 4), (6, 3)) and name != "the_carrier_is_given_up"
                marks = [] if is_quick or name == "nothing_more" else [pytest.mark.full]
                yield pytest.param(stations, far, owner_is_far, name, marks=marks)


@pytest.mark.parametrize(("stations", "far", "owner_is_far", "course"), list(cases()))
def test_no_two_answers_contradict_each_other(stations, far, owner_is_far, course):
    story = WriteOff(
        stations, far, owner_is_far=owner_is_far, retention_s=90.0 if "prune" in course else 3600.0
    )
    site = story.site
    site.back_up()
    story.save("carried")
    story.pick_up()
    for barcode in ("ended", "open", "ended behind the cut"):
        assert story.save(barcode) == "waiting"
    assert story.cancel("ended") == "cancelled"
    site.run(2)
    story.follow_stream()
    story.cut()
    story.cancel("ended behind the cut")
    story.save("saved behind the cut")
    story.write_off()
    story.read_everywhere()
    story.accept_loss()
    story.follow_stream()
    story.save("saved after the write-off")
    COURSES[course](story)
    story.read_everywhere()
    site.resume(ROBOT)
    site.run(45)
    story.read_everywhere()
    story.heal()
    site.run(100, until=lambda: not site.vehicles[ROBOT].deck and not site.hardware[HOME].belt)
    site.crash(ROBOT)
    story.read_everywhere()
    story.check()
    if course == "the_other_side_retires_the_owner" and HOME in site.nodes[story.far[0]]._registry.retired:
        return  # each side has retired the other, so they stay apart
    story.accept_loss()
    story.check_stream()
    story.check()
    if "prune" not in course:
        for barcode, words in story.told.items():
            final = {"cancelled", "delivered", "carrier_lost"}.intersection(words)
            assert not final or story.read(barcode) in final, f"the outcome of {barcode} has not come back"
            if "waiting" in words:
                assert site.ask(story.near[0], "read", HOME, barcode).status, f"{barcode} has not come back"
    for station in story.near:
        assert site.ask(station, "submit", TaskRequest("afterwards", EJECT)).code is StatusCode.SAVED

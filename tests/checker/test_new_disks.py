"""A station may wait for its keepers (bug 1125), and no longer than it has to."""

import pytest
from msgspec.structs import replace

from skerry.model.node_names import name_of
from skerry_testbed.history.events import Down, Fault, FaultEnd, Note, Refuse, Retire, Submit, Up
from tests.checker.story import EJECT, FOUR_STATIONS, INDUCT, MIRRORS, Story

NEEDLESS = {(6, "needless 503")}


def down(node, since, until=190, disk="kept"):
    number = 1000 * node + since
    fault = Fault(number, "crash", [node], t=since)
    return fault, Down(node, "crash", disk, t=since), FaultEnd(number, t=until), Up(node, t=until)


def restarted(*events, disk="empty", ejects=3):
    mirrors = (*MIRRORS, INDUCT + 3, INDUCT + 4, INDUCT + 5)
    setup = replace(FOUR_STATIONS, rows=["E" * 6 + "S" * ejects], mirrors_of={INDUCT: mirrors})
    groups = [[name_of(node) for node in (INDUCT, *mirrors)]]
    founding = Note(INDUCT, "replicas", {"induct": name_of(INDUCT), "groups": groups}, t=1)
    story = Story().add(setup, founding, *down(INDUCT, 20, 25, disk), *events)
    return story.add(Submit("a", INDUCT, EJECT, t=40), Refuse("a", 503, t=70))


def named(t, *groups, volume=0):
    names = [[name_of(EJECT + number) for number in group] for group in groups]
    return Note(INDUCT, "keepers", {"groups": names, "volume": volume}, t=t)


def away(*numbers, since=10, until=190):
    return [event for number in numbers for event in down(EJECT + number, since, until)]


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_a_start_waits_only_for_half_of_its_keepers(disk):
    assert not restarted(*away(0, 1), disk=disk).broken()
    assert restarted(disk=disk).broken() == restarted(*away(0), disk=disk).broken() == NEEDLESS
    assert restarted(*away(0), disk=disk, ejects=2).broken() == NEEDLESS


def test_a_station_that_has_its_disk_asks_them_while_it_catches_up():
    mirrors = *down(MIRRORS[0], 15, 40), *down(MIRRORS[1], 15, 40), *down(INDUCT + 3, 15, 40)
    assert restarted(*mirrors, *away(0, 1, since=35), disk="kept").broken() == NEEDLESS
    assert not restarted(*mirrors, *away(0, 1, since=35)).broken()
    assert restarted(*mirrors, *away(0, 1, since=35), disk="old").broken() == NEEDLESS
    empty = Note(INDUCT, "backup_is_empty", {}, t=20)  # bug 1781
    assert not restarted(*mirrors, *away(0, 1, since=35), empty, disk="old").broken()


def test_the_keepers_need_not_be_there_together():
    assert restarted(*away(0), *away(1, until=32), *away(2, since=30)).broken() == NEEDLESS


def test_it_waits_for_the_keepers_that_it_names_if_they_are_three():
    def broken(groups, *numbers):
        return restarted(named(0, *groups), *away(*numbers), ejects=9).broken()

    assert not broken([(0, 3, 6)], 3, 6) and not broken([(1, 4, 7), (0, 3, 6)], 3, 6)
    assert broken([(0, 3, 6)], 0, 1) == broken([(1, 4, 7), (0, 3, 6)], 3, 4) == NEEDLESS
    assert broken([(3, 4, 5, 6, 7)], 3, 4, 5) == broken([(3,), (4,), (5,)], 3) == NEEDLESS


def test_a_new_volume_waits_for_most_of_its_keepers_if_an_operator_has_written_a_station_off():
    def broken(*events):
        return restarted(named(0, (0, 1)), named(35, (0, 1), volume=1), *events, ejects=2).broken()

    write_off = Retire(INDUCT + 5, accept_loss=True, t=32)
    assert not broken(write_off, *away(0))
    assert not broken(write_off, *away(0), Note(INDUCT, "plan_confirmed", {}, t=30))
    assert broken(write_off, *away(0), Note(INDUCT, "plan_confirmed", {}, t=38)) == NEEDLESS
    assert broken(write_off) == broken(*away(0)) == broken(write_off, *away(0, since=39)) == NEEDLESS


def test_other_eject_stations_do_not_count():
    others = (event for number in range(3, 7) for event in down(EJECT + number, 10))
    assert restarted(*others, ejects=7).broken() == NEEDLESS


def test_keepers_that_have_vouched_may_go_down():
    assert restarted(*down(EJECT, 35), *down(EJECT + 1, 35)).broken() == NEEDLESS
    assert restarted(*down(EJECT, 10, 45), *down(EJECT + 1, 10)).broken() == NEEDLESS


def test_an_operator_ends_the_wait():
    def confirmed(t):
        return restarted(*down(EJECT, 10), *down(EJECT + 1, 10), Note(INDUCT, "plan_confirmed", {}, t=t))

    assert confirmed(35).broken() == NEEDLESS
    assert not confirmed(15).broken()

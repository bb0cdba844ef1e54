"""A station on a new disk may wait for its keepers (bug 1125), and no longer than it has to."""

from msgspec.structs import replace

from skerry.model.node_names import name_of
from skerry_testbed.history.events import Down, Fault, FaultEnd, Note, Refuse, Submit, Up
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


def test_only_a_new_disk_waits_and_only_for_half_of_its_keepers():
    most = *down(EJECT, 10), *down(EJECT + 1, 10)
    assert not restarted(*most).broken()
    assert restarted(*most, disk="kept").broken() == restarted(*most, disk="old").broken() == NEEDLESS
    assert restarted().broken() == restarted(*down(EJECT, 10)).broken() == NEEDLESS
    assert restarted(*down(EJECT, 10), ejects=2).broken() == NEEDLESS


def test_a_backup_counts_as_a_new_disk_only_if_it_is_empty():
    """Bug 1781."""

    def restored(node, t, *more):
        return restarted(Note(node, "backup_is_empty", {}, t=t), *more, disk="old").broken()

    most = *down(EJECT, 10), *down(EJECT + 1, 10)
    assert not restored(INDUCT, 20, *most)
    assert restored(INDUCT, 20) == restored(INDUCT, 5, *most) == restored(INDUCT + 1, 20, *most) == NEEDLESS
    assert restored(INDUCT, 22, *most) == NEEDLESS
    assert restarted(Note(INDUCT, "blind_belt", {}, t=20), *most, disk="old").broken() == NEEDLESS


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

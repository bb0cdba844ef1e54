"""A disk opens only for the site, node and purpose that it was first used for."""

import pytest

from skerry.model.errors import MustStop
from skerry.model.node_names import id_of
from skerry.model.ports import DISK_NEW, DiskError
from skerry.site_plan import LabelledDisk, choose_plan
from tests.site_plan.sites import FIRST, signed

ME = id_of("eject-1")
SECOND = signed(FIRST, eject_2=3)


class Table(dict):
    failing = False

    def load(self):
        return dict(self)

    def commit(self, changes):
        if self.failing:
            raise DiskError("full")
        self.update(changes)
        for key in [key for key in changes if changes[key] is None]:
            del self[key]


def start(table, given, node=ME):
    return choose_plan(node, LabelledDisk(table, given.site, node), given)


@pytest.mark.parametrize(
    ("site", "node", "holds", "complaint"),
    [
        (
            "elsewhere",
            ME,
            "state",
            f"from site {FIRST.site}, and this is site elsewhere. Give eject-1 its own",
        ),
        (
            FIRST.site,
            0,
            "state",
            "holds the state of eject-1, not the state of robot-0. Give robot-0 its own",
        ),
        (FIRST.site, ME, "belt", "holds the state of eject-1, not the belt of eject-1"),
    ],
)
def test_anothers_disk_is_refused_and_left_as_it_was(site, node, holds, complaint):
    start(table := Table(), FIRST)
    before = dict(table)
    with pytest.raises(MustStop, match=complaint):
        LabelledDisk(table, site, node, holds)
    assert table == before


def test_a_disk_with_no_label_or_a_later_format_is_refused(monkeypatch):
    with pytest.raises(MustStop, match="no label"):
        start(Table(row=b"1"), FIRST)
    with monkeypatch.context() as later:
        later.setattr("skerry.site_plan.labelled_disk.FORMAT", 99)
        start(table := Table(), FIRST)
    with pytest.raises(MustStop, match="has format 99"):
        start(table, FIRST)


def test_an_old_plan_file_never_takes_a_node_back():
    assert [start(table, given).version for table in [Table()] for given in (FIRST, SECOND, FIRST)] == [
        1,
        2,
        2,
    ]


def test_a_plan_file_that_gives_a_name_another_meaning_than_the_disks_is_refused():
    start(table := Table(), SECOND)
    rival = signed(FIRST, eject_2=4)
    with pytest.raises(MustStop, match=r"does not follow.*eject-2"):
        start(table, signed(rival, eject_2=4))


def test_a_removed_node_stays_stopped_even_with_its_old_plan_file():
    table = Table()
    for given in (signed(FIRST, eject_1=False), FIRST):
        with pytest.raises(MustStop, match="eject-1 has been removed"):
            start(table, given)


def test_no_entry_reaches_a_failing_disk_before_the_label_and_the_plan():
    table = Table()
    table.failing = True
    disk = LabelledDisk(table, FIRST.site, ME)
    assert choose_plan(ME, disk, SECOND) == SECOND and not table
    table.failing = False
    disk.commit({"row": b"1"})
    reopened = LabelledDisk(table, FIRST.site, ME)
    assert (reopened.plan, reopened.load()) == (SECOND, {"row": b"1", DISK_NEW: b""})


def test_a_mark_that_has_not_reached_a_failing_disk_can_be_deleted():
    table = Table()
    table.failing = True
    disk = LabelledDisk(table, FIRST.site, ME)
    table.failing = False
    disk.commit({DISK_NEW: None})
    assert table.get(DISK_NEW) is None


def test_a_plan_that_has_been_read_is_not_read_again_and_never_stands_in_for_the_disks():
    table, newer = Table(), signed(FIRST)
    LabelledDisk(table, FIRST.site, 0).keep(newer)
    assert LabelledDisk(table, FIRST.site, 0, known=newer).plan is newer
    assert LabelledDisk(table, FIRST.site, 0, known=FIRST).plan.digest == newer.digest

"""What happens as a disk of another release opens, whatever the steps of the migration are."""

import pytest
from click.testing import CliRunner
from msgspec import msgpack
from msgspec.structs import replace

from skerry import migration
from skerry.cli import skerry
from skerry.model.errors import BadInput, MustStop
from skerry.model.formats import FORMAT, PROTOCOL_LEVEL
from skerry.model.ledger_rows import Row, ServiceMode, ServiceState
from skerry.model.task_routes import Route, Terms
from skerry.site_plan import LabelledDisk, SignedPlan
from tests.site_plan.sites import KEY
from tests.site_plan.test_labelled_disk import FIRST, ME, Table


def label(**changes):
    return msgpack.encode({"format": 1, "site": FIRST.site, "node": ME, "holds": "state"} | changes)


def old_table():
    return Table({"site/label": label(), "count/a": msgpack.encode(1), "count/bad": b"\xc1", "gone": b""})


def add_one(disk):
    for key, count in disk.read("count/.*"):
        disk.write(key, count + 1)


def delete(disk):
    del disk.entries["gone"]


MIGRATED = {"count/a": msgpack.encode(2), "count/bad": b"\xc1"}


@pytest.fixture(autouse=True)
def steps(monkeypatch):
    monkeypatch.setattr(migration, "STEPS", (add_one, delete))


def test_every_step_and_the_new_label_go_into_one_commit_and_never_run_again():
    table, commits = old_table(), []
    table.commit = lambda changes: (commits.append(dict(changes)), Table.commit(table, changes))
    for _ in range(2):
        assert LabelledDisk(table, FIRST.site, ME).load() == MIGRATED
    assert [set(changes) for changes in commits] == [{"site/label", "count/a", "gone"}]
    assert msgpack.decode(table["site/label"])["format"] == FORMAT


def test_a_crash_before_that_commit_leaves_the_old_disk_and_the_next_start_migrates_it():
    table = old_table()
    table.failing = True
    assert LabelledDisk(table, FIRST.site, ME).load() == MIGRATED
    assert table == old_table()
    table.failing = False
    assert LabelledDisk(table, FIRST.site, ME).load() == MIGRATED


def test_no_new_entry_reaches_a_failing_disk_before_the_migration():
    table = old_table()
    table.failing = True
    disk = LabelledDisk(table, FIRST.site, ME)
    table.failing = False
    disk.commit({"count/b": msgpack.encode(7)})
    assert LabelledDisk(table, FIRST.site, ME).load() == MIGRATED | {"count/b": msgpack.encode(7)}


def test_a_later_release_runs_only_the_steps_that_it_has_added(monkeypatch):
    LabelledDisk(table := old_table(), FIRST.site, ME)
    monkeypatch.setattr(migration, "STEPS", (add_one, delete, add_one))
    assert LabelledDisk(table, FIRST.site, ME).load()["count/a"] == msgpack.encode(3)


def test_a_new_disk_needs_no_step():
    LabelledDisk(table := Table(), FIRST.site, ME).commit(MIGRATED)
    assert LabelledDisk(table, FIRST.site, ME).load().items() >= MIGRATED.items()


@pytest.mark.parametrize("later", [(FORMAT + 1, 0), (FORMAT, 3)])
def test_a_disk_of_a_later_release_is_refused_untouched_and_that_release_is_named(later):
    table = old_table() | {"site/label": label(release="0.10.0", format=later[0], steps=later[1])}
    with pytest.raises(MustStop, match=r"opened by Skerry 0\.10\.0.*install that release, or a later one"):
        LabelledDisk(disk := Table(table), FIRST.site, ME)
    assert disk == table


@pytest.mark.parametrize("is_raised", [False, True])
def test_an_earlier_release_opens_a_later_ones_disks_until_they_are_written_at_a_higher_level(is_raised):
    state, belt = old_table(), Table()
    with pytest.MonkeyPatch.context() as later:
        later.setattr("skerry.site_plan.labelled_disk.__version__", "9.1.0")
        later.setattr("skerry.model.formats.PROTOCOL_LEVEL", PROTOCOL_LEVEL + 1)
        disk = LabelledDisk(state, FIRST.site, ME)
        file = LabelledDisk(belt, FIRST.site, ME, "belt", state=disk)
        state.failing = True
        disk.keep(SignedPlan.sign(replace(FIRST.plan, protocol_level=PROTOCOL_LEVEL + is_raised), KEY))
        state.failing = False
        for one in (disk, file):
            one.commit(MIGRATED)
        later.setattr("skerry.site_plan.labelled_disk.__version__", "9.1.1")
        LabelledDisk(belt, FIRST.site, ME, "belt")  # with no plan beside it, as after the loss of a disk
    for table, holds in ((state, "state"), (belt, "belt")):
        if is_raised:
            words = rf"opened by Skerry 9\.1.*disk has protocol level {PROTOCOL_LEVEL + 1}.*upgrade Skerry"
            with pytest.raises(MustStop, match=words):
                LabelledDisk(copy := Table(table), FIRST.site, ME, holds)
            assert copy == table
        else:
            assert LabelledDisk(table, FIRST.site, ME, holds).load() == MIGRATED


def test_the_records_that_are_to_grow_are_read_with_a_later_releases_fields_at_their_end():
    row = Row("P", Terms(ME, 5.0, 2), 1, b"salt", route=Route(1, ME))
    later = msgpack.decode(msgpack.encode(row))
    for part in (later[1], later[Row.__struct_fields__.index("route")], later):
        part += [[], 0]
    assert msgpack.decode(msgpack.encode(later), type=Row) == row


def test_a_service_state_is_stored_as_before_and_may_grow():
    state = ServiceState(ME, 7, ServiceMode.DRAINED)
    assert msgpack.encode(state) == msgpack.encode([ME, 7, 1, -1])
    for stored in ([ME, 7, 1], [ME, 7, 1, -1, "a later field"]):  # format 4 has no spot
        assert msgpack.decode(msgpack.encode(stored), type=ServiceState) == state


def test_a_plan_above_this_releases_protocol_level_is_refused():
    with pytest.raises(BadInput, match=f"has protocol level {PROTOCOL_LEVEL + 1}.*upgrade Skerry"):
        SignedPlan.sign(replace(FIRST.plan, protocol_level=PROTOCOL_LEVEL + 1), KEY)


def test_the_command_says_its_version():
    assert CliRunner().invoke(skerry, ["--version"]).output == "skerry 0.6.0\n"

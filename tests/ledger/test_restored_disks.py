"""Two witnesses of a ledger that has gone back on every disk of the site: the disks, and a client's stamp."""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite
from tests.induct.test_late_copies import stamp
from tests.induct.test_tombstones import await_pruning, end
from tests.ledger.test_changed_sites import retire
from tests.ledger.test_checkpoints import phase, saved_since_the_backup
from tests.ledger.test_slow_replica import SlowDiskSite
from tests.ledger.write_offs import read

SIZES = [1, 2, 3, 4, 5, 6]


def power_cut(site, disk, at=None):
    """The nodes `at` come back with that disk, and the others with their own."""
    for node in site.hardware:
        site.crash(node, disk if at is None or node in at else "kept", for_s=1)
    site.run(10)


def move(site):
    site.back_up()
    power_cut(site, "copy")


def show(site, given):
    site.nodes[HOME].requests.witness.hear(given)


def accept(site):
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(1)


@pytest.mark.parametrize("stations", SIZES)
def test_a_wholly_restored_ledger_says_lost_until_that_is_accepted(stations):
    site = saved_since_the_backup(FakeSite(stations, robots=0))
    for disk in ("copy", "kept"):
        power_cut(site, disk)
        assert (phase(site), read(site, HOME, "p")) == ("lost", "UNAVAILABLE")
        assert site.submit("p") is StatusCode.UNAVAILABLE
    accept(site)
    power_cut(site, "kept")
    assert (phase(site), site.submit("q")) == ("serving", StatusCode.SAVED)


@pytest.mark.parametrize(("stations", "copies"), [(2, 1), (3, 2), (4, 2), (5, 3), (6, 3)])
def test_copies_raise_no_alarm_while_enough_disks_are_intact(stations, copies):
    site = saved_since_the_backup(FakeSite(stations, robots=0))
    power_cut(site, "copy", site.inducts[:copies])
    assert (phase(site), read(site, HOME, "p")) == ("serving", "cancelled")
    site.back_up()
    power_cut(site, "copy", site.inducts[-copies:])
    assert phase(site) == "serving", "a disk that has caught up is no copy any more"


@pytest.mark.parametrize(
    ("stations", "copies", "expected"),
    [(2, 1, "serving"), (3, 2, "serving"), (6, 3, "serving"), (1, 1, "lost"), (2, 2, "lost"), (6, 4, "lost")],
)
def test_a_ledger_that_has_yet_to_be_founded_bears_as_many_copies_as_any(stations, copies, expected):
    """Bug 2411."""
    inducts = [HOME + number for number in range(stations)]
    site = FakeSite(stations, robots=0, late=inducts)
    site.back_up()
    power_cut(site, "copy", inducts[:copies])
    assert phase(site) == expected


def test_a_restored_ledger_loads_nothing():
    site = FakeSite(1, late=[0])
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    move(site)
    site.run(30)
    assert not site.handovers


@pytest.mark.parametrize("stations", [1, 3, 6])
def test_an_operator_dismisses_the_alarm_of_a_move_and_no_task_ends(stations):
    site = FakeSite(stations, late=[0])
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    site.hardware[HOME].has_a_scanner = lambda: False
    site.hardware[HOME].scanned = set
    for _ in range(2):
        move(site)
        site.crash(0)
        assert phase(site) == "lost" and "`skerry moved induct-0`" in site.get(HOME, "health").detail
        assert site.ask(HOME, "dismiss_restore").code is StatusCode.OK
        assert phase(site) == "serving" and site.outcome("p") in ("waiting", "claimed")
    power_cut(site, "kept")
    site.run(120, until=lambda: site.delivered)
    site.run(2)
    assert site.outcome("p") == "delivered"


@pytest.mark.parametrize(
    ("words", "outcome"), [(["moved"], "induct_retired"), (["lost", "moved"], "unconfirmed")]
)
def test_a_move_leaves_no_task_in_doubt_and_takes_away_no_doubt_of_a_restore(words, outcome):
    """Bug 4245."""
    site = FakeSite(6, robots=0)
    site.run(5)
    assert site.submit("p") is StatusCode.SAVED
    for word in words:
        move(site)
        assert site.ask(HOME, {"moved": "dismiss_restore", "lost": "accept_loss"}[word]).code is StatusCode.OK
    assert site.outcome("p") == "waiting"
    site.crash(HOME)
    assert retire(site, HOME, HOME + 1).code is StatusCode.OK
    site.run(60)
    assert site.outcome("p", HOME + 1) == outcome


def test_an_acceptance_from_before_the_loss_came_to_light_is_to_be_repeated():
    """Bug 4243."""
    site = saved_since_the_backup(FakeSite(3, robots=0))
    for node in site.hardware:
        site.crash(node, "copy", for_s=0 if node == HOME else 0.5)
    site.run(0.1)
    assert (site.ask(HOME, "accept_loss").code, phase(site)) == (StatusCode.UNAVAILABLE, "lost")
    accept(site)
    assert phase(site) == "serving"


@pytest.mark.parametrize("stations", [1, 6])
@pytest.mark.parametrize("witness", ["keepers", "stamp"])
def test_a_dismissal_takes_no_other_doubt_away(stations, witness):
    site = saved_since_the_backup(FakeSite(stations, robots=0))
    site.run(2)
    last = stamp(site)
    power_cut(site, "copy", site.inducts if witness == "keepers" else None)
    if witness == "stamp":
        assert site.ask(HOME, "dismiss_restore").code is StatusCode.OK
        show(site, last)
    assert site.ask(HOME, "dismiss_restore").code is StatusCode.CONFLICT
    assert phase(site) == "lost" and "skerry moved" not in site.get(HOME, "health").detail


@pytest.mark.parametrize("stations", [1, 3, 6])
@pytest.mark.parametrize("restarts", [0, 1, 3])
def test_a_stamp_from_beyond_the_ledger_proves_a_loss_once(stations, restarts):
    site = FakeSite(stations, robots=0)
    end(site, "earlier")
    site.run(5)
    site.back_up()
    for _ in range(restarts):
        power_cut(site, "kept")
    end(site, "p")
    last = stamp(site)
    power_cut(site, "old")
    assert site.submit("new") is StatusCode.SAVED, "no disk shows the loss, and the numbers go on"
    show(site, last)
    assert (read(site, HOME, "p"), phase(site)) == ("UNAVAILABLE", "lost")
    accept(site)
    show(site, last)
    assert (site.submit("q"), phase(site)) == (StatusCode.SAVED, "serving")


@pytest.mark.parametrize("stations", [1, 3])
@pytest.mark.parametrize("is_first_task", [False, True])
def test_a_stamp_proves_a_loss_after_the_old_disks_have_saved_tasks_and_restarted(stations, is_first_task):
    site = FakeSite(stations, robots=0)
    if not is_first_task:
        end(site, "earlier")
    site.run(5)
    site.back_up()
    end(site, "p")
    last = stamp(site)
    power_cut(site, "old")
    for barcode in ("new", "newer"):
        end(site, barcode)
        power_cut(site, "kept")
    assert read(site, HOME, "p") == "NOT_FOUND", "no disk shows the loss"
    show(site, last)
    assert (read(site, HOME, "p"), phase(site)) == ("UNAVAILABLE", "lost")
    accept(site)
    show(site, last)
    assert (site.submit("q"), phase(site)) == (StatusCode.SAVED, "serving")


def test_a_stamp_proves_a_loss_after_a_new_ledger_has_saved_tasks_and_restarted():
    """Bug 2371. Each ledger counts from a random start, so the stamp may be below the new numbers."""
    site = FakeSite(1, robots=0)
    for _ in range(8):
        end(site, "p")
        last = stamp(site)
        power_cut(site, "empty")
        end(site, "new")
        power_cut(site, "kept")
        show(site, last)
        assert (read(site, HOME, "p"), phase(site)) == ("UNAVAILABLE", "lost")
        power_cut(site, "empty")


def test_the_stamp_of_a_201_bears_witness_after_every_disk_is_lost():
    site = FakeSite(3, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    last = stamp(site)
    site.hardware[HOME].parcels.clear()
    power_cut(site, "empty")
    show(site, last)
    assert site.ask(HOME, "submit", TaskRequest("p", EJECT), stamp=last).code is StatusCode.UNAVAILABLE


def test_a_station_that_is_catching_up_gives_the_testimony_back():
    site = saved_since_the_backup(FakeSite(3, robots=0))
    last = stamp(site)
    for node in site.hardware:
        site.crash(node, "old")
    site.restart(HOME)
    show(site, last)
    last = stamp(site)
    power_cut(site, "kept")
    show(site, last)
    assert read(site, HOME, "p") == "UNAVAILABLE"


@pytest.mark.parametrize("stations", [1, 3])
def test_no_stamp_of_a_whole_ledger_proves_a_loss(stations):
    site, stamps = FakeSite(stations, robots=0, retention_s=5.0), []
    for step in (lambda: end(site, "p"), lambda: power_cut(site, "kept"), lambda: await_pruning(site)):
        step()
        stamps.append(stamp(site))
    power_cut(site, "kept")
    for given in stamps:
        show(site, given)
        assert read(site, HOME, "q") == "NOT_FOUND"


def test_no_stamp_bears_witness_to_a_row_that_a_crash_can_take_back():
    site = SlowDiskSite([HOME], inducts=1)
    site.sync_s, site.cut = 3.0, {EJECT, OTHER_EJECT}
    site.send(HOME, "submit", TaskRequest("p", EJECT))
    site.run(2)  # its keepers count as silent, and its sync goes on
    last = stamp(site)
    site.sync_s, site.cut = 0.0, set()
    site.hardware[HOME].parcels.clear()
    power_cut(site, "kept")
    show(site, last)
    assert read(site, HOME, "p") == "NOT_FOUND"


def test_a_forged_or_garbled_stamp_proves_nothing():
    site = saved_since_the_backup(FakeSite(3, robots=0))
    last, another_stations = stamp(site), stamp(site, HOME + 1)
    power_cut(site, "old")
    size = last.index("-")
    changed = [last[:at] + "01"[last[at] == "0"] + last[at + 1 :] for at in range(size)]
    for given in (
        *changed,
        last[: size - 1],
        "0" + last,
        "\N{SNOWMAN}" + last,
        another_stations,
        "",
        "none",
        "-..",
    ):
        show(site, given)
    assert read(site, HOME, "p") == "NOT_FOUND"

"""The rules of `skerry.ledger.volumes` and of taking rows back, each with the planted bug that it stops."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from skerry.induct.membership import take_back
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.ledger import generation_proposer, volumes
from skerry.ledger.generation_acceptor import Acceptor
from skerry.ledger.generation_proposer import Proposer
from skerry.ledger.tombstones import Tombstone
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, Row, RowOutcome
from skerry.model.task_routes import Terms
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.ledger.test_changed_sites import cut, grow, retire, site_of
from tests.ledger.test_saved_retirements import losing_service_states
from tests.ledger.write_offs import ROBOT, WriteOff, read


def with_tasks(*arguments, **more):
    story = WriteOff(*arguments, **more)
    assert (story.save("open"), story.save("ended"), story.cancel("ended")) == (
        "waiting",
        "waiting",
        "cancelled",
    )
    story.site.run(8)
    return story


def stop(story, stations):
    for station in stations:
        story.site.crash(station)


@pytest.mark.parametrize("power_cut", [False, True])
@pytest.mark.parametrize(
    ("stations", "gone", "is_sealed"),
    [(2, 1, False), (3, 1, False), (5, 2, False), (3, 2, True), (4, 2, True), (5, 3, True), (6, 3, True)],
)
def test_a_majority_continues_a_ledger_and_fewer_seal_it(stations, gone, is_sealed, power_cut):
    story = with_tasks(stations, gone, owner_is_far=False)
    site = story.site
    stop(story, story.far)
    for station in story.near if power_cut else ():
        site.crash(station, for_s=1)
    site.run(2)
    preview = site.ask(HOME, "retire", story.far[0], preview=True)
    assert preview.code is StatusCode.OK and not site.get(HOME, "health").retired
    assert ("seals the ledgers of induct-0" in preview.detail) == is_sealed, preview.detail
    assert is_sealed or "seals no ledger" in preview.detail
    assert preview.detail in retire(site, story.far[0]).detail
    story.write_off()
    assert (story.read("open"), story.read("ended")) == (
        "unconfirmed" if is_sealed else "waiting",
        "cancelled",
    )
    assert ("open" in site.hardware[HOME].belt) != is_sealed
    assert (story.read("other"), story.save("new")) == ("NOT_FOUND", "waiting")
    site.start(ROBOT)
    site.run(150)
    assert site.delivered == ["open"] * (not is_sealed) + ["new"]


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize(("stations", "gone", "lost"), [(5, 2, 1), (5, 2, 2), (3, 1, 1)])
def test_the_preview_sees_the_lost_disks_that_make_a_majority_seal(stations, gone, lost, disk):
    story = WriteOff(stations, gone, owner_is_far=False)
    site, unlucky = story.site, story.near[-lost:]
    for station in unlucky:
        site.hardware[station].backup = dict(site.hardware[station].table)
    assert story.save("open") == "waiting"
    site.run(8)
    stop(story, story.far)
    for station in unlucky:
        site.crash(station, disk, for_s=1)
    site.run(3)
    preview = site.ask(HOME, "retire", story.far[0], preview=True).detail
    story.write_off()
    assert (
        ("seals the ledgers of induct-0" in preview) == (story.read("open") == "unconfirmed") == (lost == 2)
    )


def test_the_survivors_know_the_outcomes_after_a_power_cut_without_the_owner():
    story = with_tasks()
    stop(story, story.far)
    for station in story.near:
        story.site.restart(station)
    story.write_off()
    assert (story.read("open"), story.read("ended")) == ("unconfirmed", "cancelled")


def a_minority_does_not_load_what_the_majority_gives_up():
    story = with_tasks(owner_is_far=False)
    story.cut()
    assert retire(story.site, HOME, story.far[0]).code is StatusCode.OK
    story.site.run(40)
    assert story.ask(story.far[0], "read", "open") == "induct_retired"
    story.write_off()
    story.site.restart(EJECT, "empty")
    story.site.start(ROBOT)
    story.site.run(60)
    story.check()


def half_do_not_either():
    """The owner loses its disk, and makes up a quorum with the three."""
    story = with_tasks(6, 3, owner_is_far=False)
    story.site.hardware[HOME].forgets_diversions = True
    story.cut()
    story.write_off()
    story.cancel("open")
    story.new_disk_joins_the_written_off(HOME)
    story.site.start(ROBOT)
    story.site.run(60)
    story.read_everywhere()
    story.check()


def a_sealed_ledger_gives_no_permit():
    story = WriteOff()
    site = story.site
    story.save("p")
    story.pick_up()
    story.cut()
    site.run(330)
    assert story.ask(HOME, "read", "p") == "carrier_lost"
    site.parted |= {frozenset((station, EJECT)) for station in story.far}
    site.restart(EJECT, "empty")
    story.write_off()
    site.resume(ROBOT)
    site.run(100)
    story.check()
    assert site.rejected == ["p"]
    story.heal()
    assert story.read("p") == "carrier_lost"


def an_outcome_that_was_not_committed_is_not_copied():
    """Only one survivor has heard of the cancel. Its owner then loses it, and the parcel is delivered."""
    story = with_tasks()
    site, witness = story.site, story.near[0]
    cut(site, [HOME, witness])
    assert story.cancel("open") == "UNAVAILABLE"
    site.crash(HOME, "empty")
    site.crash(story.near[1], "empty")
    site.parted.clear()
    cut(site, [witness])
    site.start(story.near[1])
    site.start(HOME)
    site.start(ROBOT)
    site.run(60)
    assert site.delivered == ["open"]
    story.far, story.near = [*story.far, story.near[1]], [witness]
    story.write_off()
    story.read("open")
    story.check()
    story.heal()
    assert story.read("open") == "delivered"


def a_row_that_may_be_saved_refuses_its_repeat():
    """The owner restarts before its disk says that the task is saved."""
    story = WriteOff(owner_is_far=False)
    story.site.parted = {frozenset((story.near[1], other)) for other in story.site.inducts}
    assert story.save("p") == "waiting"
    story.site.hardware[HOME].parcels.clear()  # as if a robot had fetched it
    stop(story, [HOME, *story.far])
    story.site.parted.clear()
    story.site.start(HOME)
    story.write_off()
    assert story.save("p") == "written_off", "the repeat was saved"
    for station in story.far:
        story.site.start(station)
    story.heal()
    assert story.read("p") == "unconfirmed"


def a_sealed_ledger_without_its_owners_disk_never_says_404():
    story = WriteOff()
    story.cut()
    story.write_off()
    assert story.save("p") == "waiting"
    assert story.read("p") == "UNAVAILABLE"
    story.accept_loss()
    story.read("p")
    story.check()
    assert story.read("p") == story.read("other") == "written_off"


def written_off_after_a_refusal():
    """Only the second station, which is off, has the row of the task that was refused."""
    story = WriteOff(6, 5, queue=1)
    site, stale = story.site, story.far[1]
    cut(site, [HOME, stale])
    assert story.save("refused") == "UNAVAILABLE"
    site.crash(stale)
    site.parted.clear()
    site.restart(HOME, "empty")
    site.run(5)
    story.cut()
    assert (story.save("saved"), story.save("refused")) == ("waiting", "FULL")
    story.write_off()
    story.accept_loss()
    return story


def one_disk_gives_back_only_what_it_knows_to_be_committed():
    story = written_off_after_a_refusal()
    stop(story, story.far)
    story.site.start(story.far[1])
    story.heal()
    story.read("refused")
    story.check()
    assert story.site.counts["learned_of_own_retirement"] == 1


def a_recovery_quorum_gives_back_all_that_was_committed():
    """The stations are killed before any disk says that the last task is committed."""
    story = with_tasks()
    story.cut()
    assert (story.cancel("open"), story.save("last")) == ("cancelled", "waiting")
    stop(story, story.far)
    story.write_off()
    for station in story.far:
        story.site.start(station)
    story.heal()
    assert story.read("open") == "cancelled", "an outcome is lost"
    assert story.read("last") == "unconfirmed", "a task is lost"
    story.check_stream()


def a_task_comes_back_only_once():
    story = WriteOff(6, 4, owner_is_far=False, retention_s=90.0)
    story.cut()
    story.write_off()
    story.new_disk_joins_the_written_off(HOME)
    assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
    story.site.run(3)
    story.site.crash(late := story.far[0])
    story.heal()
    story.accept_loss()
    assert story.follow_stream().pop("p") == "cancelled"
    story.site.run(150)
    story.site.start(late)
    story.site.run(10)
    assert not story.follow_stream(), "it is back"


def a_parcel_without_a_row_is_not_loaded():
    """The old volume may have given its task up."""
    story = WriteOff(owner_is_far=False)
    story.site.parted = {frozenset((story.near[1], other)) for other in story.site.inducts}
    assert story.save("p") == "waiting"
    story.site.crash(HOME, "empty")
    story.cut()
    assert retire(story.site, HOME, story.far[0]).code is StatusCode.OK
    story.site.run(40)
    assert story.ask(story.far[0], "read", "p") == "induct_retired"
    story.site.start(HOME)
    story.write_off()
    story.site.restart(EJECT, "empty")
    story.site.start(ROBOT)
    story.site.run(60)
    story.check()
    assert story.read("p") == "unconfirmed" and not story.site.hardware[HOME].belt


def a_station_that_knows_of_no_write_off_does_not_reopen_the_old_volume():
    """It has a new disk, and hears from a station that has only promised to open the new one."""
    story = with_tasks(6, 3, owner_is_far=False)
    site = story.site
    story.cut()
    with patch.object(Proposer, "_fetch", lambda self, now: now + 1):
        story.write_off()
    site.crash(HOME)
    site.crash(new := story.near[2], "empty")
    site.parted.clear()
    with losing_service_states():
        site.start(new)
        site.run(10)
    ledgers = (site.nodes[station]._ledgers.replicas[HOME] for station in story.far)
    assert not any(ledger.installed.volume for ledger in ledgers), "the written-off are in the new volume"


def plant(target, name, value):
    return lambda monkeypatch: monkeypatch.setattr(target, name, value)


def without_void(row, *more, real=volumes.as_sealed):
    return (kept := real(row, *more)) and replace(kept, void=row.void)


def trusting_every_row(row, committed_upto, wall, *more, real=volumes.as_sealed):
    return real(row, volumes.ALL_COMMITTED, wall)


def adopt_as_open(self, sequencer, label):
    sequencer.adopt(label)


def add_ignoring_tombstones(self, row, real=take_back._ClosedVolume._add):
    with patch.object(volumes.Tombstones, "find", return_value=None):
        return real(self, row)


def poll_ignoring_promises(self, now, real=Proposer._poll):
    if self._generation and not self._env.retired:
        self._generation = replace(self._generation, ballot=max(self._generation.ballot, self._highest))
    return real(self, now)


RULES = {
    a_minority_does_not_load_what_the_majority_gives_up: (
        plant(generation_proposer, "sealed", lambda state, *more: state),
        "yet delivered",
    ),
    half_do_not_either: (
        plant(generation_proposer, "may_continue", lambda *_: True),
        "two outcomes|picked up",
    ),
    a_sealed_ledger_gives_no_permit: (plant(volumes, "as_sealed", without_void), "yet delivered"),
    an_outcome_that_was_not_committed_is_not_copied: (
        plant(volumes, "as_sealed", trusting_every_row),
        "picked up",
    ),
    a_row_that_may_be_saved_refuses_its_repeat: (
        plant(Tombstone, "of", lambda row: None),
        "repeat was saved",
    ),
    a_sealed_ledger_without_its_owners_disk_never_says_404: (
        plant(LedgerHeader, "may_lack_tasks", False),
        "denied and shown",
    ),
    one_disk_gives_back_only_what_it_knows_to_be_committed: (
        plant(take_back, "as_sealed", trusting_every_row),
        "denied and shown",
    ),
    a_recovery_quorum_gives_back_all_that_was_committed: (
        plant(take_back, "can_recover", lambda *_: False),
        "is lost",
    ),
    a_task_comes_back_only_once: (plant(take_back._ClosedVolume, "_add", add_ignoring_tombstones), "is back"),
    a_parcel_without_a_row_is_not_loaded: (plant(HeldLedger, "_adopt", adopt_as_open), "yet delivered"),
    a_station_that_knows_of_no_write_off_does_not_reopen_the_old_volume: (
        plant(Proposer, "_poll", poll_ignoring_promises),
        "in the new volume",
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_rule_holds(rule):
    rule()


@pytest.mark.parametrize("rule", RULES)
def test_and_a_planted_bug_breaks_it(rule, monkeypatch):
    bug, breach = RULES[rule]
    bug(monkeypatch)
    with pytest.raises(AssertionError, match=breach):
        rule()


def test_the_owner_alone_gives_back_what_it_has_told():
    story = with_tasks()
    story.cut()
    assert (story.save("behind"), story.cancel("open")) == ("waiting", "cancelled")
    story.write_off()
    stop(story, story.far[1:])
    story.heal()
    assert (story.read("behind"), story.read("open")) == ("unconfirmed", "cancelled")
    assert not story.site.counts["closed_volume_recovered"]


@pytest.mark.parametrize("stale_returns", ["first", "with the others", "last"])
def test_a_refused_task_is_not_revived_by_a_quorum(stale_returns):
    story = written_off_after_a_refusal()
    site, stale = story.site, story.far[1]
    if stale_returns == "first":
        site.parted.remove(frozenset((stale, story.near[0])))
    elif stale_returns == "last":
        story.heal()
    site.start(stale)
    site.run(10 if stale_returns == "first" else 0)
    story.heal()
    assert (story.read("refused"), story.read("saved")) == ("written_off", "unconfirmed")
    assert site.counts["closed_volume_recovered"]


def test_a_delivery_that_comes_back_names_the_chute_that_the_parcel_reached():
    story = with_tasks()
    story.cut()
    assert story.site.ask(HOME, "redirect", "open", OTHER_EJECT).code is StatusCode.OK
    story.site.parted |= {frozenset((station, OTHER_EJECT)) for station in story.near}
    story.site.start(ROBOT)
    story.site.run(60)
    story.write_off()
    story.heal()
    status = story.site.status("open", story.near[0])
    assert (status.state, status.task_request.eject) == ("delivered", OTHER_EJECT)


@pytest.mark.parametrize(
    ("here", "ends_it"),
    [
        ({}, True),
        ({"carrier": ROBOT}, True),  # a loading that the other volume has called off
        ({"carrier": ROBOT, "call_offs": 1}, False),
        ({"carrier": ROBOT, "picked": True}, False),
        ({"permits": ((7, 1),)}, False),
        ({"end": RowOutcome(OutcomeKind.NO_ROBOT)}, False),
    ],
)
def test_a_cancel_that_comes_back_ends_no_trip_and_replaces_no_outcome(here, ends_it):
    row = Row("p#1@0/0", Terms(EJECT), 1, b"")
    cancelled = replace(row, call_offs=1, end=RowOutcome(OutcomeKind.CANCELLED))
    assert take_back.corrects(cancelled, replace(row, **here)) == ends_it


def test_a_ledger_that_lost_nothing_takes_nothing_back():
    story = WriteOff(6, 1)
    story.cut()
    story.site.send(HOME, "submit", TaskRequest("unsaved", EJECT))
    story.write_off()
    story.heal()
    assert story.read("unsaved") == "NOT_FOUND"
    assert not any(ledger.has_copy_to_take for ledger in story.site.nodes[HOME]._ledgers.replicas.values())


def test_a_copy_that_has_been_taken_is_not_offered_again_even_after_a_restart():
    story = with_tasks()
    story.cut()
    story.write_off()
    story.heal()
    story.site.restart(HOME)
    ledgers = [
        ledger for at in story.site.inducts for ledger in story.site.nodes[at]._ledgers.replicas.values()
    ]
    assert all(ledger.closed_copies and not ledger.has_copy_to_take for ledger in ledgers)


def test_an_owner_that_went_on_in_the_old_volume_answers_nothing_until_it_has_those_tasks():
    story = WriteOff(owner_is_far=False)
    site = story.site
    story.cut()
    story.write_off()
    story.new_disk_joins_the_written_off(HOME)
    assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
    stop(story, story.far)
    site.parted.clear()
    while not site.nodes[HOME]._ledgers.own.installed.volume:
        site.run(0.001)
    assert story.save("p") == "cancelled"
    assert (story.read("other"), site.get(HOME, "health").phase) == ("UNAVAILABLE", "lost")


@pytest.mark.parametrize("restarts", [False, True])
def test_it_says_lost_if_only_the_written_off_know_that_it_went_on(restarts):
    story = WriteOff(owner_is_far=False)
    site = story.site
    story.cut()
    story.write_off()
    story.new_disk_joins_the_written_off(HOME)
    assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
    site.run(4)
    for station in story.far if restarts else ():
        site.crash(station, for_s=1)
    site.crash(HOME, "empty", for_s=5)
    story.heal()
    assert (story.read("p"), site.get(HOME, "health").phase) == ("cancelled", "lost")
    story.accept_loss()
    site.restart(story.far[0])
    site.run(10)
    assert (story.read("other"), site.get(HOME, "health").phase) == ("written_off", "serving")


def test_tasks_come_back_from_each_of_two_write_offs():
    story = with_tasks(6, 3, owner_is_far=False)
    site = story.site
    story.cut()
    story.write_off()
    story.near, story.far = story.near[1:2], [HOME, story.near[2]]
    assert (story.save("between"), story.cancel("between")) == ("waiting", "cancelled")
    cut(site, story.near)
    story.write_off()
    story.heal()
    assert [story.read(barcode) for barcode in ("open", "ended", "between")] == [
        "unconfirmed",
        *["cancelled"] * 2,
    ]


@pytest.mark.parametrize("stations", [8, 12])
def test_a_ledger_whose_replicas_were_all_written_off_begins_again_when_one_returns(stations):
    story = with_tasks(stations, 6)
    story.cut()
    story.write_off()
    story.heal()
    assert [story.read(barcode) for barcode in ("open", "ended", "other")] == [
        *("unconfirmed", "cancelled", "UNAVAILABLE")
    ]
    story.check_stream()


def test_a_ledger_that_lives_on_is_not_begun_again_by_an_heir_that_knows_nothing_of_it():
    site, heir = FakeSite(12, robots=0), HOME + 1
    assert site.submit("p") is StatusCode.SAVED
    site.crash(HOME)
    assert retire(site, HOME, heir, accept_loss=True).code is StatusCode.OK
    site.run(10)
    cut(site, [HOME + number for number in range(2, 7)])
    site.restart(heir, "empty")
    site.start(HOME)
    site.run(20)
    assert site.nodes[heir]._ledgers.replicas[HOME].generation is None
    site.parted.clear()
    site.run(20)
    assert [read(site, heir, barcode) for barcode in ("p", "other")] == ["induct_retired", "NOT_FOUND"]


@pytest.mark.parametrize(("stations", "gone"), [(12, 6), (9, 4)])
def test_a_ledger_is_sealed_again_if_the_only_station_that_had_sealed_it_loses_its_disk(stations, gone):
    """The others have heard of its generation, but have not fetched its rows."""
    story = with_tasks(stations, gone)
    site, heir = story.site, story.near[0]
    site.back_up()
    story.cut()
    on_install = Acceptor.on_install
    with patch.object(Acceptor, "on_install", lambda it, *more: it._owner == HOME or on_install(it, *more)):
        story.write_off()
        story.heal(3)
        replicas = [site.nodes[station]._ledgers.replicas.get(HOME) for station in story.near]
        assert any(one and one.installed.volume for one in replicas)
        for station, replica in zip(story.near, replicas, strict=True):
            if replica and replica.installed.volume:
                site.crash(station, "old", 1)
    site.run(60)
    assert (read(site, heir, "open"), read(site, heir, "ended")) == ("unconfirmed", "cancelled")


@pytest.mark.parametrize("added", [1, 2, 5])
def test_a_write_off_on_a_backup_with_an_old_plan_costs_the_grown_site_no_task(added):
    site, first = site_of(3, room_for=8), [HOME, HOME + 1, HOME + 2]
    site.back_up()
    small = site.config
    site.plan.version = site.plan.hosts_since = 1
    grow(site, added)
    assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
    site.run(4)
    for station in first:
        site.crash(station, "old")
    cut(site, [HOME])
    grown, site.config = site.config, small
    site.plan.version = site.plan.hosts_since = 0
    site.start(HOME)
    for station in first[1:]:
        assert retire(site, station, HOME, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.config = grown
    site.plan.version = site.plan.hosts_since = 1
    for station in (HOME, *site.inducts[3:]):
        site.restart(station)
    site.parted.clear()
    site.run(60)
    assert (read(site, HOME, "p"), site.get(HOME, "health").phase) == ("cancelled", "lost")


@pytest.mark.parametrize("added", [3, 6])
def test_both_sides_keep_their_tasks_though_a_new_plan_moves_the_old_volume_to_new_stations(
    added, monkeypatch
):
    keep_no_checkpoints(monkeypatch)
    site, far, owner = site_of(6, room_for=12), [HOME + 3, HOME + 4, HOME + 5], HOME
    near = [HOME + 1, HOME + 2]
    cut(site, far)
    for station in far:
        assert retire(site, station, near[0], accept_loss=True).code is StatusCode.OK
    site.run(10)
    assert (site.submit("near"), site.ask(owner, "cancel", "near").code) == (201, 200)
    site.crash(owner, "empty")
    site.parted.clear()
    site.inducts += range(HOME + 6, HOME + 6 + added)
    site.replan("")
    site.plan.version = site.plan.hosts_since = 1
    cut(site, near)
    for station in (*near, owner, *site.inducts[6:]):
        site.restart(station)
        site.run(3)
    site.run(30)
    assert (site.submit("far"), site.ask(owner, "cancel", "far").code) == (201, 200)
    site.parted.clear()
    site.run(60)
    assert (read(site, owner, "near"), read(site, owner, "far")) == ("cancelled", "cancelled")


class TestTheStreamOfARunningSequencer:
    def test_it_tells_of_both_sides_outcomes_when_its_station_returns_from_the_old_volume(self):
        story = WriteOff(6, 3, owner_is_far=False)
        story.cut()
        story.write_off()
        assert (story.save("near"), story.cancel("near")) == ("waiting", "cancelled")
        story.new_disk_joins_the_written_off(HOME)
        assert (story.save("far"), story.cancel("far")) == ("waiting", "cancelled")
        story.heal()
        story.accept_loss()
        assert story.follow_stream() == {"near": "cancelled", "far": "cancelled"}

    def test_it_tells_of_an_outcome_that_a_mirror_brings_with_an_earlier_cursor(self, monkeypatch):
        """Five disks go back. The sixth station has kept running, and knows that the cancel was committed."""
        keep_no_checkpoints(monkeypatch)
        story = WriteOff(6, 1, owner_is_far=False)
        site = story.site
        site.back_up()
        assert (story.save("p"), story.cancel("p")) == ("waiting", "cancelled")
        site.run(2)
        story.cut()
        for station in story.near:
            site.crash(station, "old", 1)
        site.run(5)
        assert (story.save("q"), story.cancel("q")) == ("waiting", "cancelled")
        assert story.follow_stream() == {"q": "cancelled"}
        story.heal()
        story.accept_loss()
        assert story.follow_stream() == {"p": "cancelled", "q": "cancelled"}

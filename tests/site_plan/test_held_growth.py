"""A small site grows while its first eject station is off, and its first stations are restored.

`skerry plan apply` makes such a plan only with `--accept no-witnesses`, and calls no growth done before the
ledgers have moved. Until then a task has only the disks on which it was saved. These stories hold what is
kept even so, and that everything is kept once the eject station has come back.
"""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.world.scenario import FaultSpec
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.site_plan.test_on_virtual_time import EJECT, HOME, Site

STATIONS = [HOME + number for number in range(5)]


@pytest.fixture
def no_eject_station_shows_the_restore(monkeypatch):
    keep_no_checkpoints(monkeypatch)


class HeldSite(Site):
    """It has no robot, and its radios reach nobody, so plans travel only by wire."""

    def __init__(self, first=1, stations=5, *, on_one_host=False):
        self.on_one_host = on_one_host
        self.first, self.added = STATIONS[:first], STATIONS[first:stations]
        later = [f"induct-{node - HOME}" for node in self.added]
        row = "E" * stations + "." * 40 + "SSS"
        super().__init__(row, *later, "eject-1", "eject-2", toml="radio.range_m = 0.5")
        self.stop(0)
        self.back_up()

    def address_of(self, node):
        return f"first:{node}" if self.on_one_host and node in self.first else super().address_of(node)

    def back_up(self):
        self.backups = {node: self.simulation.fleet.disks[node].copy(node) for node in self.first}

    def stop(self, *nodes, for_s=None):
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), list(nodes))

    def grow(self, *, eject_off_s):
        self.stop(EJECT, for_s=eject_off_s)
        self.apply()
        self.machines[EJECT].plan_file = self.plans[0]
        self.run(10)
        self.confirm_plan()
        self.run(5)

    def confirm_plan(self):
        """A growth restarts the first stations, and their only keeper is off."""
        version = self.plans[-1].version
        for node in self.first:
            self.simulation.hosts[node].call(
                lambda one, now: one.requests.confirm_plan(version, now, bool, 0)
            )

    def restore(self, plan):
        self.stop(*self.first, for_s=1)
        for node in self.first:
            self.simulation.fleet.disks[node] = self.backups[node].copy(node)
            self.machines[node].plan_file = self.plans[plan]
        self.run(10)

    def go_back_to_the_old_plan(self):
        """The first stations serve for a while beside the eject station that never heard of the growth."""
        self.stop(*self.added, EJECT + 1, EJECT + 2, for_s=60)
        self.restore(0)
        self.run(20)
        assert self.health().ready and self.deployment.plan_of(HOME) == self.plans[0]

    def request(self, name, *arguments):
        return self.ask(lambda station, now, reply: getattr(station.requests, name)(*arguments, now, reply))

    def save_and_cancel(self, barcode):
        assert self.submit(barcode, EJECT) is StatusCode.SAVED
        assert self.request("cancel", barcode).status

    def retire(self, node, *, accept_loss=False):
        for _ in range(5):
            answer = self.ask(
                lambda station, now, reply: station.requests.retire(node, now, reply, accept_loss)
            )
            if answer and answer.code is StatusCode.OK:
                return True
            self.run(1)
        return False

    def state(self, barcode):
        answer = self.read(barcode)
        return answer.status.state if answer.status else answer.code

    def health(self):
        host = self.simulation.hosts[HOME]
        return host.node.requests.health(host.clock())

    def own(self):
        return self.simulation.hosts[HOME].node._own


def restored_after_two_cancels(first, backup, *, has_moved):
    site = HeldSite(first)
    site.save_and_cancel("ENDED")
    assert site.submit("OPEN", EJECT) is StatusCode.SAVED
    if backup == "before the growth":
        site.back_up()
    site.grow(eject_off_s=100)
    if backup == "after the growth":
        site.back_up()
    assert site.request("cancel", "OPEN").status
    if has_moved:
        site.run(100)
    site.restore(-1)
    return site


@pytest.mark.parametrize("first", [1, 2])
@pytest.mark.parametrize("backup", ["before the tasks", "before the growth", "after the growth"])
def test_once_its_ledger_has_moved_a_restored_station_loses_no_task_and_no_outcome(first, backup):
    site = restored_after_two_cancels(first, backup, has_moved=True)
    assert (site.state("ENDED"), site.state("OPEN"), site.health().phase) == (
        "cancelled",
        "cancelled",
        "serving",
    )


@pytest.mark.parametrize(
    ("backup", "state"), [("before the tasks", StatusCode.UNAVAILABLE), ("before the growth", "cancelled")]
)
def test_until_then_a_lone_one_that_is_restored_to_before_the_growth_says_it_has_lost_tasks(backup, state):
    site = restored_after_two_cancels(1, backup, has_moved=False)
    assert (site.health().phase, site.state("ENDED")) == ("lost", StatusCode.UNAVAILABLE)
    site.confirm_plan()
    site.run(3)
    assert (site.health().phase, site.state("ENDED")) == ("lost", state)


@pytest.mark.parametrize(
    ("moved_for_s", "state", "phase"), [(40, "cancelled", "serving"), (0, StatusCode.UNAVAILABLE, "lost")]
)
def test_an_emptied_station_catches_up_if_its_ledger_has_moved_and_else_says_so(moved_for_s, state, phase):
    site = HeldSite()
    site.save_and_cancel("P")
    site.grow(eject_off_s=40)
    site.run(moved_for_s)
    site.simulation.inject(FaultSpec(kind="crash", for_s=1, disk="empty"), [HOME])
    site.run(35)
    assert (site.state("P"), site.health().phase) == (state, phase)


def test_no_task_is_saved_until_the_eject_station_has_the_plan_though_every_station_restarts():
    site = HeldSite()
    site.grow(eject_off_s=60)
    site.stop(*STATIONS, for_s=1)
    site.run(15)
    assert site.submit("P", EJECT + 1) is StatusCode.UNAVAILABLE
    assert "start or remove eject-0" in site.health().detail
    site.run(35)
    assert site.submit("P", EJECT + 1) is StatusCode.SAVED


@pytest.mark.parametrize("first", [1, 2])
@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_what_was_saved_under_the_old_plan_since_is_kept(first):
    site = HeldSite(first)
    site.save_and_cancel("BEFORE")
    site.grow(eject_off_s=30)
    site.go_back_to_the_old_plan()
    site.save_and_cancel("ENDED")
    saved = site.request("submit", TaskRequest("OPEN", EJECT, priority=3)).status
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1]
    assert site.read("OPEN").status == saved
    assert site.state("ENDED") == "cancelled"


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_so_is_a_cancel_of_a_parcel_that_the_restored_station_found_on_its_belt():
    site = HeldSite()
    for _ in range(3):  # the task's serial is then higher than the restored station's
        site.stop(HOME, for_s=0.1)
        site.run(3)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.grow(eject_off_s=30)
    site.go_back_to_the_old_plan()
    assert site.request("cancel", "P").status.state == "cancelled"
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.state("P") == "cancelled"


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_a_reader_of_the_grown_ledger_is_told_the_outcomes_of_the_restored_one():
    site = HeldSite()
    assert site.submit("BEFORE", EJECT) is StatusCode.SAVED
    site.back_up()
    site.stop(HOME, for_s=0.1)
    site.run(3)
    site.grow(eject_off_s=30)
    assert site.request("cancel", "BEFORE").status
    (last,) = site.own().role.sequencer.outcomes(0, 10)
    site.go_back_to_the_old_plan()
    site.save_and_cancel("SINCE")
    site.run(50)
    later = site.own().role.sequencer.outcomes(last.end.cursor, 10)
    assert any(row.task.startswith("SINCE") for row in later)


def pruned_since_its_backup():
    site = HeldSite()
    assert site.submit("PRUNED", EJECT) is StatusCode.SAVED
    site.back_up()
    for _ in range(3):
        site.stop(HOME, for_s=0.1)
        site.run(3)
    assert site.request("cancel", "PRUNED").status
    site.own().role.sequencer.retention_s = 1
    site.run(130)
    assert site.state("PRUNED") is StatusCode.GONE
    site.grow(eject_off_s=30)
    return site


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_the_grown_ledgers_pruning_shuts_out_no_task_of_the_restored_one():
    site = pruned_since_its_backup()
    site.go_back_to_the_old_plan()
    site.save_and_cancel("SINCE")
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.state("SINCE") == "cancelled"


def test_once_its_ledger_has_moved_a_task_that_was_pruned_since_the_backup_does_not_come_back():
    site = pruned_since_its_backup()
    site.run(30)
    site.restore(-1)
    assert site.state("PRUNED") is StatusCode.GONE


@pytest.mark.parametrize("when", ["before the restoration", "after it"])
@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_a_write_off_drops_no_task_that_the_restored_stations_have_saved(when):
    """Bug 556."""
    site = HeldSite(3, on_one_host=True)
    site.grow(eject_off_s=45)
    gone = site.added.pop()
    site.stop(gone, for_s=1000)
    site.run(3)
    if when == "before the restoration":
        assert site.retire(gone, accept_loss=True)
    site.run(10)
    site.go_back_to_the_old_plan()
    site.save_and_cancel("SINCE")
    site.run(50)
    assert site.retire(gone, accept_loss=True)
    site.run(20)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.state("SINCE") == "cancelled"


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_a_task_that_is_submitted_again_to_the_restored_station_is_not_cancelled_by_its_earlier_self():
    """Bug 557, as are the next two."""
    site = HeldSite()
    for _ in range(3):
        site.stop(HOME, for_s=0.1)
        site.run(3)
    site.save_and_cancel("P")
    site.grow(eject_off_s=30)
    site.go_back_to_the_old_plan()
    assert site.submit("P", EJECT) is StatusCode.SAVED
    saved = site.read("P").status
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.read("P").status == saved


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_a_priority_that_the_restored_station_has_set_stands():
    site = HeldSite()
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.back_up()
    site.grow(eject_off_s=30)
    assert site.request("prioritise", "P", 7).code is StatusCode.OK
    site.go_back_to_the_old_plan()
    assert site.request("prioritise", "P", 2).code is StatusCode.OK
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1]
    assert site.read("P").status.task_request.priority == 2


@pytest.mark.usefixtures("no_eject_station_shows_the_restore")
def test_so_does_its_drain():
    site = HeldSite()
    site.grow(eject_off_s=30)
    assert site.request("drain", True).code is site.request("drain", False).code is StatusCode.OK
    site.go_back_to_the_old_plan()
    assert site.request("drain", True).code is StatusCode.OK
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.health().drained


def test_a_ledger_that_has_waited_to_move_outlasts_one_retirement_and_one_death():
    """Bug 558."""
    site = HeldSite()
    site.grow(eject_off_s=60)
    site.stop(STATIONS[4], for_s=1000)
    site.run(3)
    assert site.retire(STATIONS[4])
    site.run(15)
    site.stop(STATIONS[3], for_s=1000)
    site.run(50)
    assert site.submit("P", EJECT) is StatusCode.SAVED


def test_a_site_whose_growth_is_undone_saves_tasks_though_the_eject_station_is_still_off():
    """Bug 559."""
    site = HeldSite(2, stations=4, on_one_host=True)
    site.grow(eject_off_s=300)
    site.stop(*site.added, for_s=1000)
    site.run(3)
    for node in site.added:
        assert site.retire(node, accept_loss=True)
    site.run(15)
    site.confirm_plan()
    site.request("accept_loss")
    assert site.submit("P", EJECT + 1) is StatusCode.SAVED

"""Bug 442. A small site grows while its first eject station is off, and its first stations are restored."""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.site_plan.test_on_virtual_time import EJECT, HOME, Site

STATIONS = [HOME + number for number in range(5)]


class HeldSite(Site):
    """It has no robot, and its radios reach nobody, so plans travel only by wire."""

    def __init__(self, first=1):
        self.first, self.added = STATIONS[:first], STATIONS[first:]
        later = [f"induct-{node - HOME}" for node in self.added]
        super().__init__("EEEEE" + "." * 40 + "SSS", *later, "eject-1", "eject-2", toml="radio.range_m = 0.5")
        self.stop(0)
        self.back_up()

    def back_up(self):
        self.backups = {node: self.simulation.fleet.disks[node].copy(node) for node in self.first}

    def stop(self, *nodes, for_s=None):
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), list(nodes))

    def grow(self, *, eject_off_s):
        self.stop(EJECT, for_s=eject_off_s)
        self.apply()
        self.machines[EJECT].plan_file = self.plans[0]
        self.run(15)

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

    def state(self, barcode):
        answer = self.read(barcode)
        return answer.status.state if answer.status else answer.code

    def health(self):
        host = self.simulation.hosts[HOME]
        return host.node.requests.health(host.clock())

    def own(self):
        return self.simulation.hosts[HOME].node._own


@pytest.mark.parametrize("first", [1, 2])
@pytest.mark.parametrize("backup", ["before the tasks", "before the growth", "after the growth"])
def test_a_restored_station_loses_neither_a_task_nor_what_has_become_of_it(first, backup):
    site = HeldSite(first)
    site.save_and_cancel("ENDED")
    assert site.submit("OPEN", EJECT) is StatusCode.SAVED
    if backup == "before the growth":
        site.back_up()
    site.grow(eject_off_s=100)
    if backup == "after the growth":
        site.back_up()
    assert site.request("cancel", "OPEN").status
    site.restore(-1)
    assert (site.state("ENDED"), site.state("OPEN")) == ("cancelled", "cancelled")
    assert site.health().phase == ("serving" if backup == "after the growth" else "lost")


def test_an_emptied_station_catches_up_with_no_operator():
    site = HeldSite()
    site.save_and_cancel("P")
    site.grow(eject_off_s=40)
    site.simulation.inject(FaultSpec(kind="crash", for_s=1, disk="empty"), [HOME])
    site.run(35)
    assert site.state("P") == "cancelled" and site.health().ready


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
def test_what_was_saved_under_the_old_plan_since_is_kept_too(first):
    site = HeldSite(first)
    site.save_and_cancel("BEFORE")
    site.grow(eject_off_s=30)
    site.go_back_to_the_old_plan()
    site.save_and_cancel("ENDED")
    saved = site.request("submit", TaskRequest("OPEN", EJECT, priority=3)).status
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1]
    assert site.read("OPEN").status == saved
    assert (site.state("ENDED"), site.state("BEFORE")) == ("cancelled", "cancelled")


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
    assert site.state("PRUNED") is StatusCode.NOT_FOUND
    site.grow(eject_off_s=30)
    return site


def test_the_grown_ledgers_pruning_shuts_out_no_task_of_the_restored_one():
    site = pruned_since_its_backup()
    site.go_back_to_the_old_plan()
    site.save_and_cancel("SINCE")
    site.run(50)
    assert site.deployment.plan_of(HOME) == site.plans[-1] and site.state("SINCE") == "cancelled"


@known_issue(555, "nothing tells it from a task that was saved after the restoration")
def test_a_task_that_was_pruned_since_the_backup_does_not_come_back():
    site = pruned_since_its_backup()
    site.restore(-1)
    state = site.state("PRUNED")
    expect(state in ("cancelled", StatusCode.NOT_FOUND, StatusCode.UNAVAILABLE), f"it reads {state}")

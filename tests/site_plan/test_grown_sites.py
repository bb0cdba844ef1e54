"""A site grows from one host, and its first station comes back with the plan file from before that."""

from unittest.mock import Mock, patch

import pytest

from skerry.model.ports import DISK_NEW
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.world.scenario import FaultSpec
from tests.ledger.no_keepers import wait_for_no_keepers
from tests.site_plan.test_on_virtual_time import EJECT, HOME, OTHER_EJECT, Site

ADDED = [HOME + 1, HOME + 2]


class GrowingSite(Site):
    """It has no robot, and its radios reach nobody, so plans travel only by wire."""

    def __init__(self, ejects, *not_yet):
        super().__init__(
            "E" + "." * 40 + "EE." + "S" * ejects,
            "induct-1",
            "induct-2",
            *not_yet,
            toml="radio.range_m = 0.5",
        )
        self.ejects = [EJECT + number for number in range(ejects)]
        self.backups = {node: self.simulation.fleet.disks[node].copy(node) for node in (HOME, EJECT)}
        self.stop(0)

    def stop(self, *nodes, for_s=None):
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), list(nodes))

    def grow(self, *, unknown_to=()):
        self.apply()
        for node in unknown_to:
            self.machines[node].plan_file = self.plans[0]
        self.run(10)

    def save_and_cancel(self):
        assert len(self.health().mirrors) == len(ADDED)
        assert self.submit("P", self.ejects[-1]) is StatusCode.SAVED
        assert self.ask(lambda station, now, reply: station.requests.cancel("P", now, reply)).status

    def restore(self, *nodes):
        self.stop(*nodes, for_s=0.01)
        for node in nodes:
            self.simulation.fleet.disks[node] = self.backups[node].copy(node)
            self.machines[node].plan_file = self.plans[0]
        self.run(0.011)

    def station(self):
        return self.simulation.hosts[HOME].node

    def health(self):
        host = self.simulation.hosts[HOME]
        return host.node.requests.health(host.clock())

    def confirm_plan(self, version):
        return self.ask(
            lambda station, now, reply: station.requests.confirm_plan(version, now, reply, 0)
        ).code


def grown_and_restored(*, ejects_off_s, added_off_s):
    site = GrowingSite(1)
    site.grow()
    site.save_and_cancel()
    site.stop(EJECT, for_s=ejects_off_s)
    site.stop(*ADDED, for_s=added_off_s)
    site.restore(HOME)
    return site


def test_an_old_disk_waits_for_the_eject_stations_however_long_they_are_silent():
    site = grown_and_restored(ejects_off_s=100, added_off_s=100)
    site.run(90)
    answer = site.read("P")
    assert answer.code is StatusCode.UNAVAILABLE, "it went on alone"
    assert "waiting for eject-0. Start them" in answer.detail and "confirm-plan" in answer.detail
    assert site.confirm_plan(site.plans[-1].version) is StatusCode.CONFLICT
    site.run(20)
    assert site.read("P").status.state == "cancelled"


def test_one_eject_station_of_two_that_has_the_old_plan_too_is_no_proof():
    site = GrowingSite(2)
    site.stop(EJECT, for_s=20)
    site.grow(unknown_to=[EJECT])
    site.save_and_cancel()
    site.stop(OTHER_EJECT, *ADDED, for_s=40)
    site.replace_with_a_spare(HOME)
    site.run(25)
    assert site.deployment.plan_of(EJECT) == site.plans[0]
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(25)
    assert site.read("P").status.state == "cancelled"


def test_eject_stations_beyond_the_32nd_are_asked_and_count(monkeypatch):
    wait_for_no_keepers(monkeypatch)
    site = GrowingSite(67)
    site.stop(*site.ejects[:33])
    site.replace_with_a_spare(HOME)
    site.run(1)
    assert site.health().ready, "it asked too few"
    site.stop(site.ejects[-1])
    site.stop(HOME, for_s=0.01)
    site.run(10)
    assert not site.health().ready


@pytest.mark.parametrize(("ejects", "added_with_it"), [(1, ()), (3, ("eject-1", "eject-2"))])
def test_a_ledger_stays_until_half_of_the_earlier_eject_stations_know_of_the_growth(ejects, added_with_it):
    site = GrowingSite(ejects, *added_with_it)
    site.stop(EJECT, for_s=20)
    site.grow(unknown_to=[EJECT])
    health = site.health()
    assert (health.mirrors, health.protection) == ((), Protection.DEGRADED), "it moved"
    assert not health.ready and "start or remove eject-0" in health.detail
    site.run(15)
    assert len(site.health().mirrors) == len(ADDED) and site.health().ready


def test_a_station_that_was_wrongly_let_start_stops_answering_when_the_newer_plan_comes():
    site = grown_and_restored(ejects_off_s=10, added_off_s=40)
    assert site.confirm_plan(site.plans[0].version) is StatusCode.OK
    site.run(1)
    assert site.health().ready
    site.run(20)
    assert site.deployment.plan_of(HOME) == site.plans[-1]
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(25)
    assert site.read("P").status.state == "cancelled"


def test_a_ledger_that_went_on_under_an_old_plan_never_outranks_the_true_one():
    site = grown_and_restored(ejects_off_s=60, added_off_s=60)
    for _ in range(20):
        assert site.confirm_plan(site.plans[0].version) is StatusCode.OK
        site.stop(HOME, for_s=0.01)
        site.run(1)
    site.run(60)
    assert site.read("P").code is StatusCode.OK, "the true ledger was deleted"


def test_nor_does_it_without_the_check_that_would_bring_the_rows_back(monkeypatch):
    monkeypatch.setattr("skerry.ledger.replica.has_all_upto", lambda *_: True)
    test_a_ledger_that_went_on_under_an_old_plan_never_outranks_the_true_one()


@pytest.mark.parametrize("ejects", [1, 3], ids=["the added stations run", "one eject station of three runs"])
def test_a_restored_site_hears_of_its_growth_from_any_station_that_runs_before_it_answers(ejects):
    site = GrowingSite(ejects)
    restored = [HOME, *site.ejects[:2]]
    site.backups = {node: site.simulation.fleet.disks[node].copy(node) for node in restored}
    site.grow()
    site.save_and_cancel()
    site.stop(*restored, *(ADDED if ejects > 1 else ()), for_s=20)
    site.run(10)
    site.restore(*restored)
    assert (answer := site.read("P")) is None or answer.code is not StatusCode.NOT_FOUND
    site.run(15)
    assert site.read("P").status.state == "cancelled"


@pytest.mark.parametrize("restarts", [0, 1])
def test_an_eject_station_on_an_empty_disk_is_no_witness_for_a_restored_station(restarts):
    site = GrowingSite(1)
    site.grow()
    site.save_and_cancel()
    site.stop(*ADDED, for_s=40)
    site.stop(HOME, for_s=10)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[0]
    site.replace_with_a_spare(EJECT)
    for _ in range(restarts):
        site.run(2)
        site.stop(EJECT, for_s=0.01)
    site.run(11)
    site.stop(HOME, for_s=0.01)
    site.run(20)
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(20)
    assert site.read("P").status.state == "cancelled"


def test_an_eject_station_on_an_empty_disk_is_a_witness_once_a_station_that_serves_has_heard_it():
    site = GrowingSite(1)
    site.replace_with_a_spare(EJECT)
    site.run(1)
    site.stop(HOME, EJECT, for_s=0.01)
    site.run(2)
    assert site.health().ready and site.station().plan_confirmation.confirmed


def test_a_lone_station_that_starts_beside_an_empty_eject_station_needs_an_operator_once():
    site = GrowingSite(1)
    site.stop(HOME, for_s=1)
    site.replace_with_a_spare(EJECT)
    site.run(20)
    assert "or their disks are new" in site.health().detail
    assert not site.station().plan_confirmation.confirmed, "it believes tokens that may have been revoked"
    assert site.confirm_plan(site.plans[0].version) is StatusCode.OK
    site.run(1)
    site.stop(HOME, EJECT, for_s=0.01)
    site.run(2)
    assert site.health().ready


def assert_serves_only_once_the_plan_is_confirmed(site, version):
    answer = site.read("P")
    assert answer.code is StatusCode.UNAVAILABLE and "confirm-plan" in answer.detail
    for node in site.plans[version - 1].plan.hosts():
        host = site.simulation.hosts[node]
        host.call(lambda station, now: station.requests.confirm_plan(version, now, Mock()))
    site.run(4)
    assert site.read("P").code is StatusCode.OK


def test_a_small_site_asks_for_an_operator_after_a_power_cut_that_empties_one_eject_station_of_two():
    """The other eject station may have missed a growth."""
    site = GrowingSite(2)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.stop(HOME, EJECT, for_s=1)
    site.replace_with_a_spare(OTHER_EJECT)
    site.run(4)
    assert_serves_only_once_the_plan_is_confirmed(site, version=1)


@pytest.mark.parametrize("added", [["eject-1"], ["eject-1", "eject-2", "eject-3"]])
def test_a_small_site_serves_after_eject_stations_were_added_while_it_was_stopped(added):
    site = GrowingSite(1 + len(added), *added)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.stop(HOME, EJECT, for_s=1)
    site.apply("induct-1", "induct-2")
    site.run(5)
    assert site.read("P").code is StatusCode.OK and site.station().plan_confirmation.confirmed


def test_an_emptied_eject_station_of_two_hides_no_growth_while_the_other_is_off():
    site = GrowingSite(2)
    site.grow()
    site.save_and_cancel()
    site.stop(EJECT, *ADDED, for_s=40)
    site.stop(HOME, for_s=1)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[0]
    site.replace_with_a_spare(OTHER_EJECT)
    site.run(25)
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(25)
    assert site.read("P").status.state == "cancelled"


def test_nor_one_that_the_other_missed():
    """Bug 438."""
    site = GrowingSite(2)
    site.stop(EJECT, for_s=20)
    site.grow(unknown_to=[EJECT])
    site.save_and_cancel()
    site.stop(*ADDED, for_s=40)
    site.stop(HOME, for_s=1)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[0]
    site.replace_with_a_spare(OTHER_EJECT)
    site.run(25)
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(25)
    assert site.read("P").status.state == "cancelled"


def test_a_grown_site_loses_no_task_to_one_old_disk_while_its_first_eject_station_is_off():
    site = GrowingSite(3, "eject-1", "eject-2")
    site.stop(EJECT, for_s=20)
    site.grow(unknown_to=[EJECT])
    is_saved = site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.ask(lambda station, now, reply: station.requests.cancel("P", now, reply))  # so no scan finds it
    site.stop(HOME, for_s=1)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[-1]
    site.run(40)
    assert not is_saved or site.read("P").code is not StatusCode.NOT_FOUND, "a saved task reads 404"


def grown_while_its_first_eject_station_is_off():
    site = GrowingSite(3, "eject-1", "eject-2")
    assert site.submit("BEFORE", EJECT) is StatusCode.SAVED
    assert site.ask(lambda station, now, reply: station.requests.cancel("BEFORE", now, reply)).status
    site.stop(EJECT, for_s=40)
    site.grow(unknown_to=[EJECT])
    assert site.confirm_plan(site.plans[-1].version) is StatusCode.OK  # in place of its only keeper
    return site


def test_a_ledger_that_has_yet_to_move_refuses_new_tasks_and_says_why():
    site, request = grown_while_its_first_eject_station_is_off(), TaskRequest("P", OTHER_EJECT)
    answer = site.ask(lambda station, now, reply: station.requests.submit(request, now, reply))
    assert answer.code is StatusCode.UNAVAILABLE and "start or remove eject-0" in answer.detail
    assert site.read("BEFORE").status.state == "cancelled"
    site.run(30)
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED


def test_so_does_one_whose_added_stations_have_stopped_before_it_could_move():
    site = grown_while_its_first_eject_station_is_off()
    site.stop(*ADDED, for_s=60)
    site.run(40)
    assert site.submit("P", OTHER_EJECT) is StatusCode.UNAVAILABLE
    assert not site.health().ready and "start or retire induct-1, induct-2" in site.health().detail
    site.run(25)
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED


def test_an_ordinary_growth_refuses_no_task_once_the_station_has_restarted():
    site = GrowingSite(1)
    site.apply()
    site.run(1.2)
    assert site.submit("P", EJECT) is StatusCode.SAVED and len(site.health().mirrors) == len(ADDED)


def restored_before_its_ledger_has_moved():
    site = grown_while_its_first_eject_station_is_off()
    site.stop(HOME, for_s=1)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[-1]
    site.run(40)
    return site


def test_a_station_that_is_restored_before_its_ledger_has_moved_says_that_it_has_lost_tasks():
    site = restored_before_its_ledger_has_moved()
    assert (site.read("BEFORE").code, site.health().phase) == (StatusCode.UNAVAILABLE, "lost")


def test_two_emptied_eject_stations_of_three_hide_no_growth_that_the_third_missed():
    site = GrowingSite(3)
    site.stop(EJECT, for_s=20)
    site.grow(unknown_to=[EJECT])
    site.save_and_cancel()
    site.stop(*ADDED, for_s=40)
    site.stop(HOME, for_s=1)
    site.simulation.fleet.disks[HOME], site.machines[HOME].plan_file = site.backups[HOME], site.plans[0]
    for eject in site.ejects[1:]:
        site.replace_with_a_spare(eject)
    site.run(25)
    assert site.read("P").code is StatusCode.UNAVAILABLE, "it went on alone"
    site.run(25)
    assert site.read("P").status.state == "cancelled"


def back_on_the_second_plan(*, grew_again):
    """A site has grown from one host to two. Its first station is restored to before that, and its eject
    station is emptied. If it `grew_again`, the second station is restored too, and the later ones are off."""
    later = [f"induct-{number}" for number in range(2, 6)]
    site = Site("E" + "." * 40 + "EEEEE.S", "induct-1", *later, toml="radio.range_m = 0.5")
    simulation, disks = site.simulation, site.simulation.fleet.disks
    simulation.inject(FaultSpec(kind="crash"), [0])
    backups = {HOME: disks[HOME].copy(HOME)}
    site.apply(*later)
    site.run(10)
    if grew_again:
        backups[HOME + 1] = disks[HOME + 1].copy(HOME + 1)
        site.apply()
        site.run(15)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    simulation.inject(FaultSpec(kind="crash"), [HOME + number for number in range(2, 6)])
    simulation.inject(FaultSpec(kind="crash", for_s=1), [HOME, HOME + 1])
    for (node, backup), plan in zip(backups.items(), site.plans, strict=False):
        disks[node], site.machines[node].plan_file = backup, plan
    site.replace_with_a_spare(EJECT)
    site.run(20)
    assert {site.deployment.plan_of(node).version for node in (HOME, HOME + 1, EJECT)} == {2}
    return site


def test_two_restored_stations_that_agree_on_a_plan_do_not_vouch_for_it():
    assert back_on_the_second_plan(grew_again=True).read("P").code is StatusCode.UNAVAILABLE


def test_nor_do_they_if_the_site_never_grew_again_since_that_looks_the_same():
    assert_serves_only_once_the_plan_is_confirmed(back_on_the_second_plan(grew_again=False), version=2)


def test_a_vouch_that_the_disk_refused_is_written_once_the_disk_works():
    site = GrowingSite(1)
    site.replace_with_a_spare(EJECT)
    disk = site.simulation.fleet.disks[EJECT]
    with patch.object(disk, "_failpoints", Mock(**{"commit.return_value": "failed"})):
        site.run(2)
    assert DISK_NEW in disk.load()
    site.run(2)
    site.stop(HOME, EJECT, for_s=0.01)
    site.run(2)
    assert site.health().ready


def test_an_eject_station_whose_disk_is_from_an_earlier_release_is_a_witness():
    """That disk has only a label and a plan, if the station has never unloaded a parcel."""
    site = GrowingSite(1)
    assert set(site.simulation.fleet.disks[EJECT].load()) == {"site/label", "site/plan"}
    site.stop(HOME, EJECT, for_s=0.01)
    site.run(2)
    assert site.health().ready


def test_two_restored_stations_of_three_and_one_that_missed_the_growth_give_no_wrong_answer():
    site = Site("EEE" + "." * 40 + "EEE.S", "induct-3", "induct-4", "induct-5", toml="radio.range_m = 0.5")
    simulation, disks = site.simulation, site.simulation.fleet.disks
    backups = {node: disks[node].copy(node) for node in (HOME, HOME + 1)}
    simulation.inject(FaultSpec(kind="crash"), [0])
    simulation.inject(FaultSpec(kind="crash", for_s=40), [HOME + 2])
    site.apply()
    site.machines[HOME + 2].plan_file = site.plans[0]
    site.run(30)
    assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE, "the ledger has moved without the third"
    site.run(30)
    assert site.submit("P", EJECT) in (StatusCode.SAVED, StatusCode.OK)
    assert site.ask(lambda station, now, reply: station.requests.cancel("P", now, reply)).status
    simulation.inject(FaultSpec(kind="crash"), [HOME + 3, HOME + 4, HOME + 5, EJECT])
    simulation.inject(FaultSpec(kind="crash", for_s=0.01), list(backups))
    for node, backup in backups.items():
        disks[node], site.machines[node].plan_file = backup, site.plans[0]
    site.run(10)
    assert site.read("P").code is not StatusCode.NOT_FOUND

"""Whole sites whose plans change, on virtual time. The fuzzer found most of these stories."""

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.site_plan import successor
from skerry.site_plan.rollout import Rollout
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Machine
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

HOME, EJECT, OTHER_EJECT = id_of("induct-0"), id_of("eject-0"), id_of("eject-1")


class Site:
    """The world has every station on the map. Each plan leaves some out."""

    def __init__(self, row, *without, toml="", config=HASTY, robots=1):
        self.simulation = Simulation(
            fleet_setup_of(row.split(), toml, [(0, 0)] * robots), STRATEGY, MemoryWriter, config
        )
        self.deployment, self.plans = self.simulation.fleet.deployment, []
        first, nodes = self.sign(*without), self.simulation.fleet_setup.nodes
        self.machines = {node: Machine(first, self.address_of(node)) for node in nodes}
        self.deployment.machines = self.machines
        self.deployment.on_refusal = lambda node, error: self._off_s(error)
        self.simulation.start()
        self.run(8)

    def address_of(self, node):
        return f"host-{node}:1"

    def sign(self, *without):
        site, absent = self.deployment.site, set(map(id_of, without))
        nodes = {n: site.member(n, self.address_of(n)) for n in site.draft.nodes if n not in absent}
        earlier = [signed.plan for signed in self.plans]
        self.plans.append(site.sign(successor(site.draft._replace(nodes=nodes), earlier)))
        return self.plans[-1]

    def apply(self, *without):
        signed = self.sign(*without)
        for node, machine in self.machines.items():
            machine.plan_file = signed
            if kind_of(node) is not Kind.ROBOT:
                self.deployment.push(node, signed)

    def replace_with_a_spare(self, node):
        """Its disk is empty, and its plan file is the site's first."""
        self.machines[node].plan_file = self.plans[0]
        self.simulation.inject(FaultSpec(kind="crash", for_s=0.01, disk="empty"), [node])
        self.run(0.011)

    def run(self, seconds):
        self.simulation.run_until(self.simulation.timeline.now + seconds)

    def ask(self, call, at=HOME):
        answers = []
        self.simulation.hosts[at].call(lambda station, now: call(station, now, answers.append))
        self.run(0.1 if answers else 3)
        return answers[0] if answers else None

    def submit(self, barcode, eject):
        answer = self.ask(
            lambda station, now, reply: station.requests.submit(TaskRequest(barcode, eject), now, reply)
        )
        return answer.code if answer else StatusCode.UNAVAILABLE

    def read(self, barcode, at=HOME):
        return self.ask(lambda station, now, reply: station.requests.read(HOME, barcode, now, reply), at)

    def _off_s(self, error):
        return None if "removed" in str(error) else 1.0


def test_a_spare_with_an_old_plan_does_not_call_a_saved_task_invalid():
    site = Site("EEE..S.S", "eject-1")
    site.apply()
    site.run(5)
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.replace_with_a_spare(HOME)
    assert site.submit("P", OTHER_EJECT) in (StatusCode.OK, StatusCode.UNAVAILABLE)
    site.run(5)
    assert site.submit("P", OTHER_EJECT) is StatusCode.OK


def test_a_spare_with_the_plan_of_when_it_stood_alone_does_not_start_a_new_ledger():
    site = Site("E" + "." * 40 + "EE.S", "induct-1", "induct-2", toml="radio.range_m = 0.5")
    site.apply()
    site.run(30)
    assert site.submit("OLD", EJECT) is StatusCode.SAVED
    site.run(60)
    site.replace_with_a_spare(HOME)
    assert (answer := site.read("OLD")) is None or answer.code is not StatusCode.NOT_FOUND
    site.run(10)
    assert site.read("OLD").status.state == "delivered"


@pytest.mark.parametrize("plan_file", [0, 1])
def test_a_disk_from_when_the_station_stood_alone_is_not_believed(plan_file):
    """After a power cut it starts before its mirrors, with the first plan file or with the newest."""
    site = Site("E" + "." * 40 + "EE.S", "induct-1", "induct-2", toml="radio.range_m = 0.5")
    simulation, backup = site.simulation, site.simulation.fleet.disks[HOME].copy(HOME)
    site.apply()
    site.run(30)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.run(60)
    assert site.read("P").status.state == "delivered"
    simulation.inject(FaultSpec(kind="crash", for_s=20), [HOME + 1, HOME + 2])
    simulation.inject(FaultSpec(kind="crash", for_s=0.01), [HOME])
    simulation.fleet.disks[HOME], site.machines[HOME].plan_file = backup, site.plans[plan_file]
    site.run(0.011)
    for _ in range(4):
        assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE
    site.run(20)
    assert site.submit("P", EJECT) is StatusCode.OK and site.read("P").status.state == "delivered"


def test_a_site_of_two_that_comes_back_as_it_was_before_it_grew_waits_for_word_from_an_eject_station():
    site = Site("EE" + "." * 40 + "EE.S", "induct-2", "induct-3", toml="radio.range_m = 0.5")
    simulation, disks = site.simulation, site.simulation.fleet.disks
    backups = {node: disks[node].copy(node) for node in (HOME, HOME + 1)}
    site.apply()
    site.run(30)
    simulation.inject(FaultSpec(kind="crash"), [0])
    assert site.submit("P", EJECT) is StatusCode.SAVED
    simulation.inject(FaultSpec(kind="crash", for_s=20), [HOME + 2, HOME + 3])
    simulation.inject(FaultSpec(kind="crash", for_s=3), [EJECT])
    simulation.inject(FaultSpec(kind="crash", for_s=0.01), list(backups))
    for node, backup in backups.items():
        disks[node], site.machines[node].plan_file = backup, site.plans[0]
    site.run(0.011)
    for _ in range(4):
        assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE
    site.run(20)
    assert site.submit("P", EJECT) is StatusCode.OK


def test_stations_that_were_added_later_cannot_vouch_that_a_ledger_never_existed():
    """Two grow to five. Before the new ones start, one of the two loses its disk and the other is silent."""
    site = Site("EEEEE..S", "induct-2", "induct-3", "induct-4")
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.run(60)
    assert site.read("P").status.state == "delivered"
    site.simulation.inject(FaultSpec(kind="crash", for_s=30), [HOME + 1])
    site.simulation.inject(FaultSpec(kind="crash", for_s=1, disk="empty"), [HOME])
    site.apply()
    site.run(10)
    assert (answer := site.read("P")) is None or answer.code is StatusCode.UNAVAILABLE
    assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE
    site.run(40)
    assert site.submit("P", EJECT) is StatusCode.OK and site.read("P").status.state == "delivered"


@pytest.mark.parametrize(("first", "silent"), [(2, 2), (4, 1)], ids=["an added one", "one of the first four"])
def test_a_station_that_is_added_as_one_of_five_founds_its_ledger_while_another_is_silent(first, silent):
    """It does wait for one of the first two, which may be all that knows of a drain (bug 469)."""
    site, newest = Site("EEEEE..S", *(f"induct-{number}" for number in range(first, 5))), HOME + 4
    site.simulation.inject(FaultSpec(kind="crash", for_s=60), [HOME + silent])
    site.apply()
    site.run(15)
    answer = site.ask(
        lambda station, now, reply: station.requests.submit(TaskRequest("P", EJECT), now, reply), newest
    )
    assert answer.code is StatusCode.SAVED


def test_a_lone_station_with_an_empty_disk_and_an_old_plan_copes_with_what_is_on_its_belt():
    site = Site("E..S.S", "eject-1")
    site.apply()
    site.run(5)
    site.simulation.inject(FaultSpec(kind="crash", for_s=30), [0, OTHER_EJECT])
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.simulation.inject(FaultSpec(kind="crash", for_s=0.1, disk="empty"), [EJECT])
    site.machines[EJECT].plan_file = site.plans[0]  # it answers, but has no newer plan to give
    site.replace_with_a_spare(HOME)
    site.run(20)
    assert (site.read("P").status.state, site.deployment.plan_of(HOME)) == ("waiting", site.plans[0])
    site.run(40)
    assert site.read("P").status.state == "delivered"


def test_a_parcel_on_its_way_to_a_chute_that_is_removed_goes_to_anothers_reject_lane():
    site = Site("E.S" + "." * 30 + "S")
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.run(8)
    assert site.read("P").status.state == "picked_up"
    site.apply("eject-1")
    site.run(90)
    assert [drop.at for drop in site.simulation.writer.history().of(events.Drop)] == [None]
    assert site.read("P").status.state == "undeliverable"


def test_a_lost_parcel_of_a_removed_station_gets_its_outcome_in_the_usual_time():
    site = Site("EEE" + "." * 20 + "S")
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.run(5)
    site.simulation.inject(FaultSpec(kind="crash"), [0])
    site.apply("induct-0")
    site.run(120)
    assert site.read("P", at=HOME + 1).status.reason == "carrier_lost"


def test_a_retirement_that_leaves_two_stations_with_old_disks_makes_them_ask_for_a_newer_plan():
    """Found by the fuzzer. They had looked only at their start, when their old plan had three stations."""
    site = Site("EEE" + "." * 40 + "EEE.S", "induct-3", "induct-4", "induct-5", toml="radio.range_m = 0.5")
    simulation, disks = site.simulation, site.simulation.fleet.disks
    backups = {node: disks[node].copy(node) for node in (HOME, HOME + 1)}
    simulation.inject(FaultSpec(kind="crash"), [0, HOME + 2])

    def write_off(station, now, reply):
        station.requests.retire(HOME + 2, now, reply, accept_loss=True)

    assert site.ask(write_off).code is StatusCode.OK
    site.apply("induct-2")
    site.run(30)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    simulation.inject(FaultSpec(kind="crash", for_s=20), [HOME + 3, HOME + 4, HOME + 5])
    simulation.inject(FaultSpec(kind="crash", for_s=4), [EJECT])
    simulation.inject(FaultSpec(kind="crash", for_s=0.01), list(backups))
    for node, backup in backups.items():
        disks[node], site.machines[node].plan_file = backup, site.plans[0]
    site.run(0.011)
    assert site.ask(write_off).code is StatusCode.OK
    assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE
    site.run(30)
    assert site.submit("P", EJECT) is StatusCode.OK


def test_after_a_power_cut_with_one_of_six_dead_the_others_catch_up_on_their_votes():
    site = Site("EEEEEE.S")
    dead, *others = site.simulation.fleet_setup.inducts
    site.simulation.inject(FaultSpec(kind="crash"), [dead])
    site.simulation.inject(FaultSpec(kind="crash", for_s=1), others)
    site.run(5)
    rollout = Rollout(site.plans[0])
    (question,) = next(rollout.survey()).datagrams[dead]
    for station in others:
        site.deployment.ask(station, question, lambda answer: rollout.answer(answer, print))
    site.run(1)
    assert rollout.answering() - rollout.catching_up() == set(others)


def test_a_site_that_grew_from_one_station_does_not_begin_again_while_no_eject_station_answers():
    """Found by the fuzzer. On its first plan and an empty disk, it used to found a new ledger after 5 s."""
    site = Site("E" + "." * 40 + "E.S", "induct-1", toml="radio.range_m = 0.5")
    site.simulation.inject(FaultSpec(kind="crash"), [0])
    site.apply()
    site.run(30)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.simulation.inject(FaultSpec(kind="crash", for_s=30), [HOME + 1, EJECT])
    site.replace_with_a_spare(HOME)
    site.run(20)
    assert site.submit("Q", EJECT) is StatusCode.UNAVAILABLE
    site.run(30)
    assert (site.submit("P", EJECT), site.submit("Q", EJECT)) == (StatusCode.OK, StatusCode.SAVED)


def test_a_station_whose_plan_is_confirmed_gives_outcomes_though_no_eject_station_ever_answers():
    site = Site("EE..S")
    site.simulation.inject(FaultSpec(kind="crash"), [0, EJECT])
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.simulation.inject(FaultSpec(kind="crash", for_s=0.01), [HOME, HOME + 1])
    site.run(1)
    for at in (HOME, HOME + 1):
        site.ask(lambda station, now, reply: station.requests.confirm_plan(1, now, reply, 0), at)
    site.run(59)
    assert site.read("P").status.reason == "eject_down"


def test_on_two_hosts_one_dead_eject_station_of_three_delays_no_restart():
    site = Site("EE..S.S.S")
    site.simulation.inject(FaultSpec(kind="crash"), [OTHER_EJECT])
    site.simulation.inject(FaultSpec(kind="crash", for_s=0.01), [HOME, HOME + 1])
    site.run(1)
    assert site.submit("P", EJECT) is StatusCode.SAVED


def test_on_two_hosts_a_dead_eject_station_of_two_stops_a_restart_until_it_is_removed():
    site = Site("EE..S.S")
    site.simulation.inject(FaultSpec(kind="crash"), [OTHER_EJECT])
    site.simulation.inject(FaultSpec(kind="crash", for_s=0.01), [HOME, HOME + 1])
    site.run(10)
    assert site.submit("P", EJECT) is StatusCode.UNAVAILABLE
    site.apply("eject-1")
    site.run(1)
    assert site.submit("P", EJECT) is StatusCode.SAVED

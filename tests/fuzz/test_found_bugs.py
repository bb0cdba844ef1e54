"""Bugs that the fuzzer found, each cut down to a scenario: a seed means something else after any change.

Those that can be told without a world are tested beside the code that had them. journal/23 lists them all.
"""

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.auction.consensus.records import RecordStore
from skerry.induct import InductConfig
from skerry.model.tasks import OUTCOMES, StatusCode
from skerry_testbed.checker import judge
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Failpoints, Simulation
from tests.auction.rig import EJECT, INDUCT, OTHER_INDUCT, Rig
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.known_issues import expect
from tests.world.floors import fleet_setup_of


def confirm_in_the_keepers_place(simulation):
    def confirm(station, now):
        if "from its keepers" in (health := station.requests.health(now)).detail:
            station.requests.confirm_plan(
                simulation.fleet.site.plan.version, now, bool, len(health.written_off)
            )

    for induct in filter(simulation.physics.active_faults.running, simulation.fleet_setup.inducts):
        simulation.hosts[induct].call(confirm)


def run(rows, toml, robots, operator=None):
    simulation = Simulation(fleet_setup_of(rows, toml, robots), STRATEGY, MemoryWriter, HASTY)
    simulation.run(**({"each_second": lambda _: operator(simulation)} if operator else {}))
    history = simulation.writer.history()
    assert not judge(history).violations
    return history


def test_the_last_station_left_gives_up_on_a_dead_eject_for_the_ledger_it_inherited_too():
    toml = """
    duration_s = 5
    drain_s = 120
    burst = [{at_s = 1, tasks = 6}]
    fault = [{at_s = 2, target = "eject"}, {at_s = 3, target = "induct"}]
    """
    history = run(["E.E..S"], toml, [(0, 0)], confirm_in_the_keepers_place)
    assert history.counters["ledger_inherited"] == 1
    assert len({submit.induct for submit in history.of(events.Submit)}) == 2


def test_a_robot_whose_chute_comes_back_does_not_wake_a_long_frozen_fleet():
    toml = """
    duration_s = 10
    radio.fade_share = 0
    burst = [{at_s = 1, tasks = 2}]
    fault = [{at_s = 2, target = "eject", for_s = 22}, {at_s = 9, kind = "freeze", for_s = 30}]
    """
    history = run(["E.S"], toml, [(0, 0)])
    assert 39 + 3 < history.of(events.Drop)[0].t < 39 + 4, "a halted vehicle lifts nothing"


def test_views_in_a_long_frozen_fleet_change_no_sooner_than_a_parcel_leaves_the_belt():
    toml = """
    duration_s = 5
    radio.fade_share = 0
    burst = [{at_s = 3, tasks = 1}]
    fault = [{at_s = 0, kind = "freeze", for_s = 45}, {at_s = 1, target = "eject"}]
    """
    history = run(["EE...S"], toml, [(4, 0)])
    assert 3 + 12 < history.of(events.Divert)[0].t < 45


@pytest.mark.plain_python
def test_a_new_epoch_is_learnt_even_if_at_first_no_bucket_shows_it(monkeypatch):
    """A bucket's digest is one byte, so one difference in 256 doesn't show. Here: the first two."""
    differing, misses = RecordStore.differing, []
    monkeypatch.setattr(RecordStore, "differing", lambda *args: misses.pop() if misses else differing(*args))
    rig = Rig()
    station = rig.station()
    rig.robot(0, 5)
    rig.offer("a", "b")
    rig.run(1)
    rig.split([0])
    station.close("b", rig.members[INDUCT].now)
    station.open(2, rig.members[INDUCT].now)
    rig.run(1)
    rig.split([])
    misses[:] = [], []
    rig.run(1)
    assert rig.agreed() == {"a": 0} and not misses


@pytest.mark.parametrize("picked_up", [False, True])
def test_a_station_that_was_retired_behind_its_back_does_not_answer_alone(picked_up):
    site = FakeSite(inducts=2)
    if not picked_up:
        site.crash(0)
    site.submit("p")
    site.run(1)
    site.cut.add(HOME)
    assert site.ask(FIRST, "retire", HOME, accept_loss=True).code is StatusCode.OK
    site.run(20)
    assert site.status("p", FIRST).state in OUTCOMES
    site.crash(FIRST)
    site.cut.clear()
    assert site.ask(HOME, "read", HOME, "p").code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("seed", range(3))
def test_deaf_neighbours_do_not_draw_all_the_questions_of_a_node_that_has_just_started(seed):
    rig, deaf = Rig(seed=seed), range(1, 13)
    station = rig.station()
    rig.station(OTHER_INDUCT)  # restarted below; in a whole site, parcels are listed with a bid
    for robot in (0, *deaf):
        rig.robot(robot, 5 + 4 * robot)
    rig.offer(*"abcdefgh")
    rig.run(4.2)
    rig.hears = lambda sender, hearer: hearer not in deaf
    for task in "abcdefgh":
        station.close(task, rig.members[INDUCT].now)
    station.open(2, rig.members[INDUCT].now)
    rig.members[0].running = False
    rig.run(1)
    rig.offer("y", "z")
    rig.run(0.5)
    rig.station(OTHER_INDUCT)
    rig.run(1)  # before the next renewals, which would tell it anyway
    assert rig.view(OTHER_INDUCT) == rig.view(INDUCT) != {}


@pytest.mark.parametrize("seed", range(3))
def test_nor_do_deaf_neighbours_that_keep_changing_its_receipt_store(seed):
    rig, deaf = Rig(seed=seed), range(1, 10)
    rig.station()
    rig.robot(0, 5)
    rig.offer("a")
    rig.split([INDUCT, 0])
    for robot in deaf:
        rig.robot(robot, 200 - robot)
    other = rig.station(OTHER_INDUCT)
    rig.offer(*(f"p{number}" for number in range(18)), at=OTHER_INDUCT)
    rig.run(2)
    rig.hears = lambda sender, hearer: hearer not in deaf and {sender, hearer} <= {INDUCT, 0}
    other.open(2, rig.members[OTHER_INDUCT].now)  # so the deaf differ from it in every bucket
    rig.run(5)
    rig.hears = lambda sender, hearer: hearer not in deaf
    for number in range(40):
        other.close(f"p{number}", rig.members[OTHER_INDUCT].now)
        rig.offer(f"p{number + 18}", at=OTHER_INDUCT)
        rig.run(0.03)
    assert rig.view(OTHER_INDUCT).get("a") == 0


def test_a_neighbour_that_echoes_first_does_not_hide_the_beat_of_one_that_is_ahead():
    rig = Rig()
    rig.hears = lambda sender, hearer: {sender, hearer} in ({2, 3}, {1, INDUCT})
    rig.robot(1, 5)
    rig.members[1].running = False
    rig.robot(2, 50)
    rig.robot(3, 60)
    rig.run(20)
    rig.robot(1, 5)
    rig.station()
    rig.offer("a")
    rig.run(1)
    rig.hears = lambda sender, hearer: {sender, hearer} in ({2, 3}, {1, INDUCT}, {2, INDUCT})
    rig.run(1)
    assert rig.agreed() == {"a": 1}


def test_withholding_a_parcel_waits_for_the_end_of_a_long_freeze():
    toml = """
    duration_s = 10
    radio.fade_share = 0
    burst = [{at_s = 6, tasks = 9}]
    fault = [{at_s = 5, kind = "freeze", for_s = 200}, {at_s = 7, target = "eject", for_s = 205}]
    """
    fleet_setup = fleet_setup_of(["E.E.E...S"], toml, [(0, 0), (2, 0), (4, 0), (6, 0)])
    simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter)
    simulation.run()
    assert not judge(simulation.writer.history()).violations


def test_a_station_that_recovers_in_a_long_freeze_lists_its_parcels_anew_only_at_the_thaw():
    """Seed 17294. All stations fail at once, and two wait until the third is retired."""
    toml = """
    duration_s = 10
    radio.fade_share = 0
    burst = [{at_s = 2, tasks = 9}]
    fault = [
        {at_s = 1, kind = "freeze", for_s = 60},
        {at_s = 5, target = "induct"},
        {at_s = 5, target = "induct", count = 2, for_s = 2},
    ]
    """
    history = run(["E.E.E...S"], toml, [(1, 0), (3, 0), (5, 0)])
    assert 7 + 12 < history.of(events.Retire)[0].t < 61
    assert history.counters["auction_opening_put_off"] == 2
    assert 61 < history.of(events.Handover)[0].began < 63


def test_a_new_incarnation_does_not_reuse_the_keys_of_an_epoch_that_the_last_one_began_by_itself():
    """Seed 22970. A claim on the parcel that had left passed for a claim on the one now in its place."""
    rig = Rig()
    station = rig.station()
    rig.robot(0, 5)
    rig.offer("a")
    rig.run(1)
    station.close("a", rig.members[INDUCT].now)
    station.offer("a", EJECT, 0.0, rig.members[INDUCT].now, fresh=False)  # it had been withheld
    rig.run(1)
    assert rig.view(0) == {"a": 0}
    rig.split([0])
    rig.station(epoch=2)
    rig.offer("b")
    rig.run(1)
    assert rig.view(0) == {"a": 0}
    rig.split([])
    rig.run(1)
    assert rig.agreed() == {"b": 0}


def test_a_new_priority_is_listed_only_once_the_fleet_stirs():
    """Seed 34103. The station goes by it at once."""
    rig = Rig()
    station, member = rig.station(), rig.members[INDUCT]
    rig.robot(0, 5)
    rig.offer("a", "b")
    rig.run(15)
    changes, task_keys = rig.view_changes, len(rig.tasks)
    station.offer("b", EJECT, member.now - 600, member.now, fresh=False)
    rig.run(15)
    assert (rig.view_changes, len(rig.tasks)) == (changes, task_keys)
    rig.place(0, 5, halted=False)
    rig.run(1)
    assert len(rig.tasks) == task_keys + 1
    assert station.award([0], member.now) == ("b", 0)


@pytest.mark.full
@pytest.mark.parametrize("seed", [82_700_096, 82_700_162, 82_700_360])
def test_no_station_waits_or_gives_up_without_a_cause(seed):
    assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures


@pytest.mark.full
@pytest.mark.parametrize("seed", [790_086, 22_700_418])
def test_a_robot_that_was_pushed_clear_leaves_no_task_unconfirmed(seed):
    assert not run_trial(seed, STRATEGY, site_changes=True, late_copies=True).failures


@pytest.mark.full
def test_every_task_ends_truly_and_in_time_though_a_dead_robot_holds_the_only_charger():
    trial = run_trial(500_810_333, STRATEGY, site_changes=True, late_copies=True, run_on=True)
    limits = InductConfig(hosts={})
    assert (trial.failures, trial.settled) == ([], True)
    assert trial.virtual_s <= limits.no_robot_s + limits.standstill_max_s


class OrderLostForAWhile(Failpoints):
    """The first station that orders a lift is not heard, until another has ordered one too."""

    def __init__(self):
        self._ordering, self._sender = [], None

    def on_signal(self, sender, to):
        self._sender = sender

    def touch(self, node, port):
        if port == "Go" and node not in self._ordering:
            self._ordering.append(node)

    def signal_delays_ms(self, robot):
        return () if self._ordering == [self._sender] else (1,)


def test_a_loading_that_was_put_off_ends_no_robot_only_after_no_robot_s():
    """Bug 1496. Its robot first carries another parcel a long way."""
    toml = "duration_s = 2\ndrain_s = 900\nburst = [{at_s = 1, tasks = 4}]"
    config = replace(HASTY, induct={**HASTY.induct, "standstill_max_s": 60.0, "no_robot_s": 300.0})
    setup = fleet_setup_of(["E.E" + "." * 200 + "S"], toml, [(0, 0)])
    simulation = Simulation(setup, STRATEGY, MemoryWriter, config, OrderLostForAWhile())
    behind = simulation.load.arrivals[-1]  # the robot may not have it, and would wait two minutes for it
    simulation.timeline.after(1500, lambda: simulation.client.cancel(behind, 1.5))
    simulation.run()
    history = simulation.writer.history()
    put_off = history.of(events.Agreed)[0].task
    read = next(read for read in history.of(events.OutcomeRead) if read.task == put_off)
    assert history.of(events.Handover)[0].task != put_off and read.reason in (None, "no_robot")
    expect(read.state == "delivered" or read.t >= 300, read)


@pytest.mark.full
def test_no_503_is_needless_with_an_old_disk_after_a_change_of_hosts():
    assert not run_trial(861_408, STRATEGY, site_changes=True, late_copies=True).failures

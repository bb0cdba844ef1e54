"""A site whose one induct station is a stand, and the person who tends it."""

from skerry.auction import STRATEGY
from skerry.induct.loading.blind_stand import BlindStand
from skerry.induct.stand_in_guard import StandInGuard
from skerry_testbed.checker import judge
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.failpoints import Failpoints, PowerCut
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

ROWS = ["E....S", ".....S"]
FOUR_PARCELS = """
duration_s = 10
drain_s = 3000
fleet.robots = 1
burst = [{at_s = 5, tasks = 4}]
[stand]
tend_s = [60, 60]
"""


def run(keys="", cancelled=None, failpoints=None, scenario=FOUR_PARCELS):
    setup = fleet_setup_of(ROWS, scenario + keys)
    simulation = Simulation(setup, STRATEGY, MemoryWriter, failpoints=failpoints)
    if cancelled is not None:
        arrival = simulation.load.arrivals[cancelled]
        simulation.timeline.after(5500, lambda: simulation.client.cancel(arrival, 5.5))
    simulation.run()
    return simulation.writer.history()


def outcomes(history):
    return sorted({read.task: read.words for read in history.of(events.OutcomeRead)}.values())


def test_a_cancelled_parcel_stays_until_the_person_takes_it_off_and_names_the_head():
    history = run(cancelled=1)
    (taken_off,), (named,) = history.of(events.Divert), history.of(events.HeadNamed)
    first, second, _ = history.of(events.Handover)
    assert first.t < 60 <= taken_off.t < named.t < second.began
    assert outcomes(history) == ["cancelled", *["delivered"] * 3] and judge(history).kept


def test_a_word_that_is_forgotten_late_or_repeated_only_costs_time():
    history = run("slip_share = 1\nfail_share = 1")
    assert outcomes(history) == ["undeliverable (unconfirmed)"] * 4 and judge(history).kept
    assert len(history.of(events.HeadNamed)) >= 3


def test_no_parcel_reads_delivered_that_a_vehicle_without_a_sensor_has_knocked_off():
    history = run("knock_share = 1\nload_sensor_share = 0")
    assert outcomes(history) == ["undeliverable (unconfirmed)"] * 4 and judge(history).kept
    assert len(history.of(events.KnockedOff)) == 4


def test_the_checker_sees_a_station_that_takes_its_stand_for_a_belt_that_presents_any_parcel(monkeypatch):
    """Bug 2001."""
    monkeypatch.setattr(StandInGuard, "learn", lambda self: None)
    assert {"mistaken", "untrue"} <= {violation.clause for violation in judge(run(cancelled=1)).violations}


SLOW_HANDS = """
duration_s = 30
drain_s = 3000
fleet.robots = 1
burst = [{at_s = 25, tasks = 4}]
stand = {put_s = 20, chute_sensors = false}
"""


def test_no_robot_picks_before_the_person_has_put_the_parcel_down():
    """Bug 4004. The person tries to submit each parcel first, as the manual of 0.5.0 said."""
    history = run(scenario=SLOW_HANDS)
    assert outcomes(history) == ["delivered"] * 4 and judge(history).kept
    assert min(handover.began for handover in history.of(events.Handover)) >= 25


def test_the_checker_sees_a_stand_that_saves_a_parcel_which_is_still_in_hand(monkeypatch):
    monkeypatch.setattr(BlindStand, "takes_only_placed_parcels", False)
    assert "unconfirmed" in {violation.clause for violation in judge(run(scenario=SLOW_HANDS)).violations}


class CrashAtTheFirstOrder(Failpoints):
    has_crashed = False

    def touch(self, node, port):
        if port == "Go" and not self.has_crashed:
            self.has_crashed = True
            raise PowerCut(FaultSpec(kind="crash", for_s=0.5))


def test_a_failed_pick_at_a_default_belt_is_not_repeated_if_its_station_restarted_before_the_order():
    """Bug 2201."""
    history = run("knock_share = 1", failpoints=CrashAtTheFirstOrder())
    assert history.of(events.Down)
    tried, knocked_off = (
        [one.task for one in history.of(kind)] for kind in (events.Mispick, events.KnockedOff)
    )
    assert tried == knocked_off and len(tried) == 4

"""A site whose one induct station is a stand, and the person who tends it."""

from skerry.auction import STRATEGY
from skerry.induct.stand_in_guard import StandInGuard
from skerry_testbed.checker import judge
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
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


def run(keys="", cancelled=None):
    simulation = Simulation(fleet_setup_of(ROWS, FOUR_PARCELS + keys), STRATEGY, MemoryWriter)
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

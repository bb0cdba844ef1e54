"""A site whose one induct station is a stand, and the person who tends it."""

from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry_testbed.checker import judge
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from tests.world.floors import fleet_setup_of

ROWS = ["E....S", ".....S"]
FOUR_PARCELS = """
duration_s = 10
drain_s = 3000
fleet.robots = 1
stations.belt = "fifo"
burst = [{at_s = 5, tasks = 4}]
[stand]
tend_s = [60, 60]
"""


def run(keys="", cancelled=None, setup=None):
    simulation = Simulation(setup or fleet_setup_of(ROWS, FOUR_PARCELS + keys), STRATEGY, MemoryWriter)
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


def test_the_checker_sees_a_stand_that_its_station_takes_for_a_belt_that_presents_any_parcel():
    """Bug 2001. A site's launch never pairs the two, and a scenario file is refused."""
    setup = fleet_setup_of(ROWS, FOUR_PARCELS)
    scenario = replace(setup.scenario, stations=replace(setup.scenario.stations, belt="any"))
    history = run(cancelled=1, setup=type(setup)(scenario, setup.floor))
    assert {"mistaken", "untrue"} <= {violation.clause for violation in judge(history).violations}

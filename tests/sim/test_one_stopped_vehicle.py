"""One vehicle's emergency stop can look like the whole fleet's, and must not keep a parcel on its belt."""

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

STOPPED, WELL = 0, 1
STORY = """
seed = 2
duration_s = 500
radio.fade_share = 0
burst = [{at_s = 2, tasks = 1}, {at_s = 100, tasks = 1}]
"""


def with_one_stopped(setup):
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    physics = simulation.physics
    state, drive = physics.state, physics.drive
    physics.state = lambda robot, now: replace(state(robot, now), halted=robot == STOPPED)
    physics.drive = lambda robot, goal, now: robot == STOPPED or drive(robot, goal, now)
    simulation.start()
    return simulation


@pytest.mark.parametrize(
    ("docks", "stopped_at"),
    [("E" + "." * 23 + "E", (12, 1)), ("E" + "." * 11 + "E" + "." * 11 + "E", (12, 0))],
    ids=["heard by radio", "told by wire"],
)
def test_withheld_parcels_are_fetched_though_their_station_knows_only_of_a_vehicle_that_is_stopped(
    docks, stopped_at
):
    """The other robot rests at the east dock, where the west station doesn't hear of it."""
    setup = fleet_setup_of([docks, "." * 25, "." * 24 + "S"], STORY, [stopped_at, (23, 1)])
    simulation = with_one_stopped(setup)
    simulation.run_until(1)
    simulation.inject(FaultSpec(kind="crash", for_s=200), list(setup.ejects))
    simulation.inject(FaultSpec(kind="crash", for_s=150), [WELL])
    simulation.run_until(500)
    assert not simulation.hosts[setup.inducts[0]].node._handover.parcels
    assert simulation.writer.history().of(events.Handover)


def test_a_busy_fleet_comes_for_a_parcel_though_a_vehicle_is_stopped_beside_its_belt(tmp_path):
    """Bug 587. The two sound robots have steady work at the east end, and seldom hear the west station."""
    east = [f"{2 + 7 * number},induct-1,eject-0" for number in range(80)]
    (arrivals := tmp_path / "arrivals.csv").write_text(
        "\n".join(["time,induct,eject", *east, "30,induct-0,eject-0"])
    )
    story = f'seed = 2\nduration_s = 560\nradio.range_m = 53\nreplay = [{{csv = "{arrivals}"}}]'
    rows = ["E" + "." * 58 + "E", "." * 60, "." * 54 + "S" + "." * 5]
    setup = fleet_setup_of(rows, story, [(2, 1), (58, 1), (57, 1)])
    simulation = with_one_stopped(setup)
    simulation.run_until(280)  # before they would go to look for an unheard station
    history = simulation.writer.history()
    [west] = (submit.task for submit in history.of(events.Submit) if submit.induct == setup.inducts[0])
    assert west in {handover.task for handover in history.of(events.Handover)}

"""A vehicle with a scanner crawls until a station has heard it. It begins here where none can."""

from math import dist

from skerry.auction import STRATEGY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from tests.sim.test_scanners import SCANNERS, places_of
from tests.sim.test_solid_robots import BODY
from tests.world.floors import fleet_setup_of

OPEN = "." * 70
ROWS = [OPEN, OPEN, "." * 8 + "E" + "." * 56 + "S....", *[OPEN] * 4, "....S" + "." * 65, OPEN]
CHUTE = 65, 2


def history_with(faults=""):
    """The vehicle begins 3 m beyond the reach of a chute's radio, and 26 m beyond that of the belt's."""
    toml = f"duration_s = 5\ndrain_s = 600\nradio.eject_radios = true\n{BODY}{SCANNERS}"
    toml += f"[[burst]]\nat_s = 1\ntasks = 4\n{faults}"
    simulation = Simulation(fleet_setup_of(ROWS, toml, [(48, 5)]), STRATEGY, MemoryWriter)
    simulation.run()
    return simulation.writer.history()


def test_it_first_drives_to_where_the_nearest_station_hears_it():
    history = history_with()
    assert history.of(events.Handover)[0].t < 90 and record_of(history).promises_kept


def test_it_turns_to_the_belt_if_that_station_is_down():
    history = history_with('[[fault]]\nnodes = ["eject-0"]\nat_s = 4\n')
    assert 5 < min(dist(place, CHUTE) for place in places_of(history).values()) < 15
    assert history.of(events.Drop)

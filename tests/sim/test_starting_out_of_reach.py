"""A vehicle with a scanner crawls until a station has heard it. It begins here where none can."""

from math import dist

from skerry.auction import STRATEGY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from tests.sim.test_scanners import SCANNERS, places_of
from tests.sim.test_solid_robots import BODY
from tests.world.floors import fleet_setup_of

ROWS = ["." * 70, "." * 70, "." * 8 + "E" + "." * 56 + "S....", *["." * 70] * 6]
CHUTE = 65, 2


def history_with(faults=""):
    """The vehicle begins 3 m beyond the reach of the chute's radio, and 26 m beyond that of the belt's."""
    toml = f"duration_s = 5\ndrain_s = 400\nradio.eject_radios = true\n{BODY}{SCANNERS}"
    toml += f"[[burst]]\nat_s = 1\ntasks = 1\n{faults}"
    simulation = Simulation(fleet_setup_of(ROWS, toml, [(48, 5)]), STRATEGY, MemoryWriter)
    simulation.run()
    return simulation.writer.history()


def test_it_first_drives_to_where_the_nearest_station_hears_it():
    history = history_with()
    assert history.of(events.Handover)[0].t < 90 and record_of(history).promises_kept


def test_it_turns_to_the_belt_if_that_station_is_silent():
    history = history_with('[[fault]]\nnodes = ["eject-0"]\nat_s = 0\nfor_s = 100\n')
    away_m = [dist(place, CHUTE) for tenth, place in places_of(history).items() if tenth < 1000]
    assert 10 < min(away_m) < 15 < away_m[-1]
    assert history.of(events.Drop)

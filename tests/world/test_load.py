from collections import Counter

import numpy as np
import pytest
from scipy import stats

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry_testbed.world.load import Load
from tests.world.floors import fleet_setup_of

ROWS = ["E..E..E..E..E", ".............", "S.....S.....S"]


def load_of(toml):
    return Load(fleet_setup_of(ROWS, "fleet.robots = 1\n" + toml))


def test_arrivals_are_poisson_within_their_window():
    arrivals = load_of("duration_s = 1000\n[[load]]\nfrom_s = 100\nto_s = 2000\nper_hour = 18000").arrivals
    times = np.array([arrival.at_s for arrival in arrivals])
    assert times.min() > 100 and times.max() < 1000
    assert stats.kstest(np.diff(times), "expon", args=(0, 0.2)).pvalue > 0.01
    assert stats.kstest([a.cutoff_s for a in arrivals], "uniform", args=(600, 1200)).pvalue > 0.01
    assert len({arrival.task for arrival in arrivals}) == len(arrivals)


def test_shares_follow_zipf_and_busiest_knows_the_ranks():
    load = load_of("[[load]]\nper_hour = 24000\ninduct_zipf = 1.0\neject_zipf = 2.0")
    for kind, zipf in ((Kind.INDUCT, 1.0), (Kind.EJECT, 2.0)):
        counts = Counter(getattr(arrival, kind.name.lower()) for arrival in load.arrivals)
        seen = np.array([counts[station] for station in load.busiest(kind, 10)])
        shares = np.arange(1, seen.size + 1) ** -zipf
        assert stats.chisquare(seen, shares / shares.sum() * seen.sum()).pvalue > 0.01


def test_a_reshuffle_moves_the_busiest_station():
    load = load_of("[[load]]\ninduct_zipf = 2.0\nreshuffle_s = 100")
    busiest = [load.busiest(Kind.INDUCT, at_s + 50)[0] for at_s in range(0, 900, 100)]
    assert len(set(busiest)) > 1
    for spell, station in enumerate(busiest):
        counts = Counter(arrival.induct for arrival in load.arrivals if arrival.at_s // 100 == spell)
        assert counts.most_common(1)[0][0] == station


def test_reach_limits_the_driving_distance():
    fleet_setup = fleet_setup_of(ROWS, "[[burst]]\ntasks = 500\nreach_m = 5")
    ways = {
        fleet_setup.floor.from_induct_m(a.induct, fleet_setup.floor.cell_of(a.eject))
        for a in Load(fleet_setup).arrivals
    }
    assert ways == {2, 5}
    with pytest.raises(BadInput, match=r"reach_m: expected at least 5, the way from induct-1"):
        load_of("[[burst]]\nreach_m = 4")


def test_only_the_seed_and_the_load_decide_the_arrivals():
    arrivals = load_of("[[load]]\nper_hour = 500").arrivals
    assert load_of("radio.loss = 0.5\n[[load]]\nper_hour = 500\n[[fault]]").arrivals == arrivals
    assert load_of("seed = 2\n[[load]]\nper_hour = 500").arrivals != arrivals


def test_the_fleet_keeps_to_its_ranges_and_to_cells_that_can_be_reached():
    toml = "fleet = {robots = 200, speed_m_s = [1, 2]}\nclocks = {skew_s = 30, drift_ppm = 500}"
    fleet_setup = fleet_setup_of(["E.S@."], toml)
    assert set(fleet_setup.start_cells) == {0, 1, 2}
    for drawn, low, high in (
        (fleet_setup.speeds_m_s, 1, 2),
        ([clock.skew_s for clock in fleet_setup.clocks.values()], -30, 30),
        ([clock.rate for clock in fleet_setup.clocks.values()], 0.9995, 1.0005),
    ):
        assert stats.kstest(drawn, "uniform", args=(low, high - low)).pvalue > 0.01

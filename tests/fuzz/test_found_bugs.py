"""Bugs that the fuzzer found, each cut down to a scenario: a seed means something else after any change.

Those that can be told without a world are tested beside the code that had them. journal/23 lists them all.
"""

from skerry.auction import STRATEGY
from skerry.fuzz.case import HASTY
from skerry.history import events
from skerry.judge import judge
from skerry.sim import simulate
from tests.world.floors import cast_of


def run(rows, toml, robots):
    cast = cast_of(rows, toml, robots)
    history = simulate(cast.scenario, STRATEGY, floor=cast.floor, rules=HASTY)
    assert not judge(history).violations
    return history


def test_the_last_station_left_gives_up_on_a_dead_eject_for_the_ledger_it_inherited_too():
    toml = """
    duration_s = 5
    drain_s = 120
    burst = [{at_s = 1, tasks = 6}]
    fault = [{at_s = 2, target = "eject"}, {at_s = 3, target = "induct"}]
    """
    history = run(["E.E..S"], toml, [(0, 0)])
    assert history.counters["ledger_inherited"] == 1
    assert len({submit.induct for submit in history.of(events.Submit)}) == 2


def test_a_robot_that_gets_rid_of_its_parcel_does_not_stir_a_long_frozen_fleet():
    toml = """
    duration_s = 10
    radio.fade_share = 0
    burst = [{at_s = 1, tasks = 2}]
    fault = [{at_s = 2, target = "eject", for_s = 22}, {at_s = 9, kind = "freeze", for_s = 30}]
    """
    history = run(["E.S"], toml, [(0, 0)])
    assert 9 + 12 < history.of(events.Drop)[0].t < 39

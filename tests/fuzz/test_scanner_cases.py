"""Which long stands the fuzzer excuses in vehicles that have only a scanner."""

import pytest

from skerry_testbed.fuzz.scanner_cases import SCANNER_SEEDS, may_stand_for_long, with_scanner_cases
from skerry_testbed.history.events import Fault, FaultEnd
from skerry_testbed.world.scenario import parse_scenario
from tests.checker.story import Story


@pytest.mark.parametrize(("since", "is_excused"), [(30, False), (50, True), (170, True), (190, False)])
def test_a_fault_of_the_radio_excuses_only_the_stands_of_its_time(since, is_excused):
    scenario = parse_scenario("radio.eject_radios = true\n[traffic]\n[scanner]")
    history = Story().add(Fault(0, "mute", (0,), t=100), FaultEnd(0, t=120)).history()
    assert may_stand_for_long(scenario, history, since) is is_excused


def test_a_campaign_has_one_seed_with_scanners_for_every_sixteen_and_both_kinds_of_those():
    added = with_scanner_cases([], range(200))
    assert len(set(added)) == 12 and all(seed in SCANNER_SEEDS for seed in added)
    assert {seed % 2 for seed in added} == {0, 1}

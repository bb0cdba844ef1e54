"""What an operator is told of speeds that a site can't keep."""

import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.equipment import TrafficSettings
from skerry.model.errors import BadInput
from skerry.model.scanner import Scanner
from skerry.site_plan import describe, successor
from skerry_testbed.fuzz import trial
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from skerry_testbed.world.scenario import RadioSpec
from tests.admin.test_changing_rights import DRAFT, FIRST, with_settings
from tests.known_issues import expect, known_issue
from tests.world.floors import fleet_setup_of, open_rows


def test_a_plan_that_lowers_the_top_speed_says_so():
    equipment = DRAFT.settings.equipment
    sheet = replace(equipment.scanner, warning_field=False)
    new = successor(with_settings(equipment=replace(equipment, scanner=sheet)), [FIRST.plan])
    assert any(line.startswith("limit the vehicles to 1.31 m/s") for line in describe(FIRST.plan, new))
    assert describe(new, new) == []


def test_a_least_size_is_stated_only_once_every_node_can_read_it():
    equipment = DRAFT.settings.equipment
    draft = with_settings(equipment=replace(equipment, scanner=replace(equipment.scanner, least_body_m=0.6)))
    assert successor(draft, [FIRST.plan]).crawls
    with pytest.raises(BadInput, match="least_body_m: it needs protocol level 2"):
        successor(draft, [replace(FIRST.plan, protocol_level=1)])


def test_a_crawl_is_a_creep_also_where_a_long_field_would_allow_more_against_a_lane():
    setup = fleet_setup_of(open_rows(12, 12), "fleet.robots = 1\n[traffic]\n[scanner]\nfront_m = 0.6")
    limits = PilotedFleet(setup, RADIOS["none"]).robots[0].pilot._base.limits
    creep_m_s = limits.speeds.creep().limit_m_s
    assert limits.speeds.against_a_lane_m_s > 2 * creep_m_s
    assert max(limit_m_s for _, limit_m_s in limits.step(65, 66).wary) == creep_m_s


def test_a_slowest_speed_that_no_light_could_be_timed_for_is_refused():
    with pytest.raises(msgspec.ValidationError, match="slowest_m_s"):
        msgspec.convert({"slowest_m_s": 1e-320}, TrafficSettings)


@pytest.mark.full
@known_issue(2502, "vehicles of a quarter of a metre a second need over a minute to get round each other")
def test_vehicles_whose_data_sheet_states_its_low_speed_keep_promise_7(monkeypatch):
    case = trial.draw_any_case(seed := 37500024)
    sheet = Scanner(body_m=0.4, side_m=0.15, front_m=0.2, response_s=0.2, warning_field=False)
    scenario = replace(
        case.scenario,
        scanner=replace(sheet, restart_s=3, order_s=(0.05, 1), position_error_m=0.03),
        fleet=replace(case.scenario.fleet, speed_m_s=(0.26, 0.26)),
        radio=RadioSpec(eject_radios=True),
    )
    for draw in range(6):  # only some histories show it, and any change of timing picks others
        drawn = dataclasses.replace(case, scenario=replace(scenario, seed=seed + draw))
        monkeypatch.setattr(trial, "draw_any_case", lambda _, drawn=drawn: drawn)
        failures = trial.run_trial(seed, STRATEGY).failures
        assert {failure.clause for failure in failures} <= {"long stand"}
        expect(not failures, failures)

"""What an operator is told of speeds that a site can't keep."""

import msgspec
import pytest
from msgspec.structs import replace

from skerry.model.equipment import TrafficSettings
from skerry.site_plan import describe, successor
from tests.admin.test_changing_rights import DRAFT, FIRST, with_settings


def test_a_plan_that_lowers_the_top_speed_says_so():
    equipment = DRAFT.settings.equipment
    sheet = replace(equipment.scanner, warning_field=False)
    new = successor(with_settings(equipment=replace(equipment, scanner=sheet)), [FIRST.plan])
    assert any(line.startswith("limit the vehicles to 1.31 m/s") for line in describe(FIRST.plan, new))
    assert describe(new, new) == []


def test_a_slowest_speed_that_no_light_could_be_timed_for_is_refused():
    with pytest.raises(msgspec.ValidationError, match="slowest_m_s"):
        msgspec.convert({"slowest_m_s": 1e-320}, TrafficSettings)

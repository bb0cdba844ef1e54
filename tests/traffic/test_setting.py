"""A site says in its plan that its robots are solid."""

import pytest
from msgspec import msgpack, toml
from msgspec.structs import replace

from skerry.model.equipment import Equipment
from skerry.model.errors import BadInput
from skerry.site_plan import SignedPlan, describe, successor
from skerry.site_plan.succession import draft_of
from tests.site_plan.sites import FIRST, KEY, signed

SOLID = toml.decode("[traffic]\nline = 3", type=Equipment)


def made_solid(earlier):
    draft = draft_of(earlier.plan)
    return successor(draft._replace(settings=replace(draft.settings, equipment=SOLID)), [earlier.plan])


def test_a_plan_without_the_setting_is_encoded_as_it_was_before_there_was_one():
    earlier = {"accel_m_s2": 0.0, "turn_s": 0.0, "berths": 1, "swap_s": 0.0, "battery": None}
    assert msgpack.encode(Equipment()) == msgpack.encode(earlier)
    assert not FIRST.plan.settings.equipment.is_solid


def test_a_signed_plan_carries_the_setting_and_its_description_names_it():
    plan = SignedPlan.sign(made_solid(FIRST), KEY).plan
    assert plan.settings.equipment.is_solid and plan.settings.equipment.traffic.line == 3
    (change,) = describe(FIRST.plan, plan)
    assert "equipment" in change


def test_a_plan_is_refused_if_solid_robots_could_not_pass_each_other():
    with pytest.raises(BadInput, match=r"floor: robots can pass each other nowhere .* x=0, y=0"):
        made_solid(signed(rows=("E.......S", "@@@@@@@@.")))

"""The real holder and owner keep the model's invariant under random faults, and work again once those end."""

from collections import Counter
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.grants.holder import Holder
from skerry.grants.messages import Done, Report
from skerry.grants.owner import Owner
from tests.grants.floor_of_crossings import STATIONS, WAYS, Contact, FloorOfCrossings

STEPS = 1500


@settings(max_examples=100, deadline=None)
@given(st.randoms(use_true_random=True))
def test_no_two_vehicles_cross_at_full_speed_and_each_way_is_granted_once_the_faults_end(random):
    floor = FloorOfCrossings(random)
    floor.run(STEPS)
    floor.heal()
    assert not any(owner.open_grants() or owner.roll_call.missing for owner in floor.owners.values())
    for robot, way in zip(floor.robots, WAYS, strict=False):
        robot.begin(1, way, STATIONS[0])
        floor.exchange(robot)
        assert robot.decide(*robot.begun)
        floor.settle(robot, None)


def test_the_runs_reach_full_speed_under_every_plan():
    seen = Counter()
    for seed in range(20):
        floor = FloorOfCrossings(Random(seed))
        floor.run(STEPS)
        seen += floor.seen
    assert len(seen) == 3


class TrustsItsPlan(Holder):
    @property
    def is_ready(self):
        return self._has_vehicle


class EndsOnItsOwnCancel(Holder):
    def new_order(self):
        self.on_progress(self.order_id, 10**6)
        return super().new_order()


class AnswersAtOnce(Holder):
    def on_call(self, call):
        super().on_call(call)
        self._calls = dict.fromkeys(self._calls, 0)


class TakesAnyGrant(Holder):
    def on_grant(self, grant):
        asked = [ask.number for ask in self._asks() if ask.cell == grant.cell]
        super().on_grant(replace(grant, number=asked[0]) if asked else grant)


class CallsNoRoll(Owner):
    def on_report(self, report, now):
        self.roll_call.missing.clear()
        return super().on_report(report, now)


class LetsGrantsLapse(Owner):
    def review(self, now):
        for grant in self.open_grants():
            self.on_report(Report(grant.robot, b"", dones=(Done(grant.number, grant.cell),)), now)
        return []


class StrikesOffAHolder(Owner):
    def may_hold_a_grant(self):
        return self.roll_call.missing


class StrikesOffAnUncalledRobot(Owner):
    def may_hold_a_grant(self):
        return {grant.robot for grant in self.open_grants()}


class ForgetsWithANewPlan(Owner):
    def on_plan(self, terms):
        self._crossings.clear()
        super().on_plan(terms)


@pytest.mark.full
@pytest.mark.parametrize(
    "planted", [*Holder.__subclasses__(), *Owner.__subclasses__()], ids=lambda c: c.__name__
)
def test_the_runs_find_a_planted_bug(planted):
    classes = {"holder_class" if issubclass(planted, Holder) else "owner_class": planted}
    with pytest.raises(Contact):
        for seed in range(1000):
            FloorOfCrossings(Random(seed), **classes).run(STEPS)

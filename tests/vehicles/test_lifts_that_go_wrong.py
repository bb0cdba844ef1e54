"""A lift counts as made only if its sensor has had time, and its vehicle was where the lift belongs."""

import json
import re
from functools import partial
from math import inf

import pytest

from tests.induct.fakes import HOME
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_stale_loads import IsSlowToMissItsLoad
from tests.vehicles.test_where_parcels_go import drop_is
from tests.vehicles.virtual_agv import Agv

WITH_SENSOR = {"load_sensor": True}


class Fumbles(Agv):
    """Its first such lift moves the parcel and puts it back, which its sensor shows 1.5 s late."""

    fumbled_at = None

    def end_lift(self, action):
        if action["actionType"] != self.kind or self.fumbled_at:
            return super().end_lift(action)
        self.lift, self.fumbled_at = None, self.now
        self.mark(action, "FAILED")
        self.actions *= self.says_so
        return None

    def loads(self):
        is_stale = bool(self.fumbled_at) and self.now < self.fumbled_at + 1.5
        return [{}] * (bool(self.aboard) != is_stale)


@pytest.mark.parametrize("kind", ["pick", "drop"])
@pytest.mark.parametrize(("says_so", "outcome"), [(True, "delivered"), (False, "unconfirmed")])
def test_a_lagging_sensor_makes_no_failed_lift_count(monkeypatch, kind, says_so, outcome):
    """Bug 1740."""
    vehicle = having(Fumbles, kind=kind, says_so=says_so, settings=WITH_SENSOR)
    site = site_with(monkeypatch, vehicle, "P", belt_sees=says_so)
    assert site.follow("P", for_s=500) == [outcome]
    assert site.agv.fumbled_at and (site.places["P"] == "eject-0") == says_so


class IsStoppable(Agv):
    """Its lift goes on when the emergency stop is released, wherever it has been pushed to."""

    is_stopped, chute_at = False, None

    def state(self):
        state = super().state()
        state["safetyState"]["eStop"] = "MANUAL" if self.is_stopped else "NONE"
        return state

    def end_lift(self, action):
        if self.is_stopped:
            return None
        if self.chute_at is None or abs(self.at - self.chute_at) < 1:
            return super().end_lift(action)
        self.lift, self.aboard = None, 0
        self.mark(action, "FINISHED")
        return None


@pytest.mark.parametrize(
    ("then", "outcome"),
    [("is emptied", "unconfirmed"), ("stays loaded", "delivered"), ("is pushed back", "delivered")],
)
@pytest.mark.parametrize("is_heard", [True, False])
def test_a_drop_that_is_pushed_away_from_its_chute_delivers_nothing_there(
    monkeypatch, then, outcome, is_heard
):
    """Bug 1741."""
    site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    agv = site.agv
    agv.is_stopped, agv.chute_at = True, agv.at
    site.run(2)
    if not is_heard:
        site.wired.disconnect()
    agv.at = 4 + 0j
    assert abs(agv.at - agv.chute_at) > 2
    site.run(3)
    if then == "is emptied":
        agv.aboard, site.places["P"] = 0, "hands"
    elif then == "is pushed back":
        agv.at = agv.chute_at
    site.run(3)
    agv.is_stopped = False
    if not is_heard:
        site.at(site.now + 2, site.wired.connect)
    has_fallen = then == "stays loaded" and not is_heard
    assert site.follow("P", for_s=500) == ["unconfirmed" if has_fallen else outcome]


class SaysNothingWhileEmpty(Agv):
    def loads(self):
        return super().loads() or None


def test_nor_is_it_ordered_again_of_a_vehicle_that_no_longer_shows_its_load(monkeypatch):
    """Bug 1743."""
    site = site_with(monkeypatch, having(IsStoppable, SaysNothingWhileEmpty, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    agv = site.agv
    agv.is_stopped = True
    site.run(2)
    agv.at, agv.aboard, site.places["P"] = 4 + 0j, 0, "hands"
    site.run(3)
    agv.cancel()
    agv.is_stopped = False
    assert site.follow("P", for_s=500) == ["unconfirmed"]


@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("is_heard", [True, False])
def test_a_short_push_counts_too(monkeypatch, is_emptied, is_heard):
    """Bugs 1924 and 1926. The vehicle is still taken to be at its chute."""
    site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    agv = site.agv
    if not is_heard:
        site.cut_the_link()
    agv.is_stopped = True
    site.run(1)
    agv.at += 0.9 * (4 - agv.at) / abs(4 - agv.at)
    agv.chute_at, site.places["P"] = inf, "floor"
    agv.say()
    site.run(1)
    agv.aboard *= not is_emptied
    site.run(1)
    agv.is_stopped = False
    site.run(30)
    assert site.ask(HOME, "read", HOME, "P").status.state.value != "delivered"


def test_a_drop_is_ordered_again_after_a_push_only_on_a_new_reading(monkeypatch):
    """Bug 1925."""
    site = site_with(monkeypatch, having(IsStoppable, IsSlowToMissItsLoad), "P", settings={})
    site.run(200, lambda: drop_is("running", site))
    agv = site.agv
    agv.is_stopped = True
    site.run(2)
    agv.at += 2 * (4 - agv.at) / abs(4 - agv.at)
    agv.cancel()
    site.run(3)
    agv.aboard, agv.fell_at, site.places["P"] = 0, site.now, "hands"
    agv.is_stopped = False
    assert site.follow("P", for_s=500) == ["unconfirmed"]


def test_a_fork_that_is_only_stopped_off_its_cell_goes_on_with_its_drop(monkeypatch):
    """Bug 1744."""
    site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    agv, at = site.agv, site.agv.at
    agv.lift = lift = agv.lift[0], site.now + 10
    agv.at += 1.2 * (4 - at) / abs(4 - at)
    for is_stopped in (False, True, False):
        agv.is_stopped = is_stopped
        site.run(2)
    assert agv.lift == lift
    agv.at = at
    assert site.follow("P") == ["delivered"]


def without_ids(state):
    return re.sub(r'"(order|action)Id": ".*?"', "", json.dumps(state | {"headerId": 0}))


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_fork_that_moves_on_before_it_tells_of_its_release_looks_pushed(monkeypatch, is_cut):
    """Bug 1928. Only the first has delivered, so the answer has to be true of both."""
    said = []
    for is_pushed in (False, True):
        site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
        site.run(200, partial(drop_is, "running", site))
        agv = site.agv
        agv.is_stopped = True
        site.run(5)
        if is_cut:
            site.cut_the_link()
        agv.at += 0.6 * (4 - agv.at) / abs(4 - agv.at)
        if is_pushed:
            agv.chute_at, site.places["P"] = inf, "floor"
        agv.is_stopped, agv.lift = False, (agv.lift[0], site.now + 2)
        said.append(without_ids(agv.state()))
        assert site.follow("P", for_s=500) == ["unconfirmed"]
    assert said[0] == said[1]


def test_a_push_counts_though_only_the_state_of_the_release_shows_it(monkeypatch):
    site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    agv = site.agv
    agv.is_stopped = True
    site.run(5)
    agv.at += 0.9 * (4 - agv.at) / abs(4 - agv.at)
    agv.chute_at, site.places["P"] = inf, "floor"
    agv.is_stopped, agv.lift = False, (agv.lift[0], site.now + 2)
    site.run(30)
    assert site.ask(HOME, "read", HOME, "P").status.state.value != "delivered"


def test_a_fork_that_drops_unheard_looks_like_one_that_was_pushed(monkeypatch):
    """Bug 1745. Only the first has delivered, so the answer has to be true of both."""
    said = []
    for is_pushed in (False, True):
        site = site_with(monkeypatch, having(IsStoppable, settings=WITH_SENSOR), "P")
        site.run(200, partial(drop_is, "running", site))
        site.cut_the_link()
        agv = site.agv
        aside = agv.at + 1.2 * (4 - agv.at) / abs(4 - agv.at)
        if is_pushed:
            agv.is_stopped, agv.chute_at, agv.at = True, agv.at, aside
        site.run(2)
        agv.is_stopped, agv.at = False, aside
        site.run(1)
        assert (site.places["P"] == "eject-0") != is_pushed
        said.append(without_ids(agv.state()))
        assert site.follow("P", for_s=500) == ["unconfirmed"]
    assert said[0] == said[1]

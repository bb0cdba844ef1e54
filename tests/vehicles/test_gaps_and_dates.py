"""A gap in a vehicle's states proves nothing, and neither does a state that has no date."""

from math import inf

import pytest

from tests.induct.fakes import HOME
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_lifts_that_go_wrong import WITH_SENSOR, Fumbles, IsStoppable
from tests.vehicles.test_stale_loads import HasNoClock, at_the_chute
from tests.vehicles.test_where_parcels_go import FailsWithTheParcelAboard, StartsBlind, drop_is
from tests.vehicles.virtual_agv import Agv


class HasAFrozenClock(Agv):
    def timestamp(self):
        return "2020-01-01T00:00:00Z"


class SetsItsClockBack(Agv):
    def timestamp(self):
        return f"{9000 - self.header_id}-01-01T00:00:00Z"


class CountsNoStates(Agv):
    def state(self):
        return super().state() | {"headerId": None}


class LosesItsPositionWhenStopped(IsStoppable):
    is_lost = False

    def state(self):
        state = super().state()
        state["agvPosition"]["positionInitialized"] = not (self.is_stopped or self.is_lost)
        self.is_lost = self.is_stopped
        return state


def push_in_its_drop(site):
    """The parcel falls beside the chute, where the vehicle still counts as being."""
    agv = site.agv
    agv.is_stopped = True
    agv.say()
    site.run(1)
    agv.at += 0.9 * (4 - agv.at) / abs(4 - agv.at)
    agv.chute_at, site.places["P"] = inf, "floor"
    agv.say()
    site.run(1)
    agv.is_stopped = False


def outcome_after(site, for_s):
    site.run(for_s)
    return site.ask(HOME, "read", HOME, "P").status.state.value


@pytest.mark.parametrize("more", [(), (CountsNoStates,)])
def test_a_push_counts_though_its_states_are_lost_on_a_link_that_stays_up(monkeypatch, more):
    """Bug 2004."""
    site = site_with(monkeypatch, having(*more, IsStoppable, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    publish, site.agv.publish = site.agv.publish, lambda topic, body: None
    push_in_its_drop(site)
    site.agv.publish = publish
    assert outcome_after(site, 30) != "delivered"


def test_a_push_counts_though_the_vehicle_has_no_position_meanwhile(monkeypatch):
    """Bug 2004."""
    site = site_with(monkeypatch, having(LosesItsPositionWhenStopped, settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    push_in_its_drop(site)
    assert outcome_after(site, 30) != "delivered"


def test_a_gap_in_which_the_vehicle_has_not_moved_costs_no_delivery(monkeypatch):
    site = site_with(monkeypatch, having(settings=WITH_SENSOR), "P")
    site.run(200, lambda: drop_is("running", site))
    site.agv.header_id += 5
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize(
    ("clock", "stall_s"), [(Agv, 50), (HasNoClock, 50), (HasAFrozenClock, 2.9), (SetsItsClockBack, 2.9)]
)
@pytest.mark.parametrize("more", [(), (habits.IgnoresRequests,)])
def test_a_failed_pick_is_not_repeated_on_a_state_that_may_be_old(monkeypatch, clock, more, stall_s):
    """Bug 2005."""
    kind = having(*more, FailsWithTheParcelAboard, habits.SensorLags, *{clock} - {Agv}, lag_s=2.5)
    site = site_with(monkeypatch, kind, "P")
    site.run(200, lambda: site.agv.aboard)
    site.run(0.2)
    site.wired.delay_s = stall_s
    site.agv.say()
    site.run(stall_s + 3, lambda: site.agv.lift)
    site.wired.delay_s = 0.0
    site.run(stall_s + 10, lambda: site.agv.lift)
    assert not (site.agv.lift and site.agv.lift[0]["actionType"] == "pick")


def test_a_pick_is_not_repeated_on_the_first_state_after_a_restart(monkeypatch):
    """Bug 2005. That state says that the deck is empty, and the next is late."""
    site = site_with(monkeypatch, having(FailsWithTheParcelAboard, StartsBlind, settings=WITH_SENSOR), "P")
    site.run(200, lambda: site.agv.aboard)
    site.wired.disconnect()
    site.run(4)
    site.wired.connect()
    site.agv.blind_until = site.now + 2.5
    site.restart_the_vehicle()
    site.agv.publish = lambda topic, body: None
    site.run(10, lambda: site.agv.lift)
    assert not site.agv.lift


@pytest.mark.parametrize("more", [(), (HasNoClock,)])
def test_a_state_that_is_a_minute_late_is_no_reading_before_a_drop(monkeypatch, more):
    """Bug 2005. The states after it are lost, until the vehicle has dropped nothing."""
    site = at_the_chute(monkeypatch, *more, habits.IgnoresRequests)
    agv, publish, late = site.agv, site.agv.publish, []
    agv.aboard, agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    agv.publish, agv.on_lift = lambda *message: late.append(message), lambda kind, station: None
    agv.say()
    site.run(45)
    publish(*late[0])
    site.run(4)
    agv.publish = publish
    assert outcome_after(site, 60) != "delivered"


@pytest.mark.parametrize(
    ("habit", "outcome"),
    [(habits.IgnoresRequests, "delivered"), (habits.ListsNoInstantActions, "unconfirmed")],
)
def test_a_failed_drop_of_a_vehicle_with_no_clock_needs_an_echo(monkeypatch, habit, outcome):
    kind = having(Fumbles, HasNoClock, habit, kind="drop", says_so=True, settings=WITH_SENSOR)
    assert site_with(monkeypatch, kind, "P").follow("P", for_s=500) == [outcome]


def test_a_drop_dates_the_load_of_a_vehicle_that_has_no_clock_and_lists_no_request(monkeypatch):
    site = at_the_chute(monkeypatch, HasNoClock, habits.ListsNoInstantActions)
    assert site.follow("P", for_s=90) == ["delivered"]


class HearsLate(Agv):
    delay_s = 0.0

    def receive(self, topic, body):
        self.on_its_way = [*getattr(self, "on_its_way", ()), (self.now + self.delay_s, topic, body)]

    def tick(self, now):
        while getattr(self, "on_its_way", ()) and self.on_its_way[0][0] <= now:
            super().receive(*self.on_its_way.pop(0)[1:])
        super().tick(now)


def test_a_pick_whose_order_may_still_be_on_its_way_is_not_ordered_again(monkeypatch):
    """Bug 2180. The vehicle asserts that it gets no second load."""
    forgetful = habits.ForgetsEndedOrders, habits.IgnoresRequests
    kind = having(HearsLate, *forgetful, settings=WITH_SENSOR, delay_s=12.0, reports_every_s=1.0)
    site = site_with(monkeypatch, kind, "P")
    site.run(90)
    assert [kind for kind, _ in site.agv.lifts].count("pick") == 1

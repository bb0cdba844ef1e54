"""A load shows a delivery only by a state that the vehicle has made after standing at the chute."""

from datetime import UTC, datetime
from math import inf

import pytest

from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_where_parcels_go import FailsWithTheParcelAboard, drop_is
from tests.vehicles.virtual_agv import Agv, entry


class IsSlowToMissItsLoad(Agv):
    settings = (("load_sensor", True),)
    fell_at = -inf

    def loads(self):
        return [{}] if self.now < self.fell_at + 2.5 else super().loads()


class HasNoClock(Agv):
    def timestamp(self):
        return None


def at_the_chute(monkeypatch, *more):
    """The robot has just heard of its arrival."""
    site = site_with(monkeypatch, having(IsSlowToMissItsLoad, *more), "P", settings={})
    chute = next(cell for cell, name in site.floor.places().items() if name == "eject-0")
    site.run(200, lambda: site.agv.aboard and site.agv.is_idle and site.vehicles[0].cell == chute)
    site.run(0.2)
    assert site.places["P"] == 0
    return site


@pytest.mark.parametrize("more", [(), (habits.IgnoresRequests,)])
@pytest.mark.parametrize("has_fallen", [True, False])
def test_silence_is_no_reading(monkeypatch, more, has_fallen):
    """Bug 1654."""
    site = at_the_chute(monkeypatch, *more)
    if has_fallen:
        site.agv.aboard, site.agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    site.wired.is_up = False
    site.run(3.5)
    site.wired.is_up = True
    assert site.follow("P", for_s=500) == ["carrier_lost" if has_fallen else "delivered"]


@pytest.mark.parametrize("more", [(), (HasNoClock,)])
def test_nor_is_an_early_state_that_comes_late(monkeypatch, more):
    """Bug 1654."""
    site = at_the_chute(monkeypatch, *more)
    site.agv.aboard, site.agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    site.wired.delay_s = 3.0
    site.agv.say()
    site.run(5)
    site.wired.delay_s = 0.0
    assert site.follow("P", for_s=500) == ["carrier_lost"]


@pytest.mark.parametrize("late_s", [6, 14, 25])
@pytest.mark.parametrize("more", [(), (habits.IgnoresRequests,)])
def test_however_late_it_comes(monkeypatch, more, late_s):
    """Bug 1921. The link stalls, and the later states are still on their way."""
    site = at_the_chute(monkeypatch, *more)
    site.agv.aboard, site.agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    site.wired.delay_s = late_s
    site.agv.say()
    site.run(late_s + 0.5)
    site.wired.delay_s = 0.0
    assert site.follow("P", for_s=500) == ["carrier_lost"]


@pytest.mark.parametrize("stamp", [None, 17, "soon", "0001-01-01T00:00:00", "2020-01-01T00:00:00Z"])
def test_a_vehicle_whose_clock_is_useless_still_drops(monkeypatch, stamp):
    site = site_with(monkeypatch, having(habits.IgnoresRequests, timestamp=lambda _: stamp), "P", settings={})
    assert site.follow("P", for_s=300) == ["delivered"]


def test_the_reading_is_asked_for_as_soon_as_it_counts(monkeypatch):
    site = at_the_chute(monkeypatch)
    site.run(3.3)
    assert site.agv.lift


class StampsWholeSeconds(Agv):
    def timestamp(self):
        return super().timestamp()[:-5] + "Z"


@pytest.mark.parametrize("more", [(), (StampsWholeSeconds,)])
def test_a_late_state_has_no_failed_pick_repeated(monkeypatch, more):
    """Bug 1921. The vehicle asserts that it gets no second load."""
    site = site_with(monkeypatch, having(*more, FailsWithTheParcelAboard, habits.SensorLags, lag_s=2.5), "P")
    site.run(60, lambda: site.agv.aboard)
    site.run(0.2)
    site.agv.say()
    site.wired.delay_s = 2.9
    site.agv.say()
    site.run(6)
    site.wired.delay_s = 0.0
    assert site.follow("P") == ["delivered"]


def test_nor_if_the_vehicle_dates_no_state(monkeypatch):
    """Bug 1960."""
    kind = having(HasNoClock, FailsWithTheParcelAboard, habits.SensorLags, lag_s=2.5)
    site = site_with(monkeypatch, kind, "P")
    site.run(60, lambda: site.agv.aboard)
    site.run(0.2)
    site.wired.delay_s = 2.9
    site.agv.say()
    site.run(6, lambda: site.agv.lift)
    site.wired.delay_s = 0.0
    site.run(10, lambda: site.agv.lift)
    assert not (site.agv.lift and site.agv.lift[0]["actionType"] == "pick")


class AnswersInItsNextReport(Agv):
    reports_every_s = 10.0

    def on_instant(self, action):
        if action["actionType"] == "stateRequest":
            self.instants.append(entry(action, "FINISHED"))
        else:
            super().on_instant(action)

    def events(self):
        order, *rest = super().events()
        return order[:-1], *rest


def test_a_vehicle_that_is_slow_to_answer_still_drops(monkeypatch):
    """Bug 1922."""
    site = site_with(monkeypatch, having(AnswersInItsNextReport, settings={"load_sensor": True}), settings={})
    assert site.follow("P", "Q", for_s=300) == ["delivered"] * 2


@pytest.mark.parametrize("more", [(), (habits.OmitsEmptyLoads,)])
def test_a_load_that_has_gone_before_the_drop_was_read_is_not_delivered(monkeypatch, more):
    """Bug 1923. The link falls silent just before the order."""
    site = at_the_chute(monkeypatch, *more)
    site.agv.receive = lambda topic, body: topic == "order" or type(site.agv).receive(site.agv, topic, body)
    site.run(10, lambda: drop_is("due", site))
    site.run(0.2)
    site.agv.aboard, site.places["P"] = 0, "hands"
    site.run(0.3)
    del site.agv.receive
    assert site.follow("P", for_s=500) == ["unconfirmed"]


def test_one_that_ignores_requests_for_its_state_is_given_an_event_to_report(monkeypatch):
    """Bug 1922."""
    site = at_the_chute(monkeypatch, habits.IgnoresRequests)
    site.run(5.5)
    assert site.agv.lift


@pytest.mark.parametrize(("more", "restarts"), [((), False), ((habits.IgnoresRequests,), True)])
def test_a_clock_that_has_lost_time_delays_no_drop(monkeypatch, more, restarts):
    """Bug 1929."""
    site = site_with(monkeypatch, having(*more, settings={"load_sensor": True}), "", settings={})
    site.run(20)
    agv, stopped_at = site.agv, site.agv.said_at
    agv.say = lambda: None
    site.run(40)
    del agv.say
    lost_s = site.now - stopped_at - 1
    agv.timestamp = lambda: datetime.fromtimestamp(1e9 + site.now - lost_s, UTC).isoformat()
    if restarts:
        site.restart_the_vehicle()
    site.submit("P")
    site.run(200, lambda: site.places["P"] == 0)
    assert site.follow("P", for_s=20) == ["delivered"]

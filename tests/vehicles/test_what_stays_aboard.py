"""A parcel is delivered only by a sound drop, and a vehicle that may hold one is given no other."""

import pytest

from skerry.model.equipment import Equipment
from tests.induct.fakes import HOME
from tests.induct.stand_attendant import stop_of
from tests.lif.layouts import triangle
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.rigs import AgvSite, Wired
from tests.vehicles.test_factsheets_and_states import actions
from tests.vehicles.test_gaps_and_dates import outcome_after
from tests.vehicles.test_habits_on_a_site import site_with
from tests.vehicles.test_lifts_that_go_wrong import WITH_SENSOR, without_ids
from tests.vehicles.test_load_positions import AgvRig, variant
from tests.vehicles.test_stale_loads import at_the_chute
from tests.vehicles.test_where_parcels_go import FailsWithTheParcelAboard, drop_is, drops_of
from tests.vehicles.two_decks import TwoDecks
from tests.vehicles.virtual_agv import Agv


def in_its_drop(monkeypatch, *more):
    site = site_with(monkeypatch, having(*more, settings=WITH_SENSOR), "P", settings={})
    site.run(200, lambda: drop_is("running", site))
    return site


@pytest.mark.parametrize("more", [(), (habits.OmitsEmptyLoads,)])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_parcel_that_falls_in_a_drop_that_fails_is_not_delivered(monkeypatch, more, is_killed):
    """Bug 4001."""
    site = in_its_drop(monkeypatch, *more)
    agv, site.places["P"] = site.agv, "floor"
    agv.mark(agv.lift[0], "FAILED")
    agv.aboard, agv.lift, agv.on_lift = 0, None, lambda kind, station: None
    if is_killed:
        site.kill_the_robot()
    assert site.follow("P", for_s=400) == ["unconfirmed"]


def test_nor_is_one_that_a_person_takes_off_after_it_has_stuck(monkeypatch):
    site = in_its_drop(monkeypatch)
    site.agv.mark(site.agv.lift[0], "FINISHED")
    site.agv.lift = None
    site.run(20)
    site.kill_the_robot()
    site.agv.aboard, site.places["P"] = 0, "hands"
    assert site.follow("P", for_s=400) == ["unconfirmed"]


@pytest.mark.parametrize("states", ["come", "are queued", "come only for events"])
@pytest.mark.parametrize(("shown_s", "outcome"), [(2.5, "delivered"), (4.5, "unconfirmed")])
def test_a_load_that_outlasts_the_sensors_lag_and_then_goes_has_fallen(monkeypatch, states, shown_s, outcome):
    """Bug 4290."""
    site = in_its_drop(monkeypatch, *[habits.IgnoresRequests] * (states == "come only for events"))
    agv, publish, queued = site.agv, site.agv.publish, []
    if states == "are queued":
        agv.publish = lambda *message: queued.append(message)
    agv.mark(agv.lift[0], "FINISHED")
    agv.lift, site.places["P"] = None, "eject-0" if outcome == "delivered" else 0
    site.run(shown_s)
    agv.aboard, site.places["P"] = 0, "eject-0" if outcome == "delivered" else "floor"
    site.run(0.1)
    agv.publish = publish
    for message in queued:
        publish(*message)
    assert site.follow("P", for_s=400) == [outcome]


@pytest.mark.parametrize("fault", [AgvSite.kill_the_robot, AgvSite.cut_the_link, AgvSite.take_it_in_hand])
def test_a_drop_at_a_reject_lane_that_is_cancelled_is_made_again(monkeypatch, fault):
    """Bug 4291. The parcel has slid off the sensor, and the vehicle asserts that it gets no second load."""
    site = site_with(monkeypatch, having(settings=WITH_SENSOR), "P")
    site.run(200, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.loads = lambda: [{}] * (site.places.get("Q") == 0)
    site.run(100, lambda: site.agv.lift)
    fault(site)
    site.submit("Q")
    site.run(100, lambda: site.places["Q"] != "stand")
    assert site.agv.lifts == [("pick", "induct-0"), ("drop", "reject"), ("pick", "induct-0")]


@pytest.mark.parametrize("is_late", [False, True])
def test_two_loads_on_one_deck_go_down_no_chute(monkeypatch, is_late):
    """Bug 4002. A person takes one off while the robot is down, and nothing shows which."""
    site = site_with(monkeypatch, having(settings=WITH_SENSOR), "P")
    site.run(60, lambda: site.agv.lift)
    if is_late:
        site.run(60, lambda: site.agv.at.real > 1)
    site.agv.aboard += 1
    site.run(30)
    assert (site.agv.lifts, site.wired.pilot.fault()) == ([("pick", "induct-0")], "load_sensor")
    site.kill_the_robot()
    site.agv.aboard = 1
    site.run(30)
    assert site.places["P"] == "reject"


@pytest.mark.parametrize("late_s", [0.5, 2.8])
def test_a_second_load_that_is_listed_late_stops_a_blind_stand(monkeypatch, late_s):
    """Bug 4292."""
    site = site_with(monkeypatch, having(settings=WITH_SENSOR), "PQR", equipment=Equipment(belt="fifo"))
    site.run(60, lambda: site.agv.aboard)
    site.run(late_s)
    site.agv.aboard += 1
    site.run(60)
    assert stop_of(site) and site.wired.pilot.fault() == "load_sensor"


@pytest.mark.parametrize("is_overruled", [False, True])
def test_a_drop_that_lists_no_parameters_takes_none(is_overruled):
    """Bug 4006."""
    kind = having(factsheet={"protocolFeatures": {"agvActions": actions("pick", "drop")}})
    wired = Wired(kind, triangle().floor(), takes_unlisted_parameters=is_overruled)
    if is_overruled:
        assert [one["stationName"] for one in drops_of(wired)] == ["CHUTE", "reject"]
    else:
        wired.run(wired.floor.ejects[0], 5)
        assert (wired.pilot.fault(), wired.agv.orders) == ("factsheet", [])


@pytest.mark.parametrize("belt_sees", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
def test_a_failed_pick_whose_load_is_not_shown_gets_no_parcel_on_top(monkeypatch, belt_sees, is_killed):
    """Bug 1129. The vehicle asserts that it gets no second load."""
    kind = having(FailsWithTheParcelAboard, habits.SensorLags, lag_s=25, settings=WITH_SENSOR)
    site = site_with(monkeypatch, kind, "P", belt_sees=belt_sees)
    site.run(60, lambda: site.agv.aboard)
    site.submit("Q")
    if is_killed:
        site.kill_the_robot()
    site.run(100, lambda: not site.agv.aboard)
    assert site.agv.lifts == [("pick", "induct-0"), ("drop", "reject")]


class FailsSomePicks(Agv):
    settings = WITH_SENSOR

    def end_lift(self, action):
        if action["actionType"] == "drop" or self.gets():
            return super().end_lift(action)
        self.lift = None
        return self.mark(action, "FAILED")


@pytest.mark.parametrize(("wedged", "fault"), [("P", None), ("PQR", "lift_given_up")])
def test_only_failed_picks_of_several_parcels_put_a_robot_out_of_service(monkeypatch, wedged, fault):
    site = site_with(monkeypatch, having(FailsSomePicks), "", is_patient=False)
    site.agv.gets = lambda: site.vehicles[0].presented not in wedged
    for parcel in "PQR":
        site.submit(parcel)
        site.follow(parcel, for_s=40)
    assert site.vehicles[0].driver.fault() == fault
    assert [site.places[one] == "stand" for one in "PQR"] == [one in wedged for one in "PQR"]


@pytest.mark.parametrize("handling_s", [3.0, 20.0])
def test_a_pick_that_fails_at_once_is_repeated_though_its_station_sleeps(monkeypatch, handling_s):
    """Bug 4716 showed with the longer lift."""
    monkeypatch.setattr("tests.vehicles.virtual_agv.LIFT_S", 0.0)
    site = site_with(monkeypatch, having(FailsSomePicks), "", belt_sees=True)
    context = site.hardware[HOME].driver._end._context
    monkeypatch.setattr(context, "handling_s", handling_s)
    site.agv.gets = iter([False, True]).__next__
    site.submit("P")
    assert site.follow("P", for_s=90)[-1] == "delivered"
    assert ("drop", "reject") not in site.agv.lifts


@pytest.mark.parametrize("how", ["fails", "refuses"])
def test_a_second_pick_that_is_given_up_leaves_the_first_parcel_deliverable(how):
    """Bug 4055."""

    def end_lift(agv, action):
        if action["actionType"] == "drop" or not agv.on:
            return TwoDecks.end_lift(agv, action)
        agv.lift = None
        return agv.mark(action, "FAILED")

    def objection_to(agv, order):
        return "orderError" if how == "refuses" and agv.on and "pick" in order["orderId"] else ""

    rig = AgvRig(variant(end_lift=end_lift, objection_to=objection_to)).pick("A", "B")
    rig.run(90)
    assert rig.state.can_lift and not rig.state.room
    assert rig.at_the_chute().deliver("A") and rig.left.in_the_chute == ["A"]


def test_a_clock_that_jumps_makes_no_old_state_new(monkeypatch):
    """Bug 2005. The parcel has fallen, and the only state that comes before the drop's end is old."""
    site = at_the_chute(monkeypatch, habits.IgnoresRequests)
    agv, publish, late = site.agv, site.agv.publish, []
    agv.aboard, agv.fell_at, site.places["P"] = 0, site.now - 1, "floor"
    agv.publish, agv.on_lift = lambda *message: late.append(message), lambda kind, station: None
    agv.timestamp = lambda: "2090-01-01T00:00:00Z"
    agv.say()
    site.run(8)
    publish(*late[0])
    site.run(4)
    agv.publish = publish
    assert outcome_after(site, 60) != "delivered"


def record(site):
    """All that its vehicle says from now on."""
    said, say = [], site.agv.say
    site.agv.say = lambda: (said.append((site.now, without_ids(site.agv.state()))), say())
    return said


def test_a_hand_that_takes_the_parcel_from_a_running_drop_looks_like_a_delivery(monkeypatch):
    """Bug 1926. Only the first has delivered, and no node hears anything else in the second."""
    runs = []
    for is_taken in (False, True):
        site = in_its_drop(monkeypatch)
        said, site.agv.on_lift = record(site), lambda kind, station: None
        site.run(0.5)
        site.agv.aboard, site.places["P"] = 0, "hands" if is_taken else "eject-0"
        runs.append((outcome_after(site, 20), said))
    assert runs[0] == runs[1] and runs[0][0] == "delivered"


def test_a_dead_sensor_on_a_vehicle_that_cannot_drop_looks_like_an_empty_deck(monkeypatch):
    """Bug 1121. In the first a person has taken the parcel off, and that vehicle has to work again."""
    runs = []
    for is_aboard in (False, True):
        site = site_with(monkeypatch, having(settings=WITH_SENSOR), "P")
        site.run(200, lambda site=site: site.agv.aboard and site.agv.at.real > 3)
        agv, said = site.agv, record(site)
        agv.aboard, agv.loads = int(is_aboard), list
        agv.end_lift = lambda action, agv=agv: (agv.mark(action, "FAILED"), setattr(agv, "lift", None))
        site.run(40)
        runs.append((site.vehicles[0].driver.end.room, site.ask(HOME, "read", HOME, "P").status.state, said))
    assert runs[0] == runs[1] and runs[0][0] == 1

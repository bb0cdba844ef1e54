"""What the driver does about a vehicle's factsheet, its modes, its battery and the size of its state."""

import json
from itertools import pairwise

import pytest

from skerry.model.ports import Docking
from skerry.runtime.drivers.vda5050.ids import Ids, Kind, unknown_lift
from skerry.transfer.hardware import Lift
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.rigs import AgvSite, Wired
from tests.vehicles.test_routes import AISLE, floor_of
from tests.vehicles.virtual_agv import Agv, entry

PICK = Lift("7", "pick", 0, "induct-0")
CHARGER = floor_of("C.ES")


def with_factsheet(floor=AISLE, version=2, **parts):
    return Wired(having(factsheet=parts, version=version), floor, takes_unlisted_parameters=True)


def actions(*names, scopes=("NODE", "INSTANT"), **more):
    return [{"actionType": name, "actionScopes": scopes, **more} for name in names]


@pytest.mark.parametrize(
    ("longest", "numerical"), [(0, False), (36, False), (32, False), (0, True), (9, True)]
)
def test_every_id_keeps_to_the_limit_and_a_restarted_pilot_reads_its_lift(longest, numerical):
    lift = unknown_lift()
    ids, restarted, forgetful = Ids([]), Ids([lift]), Ids([])
    for one in (ids, restarted, forgetful):
        one.keep_to(longest, numerical=numerical)
    made = [ids.new(Kind.DRIVE, lift, 99_999_999), ids.new(Kind.STATE_REQUEST, lift), *map(ids.new, Kind)]
    assert all(len(one) <= (longest or 36) and (one.isdigit() or not numerical) for one in made)
    assert [restarted.read(one) for one in made[:2]] == [(Kind.DRIVE, lift), (Kind.STATE_REQUEST, lift)]
    assert restarted.read(forgetful.new(Kind.DRIVE, forgetful.read(made[0]).lift, 1)).lift == lift


@pytest.mark.parametrize(("version", "speed"), [(2, "maxSpeed"), (3, "maximumSpeed")])
def test_an_order_has_the_optional_fields_that_are_required_and_none_that_is_not_listed(version, speed):
    listed = {f"order.edges.{speed}": "SUPPORTED", "order.edges.length": "REQUIRED"}
    listed |= {"order.nodes.nodePosition.allowedDeviationXy": "REQUIRED"}
    features = {"optionalParameters": [{"parameter": name, "support": how} for name, how in listed.items()]}
    wired = with_factsheet(version=version, protocolFeatures=features, physicalParameters={"speedMax": 0.8})
    assert wired.reach(3)
    (order,) = wired.agv.orders
    assert (order["edges"][0][speed], order["edges"][0]["length"], wired.pilot.speed_m_s) == (0.8, 3, 0.8)
    assert set(order["nodes"][1]["nodePosition"]) == {"x", "y", "mapId", "allowedDeviationXY"}
    assert isinstance(order["nodes"][1]["nodePosition"]["allowedDeviationXY"], dict) == (version == 3)


def test_a_heading_that_the_factsheet_does_not_allow_is_left_out_and_logged(caplog):
    wired = with_factsheet(protocolFeatures={"optionalParameters": []})
    wired.pilot.on_plan(AISLE, {40: 1.0})
    assert wired.reach(40) and "theta" not in json.dumps(wired.agv.orders)
    assert [(one.message, "theta" in one.why) for one in caplog.records] == [("factsheet_not_met", True)]


def test_orders_and_requests_keep_the_factsheets_intervals():
    wired = with_factsheet(protocolLimits={"timing": {"minOrderInterval": 3, "minStateInterval": 5}})
    assert wired.reach(40)
    for kind, least_s in (("order", 3), ("stateRequest", 5)):
        assert min(b - a for a, b in pairwise(wired.agv.times_of(kind))) >= least_s - 1e-6


def test_a_lift_has_the_parameters_and_blocking_type_that_are_listed_and_no_unlisted_action_is_sent():
    lifts = actions("pick", "drop", actionParameters=[{"key": "stationName"}], blockingTypes=["NONE", "SOFT"])
    wired = with_factsheet(protocolFeatures={"agvActions": lifts})
    assert wired.reach(PICK) and not wired.run(None, 100, lambda pose: pose.halted)
    (action,) = wired.agv.orders[0]["nodes"][0]["actions"]
    assert (action["blockingType"], [one["key"] for one in action["actionParameters"]]) == (
        "SOFT",
        ["stationName"],
    )
    assert [kind for _, kind, _ in wired.agv.got] == ["order"]


def test_a_vehicle_that_cannot_pick_is_named_and_takes_no_parcel():
    wired = with_factsheet(protocolFeatures={"agvActions": actions("cancelOrder")})
    wired.run(40, 5)
    assert (wired.pilot.fault(), wired.pose.stalled, wired.agv.orders) == ("factsheet", True, [])


def test_a_factsheet_that_the_broker_has_not_kept_is_asked_for():
    wired = Wired(Agv, AISLE)
    wired.agv.factsheet = {"physicalParameters": {"speedMax": 0.5}}
    wired.run(None, 1)
    assert wired.pilot.speed_m_s == 0.5


def test_a_restarted_pilot_waits_for_the_factsheet_that_explains_a_numerical_id():
    wired = Wired(having(habits.HasATightFactsheet), AISLE)
    assert wired.reach(PICK)
    factsheet, wired.agv.__class__ = wired.agv.factsheet, Agv
    wired.start()
    wired.agv.factsheet = factsheet
    wired.agv.say()
    assert wired.reach(None) and not wired.pose.last_lift.startswith("unknown")


def test_a_vehicle_that_charges_only_by_actions_on_nodes_gets_them_there():
    wired = with_factsheet(
        CHARGER,
        protocolFeatures={
            "agvActions": actions("pick", "drop", "startCharging", "stopCharging", scopes=["NODE"])
        },
    )
    assert wired.run(0, 2, lambda pose: wired.agv.charging)
    assert wired.reach(3, within_s=4) and not wired.agv.charging


def test_a_battery_that_takes_no_more_than_80_percent_counts_as_full():
    wired = Wired(having(full_percent=80.0), CHARGER)
    wired.agv.percent = 70.0
    assert not wired.run(0, 600, lambda pose: pose.docking is not Docking.ON_CHARGER)
    assert wired.pose.charge == 1 and len(wired.agv.times_of("startCharging")) <= 6
    wired.agv.percent = 40.0
    assert wired.reach(3) and wired.pose.charge == 0.5


def test_so_does_one_at_the_level_in_its_factsheet():
    levels = {"criticalLowChargingLevel": 10, "maximumDesiredChargingLevel": 90}
    wired = with_factsheet(CHARGER, 3, mobileRobotConfiguration={"batteryCharging": levels})
    wired.run(0, 5)
    assert (wired.pose.charge, wired.agv.charging) == (1, False)


@pytest.mark.parametrize("mode", ["MANUAL", "SERVICE", "TEACHIN", "TEACH_IN", "INTERVENED", "STARTUP"])
def test_a_vehicle_that_is_not_automatic_is_named_and_sent_nothing_until_it_is(mode):
    wired = Wired(having(version=3), AISLE)
    wired.run(40, 3)
    wired.agv.mode = mode
    wired.run(0, 0.5)
    wired.agv.got.clear()
    wired.run(0, 100)
    assert (wired.pilot.fault(), wired.pose.halted, wired.agv.got) == ("not_automatic", True, [])
    wired.agv.mode = "AUTOMATIC"
    assert wired.reach(0)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("kind", [(), (habits.OnlyAnswers,)])
@pytest.mark.parametrize("aim", [None, 40], ids=["idle", "blocked"])
def test_requests_do_not_make_a_vehicles_state_grow(kind, version, aim):
    wired, listed = Wired(having(*kind, version=version), AISLE), []
    wired.agv.is_in_the_way = lambda at: True
    wired.run(aim, 1600, lambda pose: listed.append(len(wired.agv.instants)))
    assert max(listed) <= (10 if version == 3 else 70)
    assert wired.pilot.fault() == (aim and "no_headway")


def test_nor_beyond_the_length_in_its_factsheet():
    wired = with_factsheet(protocolLimits={"maxArrayLens": {"state.actionStates": 10}})
    assert not wired.run(40, 600, lambda pose: len(wired.agv.instants) > 10)


def test_a_vehicle_that_ignores_requests_is_silent_only_once_its_own_report_is_overdue():
    wired = Wired(having(habits.IgnoresRequests), AISLE)
    assert not wired.run(None, 100, lambda pose: pose.halted)
    wired.is_up = False
    assert wired.run(None, 40, lambda pose: wired.pilot.fault() == "silent")


@pytest.mark.parametrize("payload", [b"[]", b"{}", b"\xff", b"[" * 100_000, b'{"operatingMode": 3}'])
def test_a_state_that_cannot_be_read_is_named(payload):
    pilot = Wired(Agv, AISLE).pilot
    for now in range(6):
        pilot.on_message("state", payload, now)
        assert pilot.pursue(None, now) is None
    assert pilot.fault() == "unreadable"


def test_a_parcel_that_another_tool_has_had_dropped_does_not_read_delivered(monkeypatch):
    site = AgvSite(monkeypatch, having(habits.NoSensor))
    site.submit("P")
    site.run(100, lambda: site.agv.aboard and site.agv.at.real > 3)
    site.agv.instants.append(entry({"actionId": "hmi-1", "actionType": "drop"}, "FINISHED"))
    site.agv.aboard, site.places["P"] = 0, "the floor"
    assert site.follow("P", for_s=60) != ["delivered"]

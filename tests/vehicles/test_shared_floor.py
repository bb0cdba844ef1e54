"""Vehicles that have only a scanner take their pilots' orders through the VDA 5050 driver."""

from functools import partialmethod
from itertools import pairwise

import pytest
from msgspec.structs import replace

from skerry.floors.layout import layout_of
from skerry.model.vehicle_faults import VehicleFault
from skerry.runtime.drivers.vda5050.writer import Writer
from skerry.transfer.hardware import Lift
from skerry_testbed.fuzz.lif_sketch import Sketch
from tests.pilot.test_pilot import way_between
from tests.pilot.test_right_of_way import obtuse_merge
from tests.pilot.wandering import Wanderers, drawn
from tests.vehicles.solid_agv import DrivenFleet, SolidAgv
from tests.world.floors import fleet_setup_of, open_rows

EQUIPMENT = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n[traffic]\n[scanner]\n"


class Version3(SolidAgv):
    version = 3


def fleet_of(robots, side, air="none", kind=SolidAgv):
    setup = fleet_setup_of(open_rows(side, side), f"fleet.robots = {robots}\n{EQUIPMENT}")
    return DrivenFleet(setup, air, kind)


@pytest.mark.parametrize(("air", "kind"), [("none", Version3), ("good", SolidAgv)])
def test_a_crowd_never_touches_and_keeps_moving(air, kind):
    fleet = fleet_of(16, 14, air, kind)
    assert Wanderers(fleet).run(60) == []
    assert min(vehicle.driven_m for vehicle in fleet.bodies.vehicles) > 3
    orders = [order for robot in fleet.robots for order in robot.agv.orders]
    backs_up = any(edge.get("orientation", 0) > 3 for order in orders for edge in order["edges"])
    assert backs_up or air == "good", "with no radio some are barred"


@pytest.mark.full
def test_without_the_limits_on_edges_they_touch(monkeypatch):
    edge = Writer.edge
    monkeypatch.setattr(Writer, "edge", lambda *given: edge(*given) | {"maxSpeed": 1.5})
    wanderers = Wanderers(fleet_of(40, 22))
    assert any(wanderers.run(30) for _ in range(10))


@pytest.mark.full
@pytest.mark.parametrize("on_tracks", [False, True], ids=["grids", "tracks"])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_other_floors_and_data_sheets(seed, on_tracks, monkeypatch):
    """The layouts allow rotation, since the driver refuses a curve that forbids it (bug 4070)."""
    monkeypatch.setattr(Sketch, "edge", partialmethod(Sketch.edge, rotationAllowed=True))
    fleet = DrivenFleet(drawn(seed, on_tracks=on_tracks).setup)
    assert Wanderers(fleet).run(60) == []
    assert sum(vehicle.driven_m for vehicle in fleet.bodies.vehicles) > 2 * len(fleet.robots)


def test_a_vehicle_with_no_warning_field_is_not_sent_into_a_slow_one_ahead():
    toml = f"fleet.speed_m_s = [1.5, 1.5]\n{EQUIPMENT}warning_field = false\n"
    setup = fleet_setup_of(open_rows(14, 14), toml, [(0, 0), (1, 0)])
    floor, lanes = setup.floor, layout_of(setup.floor, setup.equipment).lanes
    rows = ([y * 14 + x for x in xs] for y in range(4, 10) for xs in (range(2, 12), range(11, 1, -1)))
    row = next(row for row in rows if all(lanes[floor.ground.move(a, b), a] for a, b in pairwise(row)))
    setup.start_cells, setup.speeds_m_s = row[:2], [1.5, 0.3]
    fleet = DrivenFleet(setup, "good")
    fleet.robots[0].route, fleet.robots[1].route = tuple(row[:-1]), tuple(row[1:])
    assert fleet.advance(90, lambda: fleet.robots[0].pose.cell == row[-2])
    assert not fleet.bodies.poses.protective_stops


def alone(kind=SolidAgv):
    fleet = fleet_of(1, 12, kind=kind)
    robot = fleet.robots[0]
    floor, route = fleet.setup.floor, [robot.pilot.stop_cell]
    lanes = layout_of(floor, fleet.setup.equipment).lanes
    for _ in range(5):  # along the lanes
        ways = [way for way in floor.ways_out(route[-1]) if way not in route]
        route.append(max(ways, key=lambda way: lanes[floor.ground.move(route[-1], way), route[-1]]))
    return fleet, robot, tuple(route)


def test_a_cancel_is_confirmed_only_once_the_vehicle_stands():
    fleet, robot, route = alone()
    robot.route = route
    assert fleet.advance(20, lambda: robot.agv.body.speed > 0.5)
    robot.restart()
    cancel = robot.pilot.order.id
    assert fleet.advance(25, lambda: robot.pose is not None and robot.pose.progress.order == cancel)
    assert not (robot.agv.body.speed or robot.agv.body.base)


def test_a_cancel_that_never_arrives_is_never_confirmed():
    class Deaf(SolidAgv):
        def on_instant(self, action):
            pass

    fleet, robot, route = alone(Deaf)
    robot.route = route
    fleet.advance(30)
    assert not robot.agv.orders
    assert robot.wired.pilot.fault() is VehicleFault.REFUSES


def test_it_arrives_although_messages_are_lost():
    class Lossy(SolidAgv):
        count = 0

        def receive(self, topic, body):
            self.count += topic == "order"
            if topic != "order" or self.count % 2 == 0:
                super().receive(topic, body)

    fleet, robot, route = alone(Lossy)
    robot.route = route
    assert fleet.advance(60, lambda: robot.pose.done and robot.pose.cell == robot.route[-1])


def test_an_order_that_the_last_will_has_cancelled_gets_no_update():
    fleet, robot, route = alone()
    robot.route = route
    assert fleet.advance(20, lambda: robot.agv.body.speed > 0.5)
    cancelled = robot.agv.order_id
    robot.wired.kill()
    robot.wired.disconnect()
    fleet.advance(fleet.now + 0.1)
    seen = len(robot.agv.orders)
    robot.wired.connect()
    assert fleet.advance(60, lambda: robot.pose.done and robot.pose.cell == robot.route[-1])
    assert cancelled not in [order["orderId"] for order in robot.agv.orders[seen:]]


def test_a_vehicle_that_ignores_a_turn_is_stopped_before_it_sets_off_and_has_a_fault(caplog):
    class Stiff(SolidAgv):
        def point(self, node, edge):
            if "theta" in node["nodePosition"]:
                node = {"nodePosition": node["nodePosition"] | {"theta": self.theta}}
            return super().point(node, edge)

    setup = obtuse_merge(1)
    way = way_between(setup.floor, "b", "out")
    join = way.index(setup.floor.ground.cell_at("join"))
    setup.start_cells, setup.equipment = [way[join - 1]], replace(setup.equipment, turn_s=3.0)
    fleet = DrivenFleet(setup, kind=Stiff)
    robot = fleet.robots[0]
    assert robot.wired.pilot.fault() is None
    robot.route = tuple(way[join - 1 : join + 2])
    fleet.advance(150)  # by when it has made no headway for long
    assert (robot.pose.cell, robot.pose.halted, robot.pose.stalled) == (way[join], True, True)
    assert fleet.bodies.stands_on(0, fleet.now) == way[join] and not robot.agv.nodes
    assert any("theta" in getattr(record, "why", "") for record in caplog.records)
    assert robot.chassis.fault() is VehicleFault.IGNORES_TURNS


def test_a_vehicle_that_makes_its_turns_has_no_fault():
    fleet, robot, route = alone()
    for way in (route, route[::-1]):
        robot.route = way
        assert fleet.advance(fleet.now + 60, lambda: robot.pose.done and robot.pose.cell == robot.route[-1])
    assert robot.wired.pilot.fault() is None


def test_a_lift_is_done_only_once_it_has_been_made_at_its_cell():
    fleet, robot, route = alone()
    for lift in (Lift("a1", "pick", route[2], "induct-0"), Lift("a2", "drop", route[5], "eject-0")):
        robot.lift, robot.pose = lift, None
        assert fleet.advance(fleet.now + 40, lambda: robot.pose is not None and robot.pose.done)
        assert robot.agv.lifts[-1] == (lift.action, lift.station)
        assert robot.agv.body.cell == lift.cell
    assert len(robot.agv.lifts) == 2


def test_a_load_that_goes_on_the_way_to_its_chute_is_no_delivery():
    fleet, robot, route = alone()
    robot.lift, robot.pose = Lift("a1", "pick", route[0], "induct-0"), None
    assert fleet.advance(20, lambda: robot.pose is not None and robot.pose.done)
    robot.lift = Lift("a2", "drop", route[5], "eject-0")
    assert fleet.advance(40, lambda: robot.pose.cell != route[0])
    robot.agv.aboard = 0
    assert fleet.advance(45, lambda: robot.pose.restarted or robot.pose.done)
    assert robot.pose.restarted and not robot.pose.done
    assert not fleet.advance(90, lambda: robot.pose.done) and len(robot.agv.lifts) == 1


def listing(*names):
    return {"protocolFeatures": {"optionalParameters": [{"parameter": name} for name in names]}}


@pytest.mark.parametrize(
    ("sheet", "words"),
    [
        (listing("orientation", "theta"), "no maxSpeed"),
        (listing("maxSpeed", "theta"), "no orientation"),
        (listing("maxSpeed", "orientation"), "no theta"),
        ({"typeSpecification": {"navigationTypes": ["PHYSICAL_LINE_GUIDED"]}}, "physical line"),
        ({"physicalParameters": {"speedMin": 0.3}}, "top_m_s"),
        ({"physicalParameters": {"accelerationMax": 2.5}}, "accel_m_s2"),
        ({"physicalParameters": {"decelerationMax": 1.0}}, "brake_m_s2"),
        ({"physicalParameters": {"length": 1.1}}, "body_m"),
        ({"physicalParameters": {"length": 0.7, "width": 0.5}}, "least_body_m"),
    ],
)
def test_a_vehicle_that_cannot_keep_the_rules_is_refused(sheet, words, caplog):
    fleet, robot, route = alone(type("Unfit", (SolidAgv,), {"factsheet": sheet}))
    robot.route = route
    fleet.advance(10)
    assert robot.wired.pilot.fault() is VehicleFault.FACTSHEET
    assert any(words in getattr(record, "why", "") for record in caplog.records)
    assert not robot.agv.orders

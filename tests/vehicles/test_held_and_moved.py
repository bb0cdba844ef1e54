"""A vehicle that has only a scanner, in the hands of a person or under an operator's pause."""

import pytest

from tests.known_issues import expect, known_issue
from tests.vehicles.solid_agv import SolidAgv
from tests.vehicles.test_shared_floor import alone


class Handled(SolidAgv):
    """It keeps its order while it is held, as the standard has it, and says nothing of being pushed."""

    version, e_stop = 3, "NONE"

    def state(self):
        state = super().state()
        state["safetyState"]["activeEmergencyStop"] = self.e_stop
        return state

    def events(self):
        return super().events(), self.e_stop

    def catch(self, how):
        self.bodies.hold(self.number, True, self.now)
        self.e_stop = "MANUAL" if how == "e-stop" else "NONE"
        self.paused, self.mode = how == "pause", how if how.isupper() else "AUTOMATIC"
        self.body.halt()
        if how == "MANUAL":
            self.cancel()
            self.body.forget_base()

    def push_to(self, cell, aside=0j):
        assert self.bodies.push(self.number, cell, aside, self.body.heading, self.now)

    def release(self):
        self.e_stop, self.paused, self.mode = "NONE", False, "AUTOMATIC"
        self.bodies.hold(self.number, False, self.now)


def under_way():
    fleet, robot, route = alone(Handled)
    robot.route = route
    assert fleet.advance(30, lambda: robot.pose.cell == route[2])
    return fleet, robot, route


@pytest.mark.parametrize("how", ["e-stop", "INTERVENED", "MANUAL", "pause", "field"])
def test_a_vehicle_that_is_pushed_back_has_no_order_and_no_passage_when_it_is_released(how):
    fleet, robot, route = under_way()
    robot.agv.catch(how)
    fleet.advance(fleet.now + 0.5)
    old, orders = robot.agv.order_id, len(robot.agv.orders)
    robot.agv.push_to(route[0])
    fleet.advance(fleet.now + 3)
    assert not robot.agv.nodes or robot.agv.order_id != old
    if how != "field":
        assert len(robot.agv.orders) == orders and not robot.pilot._base.holder._passages
    robot.agv.release()
    assert fleet.advance(fleet.now + 60, lambda: robot.pose.done and robot.pose.cell == route[-1])


@known_issue(4270, "a vehicle that is pushed back while its robot is frozen goes on with its order")
def test_a_vehicle_that_is_pushed_back_while_its_robot_is_frozen_has_no_order_when_it_is_released():
    fleet, robot, route = under_way()
    robot.wired.is_up, robot.step = False, robot.wired.tick
    robot.agv.catch("e-stop")
    fleet.advance(fleet.now + 0.5)
    robot.agv.push_to(route[0])
    fleet.advance(fleet.now + 3)
    expect(not robot.agv.nodes, robot.agv.nodes)


def test_a_vehicle_that_is_pushed_while_its_robot_is_frozen_gets_the_messages_of_one_that_is_not():
    """Bug 4270. Both have to drive their whole base, so only an order that crawls would be safe for both."""

    def messages(*, is_pushed):
        fleet, robot, route = under_way()
        robot.wired.is_up, robot.step = False, robot.wired.tick
        if is_pushed:
            robot.agv.catch("e-stop")
            fleet.advance(fleet.now + 0.5)
            robot.agv.push_to(route[0])
        fleet.advance(fleet.now + 3)
        limits = [[edge["maximumSpeed"] for edge in order["edges"]] for order in robot.agv.orders]
        return limits, robot.agv.times_of("cancelOrder")

    limits, _ = calm = messages(is_pushed=False)
    assert messages(is_pushed=True) == calm and max(limits[-1]) > 1


def test_a_paused_vehicle_that_nobody_moves_gets_no_cancel_that_might_end_its_pause():
    fleet, robot, _ = under_way()
    robot.agv.catch("pause")
    cancels = robot.agv.times_of("cancelOrder")
    fleet.advance(fleet.now + 10)
    assert robot.agv.times_of("cancelOrder") == cancels


@pytest.mark.parametrize("paused", ["the fleet", "the cell ahead"])
def test_during_a_pause_no_order_starts_a_vehicle_that_was_left_between_two_cells(paused):
    fleet, robot, route = alone(Handled)
    fleet.advance(5)
    orders, middles = fleet.radio.orders, fleet.bodies.middles
    orders.has_a_pause, orders.fleet_is_paused = True, paused == "the fleet"
    orders.paused_cells = {route[1]}
    robot.agv.catch("MANUAL")
    fleet.advance(6)
    here, ahead = (complex(middles.point(cell).x_m, middles.point(cell).y_m) for cell in route[:2])
    robot.agv.push_to(route[0], 0.4 * (ahead - here))
    fleet.advance(8)
    robot.agv.release()
    fleet.advance(30)
    assert not robot.agv.orders and not robot.pose.done
    orders.has_a_pause = False
    assert fleet.advance(60, lambda: robot.pose.done and fleet.bodies.stands_on(0, fleet.now) is not None)


def test_a_vehicle_that_is_barred_during_a_pause_does_not_start_when_its_way_is_cleared():
    fleet, robot, route = under_way()
    robot.agv.catch("field")
    fleet.radio.orders.has_a_pause = fleet.radio.orders.fleet_is_paused = True
    fleet.advance(fleet.now + 8)
    driven_m = robot.agv.body.driven_m
    robot.agv.release()
    fleet.advance(fleet.now + 10)
    assert robot.agv.body.driven_m == driven_m and robot.pose.cell != route[-1]

from skerry.floors.floor import parse_floor
from tests.runtime.test_vda5050 import Talk

MAP = "type octile\nheight 3\nwidth 8\nmap\n{}\n.@@@@@@.\n........"
OPEN, CLOSED = parse_floor(MAP.format("E......S")), parse_floor(MAP.format("E..@@..S"))


def at(x):
    return {"agvPosition": {"x": x, "y": 0.0, "positionInitialized": True}}


def test_a_vehicle_that_stops_inside_an_aisle_as_that_is_closed_is_led_out():
    talk, chute = Talk(OPEN), OPEN.ejects[0]
    order_id = talk.turn(0, chute, **at(0.0))["orderId"]
    talk.turn(1, chute, orderId=order_id, driving=True, **at(2.0))
    talk.pilot.on_plan(CLOSED)
    sent = [talk.turn(now, chute, orderId=order_id, **at(3.0)) for now in range(2, 30)]
    assert any(body and "nodes" in body for body in sent), "it never gets another order"


def places(order):
    return [(node["nodePosition"]["x"], node["nodePosition"]["y"]) for node in order["nodes"]]


def test_it_leaves_by_the_nearer_end_and_goes_on_by_the_new_floor():
    talk, chute = Talk(OPEN), OPEN.ejects[0]
    order_id = talk.turn(0, chute, **at(0.0))["orderId"]
    for _ in range(2):
        talk.pilot.on_plan(CLOSED)
    cancel = talk.turn(1, chute, orderId=order_id, driving=True, **at(3.0))
    assert cancel["actions"][0]["actionType"] == "cancelOrder"
    way_out = talk.turn(2, None, orderId=order_id, **at(3.2))
    assert places(way_out) == [(3.2, 0), (3, 0), (2, 0)]
    assert CLOSED.reachable[talk.pose.cell] and not talk.pose.done
    onward = talk.turn(4, chute, orderId=way_out["orderId"], **at(2.0))
    assert places(onward) == [(2, 0), (0, 0), (0, -2), (4, -2)]


def test_a_vehicle_that_is_put_into_an_aisle_that_was_closed_before_its_last_order_stays_there():
    talk, chute = Talk(OPEN), OPEN.ejects[0]
    talk.pilot.on_plan(CLOSED)
    order_id = talk.turn(0, chute, **at(0.0))["orderId"]
    assert talk.turn(5, chute, orderId=order_id, **at(3.0)) is None and talk.pose.halted


def test_it_is_led_out_though_its_robot_restarts():
    talk, chute = Talk(OPEN), OPEN.ejects[0]
    order_id = talk.turn(0, chute, **at(0.0))["orderId"]
    talk.pilot.on_plan(CLOSED)
    talk.turn(1, chute, orderId=order_id, driving=True, **at(3.0))
    restarted = Talk(CLOSED, talk.memory)
    sent = [restarted.turn(now, chute, orderId=order_id, **at(3.0)) for now in range(2, 30)]
    ways = [places(body) for body in sent if body and "nodes" in body]
    assert ways[:1] == [[(3, 0), (2, 0)]]

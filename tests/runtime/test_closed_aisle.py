from skerry.model.floor import parse_floor
from tests.known_issues import expect, known_issue
from tests.runtime.test_vda5050 import Talk

MAP = "type octile\nheight 3\nwidth 8\nmap\n{}\n.@@@@@@.\n........"
OPEN, CLOSED = parse_floor(MAP.format("E......S")), parse_floor(MAP.format("E..@@..S"))


def at(x):
    return {"agvPosition": {"x": x, "y": 0.0, "positionInitialized": True}}


@known_issue(56, "the pilot takes a closed cell for a place off the map")
def test_a_vehicle_that_stops_inside_an_aisle_as_that_is_closed_is_led_out():
    talk, chute = Talk(OPEN), OPEN.ejects[0]
    order_id = talk.turn(0, chute, **at(0.0))["orderId"]
    talk.turn(1, chute, orderId=order_id, driving=True, **at(2.0))
    talk.pilot.on_plan(CLOSED)
    sent = [talk.turn(now, chute, orderId=order_id, **at(3.0)) for now in range(2, 30)]
    expect(any(body and "nodes" in body for body in sent), "it never gets another order")

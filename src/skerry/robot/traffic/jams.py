"""When a robot that gets nowhere gives up its place and drives off, which thins out a jam from its edge.

At a bottleneck it does so within seconds, since a crowd there would shut in those that come through. Where
there are many ways that would only make more traffic, so it holds out for longer.
"""

from math import inf

from skerry.robot.traffic.blocks import block_ahead, is_coming_out
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.gate import Gate
from skerry.robot.traffic.manoeuvres import DriveOff, Manoeuvre, Rest

_AT_A_BOTTLENECK_S = 6.0
_ELSEWHERE_S = 22.0
_AT_A_BLOCK_S = 35.0  # it has a turn to lose


def patience_s(driver: Driver, manoeuvre: Manoeuvre) -> float:
    """From when it last got anywhere."""
    waits = driver.has_arrived and isinstance(manoeuvre, Gate | Rest)
    if manoeuvre.is_settled or manoeuvre.has_a_turn or not (driver.blocker is not None or waits):
        return inf
    if block_ahead(driver):
        return inf if is_coming_out(driver) else _AT_A_BLOCK_S
    if isinstance(manoeuvre, DriveOff):
        return _AT_A_BLOCK_S
    if manoeuvre.is_at_its_queue:
        return _AT_A_BLOCK_S if isinstance(manoeuvre, Gate) else _ELSEWHERE_S
    is_in_a_crowd = not waits and driver.saw_life_at >= driver.trail.since  # and not among dead robots
    is_near = driver.road_map.is_near_a_bottleneck[driver.here]
    return _AT_A_BOTTLENECK_S if is_in_a_crowd and (is_near or isinstance(manoeuvre, Rest)) else _ELSEWHERE_S


def dithers(driver: Driver, manoeuvre: Manoeuvre) -> bool:
    """Asked when its job changes. If that happens again and again, it gets nowhere with nobody in its way."""
    return not manoeuvre.is_settled and driver.now >= driver.trail.since + _ELSEWHERE_S

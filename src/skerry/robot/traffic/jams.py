"""When a robot that gets nowhere gives up its place and drives off, which thins out a jam from its edge.

At a bottleneck it does so within seconds, since a crowd there would shut in those that come through. Where
there are many ways that would only make more traffic, so it holds out for longer. It always leaves early
enough to be well away before it has got nowhere for a minute, so a slow vehicle leaves sooner.
"""

from math import inf

from skerry.robot.traffic.blocks import block_ahead, is_coming_out
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.gate import Gate
from skerry.robot.traffic.manoeuvres import DriveOff, Manoeuvre, Rest

_AT_A_BOTTLENECK_S = 6.0
_ELSEWHERE_S = 22.0
_CLEAR_BY_S = 42.0
_TURN_TO_LOSE_S = 8.0  # more, in the queue for a door
_LEGS_TO_LEAVE = 6


def leaves_at(driver: Driver, manoeuvre: Manoeuvre, jitter: float) -> float:
    road_map, since = driver.road_map, driver.trail.since
    if manoeuvre.is_settled or manoeuvre.has_a_turn:
        return inf
    latest_s = max(_CLEAR_BY_S - _LEGS_TO_LEAVE * road_map.leg_s, _CLEAR_BY_S / 2)
    waits = driver.has_arrived and isinstance(manoeuvre, Gate | Rest)
    if block_ahead(driver):
        return inf if is_coming_out(driver) else since + latest_s
    if isinstance(manoeuvre, Gate) and manoeuvre.is_at_its_queue:
        return since + latest_s + _TURN_TO_LOSE_S
    if driver.now >= since + latest_s and driver.clears_at() > since + _CLEAR_BY_S + _TURN_TO_LOSE_S * (
        driver.blocker is None
    ):
        return inf if driver.blocker is None and driver.here in road_map.narrow else driver.now
    if driver.blocker is None and not waits:
        return inf
    is_in_a_crowd = driver.saw_life_at >= since  # and not among dead robots
    is_in_a_crowd &= not (waits or manoeuvre.is_at_its_queue or isinstance(manoeuvre, DriveOff))
    is_near = road_map.is_near_a_bottleneck[driver.here] or isinstance(manoeuvre, Rest)
    patience_s = jitter * (_AT_A_BOTTLENECK_S if is_in_a_crowd and is_near else _ELSEWHERE_S)
    return max(
        since + min(patience_s, latest_s), driver.moved_at + road_map.leg_s * isinstance(manoeuvre, Gate)
    )


def dithers(driver: Driver, manoeuvre: Manoeuvre) -> bool:
    """Asked when its job changes. If that happens again and again, it gets nowhere with nobody in its way."""
    return not manoeuvre.is_settled and driver.now >= driver.trail.since + _ELSEWHERE_S

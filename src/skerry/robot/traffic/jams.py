"""When a robot that gets nowhere gives up its place and drives off, which thins out a jam from its edge.

In a crowd it does so within seconds, since a crowd that grows shuts in those in its middle. It knows a crowd
by how many have been in its way, and at a bottleneck one is enough. Otherwise leaving would only make more
traffic, so it holds out for longer. It always leaves early enough to be well away before it has got nowhere
for a minute, so a vehicle that is slow to start and turn leaves sooner. The time that a low top speed adds to
its driving is no sign of a jam, and does not count.
"""

from math import inf

from skerry.floors.layout import Role
from skerry.robot.traffic.blocks import block_ahead
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.gate import Gate
from skerry.robot.traffic.manoeuvres import DriveOff, Manoeuvre, Rest

_IN_A_CROWD_S, _AT_A_BOTTLENECK_S = 6.0, 13.0
_ELSEWHERE_S = 15.0
_A_CROWD, _A_CROWD_IF_SPARE = 3, 2  # hold-ups
_CLEAR_BY_S = 36.0
_UNHINDERED_BY_S = (38.0, 50.0)  # while nobody is in its way; the second, if leaving would be no quicker
_CLEAR_OF_A_DOOR_BY_S = 48.0  # it has a turn to lose there
_LEGS_TO_LEAVE = 6
_SLOW_M_S = 1.0  # the times above hold for any vehicle that is faster


def leaves_at(driver: Driver, manoeuvre: Manoeuvre, jitter: float) -> float:
    has_parked = driver.has_arrived and driver.road_map.roles[driver.here] == Role.PARKING
    if manoeuvre.is_settled or manoeuvre.has_a_turn or has_parked:
        return inf
    since, leg_s = _stuck_since(driver), driver.road_map.pace.leg_s
    latest = since + max(_CLEAR_BY_S - _LEGS_TO_LEAVE * leg_s, _CLEAR_BY_S / 2)
    if block_ahead(driver):
        return inf  # it goes on or backs out, as the depths say
    if isinstance(manoeuvre, Gate) and manoeuvre.is_at_its_queue:
        return max(latest, since + _CLEAR_OF_A_DOOR_BY_S - _LEGS_TO_LEAVE * leg_s)
    if driver.now >= latest and not _gets_clear_in_time(driver, since):
        return driver.now
    if driver.blocker is None and not (driver.has_arrived and isinstance(manoeuvre, Gate | Rest)):
        return inf
    at = min(since + jitter * _patience_s(driver, manoeuvre), latest)
    return max(at, driver.moved_at + leg_s) if isinstance(manoeuvre, Gate) else at


def _stuck_since(driver: Driver) -> float:
    trail, lost_s_a_metre = driver.trail, 1 / driver.state.speed_m_s - 1 / _SLOW_M_S
    if lost_s_a_metre <= 0:
        return trail.since
    return trail.since + lost_s_a_metre * (trail.driven_m + driver.road_map.floor.cell_m)


def _gets_clear_in_time(driver: Driver, since: float) -> bool:
    """By the route that it has."""
    if driver.blocker is not None:
        return driver.clears_at() <= since + _CLEAR_BY_S
    if driver.here in driver.road_map.narrow:
        return True  # turning round would be no quicker
    by_leaving = driver.now + _LEGS_TO_LEAVE * driver.road_map.pace.leg_s
    usually_by, at_last_by = (since + one for one in _UNHINDERED_BY_S)
    return driver.clears_at() <= max(usually_by, min(by_leaving, at_last_by))


def _patience_s(driver: Driver, manoeuvre: Manoeuvre) -> float:
    if driver.hold_ups >= (_A_CROWD_IF_SPARE if manoeuvre.is_spare else _A_CROWD):
        return _IN_A_CROWD_S
    if not (driver.road_map.is_near_a_bottleneck[driver.here] or isinstance(manoeuvre, Rest)):
        return _ELSEWHERE_S
    if driver.blocker is None or manoeuvre.is_at_its_queue or isinstance(manoeuvre, DriveOff):
        return _AT_A_BOTTLENECK_S
    is_among_the_dead = driver.saw_life_at < driver.trail.since
    return _AT_A_BOTTLENECK_S if is_among_the_dead else _IN_A_CROWD_S


def dithers(driver: Driver, manoeuvre: Manoeuvre) -> bool:
    """Asked when its job changes. If that happens again and again, it gets nowhere with nobody in its way."""
    patience_s = max(_ELSEWHERE_S, _LEGS_TO_LEAVE * driver.road_map.pace.leg_s)
    return not manoeuvre.is_settled and driver.now >= _stuck_since(driver) + patience_s

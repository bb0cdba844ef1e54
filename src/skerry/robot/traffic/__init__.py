"""How a solid robot shares the floor, by the layout and by sight alone. docs/traffic.md has the rules.

navigator    keeps a stack of manoeuvres, and tells the robot where it is
manoeuvres   what they have in common; driving off, and resting
queues       lines, berths, chargers, and the places to wait before a block
blocks       who backs out of a passage that is one cell wide
driver       follows one route, notices when it is blocked, and finds a way round
road_map     what all robots of a process derive from one floor
router       the search for the cheapest route
"""

from skerry.robot.traffic.navigator import TrafficNavigator
from skerry.robot.traffic.road_map import road_map_of

__all__ = ["TrafficNavigator", "road_map_of"]

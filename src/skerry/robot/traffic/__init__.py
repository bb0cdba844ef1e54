"""How a solid robot shares the floor, by the layout, the clock and sight. docs/traffic.md has the rules.

navigator    keeps a stack of manoeuvres, and tells the robot where it is
manoeuvres   what they have in common; driving off, and leaving a jam
rests        parking, or driving round where there is no parking
errands      what a job asks for: a charger, or any other place that takes one robot
visit        lines and berths
passing      how a robot gets past one that has stopped in a line
lights       when a robot stops for a light, waits in its line, or comes back later
meetings     who turns round when two meet in a passage
driver       follows one route, notices when it is blocked, and finds a way round
obstacles    which robots in its way it takes to stay there
trail        since when a robot has got nowhere
road_map     what all robots of a process derive from one floor
router       the search for the cheapest route
"""

from skerry.robot.traffic.navigator import TrafficNavigator
from skerry.robot.traffic.road_map import road_map_of

__all__ = ["TrafficNavigator", "road_map_of"]

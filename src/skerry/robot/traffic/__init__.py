"""How a solid robot shares the floor, by the layout and by sight alone. docs/traffic.md has the rules.

navigator    keeps a stack of manoeuvres, and tells the robot where it is
manoeuvres   what they have in common; driving off, leaving a jam, and resting
errands      what a job asks for: a charger, or any place in a block
visit        lines and berths
gate         the queue before a passage that is one cell wide
blocks       who backs out of such a passage
depths       how far each cramped cell is from open floor
jams         when a robot gives up its place in a crowd
driver       follows one route, notices when it is blocked, and finds a way round
obstacles    which robots in its way it takes to stay there
trail        since when a robot has got nowhere
road_map     what all robots of a process derive from one floor
tolls        what keeps routes in single file before a passage, and leads them out of a jam
router       the search for the cheapest route
"""

from skerry.robot.traffic.navigator import TrafficNavigator
from skerry.robot.traffic.road_map import road_map_of

__all__ = ["TrafficNavigator", "road_map_of"]

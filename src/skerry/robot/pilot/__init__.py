"""Drives a vehicle that has only a scanner along its navigator's routes. docs/scanners.md has the rules.

    limits      how fast a vehicle may drive each part of a step, so that no two can touch
    turns       the parts into which a turn on the spot is cut, so that it touches nobody
    base        the part of the way that has been released, and the orders that say so
    intents     what a vehicle's beacon says, and what the beacons of others mean for it
    clearance   on tracks, the cells on which a vehicle bars a step, and whether several can all get on
    right_of_way  on tracks, whether the next step would lock it with another
    passages    gets leave to omit a creep, from the plan or from a crossing's owner
    standstills what to do when the vehicle is barred, or stands between two cells
    pilot       decides when to release the next cell

Safety rests on `limits`, `turns`, `base` and `passages` alone. Beacons only spare vehicles from stopping each
other.
"""

from skerry.robot.pilot.pilot import Pilot

__all__ = ["Pilot"]

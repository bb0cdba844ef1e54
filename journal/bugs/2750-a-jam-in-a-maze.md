# 2750. A jam in a maze (open, as a part of 1225)

## How it showed
Fuzz seed 500042474 breaks promise 7, since the changes of timing after commit f3c79fae gave it another history. Robot-1 stays within 3 m of one spot from 438 s to 506 s. The seed breaks no other promise. Seed 500278014 has a stand of 66 s, and had none at f3c79fae. It has not been traced, and may be of another kind.

## Cause
Only the robots' positions have been read. Five of the eight robots meet in a few passages that are one cell wide. Robot-1 stands in the top row from 450 s, with a carrier on one side and robot-7 on the other, and two more robots close the way down. The knot comes undone by itself, one robot at a time.

It is not known whether a change has made such jams longer, or the seed has only come upon one.

The stand of 63 s in seed 2000003161, at 4f699e63, was of this kind. Two slow robots met a file of seven in a door, whose light nobody heeded yet. The file had to back out from its tail, at about 10 s a robot.

## Fix
None yet.

## Test
The seed passes since [entry 3250](../3250-overload-and-lights.md), but only because its history has shifted. Its vehicles and its maze are of the kind of [1225](702-slow-vehicles-in-a-crowd.md), whose test stands for both.

## Cost
None, as nothing has changed.

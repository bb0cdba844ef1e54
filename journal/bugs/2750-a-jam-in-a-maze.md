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
The seed passed after [entry 3250](../3250-overload-and-lights.md), but only because its history had shifted. Its vehicles and its maze are of the kind of [1225](702-slow-vehicles-in-a-crowd.md).

Since e89dd4c4 it has three stands of 61 to 63 s, although `robot/traffic` is the same as in 0.5.0. We read the navigators' manoeuvres. A move with a turn takes these vehicles 4 s.

- Robot-6 meets robot-5 at a belt in a dead end, backs out, and leaves by a winding passage.
- Robot-0 goes off to rest, drives round a small loop, and comes back the same way.
- Robot-2 waits 34 s at the light before its chute, and spends the rest of the minute on turns and its drop.

The seed's test in `tests/fuzz/test_chute_cases.py` is now marked with 1225. It still fails outright for a stand of over 70 s, or for any other broken promise.

## Cost
None, as nothing has changed.

# 1470. A robot circled or stood before a dead one for good

## How it showed
The fixer of traffic traced a jam of [bug 940](940-jams-on-tracks.md) in which a robot had a free way behind it and never took it. So we put one dead robot on a lone robot's usual way, on the fuzzer's floors, wherever another way led round it.
In one case of twenty on grids, and one of three on tracks, the robot never arrived. Most drove off, came back and drove off again. The fuzzer missed it because it tows a dead robot within two minutes.

## Cause
Promise 7 excuses a robot only if a fault blocks its *only* way. Three rules made a dear way count as none.

- A robot in the way cost a route 180 s at most, and backing out of an aisle or deeper into a pocket can cost more. For a slow vehicle, those seconds are worth fewer cells.
- A robot left after 6 to 15 s, and had forgotten the other when it came back. So the cost seldom got near that limit.
- The queue before a passage and the line of a station had their own patience with a dead robot, which also began anew after each lap.

## Fix
`robot/traffic/obstacles.py` adds up the waits before a cell over the whole trip, until the robot sees that cell free. After 20 s the cell gets the highest toll that the router has. The queue and the line ask the same record.

## Test
Each case of `tests/traffic/test_dead_robots.py` fails without the fix.

## Cost
These are navigators alone, at 1.5 or 0.5 m/s, on floors that we had not looked at. A robot had 270 s and twice its usual time. They were measured before the last rule, for a dead robot on a place to wait.

| floors | cases | never arrived, before | after | within 6 m for a minute, before | after |
| --- | --- | --- | --- | --- | --- |
| 150 seeds from 30,600,000 | 1,138 | 59 | 2 | 25 | 10 |
| 40 seeds from 35,600,000 | 85 | 31 | 1 | 11 | 0 |

The last two columns are stricter than the checker, since they excuse no parking. Crowds hardly notice the change: 250 runs on 50 hard floors had 5,558 deliveries in place of 5,560, and 20 runs of 12 robots at a door had the same longest trips.

## What was tried and failed
Lifting only the limit of 180 s ended the stand that we had traced, but 66 of 1,474 robots still circled.

One case is left, on the tracks of seed 35,500,024. A robot that is leaving a jam stands before the dead one until that is towed. We did not trace it.

# 2430. One alarm for one fault

## The problem
`skerry status` and the console listed symptoms. One dead station of six made six lines, and an emergency stop of 600 robots made 600, which filled the console's list.
Few lines said what to do.

## Options
| option | verdict |
| --- | --- |
| Nest the effects inside `problems`, as an earlier attempt did (commit e0382b6b) | A program that looks for `replica_behind` in `problems` would no longer find it. |
| Group all problems of one kind | Two flat robots need two people, and the second would be overlooked. |
| Keep `problems`, and add `alarms`, which holds each problem exactly once | Chosen. The exit status and old programs read `problems`, so grouping can't change them. |

A problem goes beneath another only if that explains all of it. A station that names two lagging mirrors, of which one is down, keeps its own alarm.
So do two overdue parcels beside one flat carrier. The earlier attempt joined every emergency stop, and compared only the numbers of mirrors.

Several nodes share an alarm only if they share something else: a zone, a broker, a spot on the floor, the moment of their last reports, or being most of the fleet.
Nothing says when a station went down. So an outage and a group of silent eject stations are joined, but both stay in the alarm's first line.

The nodes that a station waits for are read from its `detail`. A field of their own would be sturdier. If the wording changes, the problem becomes an alarm of its own, and a test on real processes fails.

## Cost
These are processor times for a made-up status of 4,320 nodes, all 1,314 eject stations of which were silent.

| its 3,000 robots | problems | alarms | finding the problems | grouping them |
| --- | --- | --- | --- | --- |
| all under an emergency stop | 4,326 | 3 | 31 ms | 13 ms |
| all in one jam | 4,326 | 3 | 72 ms | 24 ms |
| all flat | 4,326 | 3,008 | 29 ms | 16 ms |
| half silent, and half held up | 4,276 | 1,508 | 81 ms | 16 ms |

The last row took 1,547 ms until the search for a blocker was limited to nearby robots.

## What failed
The first rule for waiting stations skipped those with no `time`. Two such stations were then each other's cause, and the grouping never ended. A station that waits is now never the cause of another's wait.

# 2520. Strict lanes, and lights by the clock

## The problem
Two rounds of timers had not ended the jams of bugs 700, 702, 940, 1225 and 2032. The old rules also needed a robot to see who stood beside it, and let it drive against a lane after two seconds.
A vehicle with a scanner sees only ahead, and crawls against a lane.

## The design
[docs/traffic.md](../docs/traffic.md#the-rules) has the rules. Lanes are one-way except past a dead robot, two-way passages run on lights by a logical clock, and one rule makes a robot leave a jam.
They replace the queues before passages (`gate`), the second router with its tolls, and most of the rules for leaving jams.
The depth of a cell is still needed, since two robots whose clocks disagree must settle a meeting without them. So is the trail, which measures what promise 7 measures.

## What each choice gained
The figures are from navigators alone, with no radio. Most are of single runs, so a few percent are noise.

| choice | without it | with it |
| --- | --- | --- |
| Strict lanes, with no short cuts at berths (sorter, deliveries an hour) | 19,062 | 18,270 |
| Vehicles with holds keep those short cuts | 18,270 | 18,738 |
| A robot waits 1.5 s, and not 0.5 s, for a place at the side of a line, since the way to the tail is now longer | 18,810 | 19,152 |
| A robot that turns off at a junction has a longer green (longest trips on bug 2032's cross) | 425 to 587 s | 364 to 459 s |
| An older ticket comes back before the green, and not after it (longest trips of 8 robots at a dead end, 8 seeds) | 264 to 518 s | 216 to 277 s |
| A robot that is blocked near a busy station leaves after 6 s (floors with a stand of 45 s, and of 60 s, among 36 hard ones) | 15 and 5 | 10 and 4 |
| The same at every station (sorter) | 19,044 | 17,352, so it holds only at bottlenecks and for spare robots |

**Lights cost capacity.** Six robots make 109 trips through a door where they made 127, and eight make 98 to a dead end where they made 106. So a robot heeds a light only after it has met another there.

## What failed
- **Letting a robot that had waited for 30 s drive against lanes** put it into the exit of the passage for which it queued. Now only a robot that is leaving may do so.
- **Taking a cell that is always found taken for a dead robot** did the same, since the head of a line is always taken. A line now counts as dead only if a whole green has not moved it.
- **Laps without a stop,** where there is no parking, made more conflicts than standing on the road.
- **Dropping every track that lies on another** seemed to cure bug 940's ring. But the road shrank, so the fuzzer drew another floor for that seed. A toll on such tracks keeps the floors as they were.
- **Costs and rests that grow with a vehicle's slowness** showed no gain beyond the noise. Nor did leaving sooner for some minutes after a long stand.
- **Leaving crossings free by the clock,** so that robots which circle let a waiting one out (bug 940), worked only when the clock's phase was lucky.
- **The first version broke promise 7 twice on solid-peak with every radio mute.** Spare robots hunted for the nearest parking cell and filled the aisle. They now spread over far cells, and leave as soon as they are blocked.
  Where 220 robots seek two belts, stands of 50 s fell from about 45 to 1 or none, as with the old rules, and that run of solid-peak kept the promise.

## What it achieved
Before the last changes, navigators alone delivered 100% of the old rules' figure on sorter, solid-overload and season, and 105% on narrows. Each is one seed.
On the fuzzer's floors under a load that never ends, long stands were about as common as before on grids, and more common on tracks.

**None of the five bugs is closed.**

| bug | before | now | what is missing |
| --- | --- | --- | --- |
| 700, the door | 134 to 245 s | 139 to 231 s | Robots that are turned away come back in no order. That needs tickets that are sent. |
| 700, the chute in a passage | over 600 s | over 600 s | The same. |
| 702 and 1225 | stands of 121, 203, 74 and 74 s | 19 to 40, 52 to 104, 50 to 66 and 59 to 81 s | Vehicles of 0.5 m/s² need 3 s for each cell of a queue. |
| 940 | 246 s | 189 s | Robots on tracks that touch can still starve one another, or wait in a circle. |
| 2032 | 542 to 610 s | 270 to 465 s | A period is 167 s, so one missed green is too many. |

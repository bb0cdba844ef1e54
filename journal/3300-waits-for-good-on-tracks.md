# 3300. Why vehicles with scanners waited for good on tracks

## The problem
Of 48 fresh fuzz seeds with scanners, 29 had grids, and 27 of those passed. Of the 19 with tracks, 6 failed and 3 more were stopped after 150 s of processor time. None had a contact.
We drew the first long stand of each failing floor, with every nearby pilot's state for each second. Most were no property of the floor, but plain mistakes in [the rules for waiting](2880-where-vehicles-wait-on-tracks.md).

| what the pictures showed | change |
| --- | --- |
| A vehicle waited for good with a free track ahead. Every step out of a junction was taken to begin with a turn, so its follower seemed to bar it. | A step's circle counts only if the path turns there. |
| A vehicle deferred to one that was waiting for it. After 2.5 s its navigator took another way, which began the deferring anew. | It defers to none whose path it bars, and its navigator isn't told while it only defers. |
| Three or four vehicles filled a small loop, though no two were locked. | The search for a lock takes all nearby vehicles, as in a banker's algorithm. |
| Two vehicles in dead ends each wanted the other's cell. Neither moved, so neither navigator learnt why. | After 15 to 30 s a vehicle *dares*: it leaves those that have stood for 10 s to its scanner. No safety rests on beacons. |
| Navigators left a junction after 6 to 15 s, against a lane and at a crawl. A turn at one takes longer than that. | On tracks they wait 18 s more. |
| A vehicle had backed up to within 3 cm of its follower. To drive on it aimed at the next middle, which took a turn, and neither had room for one. | It drives straight on if that ends within 5 cm of the middle. |
| With no radio, a queue backed up for many metres. On cells under 1 m apart, each seemed to bar another track. | Followers don't count, and a vehicle backs up by one cell more each time. |

## Each change by itself
These are from navigators and pilots alone, on the fuzzer's layouts with up to 12 robots, for 400 s under a load that never ends. *Stuck* is the robot-seconds beyond 45 s within 4 m of one spot. One floor can double that figure, so only large differences count.

| 24 layouts, a good radio; each row adds to those above | deliveries | stuck |
| --- | --- | --- |
| before | 219 | 1,704 |
| circles only where the path turns | 235 | 2,397 |
| navigators wait longer (264 by itself) | 286 | 2,745 |
| no deferring to one that waits | 326 | 1,907 |
| locks of several vehicles | 332 | 1,401 |

| 32 other layouts, a good radio | deliveries | stuck | layouts still stuck at the end |
| --- | --- | --- | --- |
| all of the above | 448 | 5,475 | 3 |
| daring after 15 to 30 s (kept) | 470 | 1,883 | 0 |
| after 8 to 18 s | 457 | 2,682 | 2 |
| after 25 to 45 s | 471 | 1,951 | 0 |
| for one step only | 465 | 2,596 | 1 |

| 32 layouts, no radio | deliveries | stuck | layouts still stuck at the end |
| --- | --- | --- | --- |
| all but the last two changes | 229 | 15,270 | 10 |
| driving straight on | 238 | 12,059 | 6 |
| one cell more each time (kept) | 227 | 12,402 | 4 |
| a random number of cells | 231 | 13,029 | 11 |

On 24 layouts that no choice had been tried on, all changes together did this. **With no radio they gained nothing that shows.**

| radio | deliveries | stuck | layouts with a stand of over 100 s | stuck at the end |
| --- | --- | --- | --- | --- |
| good | 292 to 396 | 1,855 to 572 | 3 to 0 | 2 to 0 |
| none | 207 to 221 | 9,452 to 9,778 | 15 to 16 | 6 to 10 |

On racetrack.lif, sixteen virtual VDA 5050 vehicles on real nodes delivered 70 of 80 parcels in time, in place of 56. [That floor can't deliver all](2862-who-creeps-on-tracks.md).

## What gained nothing
- Ignoring every rule after a wait of 15 s, before the other changes: 271 deliveries against 286.
- Remembering for 10 s the cell before which a vehicle was kept waiting: 315 against 326.
- Taking a standing robot for dead after 45 s in place of 20: 321 against 332.
- Rests that don't grow with the time that it took to get away: 494 against 496.
- Backing up round bends of up to 60°, by turns in parts. It freed fuzz seed 37340003, where two queues meet on crossing loops with no radio. But on two sets of 24 layouts with no radio, deliveries went from 216 to 211 and from 364 to 375, and as many were stuck at the end. That was too little for a new kind of turn.
- Navigators that wait 8 s more on grids too gained 1 to 5% there, but had more stands of 45 s on the sorter. Promise 7 has little margin on such floors, so it was left out.

## The mouth of a passage, on a grid
A vehicle that took a corridor's mouth on its green shut in those that were late coming out. It now leaves a cell to one that it would meet head on just beyond it.
With 16 robots and a corridor of 22 m, six runs of 600 s with half of the beacons lost went from 164 deliveries to 202, and from 311 stuck to 79. With a good radio deliveries stayed at 236, and stuck fell from 110 to 6. On 24 random grids nothing changed beyond noise.
Such a corridor passes about 60% of what it does with holds, since vehicles that may meet head on keep to 0.77 m/s. A grant for a direction would lift that. But whoever had none would then have to keep to 0.18 m/s, so silence would cost too much.

## A carrier's lease
A ledger allowed a carrier for a drive at full speed. One that restarts out of the stations' range crawls, and so do those behind it, and none of them can report that. Their parcels were given up.
The lease now also covers a crawl of 100 m, up to 15 minutes. That is nine minutes for the default vehicle, by which the parcel of a dead robot ends later.
Scaling it by the trip gave too little for short trips, whose carriers are held up as long as any. Half an hour, as under an emergency stop, seemed too long for every dead robot.

## The margin of a turn's circle
[Bug 2770](bugs/2770-a-drift-into-a-half-turned-neighbour.md) was closed by a margin of 1.4 cm. It does follow from the data sheet: a corner is out of both of a neighbour's fields only while it is beside that body, which is for one `body_m` of driving, and an error drifts by 2 cm a metre.
It is still an assumption about the vehicle, and it covers one pass. A neighbour that shunts beside a half-turned vehicle could drift by twice `position_error_m`. We looked for that in 100 runs of 300 s on tracks 0.84 to 0.89 m apart, with no radio, and found no contact.

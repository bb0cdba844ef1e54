# 2880. Where vehicles with scanners wait on tracks

## The problem
A pilot kept out of the cells that *touch* another's base, by the closure that holds use, with the scanner's side distance. That distance leaves out the front field. At racetrack.lif's obtuse merge, a vehicle on the lane's last cell was in the field of one that crept in, and each waited for the other for good ([bug 2500](bugs/2500-tracks-that-overlap-jam.md)).
A larger distance would have made every two cells of a track touch. The closure also needed three exceptions for followers.

## The design
`clearance.py` works out, for each step, the cells on which a body would be in its field or in the circle of its turn. A beacon names up to seven cells of its vehicle's path.
Two vehicles are *locked* if no order of their moves brings either to the end of its path, which is a search of at most 64 states. A pilot takes no step that leads to a lock. Beyond its goal, a vehicle is taken to leave along the lanes, since others otherwise shut it in at its berth.
With no radio, a vehicle that has to back up a second time goes on until it bars no other track, and waits for a random time that grows.

## Figures
These are from navigators and pilots alone, for 300 s under a load that never ends, on one run of each floor. A floor's longest stand often doubles or halves with any change, so only the large differences mean much.

| floors, radio | | deliveries | floors with a stand of over 60, 100, 150 s |
| --- | --- | --- | --- |
| 26 of the fuzzer's layouts, good | before | 163 | 19, 10, 4 |
| | after | 175 | 18, 5, 3 |
| racetrack.lif, 16 robots, good or without owners | before | 2 to 6 a run, in 280 s | three of four runs ended in a deadlock |
| | after | 11 to 19 | the longest was 91 s |
| racetrack.lif, none | before the rule for backing up | 2 to 10 | three of four runs stood to the end |
| | with it, in 600 s | 18 to 31 | the longest were 144 to 257 s |

## What was tried and not kept

| change | result on the fuzzer's layouts |
| --- | --- |
| A vehicle that is locked already drives on, in case its scanner finds room. | 8 stands of 100 s against 5, and the same deliveries |
| A vehicle turns only once its next step is free. | 8 such stands against 6 |
| Others leave the whole path to one that has waited for 8 s. | 7 against 9, which is noise. It shortened the two worst stands, in which a stream kept a vehicle out of a merge. |
| The navigator waits 90 s before it drives against a lane. | no gain |
| The navigator also waits 20 to 25 s before it leaves a jam. | 15% more deliveries, and no fewer stands |

## One grant for a junction
**We had guessed that one grant for a whole knot of crossings would end the jams.** Taking every creep away, which is unsafe and is the most that such a grant could do, raised the deliveries on 29 layouts from 199 to 306. But 12 of them still had a stand of a minute, against 18. With holds they deliver 613, and 8 have such a stand.

So the grant was built for its deliveries. Each step within 3.3 m of an owned junction belongs to the nearest, and two lanes that belong to the same one both creep unless one has its grant. Of any two rivals one still creeps, so one of two vehicles creeps throughout.
One vehicle has the grant at a time, since its way out may cross its follower's way in. It keeps the grant from step to step, and its owner hears `Done` once the last of them is driven. The models don't have that: to them it is one passage with a later end.

| 22 layouts, two of them racetrack.lif | deliveries | floors with a stand of over 60, 100, 150 s |
| --- | --- | --- |
| a good radio, before | 131 | 15, 9, 3 |
| after | 177 | 12, 6, 4 |
| 17 of them with owners that no robot hears, before | 85 | 15, 10, 5 |
| after, when the main lane creeps too | 80 | 16, 13, 7 |

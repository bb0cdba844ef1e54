# The pilot: orders that keep vehicles with scanners apart

## The problem

Vehicles with [only a scanner](2220-a-vehicle-with-only-a-scanner.md) drove their routes at full speed, and so touched and deadlocked (bug 2021).
A study had rules that work on grids, with bodies that turn without sweeping. [The safe speeds](2242-the-safe-speeds.md) had added errors of position and straight lanes at any angle.

## Where it sits

The pilot sits under `ChassisVehicle`, and looks like a chassis with holds. So one navigator drives both kinds of vehicle, and lifts, holds and recalls needed no change.
The other option was to carry orders up through the `Vehicle` port. The interlock would then have had to ask the robot to drive it back to a berth.

## One rule for grids and tracks

Every step is compared with the steps near it. Of two that cross, the one with the lower rank creeps over the part of its step that the formula gives.
Ranks are a total order, so when a creep spans several steps, the highest of all the steps involved makes the other vehicle creep on every one of its own.
That covers shallow merges and tracks that cross without a node, with no list of cases. A grid only supplies fewer rivals.

## What contacts taught

`tests/pilot/wandering.py` drives pilots along random walks, on crowded random floors with random data sheets. Each run has up to 40 vehicles for 120 s.

| contact | runs | rule |
| --- | --- | --- |
| A vehicle that stood 2 cm aside backed to a middle that was 6 cm away. It rolled through the 23° that this took, and a roll checks no circle. | 1 of 40 | It backs straight. |
| A vehicle backed into the circle of one that had begun to turn. Its rear field is 3 cm, and a corner reaches out by 14.5 cm. | 5 of 160 | On a tight grid, it backs up only from inside that circle. Elsewhere turns come in parts of 10°. |
| A vehicle on a curve met a creeper's nose on the inside of the bend, where its field had never pointed. | 1 of 80 | A bend near a junction has a limit. |

Turning in parts everywhere would have cost about 0.15 s a turn, by calculation. Two more rules came from reasoning alone: the pause before a turn where another may come head on, and the pauses where another track passes through the circle.

## A faster creep

The first derivation gave no credit for the time in which the creeper already sees the other vehicle. At a right angle that is the last 0.23 s of a stop of 0.6 s, so the creep rose from 0.13 to 0.19 m/s.
There was no contact in 4,800 meetings at 85°, 90° and 95°. The limit is now tight: with no warning field, 1.3 times the speed gave 3 contacts in 400 meetings, and twice the speed 21.

## Deliveries

These are from `benchmarks/pilots.py` on the sorter, on one seed and for 100 to 140 s, so differences under 5% are noise. With holds that bench makes 19,440 an hour.

| change | deliveries an hour | protective stops a robot and minute |
| --- | --- | --- |
| The study's rules, asking two cells ahead at all times | 13,680 | 0.90 |
| Asking for one cell, and only when it is nearly due | 16,270 | 0.93 |
| Not following a leader that is about to turn | 15,340 | 0.52 |
| The faster creep, and the navigator's strict lanes | 18,470 | 0.53 |
| Asking again after 0.2 s, and later changes of the navigator | 18,980 | 0.48 |
| Tolls on steps that have to crawl (not kept) | 18,870 | 0.49 |

Most protective stops come when a leader turns, and its corner swings into the field of a follower that is still rolling up. The study's bodies had no corners, so it had one stop an hour.
The rule against that halved the stops and showed no gain in deliveries. It was kept because real vehicles wear and worry people with each stop.

## Jams on tracks

On a grid every middle is a safe place to wait. On tracks a vehicle on a middle may stand in another's field, and 24 of 26 random layouts had a stand of over 60 s, with a good radio.

| rule | layouts with a stand of over 150 s, of 26 |
| --- | --- |
| None | 12 |
| A vehicle keeps out of the cells that touch another's base, by the closure that holds use, with the scanner's distances. One that waits in the way backs up by a cell. | 5 |
| A careful turn pauses twice, and not nine times. One that has made room waits until the other has gone. | 2 to 4 |

Deliveries stayed at 28% of those with holds, since a sixth of all time goes into creeps at oblique junctions. With no radio, 11 of 21 layouts had such a stand ([bug 2500](bugs/2500-tracks-that-overlap-jam.md)).

## Wrong guesses

- The time since the last report was taken as time driven. A barred vehicle's reports don't change, so its pilot released the whole route, ran out of passages, and then crawled.
- A vehicle that may not back up was taken to be able to reach the next middle. Behind one that stood 4 cm short, it stood 6 cm short for good. It now closes up to just within 5 cm.
- A vehicle in a creep asked for no grant until the creep had ended, which was too late. So one lost answer made it creep into every cell from then on.

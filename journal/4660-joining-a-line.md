# 4660. Getting robots into the belts' lines sooner

**Problem.** In season.toml belt wait p99 was about 26 s. Robots drove 62 m empty for a parcel, where 44 m would do. [3350](3350-belt-waits-with-solid-robots.md) left two leads: true times along the lanes, and trips that aim at a charger. Neither was the cause that could be removed.

## Where an empty robot's time goes
These are means for each parcel in the simulator at 7954f76a, on one seed of season.toml, from 200 to 300 s. A robot's whole cycle takes 163 s.

| an empty robot is | seconds | metres |
| --- | --- | --- |
| on the road to a belt, more than 10 cells from it | 32.6 | 38.8 |
| **within 10 cells of the belt, and not yet in its line** | **12.8** | 11.3 |
| **driving away again, or parked** | **5.8** | 4.7 |
| on its way to a charger | 2.1 | 2.1 |
| on a charger | 2.0 | |
| in the line | 13.0 | 5.2 |
| in a belt's berth, with the loading | 8.6 | 1.1 |

- **The door of the line was the largest loss.** A robot drove away 0.3 to 0.4 times for each parcel, mostly from a bay that had two to five robots and room for ten. All aimed at the third place, so they queued on the road before it, where loaded robots cross. After 6 to 12 s each took that for a jam. So one robot in ten came 14 s or more after the time that it had told.
- **Lanes add little.** A trip with one goal was 4 m longer than the shortest way to the line, with its drives away. On quarter-season.toml it was 1 m. So we built no table of true times.
- **Changes of mind** came 0.42 times for each parcel, and a quarter of the trips had one. Such a trip was 15 m longer than the shortest way.

## A proxy
A second of season.toml takes 2.5 s to simulate. A throwaway proxy took 0.3 s. It was `benchmarks/traffic.py` with the real planners and demand adverts, one table of adverts that all share 0.7 s late, batteries and crashes. It had no radio, auction, ledger or full chutes.
It drove the same 62 m, but its waits are shorter than the simulator's. Each row has seeds 1 to 3 and 6,500 parcels. **Differences under 0.2 s in the mean, or 3 s in the p99, are noise.** The *bound* is the wait if each robot were loaded 3 s after it came within three cells.

| 1,100 robots, before passing was mended | mean wait | p99 | the bound's p99 | empty metres | seconds in the bay before its lift |
| --- | --- | --- | --- | --- | --- |
| before | 2.54 s | 19.9 s | 11.1 s | 61.5 | 18.8 |
| aiming behind the robots that are ahead | 2.29 | 20.8 | 11.5 | 63.7 | 23.6 |
| 24 s of patience if the bay has room | 2.21 | 18.8 | 7.8 | 60.9 | 21.3 |
| both | 1.97 | 19.0 | 9.7 | 63.2 | 25.0 |
| that patience, and the side line | 1.78 | 15.6 | 8.4 | 59.2 | |
| a loaded robot chooses only 12 s before it is free | 2.61 | 18.0 | 10.4 | 63.4 | 17.1 |

| 1,070 robots, with passing, and with pauses of claimants too | mean wait | p99 | the bound's p99 | empty metres | seconds in the bay |
| --- | --- | --- | --- | --- | --- |
| before | 2.56 s | 19.9 s | 11.3 s | 60.5 | 18.1 |
| aiming, with one place to spare, and patience | 2.20 | 21.4 | 10.5 | 61.4 | 23.1 |
| **with none to spare, and a second try two places back** | **2.12** | **18.5** | **9.3** | **60.5** | **23.0** |
| and the side line, entered from the second place | 2.29 | 21.5 | 11.1 | 59.9 | |
| and the side line, chosen by the others' intents | 2.08 | 18.2 | 10.1 | 60.1 | |
| the bold row, but no charger is weighed from over 15 s away | 2.33 | 22.8 | 11.9 | 61.0 | 22.5 |
| the bold row, with twice the hysteresis and costs of driving and turning | 2.11 | 18.9 | 10.9 | 58.9 | 25.6 |
| the bold row, and any gap in the line is taken for a stopped robot | 2.61 | 20.2 | 10.0 | 60.8 | 17.3 |

The last five rows have two later changes of passing as well. The switches are in fd6cadec, which the next commit reverts, but for the rule about gaps, which was only in the proxy. The bold row had 24 s of patience, and we kept 20 s.

## The choice
The bold row was kept. A bidder counts the robots that are in its goal's bay or due there before it, from intents that it has anyway. That takes one sorted list at each review in the last 25 s of an empty drive, and no byte.
The robot turns in just behind those, so robots that come together use different places. It cuts into a berth only if it is the first. It bears a hold-up for 20 s if the bay has room for it, since it is then in no herd.

- Vehicles with scanners, lines in a lane, and strategies that give no count keep the old rules. Ghosts have no line. Near a bottleneck, which every bay of a floor with few belts is, the old patience stays, since we did not measure the new one there.
- **The side line** gives the second berth a waiting place of its own. It gained only before robots passed a stopped one, so it was probably a second way round a stop. It was dropped again.
- **Steadier goals** saved 1.6 m, but no waiting: a change of mind costs about what it gains. Weighing chargers late gained nothing either.
- Our first guess was that shorter trips would be the gain. **The empty metres did not fall.** The same metres now end in the line, and not before its door.

| other floors | before | now |
| --- | --- | --- |
| sort-peak.toml in the proxy, one seed: mean wait; p99 | 2.22; 28.7 s | 1.44; 19.4 s |
| sorter.toml in the simulator, one seed, 80 to 180 s: loadings; jams left in the whole run | 464; 310 | 470; 225 |
| quarter-season.toml in the simulator, six seeds, with the first form of passing too: mean; p99 | 3.30; 24.2 s | 2.66; 22.3 s |

## In the simulator
**The target of a p99 of 20 s is missed: five fresh seeds of season.toml give 24.1 s, pooled.** No promise was broken. The runs are whole but for a drain of 40 s.
The new code is 258f6923. It has this change and the passing of stopped robots, but not ed7fd14e, which passes sooner. The old code is 7954f76a. Its runs had too little processor time to end, so they were not judged, and the comparison is of the same parcels up to 500 s.

| seed | 466001 | 466002 | 466003 | 466004 | 466005 | pooled |
| --- | --- | --- | --- | --- | --- | --- |
| old, 240 to 500 s: mean; p99 | 2.7; 22.7 | 4.1; 28.4 | 2.6; 19.2 | 4.6; 27.2 | 3.3; 25.5 | 3.49; 25.3 s |
| new, 240 to 500 s | 2.1; 20.5 | 2.7; 18.1 | 2.3; 20.5 | 3.5; 23.7 | 2.5; 23.0 | 2.63; 21.9 s |
| **new, 240 to 660 s** | 2.1; 20.6 | 2.8; 22.5 | 2.8; 24.0 | 3.4; 23.6 | 2.7; 30.6 | 2.75; **24.1 s** |

| 240 to 500 s | old | new |
| --- | --- | --- |
| the bound: mean; p99 | 1.04; 15.3 s | 0.54; 12.9 s |
| empty metres for a parcel | 60.4 | 60.4 |
| seconds in the bay before the lift | 16.5 | 20.6 |
| jams left for each parcel, from the start | 0.32 | 0.13 |
| unloadings | 8,461 | 8,469 |
| the change of the fleet's charge, in points | -0.16 | -0.14 |
| processor seconds for a second of the simulation | 2.6 | 2.1 |

The last row is the gain of other work, and we did not time this change by itself. season.toml has no cutoffs, and cutoffs.toml was not run.

## What stands in the way
These figures are of the whole new runs, with 13,771 parcels.

- **Stopped robots.** A tenth of the parcels waited while a robot stood crashed or paused within 4 m of their belt, or within 15 s after that. They are 100 of the slowest 138. The other parcels' p99 is 18.2 s. In the three worst bursts a robot had stopped on the road beside the line, where no intent tells of it and passing doesn't act. In each, two or three stops came together.
- **The bay's pace.** With a robot always ready, the same arrivals give a p99 of 14.6 s if a bay loads every 3.5 s, 11.2 s at 3.2 s, and 9.0 s at the limit. In a backlog the bays loaded every 3.7 s, stops included.
- **Late robots** still make a bound of 15.6 s at p99, which includes those that a stop held up. That is over the 10 s at which a faster bay was expected to pay.
- The order of loading costs nothing: the same lifts, given to the parcels in their order, leave the p99 at 24.2 s.

So we would next route arrivals round a silent robot that stands on the road before a bay. Its last intent has a cell, but that may be some seconds old.

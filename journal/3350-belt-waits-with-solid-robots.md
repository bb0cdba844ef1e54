# 3350. Where solid robots' belt waits came from

**Problem.** In season.toml belt wait p99 was about 29 s. Robots drove 66 m empty for a parcel where 44 m would do, and only 7% of them stood in the belts' bays.

## The tools
A second of season.toml takes nearly 4 s to simulate. So we used three quicker tools, none of which is kept.

- *Nodes without a radio:* the simulator's own robots, stations and world, with one table of adverts that all share a second late, and no auction. It takes 1.5 s a second. On seed 1 it drove 69 m empty for a parcel, with 75 robots in the bays, as the simulator does.
- *Navigators alone:* `benchmarks/traffic.py` with 1,020 robots.
- *The model* of [3351](3351-rates-and-settings.md), with a queue in place of each bay.

## The longest waits
We traced the bursts that held the slowest 3% of waits, on seed 1, without a radio.

| | one position | two positions |
| --- | --- | --- |
| bursts | 17 | 12 |
| those with a crashed or paused robot in the bay | 8, with the five worst | 8, with the six worst |
| robots in the bay meanwhile | mostly 0 to 4, with 2 to 7 more due within 10 s | mostly 5 to 9 |

So with two positions, stopped robots set the tail. With one, robots were also near the bay and not in it.

## Passing a silent robot
A robot passed the one ahead only if it had a claim, and only after 8 s or more. But the stopped robot held the claims, so a pause of 15 s at the head of a line stopped the bay for 16 to 20 s.
Robots in a line are each other's radio neighbours, and their intents give their places. So a robot now passes at once if a parcel waits and it no longer hears the robot ahead, which takes about 2 s. One that can't hear its station either takes itself for deaf.

| `skerry sim`, 75 robots with two positions at 6 belts, a pause every 15 s, one seed | mean wait | p95 | p99 |
| --- | --- | --- | --- |
| before | 2.1 s | 13.4 s | 29.0 s |
| **passing a silent robot** | **1.1** | **7.8** | **16.2** |
| the same, into the berth at the side | 1.3 | 8.1 | 14.2 |

The third row shows no clear gain, and was dropped. `central` has no radio, so its robots still pass only by the old rule.

## Where the empty metres go
An empty trip ended 45 m from its start, so robots did go to the right belts. The other 22 m were of two kinds.

- **Changes of goal.** An empty robot changed its goal five times for each parcel, mostly on advice. No estimate had the cost of turning round in traffic, and a station could only guess where a robot was.
- **Leaving jams that were none.** Robots left a jam 0.5 times for each parcel, and nine in ten of them were empty and not awaited. Joining a busy line takes over 6 s within a few metres, which passed for getting nowhere. Each then drove 10 m away, rested, and came back.

Each row adds to the one above, without a radio, on seed 1, for the parcels from 170 to 340 s. The p99 moves by 3 s for no reason, so the mean and the robots in bays say more.

| one position | mean wait | p95 | p99 | robots in bays | an empty robot's turns |
| --- | --- | --- | --- | --- | --- |
| before | 5.1 s | 18.8 s | 25.6 s | 75 | 5.4 |
| driving three times as dear, and a wider margin for advice | 5.5 | 19.1 | 23.8 | 71 | 3.5 |
| a learnt spread of rates, 6 s for turning round, and more hysteresis | 4.6 | 17.8 | 27.2 | 91 | 2.0 |
| no advice, and other settings | 3.5 | 14.9 | 21.1 | 102 | 1.9 |
| 15 s of patience near a bay, and a chute's load over 90 s | 2.8 | 12.9 | 19.2 | 126 | 2.2 |
| the last row with the old settings | 2.8 | 13.9 | 21.3 | 128 | 2.2 |

So the settings did not matter, and these three were kept: the learnt spread, 5 s for turning round, and no advice for solid robots. In the model, each took the mean wait down by itself: the spread from 8.7 to 6.2 s, and 8 s for turning from there to 4.3 s. With no advice and 4 s for turning it was 4.3 s too, so advice costs work and gains nothing.
The patience of 15 s kept a herd of robots in a jam for too long in `tests/traffic/test_crowds.py`. The rule that was kept gives 12 s, until three robots have been in the way. With navigators alone it ends a fifth of the needless leavings, where 15 s on a first try ended two fifths.

## What failed
- **Feeding the berths only through the line** lost again, as in [2900](2900-backing-out-and-feeding-a-bay.md), even with 140 robots in the bays: a mean of 3.3 against 2.8 s.
- **Half the price for a chute's load** gave 3.8 against 3.5 s.
- **Choosing chutes by where robots are needed** gained nothing in the model.

## In the simulator
**The typical wait fell, but the p99 hardly did, and the target of about 23 s is missed.** These are fresh seeds of season.toml, from 220 to 420 s, with a drain of 45 s. No promise was broken, and the charge fell by 0.1 points in each run.
The new rules are those of b0784069, with the traffic of 6eea3aff.

| one position | p50 | mean | p95 | p99 | a robot's bytes a second |
| --- | --- | --- | --- | --- | --- |
| before (a32d9c24), seed 335031 | 5.1 s | 7.0 s | 21.5 s | 27.2 s | 2,295 |
| now, seed 335031 | 0.2 | 4.2 | 19.5 | 26.2 | 1,667 |
| now, seed 335032 | 0.9 | 4.0 | 16.4 | 27.5 | 1,637 |

Robots now drive 62 m empty for a parcel, and 10.7% of them stand in bays. **During the slowest 2% of waits no line was ever empty.** Of those 35 parcels, 23 waited at a bay that ran at full speed, and 12 behind a fault.
With a backlog a bay loaded every 3.8 s. The same arrivals give a p99 of 18 s at an ideal queue of 3.5 s, and 30 s at 4 s. So more robots at the belts can't shorten this tail any further, and only a faster bay can.
A bay with three or more in its line took 4.0 s, against 3.6 s with a shorter line. We did not find out why, and would look there next.

## What is left
In the model, true times along the lanes in place of the floor's shortest ways cut the mean wait by another sixth. That needs a table for each belt in every robot.
Three empty trips in ten aim at a charger for a while, and only one in ten reaches one.

# 68. A fleet that keeps working on low batteries

**Problem.** When every battery was near the guard, the fleet queued for chargers and *gained* charge while belts overflowed. On low-batteries.toml the mean belt wait
was 68 s, with refusals. On short-batteries.toml it was 31 s, and central's was 143 s. The chargers can put back one and a half times what the work takes, so the fault was ours.

## The cause
Two numbers had been chosen for a fleet with charge to spare.

- **The guard kept five minutes of work in hand.** That is more than Hallbrook's longest errand, and it put the guard near 11% of the default battery. Central's guard was as high,
  since it allowed for crossing the floor twice, wherever the robot stood. So a fleet at 9 to 12% had hardly a robot that might work.
- **A robot below the guard took on a fifth of a battery** (under central, twice the guard). With the default battery that is a turn of over two minutes, so 80 chargers
  gave back 0.6 robots a second where 2.2 parcels came.

Central had a third fault. It gave each charger to one robot, so a charger stood empty while that robot drove to it, and the other low robots stood still wherever they were.

## The design
`rebalancing/guard.py` now holds both numbers, for the auction and for central, and derives them from the battery's data sheet.

- The *allowance* is what the mishaps that we know of would cost: standing for 400 s, which is a robot's longest patience at an eject station, and a drive of 20 s to another charger. That is 100 s of work with the default battery.
- A forced turn ends a *margin* above the guard: a second allowance, and as much charging as plugging in took time. That is 21 s of charging. The setting `recharge` is gone.

Nothing new staggers the turns. Robots reach the guard at different times, a queue is first come, first served, and a robot past its margin is an ordinary one that is topping up:
it makes way for a recharging robot, and otherwise stays while its station can spare it. So the fleet still gains charge, but with its spare robots.

Central applies the guard to each pair of robot and station. Robots that are too low for every station leave the matching. Each joins the queue in which it can begin soonest,
and a robot that is topping up keeps its charger until the first of them is due.

## What we tried
We tuned on two floors a fifth of Hallbrook's size, with 120 robots, 8 induct stations and 16 chargers, and with cells of 2.1 m, so that errands stay long. They are not committed.
Floor A has two chargers beside each station. Floor B has all stations on one wall, and its chargers in two banks. Belt wait is in seconds: the mean, and the p99 in brackets.
A run has only 150 to 300 parcels, so a p99 is one of its few worst waits. No robot ran flat in any of these.

| floor A, seed 1 | low batteries | least charge | short batteries | least charge |
| --- | --- | --- | --- | --- |
| as it was (seeds 1 and 2) | 61 (some never fetched) | 1% | 16 (98) | 5% |
| an allowance of 100 s of work, and a margin of 150 s | 0.74 (17) | 2% | 0.33 (7) | 8% |
| 50 s and 150 s | 0.39 (11) | 1% | 0.32 (12) | 5% |
| 100 s and 50 s | 0.61 (15) | 2% | 0.28 (5) | 8% |

It is a plateau, so we took the allowance that safety asks for, and a margin (190 s) that follows from the data sheet.

| seeds 1 and 2 | before | after | central before | central after |
| --- | --- | --- | --- | --- |
| floor A, low | 61 (some never fetched) | | 2.1 (35) | 0.12 (3.8) |
| floor A, short | 16 (98) | | 94 (some never fetched) | 0.05 (2.3) |
| floor B, low | 136 (refusals) | 0.30 (8.9) | 18 (92) | 0.12 (3.2) |
| floor B, short | 32 (149) | **7.4 (66)** | 137 (some never fetched) | 0.92 (27) |
| floor A, real-peak's load and faults | 2.3 (31) | | 1.53 (28.1) | 1.53 (28.1) |

Floor B with short batteries is still poor: the fleet gains 13 points of charge while parcels wait. We did not look into why.

**A smaller allowance could strand robots,** so we added faults to floor A (seed 1): two robots crashed every 30 s, a tenth of the fleet mute, and a tenth of the eject stations dead for 400 s.
With low batteries none ran flat, before or after. With short ones, one did before and none after, but the least charge was under 1%, and the run was cut 60 s after the last arrival. So there is little to spare in such a case.

**Not built: the dock gives a robot only a parcel that it can finish.** We expected to need it. It would lower the guard from the longest errand to the real one, which is worth about two minutes of work, once.
But a robot in a berth could then be unfit for the oldest parcel, so the order of the belt, the standing bids and the use of berths would each need a rule. The aim was met without it.

## At full size
`python benchmarks/service.py SCENARIO --strategy auction --seeds 6801-6803 --drain 40`, and `--strategy central` with a drain of 60 s. No promise was broken, nothing was refused, and no robot ran flat.
The figures in the first paragraph are from other seeds. Time ran out for some runs, so one row is not of the final code on fresh seeds, and says so.

| | mean wait | p99 | change in mean charge, points | least charge |
| --- | --- | --- | --- | --- |
| low-batteries, merged with 1584e46 and compiled | 0.13 | 3.8 | +5.0 | 1% |
| short-batteries, **seed 1, with a margin of 150 s** | 0.12 | 3.3 | +8.9 | 5% |
| low-batteries, central | 0.08 | 2.6 | +5.6 | 2% |
| short-batteries, central | 0.05 | 1.9 | +8.6 | 6% |
| real-peak, before; after | 1.15; 1.17 | 9.2; 9.6 | -0.21; -0.23 | 9%; 9% |
| real-peak, central, seed 6801 alone: before; after | 0.50; 0.50 | 6.3; 5.8 | -0.07; -0.02 | 19%; 18% |

Half a second in a p99 is noise ([62](62-central-charges.md)). Skerry on shift.toml, and the cores that real processes take on low-batteries.toml, were not measured.

## The fuzzer's seeds that end with tasks open
We had taken these ([77](77-needless-refusals.md)) for the same fault. They are not.

**The three that stall for good have a dead robot on the floor's only charger.** It was crashed or paused for ever while it held the charger or queued for it. The others wait behind it, and
since a standing robot uses no charge in these cases, they never run flat, which the checker would have excused. In 21001420 one robot with 15 s of work left faces twelve parcels, and in 21029401 three robots with
under 80 s each face twenty. No dispatcher could finish from there. Central finishes these two seeds, presumably because its robots were elsewhere when the fault came.
A rule that excused such parcels in the checker (66de184) was taken out again, since promise 1 names no such exception. So these two still count as failures. 21013824 now takes another course, and finishes.

**The other twelve run out of time, and are not mended.** In eleven, one robot is left to do all the work: it was alone, or the others started too low or were stopped. On a battery of 100 s it must charge after every errand or two.
The twelfth, 21025465, has eight such robots and one charger. Central can't run with an operator who changes the site, so we compared the two with `--fixed-site`:

| seeds | Skerry | central, before this change |
| --- | --- | --- |
| 21007358 21012061 21018425 21027047 21029804 | finishes | finishes, in two of them by running every robot flat |
| 21006930 21011287 21015030 21036498 21039056 | tasks open | tasks open |
| 21025465 | tasks open, and 4 of 12 robots flat | passes by running all 12 flat |
| 21022919 | tasks open | finishes with a minute to spare |

Of the seeds 68000000 to 68000499, 125 have batteries. None failed before or after, and 41 robots ran flat in both. The fuzzer starts some robots too low to reach a charger.

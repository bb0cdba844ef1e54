# 78. Fuzz seeds that end with tasks still open

**Problem.** About 25 fuzz seeds in 50,000 end with a saved task that has no outcome. The aim is that none does where `central` finishes the same case.
We studied 26 such seeds, and kept 21 more unseen until the mends were done. The aim is not met: 2 of the 26 and 7 of the 21 still fail.

## Most of these cases have more work than their robots can do
We traced what each robot did every 3 s. In nearly all seeds one or two robots are left, often with a battery of 100 s, and they fetch, carry and charge without a pause until time runs out.
In two seeds the robots wait behind a dead robot on the only charger that they can reach. Central finishes neither.

So a campaign now replays with central each seed that fails only by "no outcome". If central leaves tasks open too, the seed is printed and counted apart. It still fails the campaign, since an audit showed that one task left open by central would otherwise excuse any number.
Three things had to be put right for that comparison to mean anything.

- **Central did not get the same case.** It can't follow an operator who changes the site, so it was run as with `--fixed-site`. But a seed whose site is rebuilt has a longer load, and a seed without an operator may get a split of the wire, which refuses parcels.
  Central thus finished seven of the seeds that Skerry did not, and Skerry with `--fixed-site` finished all seven too. Central now gets the seed's own load and no added split, and lacks only the operator.
- **Passing is not finishing.** The checker excuses waiting parcels once no robot can drive, and central sometimes passes that way. The campaign asks whether every saved task got an outcome.
- **A robot that was on an errand at the end was also reported as stuck,** although its parcel had already failed the seed by having no outcome. That is now reported once. A robot that carries any other parcel at the end is still stuck.

## Two faults in the system
**A robot went to empty docks while it knew of a full belt** (seed 33019910). It does not bid for the parcels of a station that it no longer hears, and leaves that to rebalancing.
But rebalancing weighed only the four nearest stations at six looks in seven. Now it also weighs the station with the oldest parcel, once that has waited 20 s.
That is the time after which an idle robot already charged for such a station. The seed now finishes.

**A working charger was avoided for ten minutes** (seed 33021858). During a split a robot found a charger held by a robot that it could not hear, and marked it as blocked.
Only a robot that had heard the mark would withdraw it. Now every robot that gets a charger says that it works, which also replaces the special case for a robot that has just started.
The mark lasts 72 s in that seed, but the seed still ends with four tasks open.

## What failed
We let a forced turn on a charger last longer on small batteries, by not capping the allowance in `guard.margin`. One seed that had run its whole fleet flat finished, and no failing seed did.
Two became much worse, from 4 open tasks to 20 and from 2 to 8. We took it out again.

## Results
| seeds | pass | open with central too | open where central finishes |
| --- | --- | --- | --- |
| the 26 that we studied, before | 4, one by running flat | 19 | 3 |
| the same, after | 5, one by running flat | 19 | 2 |
| the 21 unseen, after | 1 | 13 | 7 |
| 6000000 to 6001499, after | 1,499 | 1 | 0 |

Both sets of failing seeds were found at other commits, which is why four passed before any mend. The unseen seed that passes fails without the mends.

We ran `skerry sim` with seed 1 before and after. The two large scenarios were cut to 150 s with a warm-up of 30 s, so a p99 is one of their few worst waits. No promise was broken, and no robot ran flat.

| before; after | belt wait p99, s | mean charge at the end | payload of a robot, bytes/s |
| --- | --- | --- | --- |
| small | 19.9; 19.9 | | 412; 412 |
| low-batteries | 5.6; 4.4 | 11.8%; 11.8% | 345; 356 |
| real-peak | 7.2; 7.8 | 59.4%; 59.4% | 571; 569 |

## What is left
- **Central keeps more robots alive in the first minute** (34025983, 34028601, 34047548). Several nearly empty robots queue for one charger, and one more of them runs flat under Skerry.
  In two of these seeds central's turns on the charger are shorter, since it caps the guard at 45% of a battery where Skerry caps it at 90%. We did not lower the cap, because a robot could then run flat with a parcel.
- **Central only just finishes** (33021858, 33030996, 34024121), in the last 45 s of over 900, and Skerry is three or four tasks behind.
- **The two runs still differ** (34015957, 34016491, 34042055). Central has no operator, and faults choose their victims by what the robots are doing. In 34016491 eleven robots of twelve are down for good under Skerry, and six under central.
  In 34042055 one of two is, and under central none. In 34015957 central has far fewer parcels to carry. Skerry finishes all three with `--fixed-site`.

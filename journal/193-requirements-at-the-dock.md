# Requirements at the dock

**The problem.** Only some robots can take an oversize parcel. The radio has one byte for that, and the plan can change while tasks wait.

**Names decide, and masks only advise.** Tasks store names, and the dock compares them with the plan's. The plan also gives each name a bit, which it keeps while any robot has it. Sorting the names anew for each plan would have been simpler,
but would change the meaning of every listed parcel while a plan spreads. A wrong mask now costs only a wasted drive.

**A robot that can take nothing makes way.** Otherwise it keeps its berth, and the capable one waits behind it. These are belt waits of oversize parcels on the small map, with 50 solid robots, a fifth of them capable, and a tenth of 1,500 parcels an hour oversize.
Each run has about 25 such parcels, so only large differences mean anything.

| rule | p50 | longest |
| --- | --- | --- |
| nobody makes way (seed 1) | 37.5 s | 148 s |
| making way after the usual turn of 5 s (seed 1) | 32.5 s | 81 s |
| the same on a later commit, where capable robots stand by, and with chutes that never fill (seeds 1 to 3) | 21, 15, 16 s | 53, 38, 55 s |
| that, with a turn of 1 s | 18, 17, 22 s | 56, 44, 72 s |

We expected the shorter turn to win, since a line of several robots has to pass the berth. It gained nothing, and was not kept.

At full size, sort-peak (seed 41) had a p99 of 49.3 s for oversize parcels and 21.8 s for the others, before capable robots stood by. That misses the goal of twice.

**A parcel adopted from the belt has lost its requirements** with its row. It goes only to a robot that has every capability in use.

# Sixteen halls on 32 machines, six halls, and machines that fail

All on 8-core VMs joined by tunnels with a 1,500-byte MTU, one run each. Their speeds differ, and the tunnels use the same cores.
[35](35-packed-views.md) and [55](55-a-machines-share.md) say what had been done to the test bed.

## Sixteen halls
9,600 robots, 640 induct and 4,800 eject stations. At 1aefbd7, on 64 machines, it took 375 cores and fell over.

| run | seed | cores | belt wait p99 (dock bound) | allocation p99 | lag p99 | promise 3 broken | promise 4 broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the new gossip and test bed, `--drain 15` | 801 | 145 | 7.2 s (6.1) | 1.74 s | 14 ms | 2 | 320 |
| with 1 and 2 below, `--drain 10` | 803 | 147 | 7.3 s (6.5) | 1.85 s | 14 ms | 0 | 97 |
| with 3 too, and later changes to rebalancing; drained, and all 12,909 delivered | 804 | 151 | 6.9 s (5.8) | 2.05 s | 19 ms | 0 | **2** |

In the first run the world servers took 5.9 cores in all, where they had taken 41. Its 83 million views were handed in, as 560 MB
of history, and judged within 35 s of the run's end. No machine lost contact with another. The broken promises had three causes, none
of them in the test bed, and none to be seen on one hall.

1. **A blocked dock** (12 violations, all through the run). Each named the same robot five to eight times in a row, so I suspected a
   loop in bidding. But the robot's bids were each for a new listing, and every case began soon after robots had crashed. A robot that
   crashes at a dock blocks it for 10 s. The station called off its award and listed the parcel anew every 0.9 s, and news takes 1.7 s
   to cross this floor, so there was never an instant of agreement. Now a robot that goes on speaking while the belt refuses it keeps
   its award for 5 s. The general lesson: on this floor, any chain of changes less than 1.7 s apart breaks promise 4 once it lasts 5 s.
2. **Every first intent flooded the site.** An intent for a station that has long been unheard goes to everyone. Logical time starts at
   10,000 s, so at the start every station had long been unheard. On one machine 1% of robots heard their first claim 6 s after it was made; now 99% do
   within 0.7 s. Silence now counts from when a node began to listen.
3. **All stations listed their backlog at once.** Founding 640 ledgers takes 2 to 3 s, while tasks arrive at 53 a second. The remaining 97
   violations were all of tasks saved between 2.3 and 4.0 s, on which a few robots were 3 s behind. Stations now take turns to begin
   listing. Runs of the first 25 s, on the seed that had failed:

   | stations begin to list between | promise 4 broken |
   | --- | --- |
   | all at 0.4 s (the run above) | 97 |
   | 0.4 and 10.7 s | 9; the three that I looked at were listed in the first 2 s |
   | **4 and 12 s** | 0 |

   The times are in proportion to the number of stations, so for Hallbrook they are 0.4 to 0.75 s. The price is that a station of so
   large a site lists nothing for up to 12 s after any restart, though it still loads the robots that come. This spreads the one burst
   that a start is sure to bring. It does not make the gossip faster, and **a burst of 200 tasks on this floor, on machines this
   full, would probably still break promise 4**.

**Not mended:** the last run's two violations, at 74 and 239 s. Each parcel left its belt after 2 or 3 s. Its claim reached 98% of the
fleet in 2.2 s, but the last robots only after 5.1 s, and I did not find out why. The machines were about three quarters busy, and a run
on more of them was not made.

Starting the nodes some seconds before the load would have hidden 2 and 3. A site does start like this after a power cut, so I didn't.

## Six halls
On six machines, which is too few: robots waited about 14 ms for a processor at each wake-up in the first run.

| | seed | cores | belt wait p99 (dock bound) | allocation p99 | promises 3 and 4 broken |
| --- | --- | --- | --- | --- | --- |
| a node wakes at most every 10 ms | 703 | 41.2 | 15.5 s (7.2) | 4.05 s | 142 and 444 |
| every 25 ms, with 1 and 2 above | 704 | 36.9 | 8.0 s (5.7) | 1.61 s | 56 and 148 |

The violations of the first run were mostly in its first 40 s; those that I saw of the second were at its start too. Neither had 3 above.

An overloaded run of four-halls.toml showed two ways in which a moment out of contact could feed on itself. The world server searched
all robots for each robot of the missing machine that stood at a station. And the load's client took over the reading of every open
task of the fleet, for good. The search now uses an array, and readings pass on only after 2 s.

## Machines that fail at peak
The faults of [52](52-machines.md), on six machines: peak.toml, seed 711. One machine lost power from about 125 to 158 s, one was paused
from 195 to 214 s, one lost power at 245 s and came back at 308 s with an empty disk, and the network was cut three against three from
387 to 477 s. `python benchmarks/machine_faults.py DIR` gives the figures. Of 40 induct stations, 19 stayed up. There were 1,585 tasks.

| | 1aefbd7 | five replicas | six replicas |
| --- | --- | --- | --- |
| refusals | 101 | 230 | 229 |
| of them, at stations that stayed up | 27 | 88 | 88 |
| of those, outside the split | 0 | 0 | 0 |
| the longest that one of those refused work outside the split | 0.5 s | 0.4 s | 1.5 s |
| their belt wait p99, for tasks submitted before the split | 11.1 s | 15.3 s | 12.9 s |
| for all their tasks that were picked up | 30.8 s | 33.2 s | 36.8 s |
| for all their tasks, the refused included | infinite | infinite | infinite |
| allocation p99, all stations | 1.8 s | 5.1 s | 3.2 s |
| promises broken | none | none | none |

Each belt wait rests on 320 to 450 tasks. About 26,600 node-seconds of views were lost with the machines in each new run, and not judged.

**The split now costs more.** A commit needs four replicas on four hosts, so with three machines on each side no station can save a task.
With three replicas, most stations had a mirror on their own side. That is the price of bearing a dead station and two old disks at once.

The first of the new runs found a fault of the harness. A machine that rejoined heard of the load's parcels before it had dealt them,
took them for an outside client's, and recorded a second submission of each.

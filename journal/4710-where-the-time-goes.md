# 4710. Where the time goes in three-seasons

## Before the work on limits
These runs are of a003daa3. **On a quiet host a typical parcel takes 1.5 times its limit, and the machine mostly sleeps. On a host that takes one core of 32, the fleet collapses.** So stability comes first, and belt wait second.

The job has 3,300 solid robots and 72,000 parcels an hour, as 4,320 processes on one virtual machine of 32 cores, whose memory had been written once. Each run is `benchmarks/where_time_goes.py scenarios/three-seasons.toml SEED 100` on a fresh seed. These are all the runs.

| run | processor-seconds that the host took | result |
| --- | --- | --- |
| 1 | 1,001 | 2,180 of 10,881 parcels were refused. It still took 28 to 31 cores 100 s after the load had ended. It was not judged within 885 s. |
| 2 | 948 | 2,397 of 10,818 were refused. Promises 3, 4, 5, 7 and 8 broke 6,145, 8,043, 52, 27 and 212 times, from the first minute on. Its table was not ready within 885 s. |
| 3, seed 841010 | 8 | No promise broke, on 20.4 cores. The table is this run's. |

### The table
It covers 2,277 parcels, from second 240 to 340. Parcels arrive in real time, so the phases are those of single parcels. Times are in seconds, and ∞ is a parcel that was still on its way at the end.

| phase | p50 | p90 | p99 | last | the limit at p50 and p99, and how it is counted |
| --- | --- | --- | --- | --- | --- |
| saving | 0.022 | 0.032 | 0.066 | 0.21 | Two syncs and a round trip. The disk was not timed. |
| allocation, during the belt wait | 0.24 | 0.59 | 1.04 | 2.0 | About 0.06 to 0.14, for an ideal flood of 30 hops or more (estimate). |
| belt wait | 0.3 | 12.1 | **25.8** | 35.3 | 0 and 2.3, with a robot always ready and no time to swap. With a solid robot's swap, the p99 is about 10 (model). |
| loading and unloading | 6 | 6 | 6 | 6 | The scenario sets it. |
| the loaded trip | 67 | 121 | 207 | ∞ | 45 and 106: the shortest way to the nearest of its chutes, with no turn or traffic. |
| **whole** | **77** | 131 | **220** | ∞ | **51 and 112:** the dock bound, 6 s and that way. |

| processes | cores | % of one's time: computing / kernel, mostly sending / waiting for a core / on disk | % busy: median / p90 / busiest |
| --- | --- | --- | --- |
| robots | 11.3 | 0.33 / 0.04 / 2.5 / 0 | 0.4 / 0.4 / 0.6 |
| induct stations | 5.5 | 4.1 / 0.5 / 3.0 / 0.2 | 4.6 / 5.0 / 5.6 |
| eject stations | 0.7 | 0.05 / 0.02 / 0.04 / 0 | 0.1 / 0.1 / 0.2 |
| the air's model, its senders and the world | 1.9 | | the world's is the busiest, at 60 |

For the rest of their time the processes sleep until a frame, a timer or a vehicle. Robots drive for 79% of theirs, stand in traffic for 8%, and have no route for 8%. They are empty for 46%.

**Why the last were last.** The 23 slowest belt waits were at ten belts, and their dock bound was 0.3 s, so they had no more work. Fourteen were behind a crashed or paused robot, and those bays lifted only every 5.8 s. No process was much busier than others of its kind.

### A shortage of 30 s
These ran on another machine of 32 cores, cut to 190 s, with 18 busy loops from about second 20 to 50. "Patched" is a first try at a cure, whose stations took their parcels out of the auction while robots were late. Breaches are of the whole run, and the other figures are from second 110 on. Each row is one run, and the hosts differed.

| code, seed | cores that the host took | cores | a robot waits for a core | refused | breaches of 3 and 4 | allocation p50; p99, s | recovered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a003daa3, 881001 | 0.3 to 1.9 | 28.9 | 78% | 96 of 1,671 | 5,753 | ∞; ∞ | no |
| patched, 881001 | 1.6 to 3.1 | 23.6 | 16% | 2 | 514 | 1.07; 40 | it loaded, but allocation did not |
| a003daa3, 881002 | 0.05 at most | 22.9 | 4% | 2 of 1,576 | 1,309 | 0.43; 1.16 | yes, after about 70 s |
| patched, 881002 | 0.1 to 1.2 | 20.6 | 2% | 0 | 223 | 0.29; 9.8 | yes, but the slowest allocation was still 6 s at the end |

So today's code gets over a shortage only if it has every core afterwards. The patch did not collapse, and cut the breaches by five sixths or more. It did not end them, and it keeps parcels out of the auction for minutes. We did not record when its last breach came.

### Where the rest of the machine goes
A robot's step costs about 145 µs, where C took 35. An induct station takes 275 ms of processor time for each parcel, while stations with no robots save and cancel 340 tasks a second. Neither was profiled again here.

### The fixes of 0.6.0 changed none of that
These are `benchmarks/short_run.py scenarios/three-seasons.toml SEED 50 100 5`, alternately, on one virtual machine of 32 cores (AMD EPYC). Its host happened to be busy for the first three.

| code, seed | cores that the host took | cores: all; robots; induct stations | refused, of about 1,000 | allocation p99 | breaches of 3 and 4 |
| --- | --- | --- | --- | --- | --- |
| a003daa3, 471001 | 6.7 to 10.4 | 23.6; 12.3; 7.9 | 91 | ∞ | 2,526 |
| 7954f76a, 471001 | 1.3 to 6.9 | 26.7; 14.9; 8.2 | 68 | ∞ | 2,682 |
| a003daa3, 471002 | 7.3, falling to none | 27.1; 16.4; 6.9 | 6 | ∞ | 2,955 |
| 7954f76a, 471002 | none | 18.1; 11.5; 3.9 | 0 | 0.78 s | 0 |
| a003daa3, 471003 | none | 18.2; 11.6; 4.0 | 0 | 0.84 s | 0 |
| 7954f76a, 471003 | none | 18.4; 11.6; 4.1 | 0 | 0.84 s | 0 |

In each collapse, nodes read 17 to 19 million frames only to throw them away as stale, and a parcel had up to 45 claimants.

## After the first designs
8f779637 has [sleeping transfers](4500-stations-sleep-through-transfers.md), the first form of [listing by lateness](4520-a-late-fleet-is-told-less.md), and most of the savings of [stations](4581-less-to-do-for-a-station.md) and [robots](4610-less-for-a-robot-to-do.md). The second code adds the first form of [the new waves](4550-a-late-wave-is-no-flood.md) and of [the late ledger](4582-a-late-ledger.md).
They ran alternately on one machine of 32 cores. A *shortage* is two busy loops throughout, and 18 more from about second 20 to 50, in a run of 120 s. Its cores and allocation are from second 80 on. No run refused a parcel.

| run | code | cores that the host took | cores: all; robots; induct stations | allocation p50; p99 | breaches of promise 4, and their seconds | the slowest allocation is about 1 s again from second |
| --- | --- | --- | --- | --- | --- | --- |
| healthy, 472002 | 8f779637 | under 0.1 | 15.9; 10.3; 3.1 | 0.16; 0.79 s | none | 22 |
| | with waves and ledger | under 0.1 | 15.7; 10.0; 3.1 | 0.03; 0.81 s | none | 22 |
| shortage, 472001 | 8f779637 | 0.1 to 1.7 | 18.5; 11.8; 3.6 | 0.19; 0.92 s | 188, 30 to 49 | 78 |
| | with waves and ledger | up to 0.2 | 16.5; 10.4; 3.4 | 0.03; 0.85 s | 178, 29 to 56 | 78 |
| shortage, 472003 | 8f779637 | under 0.1 | 15.9; 10.0; 3.3 | 0.04; 0.83 s | 192, 29 to 50, and one of promise 3 | 65 |
| | with waves and ledger | up to 0.14 | 15.4; 9.6; 3.2 | 0.03; 0.85 s | 113, 29 to 51 | 65 |

**So the collapse had ended before gossip changed.** The new waves halved the frames that were read too late, and the longest disagreement. They left fewer breaches in all, but more after second 40.
During a shortage the robots take only 5 to 8 cores, and send a third to a half of their usual frames. In every run the first 11 s have allocations of 9 to 10 s, and saves of 3 to 4 s.

## With all the designs
1ff2ea25 has all but the last changes to lapsed claims and to robots at a drop. It ran alternately with a003daa3, on one machine of 32 cores.

| run, seed | code | cores that the host took | cores: all; robots; induct stations | refused | allocation p99 | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| the shortage in a run of 190 s, from second 110; 474002 | a003daa3 | 1.8 to 5.2 | 25.4; 14.4; 7.5 | 436 of 1,568 | ∞ | 4,312, of five promises, up to the end |
| | 1ff2ea25 | 1 to 6.8 | 19.2; 11.3; 4.7 | 0 | 1.87 s | 157 of promise 4, from second 29 to 51 |
| whole; 474001 | a003daa3 | up to 0.1 | 20.5; 11.3; 5.7 | 0 | 1.01 s | none |
| | 1ff2ea25 | **5 to 10.5, in seven minutes of fourteen** | 23.5; 13.0; 6.4 | 77 of 6,066 | 92 s | 130, 1,492, 1 and 193 of promises 3, 4, 7 and 8 |

**The whole runs can't be compared, and the new code has no whole run on a quiet host here.** Its table is that of a fleet which lacks a third of its processors for minutes. Both cover the same 2,216 parcels, in seconds.

| phase: p50; p90; p99 | the limit | a003daa3, quiet host | 1ff2ea25, busy host |
| --- | --- | --- | --- |
| saving | | 0.021; 0.031; 0.066 | 0.40; 5.8; 12.6 |
| allocation | about 0.1 | 0.24; 0.58; 1.0 | 5.0; 62; 86 |
| belt wait | 0; 0.1; 2.4 | 0.5; 12.4; 25 | 19; 74; 116 |
| the loaded trip | 45; 75; 103 | 70; 127; 226 | 82; 157; 293 |
| whole | 51; 81; 109 | 80; 137; 233 | 119; 196; 376 |

| % of a process's time: computing / kernel / waiting for a core / on disk | a003daa3, quiet host | 1ff2ea25, busy host |
| --- | --- | --- |
| robots | 0.33 / 0.04 / 2.9 / 0 | 0.37 / 0.05 / 23 / 0.01 |
| induct stations | 4.2 / 0.5 / 3.3 / 0 | 4.7 / 0.7 / 10 / 0.6 |
| eject stations | 0.05 / 0.02 / 0.05 / 0 | 0.07 / 0.03 / 0.5 / 0.02 |

On the quiet host, 13 of the 23 slowest waits were behind a stopped robot. On the busy one only two were: they had 15 lifts ahead of them, and their bays lifted every 8.3 s. Breaches all but ended in the one minute in which that host was quiet.

real-burst.toml and skewed-burst.toml, on 16 cores each, had allocation p99s of 0.69 and 0.71 s and no breach. That is one seed of each.

### What stands in the way
- **A long shortage still breaks promises.** A record takes 30 hops to the root and 30 back, and each waits for a processor. Stations then stop listing, which keeps the fleet alive, but names that are in flight break promise 4. The breaches of promise 8 were not traced.
- **Cold wake-ups.** A robot wakes 8 to 11 times a second, and an induct station 40 times, and both profiles are flat ([4610](4610-less-for-a-robot-to-do.md), [4581](4581-less-to-do-for-a-station.md)). So the designs saved about an eighth, and 12 cores would need fewer waves and fewer commits.
- **The start.** Saves take 3 s and allocations 9 s in a fleet's first seconds.

## The questions for many machines
Three-seasons fills one machine of 32 cores, which can't lose a part of its power. Sixteen halls need 175 GB. So only more machines can answer these, with the new gossip and auction.

1. Does three-seasons keep promises 3 and 4, and allocate within 1.5 s at p99, when one of eight machines loses power and its 540 nodes return? It needs a floor machine and eight more, as in [3161](3161-a-floor-machine.md).
2. Do sixteen halls do so, and do they still get dearer after three minutes? They took 116 cores, on 32 machines of 8 ([3160](3160-sixteen-halls-again.md)).

### Sixteen halls: no, and they still get dearer
This is one run, on seed 473002, with 32 machines of 8 cores and the code of about 026eaa0c. **The hosts were very busy:** they took about half of three machines' processors, and a tenth of the median one's.

It took 108 cores. **Allocation p99 was 11.2 s, where it had been 5.9, and promises 3 and 4 broke 648 and 2,045 times, where they had broken 57 and 558 times.** One station also left two of its first requests unanswered, against promise 6, which we did not trace. No old code ran beside it, so we can't say how much of that is the hosts' doing. Stations that list less while news is late must lengthen the allocation on a bed that is always late.

| from second | 20 | 60 | 100 | 120 | 140 | 160 | 180 | 220 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thousand frames a second | 127 | 155 | 166 | 165 | 183 | 226 | 238 | 234 |
| the emulators' cores | 11.9 | 14.5 | 14.8 | 14.4 | 15.8 | 18.1 | 19.1 | 19.3 |
| the median lag of the machine that is slower than nine in ten, ms | 105 | 41 | 69 | 23 | 331 | off the scale | off the scale | off the scale |
| direct bids a second | 54 | 101 | 49 | 41 | 42 | 111 | 200 | 126 |

**The rise after three minutes comes as the emulators of the slowest machines fall behind for good.** Their lag rises before the bids do. Their robots are mixed with all others, so every node then repairs: 73 million of the 241 million records sent were repairs. A second root was not the cause, or not the only one. What makes the frames rise before that is not traced.
The next things to try are compiled forwarding in the emulator, and a rule that a node asks nothing of a neighbour whose frames are all late.

### A machine that loses power
Machine 4 lost power at about second 450, and its 540 nodes were back at about 502. The hosts took 4 to 12% of the machines' processors.

| code, seed | cores | allocation p99 | breaches of promises 3 and 4 | refusals |
| --- | --- | --- | --- | --- |
| fa3285f5, in [3161](3161-a-floor-machine.md) | 36.3 | 7.1 s | 326; 794 | 85 |
| with the first waves and ledger, 473001 | 27.3 | 9.1 s | 42; 481 | 65 |
| 6901e788, 473003 | 28.3 | 12.6 s | 247; 398 | 138 |

In the second run the frames doubled as soon as the nodes were back. 18 s later the whole fleet began to bid, 200 times a second in place of 40, and only an eighth of those bids came from robots that had returned. We took that for claims that lapsed for late heartbeats, and left such claims to their stations.

**The third run has no such storm:** it sent 46,000 frames a second after the return, in place of 90,000, and had a third of the reviews for bids. Until the loss, its allocation p99 was 1.2 to 2.5 s in each half minute after the first, and promise 4 broke only twice.
**But the target is still missed.** After the loss the induct stations took 9, 11 and then 14 cores, in place of 6, as ledgers moved and moved back. Saves then took up to 22 s, and stations that are late list nothing. That is the next thing to trace.
The run also broke promise 8 once, as in 3161, and promise 7 twice ([4715](bugs/4715-a-robot-circles-in-a-full-bay.md)).

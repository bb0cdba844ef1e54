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

## The questions for many machines
Three-seasons fills one machine of 32 cores, which can't lose a part of its power. Sixteen halls need 175 GB. So only more machines can answer these, with the new gossip and auction.

1. Does three-seasons keep promises 3 and 4, and allocate within 1.5 s at p99, when one of eight machines loses power and its 540 nodes return? It needs a floor machine and eight more, as in [3161](3161-a-floor-machine.md).
2. Do sixteen halls do so, and do they still get dearer after three minutes? They took 116 cores, on 32 machines of 8 ([3160](3160-sixteen-halls-again.md)).

# 150. What it costs to test the system that a site runs

Until version 0.3.0 the test bed loaded a parcel in one step, under a plan that nobody signed. [110](110-one-transfer-path.md) and [115](115-one-way-to-build-a-node.md) ended that.
**Commit c937f603 is the mark:** it has both changes and no work on speed, so later figures are compared with it and with 2a90ffed.

## Method

real-peak.toml was cut to 380 s, with a warm-up of 160 s and `--drain 30`. It ran as real processes on a machine with 32 cores that ran nothing else, the two commits in turn, on seeds 11201 to 11203.
`benchmarks/headline.py` gave the figures. No run broke a promise.

| | 2a90ffed | c937f603 |
| --- | --- | --- |
| belt wait p99 | 11.07, 11.31, 9.61 s | 11.06, 9.60, 8.75 s |
| belt wait p50 | 0.010 s in each | 0.030, 0.028, 0.029 s |
| allocation p99 | 0.45, 0.38, 0.41 s | 0.38, 0.38, 0.42 s |
| claims kept | 85, 82, 87% | 89, 92, 89% |
| cores, all processes | 4.02, 3.80, 3.91 | 4.48, 4.17, 4.18 |
| of those, induct stations | 0.65, 0.64, 0.66 | 0.88, 0.85, 0.85 |
| of those, robots | 2.75, 2.54, 2.63 | 2.91, 2.66, 2.66 |
| bytes that a robot sends each second | 943, 843, 878 | 861, 777, 804 |

So the site's path costs 19 ms of the median wait, which is the commit of the carrier, and 9% more cores, most of them at the induct stations.
The p99 of the wait and of the allocation are within the seeds' range. I had expected both to be worse. The commits also differ by tombstones and volumes, and by a mended bid (110), which may be why more claims are kept.

Bursts and storms ran in the same way at cb1309a5, on seeds 11211 to 11213: real-burst.toml with `--drain 10`, and moving-storm.toml on 16 cores with `--drain 0`. That is too short for their belt waits.

| | 2a90ffed | cb1309a5 |
| --- | --- | --- |
| real-burst, allocation p99 | 6.18, 1.03, 0.94 s | 0.96, 1.02, 1.13 s |
| real-burst, cores | 12.1, 10.9, 10.9 | 11.7, 11.9, 14.2 |
| moving-storm, merge | 1.52, 1.67, 2.09 s | 1.50, 1.53, 1.67 s |
| moving-storm, cores | 11.5, 10.3, 11.2 | 11.7, 11.6, 12.0 |
| seconds that the machine waited for its host | 441, 1, 22 | 9, 1, 40 |

Only the first burst of 2a90ffed broke a promise, the fourth, and its host was busy.

## A robot's memory

A forked robot's private memory rose from 7.3 to 10.4 MB in the first seconds of a run with 40 robots. In a full real-peak.toml it reached 13 MB, which **misses** the bound of 12 MB.
Sampling it after each step of a start showed no single cause. Opening its disk takes 2.6 MB, checking its plan and keys 1.1, its deck's file 0.3, and building the node 1.2. The rest comes in the first seconds of work.
The heap holds few new objects, so these are mostly shared pages that it copies. The bound was left as it is.

## The printed history

At first a `handover` was printed at the start of its lift. That is some milliseconds after the station has closed the claim, so the fleet audit found no named robot in 94 of 94 handovers, as would any other outside check of promise 2.
It is now printed when the vehicle agrees to the loading. Belt wait still ends at the lift, so that a slow commit counts.

## Other runs

These ran at abd56fd5 on a machine with a load of 90 to 280, at a high priority, so their times mean little.

| scenario | result |
| --- | --- |
| real-peak.toml in full, seed 11301 | All 2,190 parcels were delivered, and every promise was kept. Belt wait p99 was 16.8 s. |
| chaos.toml, seed 11302 | Promises 1, 2, 3, 5 and 6 were kept. **Promise 4 was broken 40 times,** at about 150 s and 300 s, while the machine's load was above 200. |

chaos.toml then ran again with the same seed at 36f2b5f5, on 26 cores that were mostly free. It kept every promise: 1,041 tasks were saved, 1,035 delivered, and 6 ended `carrier_lost`, as many as it has carriers that crash for good or pause for 420 s.
So I take the first run's late agreement for starvation, but did not trace it.

`benchmarks/regressions.py` compared 7a8a16ad with 2a90ffed on virtual time, with seed 11401. A second of 600 robots took about 1.5 s of a processor, so it had only three of its scenarios. It flagged none.

| scenario | allocation p50 | allocation p99 | a robot's bytes a second |
| --- | --- | --- | --- |
| skewed-burst | 0.47 > 0.48 s | 13.3 > 13.4 s | 1,841 > 1,887 |
| real-burst | 0.53 > 0.53 s | 0.67 > 0.70 s | 2,243 > 2,469 |
| hot-docks | 0 > 0.01 s | 0.42 > 0.41 s | 1,248 > 1,306 |

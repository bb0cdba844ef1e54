# 4400. Scarce processors in the simulator

## The problem
Bugs 730, 64, 65 and 66 show only when nodes wait for a processor, and a simulated node took no time to think. Their tests ran real processes, so their marks were not strict and could skip. The test of 65 showed its bug in 0 runs of 3. None of them could fail on its bug, or tell that a cure worked.

## The options
- **Measure each step's real processor time.** One seed would no longer give one history, and a test would depend on the machine.
- **Price a turn from counts.** This was chosen. Whatever would step a node puts it into a queue, and its frames and calls pile up. Each millisecond hands out the cores, three shares to induct stations and one each to robots and eject stations, as a real run's priorities do.

A robot's step costs 130 µs, a frame 5, a record that it learns 6 and a review of its bids 1,250. A station's turn costs 520. The prices were fitted to real runs of a healthy and of a collapsed hall of 700 robots. With them, that hall on 3.5 cores broke no promise, and after 40 s on 0.8 cores it broke 158 from second 80 on and loaded 46 parcels in place of 123, as the real one does.

Node logic may not read a clock, so the timers that the fit used were left out. The counters stay: `records_learnt`, `records_sent`, `records_repaired`, `heartbeats`, `reviews`, `reviews_for_bids`, `awards` and `station_turns`.

## What it shows
Each row is one run of the scenario of that bug's real test, with its seed. A real run's emulator takes about half a core to one, so the nodes get that much less.

| bug | cores for the nodes | breaches |
| --- | --- | --- |
| 64, a flood | 100 | none |
| | 7 | 33 of promise 3 |
| | 3 | 301 of promise 3, and 121 of promise 4 |
| 65, a start | 3.5 | 3 of promise 4 |
| | 1.5 | none in 20 s, in which nothing was loaded |
| 66, a merge | 1.6 | 552 of promise 3, and 514 of promise 4 |
| 730, too few cores | 0.8 | promise 6; nothing was saved or loaded |

`tests/sim/test_scarce_processors.py` has a strictly marked test of each, and `benchmarks/scarce_sim.py` prints a run's course.

## What it leaves out
Sockets never overflow, disks take no time, and the prices don't follow the code. A change that makes a step cheaper has to be fitted again, and a cure has to be confirmed on real processes.

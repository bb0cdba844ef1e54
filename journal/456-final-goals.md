# 456. The goals on the final code

These are all the simulations of e1277e85, with seeds from 14601 on. The code has since changed for sites of over 80 induct stations, and in one rare path of a chute ([445](445-pinned-seeds-and-a-permit-that-was-kept.md)).
They ran through the functions of `benchmarks/goals.py`, with each run made once for all the goals that need it. The brackets give the seeds that ended, and those that were planned.

They used a build of Python 3.13 with profile-guided optimisation. On 90 s of real-peak it took 75 s, where a plain 3.11 took 90, an optimised 3.11 took 78 and 3.14 took 91. Sixteen fuzz seeds reached the same counters on all four.

```
[3/3] season: belt wait p99 (s): 25.300 (met: must 45, aim 15)
    season: belt wait p99 25.3 s (28.5, 22.2, 25.2; dock bound 2.2) | 23,380 an hour | loaded trip 81.3 s | 100.00% delivered, 0 refused, 0 given up | 47 CPU minutes a seed | charge -0.1 points (worst -0.3), least 0.12, 0 flat
        BROKEN in seed 14603: promise 7 (long stand) at 12.168 s: robot-765 had somewhere to go, but stayed within 3 m of one spot, at [217, 25], until 76 s
[5/5] sorter: deliveries, over the ghosts': 0.625 (met: must 0.55, aim 0.76)
    sorter: belt wait p99 inf s (inf, inf, inf, inf, inf; dock bound 0.6) | 17,460 an hour | loaded trip 58.3 s | 48.27% delivered, 10874 refused, 0 given up | 32 CPU minutes a seed | charge -0.1 points (worst -0.3), least 0.14, 0 flat
        BROKEN in seed 14602: promise 3 (steady) at 122.000 s: P000514: 524 nodes of an unchanged group did not agree from 120.000 to 122.071 s. At 122.000 s robot-0, robot-1, robot-2 and 520 more named robot-357; robot-340 named nobody
        BROKEN in seed 14602: promise 3 (steady) at 122.000 s: P000615: 524 nodes of an unchanged group did not agree from 120.000 to 122.712 s. At 122.000 s robot-0, robot-1, robot-2 and 520 more named robot-440; robot-340 named nobody
    sorter, ghosts: belt wait p99 inf s (inf, inf, inf, inf, inf; dock bound 0.6) | 27,915 an hour | loaded trip 38.9 s | 79.44% delivered, 4321 refused, 0 given up | 30 CPU minutes a seed | charge +0.0 points (worst -0.1), least 0.14, 0 flat | promises kept
[5/5] solid-overload: deliveries, over the ghosts': 0.863 (met: must 0.85, aim 0.92)
    solid-overload: belt wait p99 inf s (inf, inf, inf, inf, inf; dock bound 13.2) | 12,555 an hour | loaded trip 101.1 s | 43.18% delivered, 9924 refused, 0 given up | 41 CPU minutes a seed | charge -0.3 points (worst -0.4), least 0.06, 0 flat | promises kept
    solid-overload, ghosts: belt wait p99 inf s (inf, inf, inf, inf, inf; dock bound 13.2) | 14,547 an hour | loaded trip 91.5 s | 49.07% delivered, 8895 refused, 0 given up | 38 CPU minutes a seed | charge -0.4 points (worst -0.5), least 0.03, 0 flat | promises kept
[3/3] sort-overload: deliveries, over solid-overload's: 1.293 (met: must 1.25, aim 1.5)
    sort-overload: belt wait p99 inf s (inf, inf, inf; dock bound 9.2) | 16,171 an hour | loaded trip 69.8 s | 55.85% delivered, 4593 refused, 0 given up | 41 CPU minutes a seed | charge -0.5 points (worst -0.6), least 0.07, 0 flat | promises kept
    solid-overload: belt wait p99 inf s (inf, inf, inf; dock bound 9.2) | 12,503 an hour | loaded trip 101.5 s | 43.30% delivered, 5899 refused, 0 given up | 40 CPU minutes a seed | charge -0.3 points (worst -0.4), least 0.06, 0 flat | promises kept
[5/5] solid-trips: mean loaded trip, over the ghosts': 1.101 (met: must 1.12, aim 1.05)
    solid-peak: belt wait p99 47.3 s (50.0, 41.6, 43.4, 56.0, 47.0; dock bound 1.9) | 11,583 an hour | loaded trip 102.7 s | 99.93% delivered, 5 refused, 0 given up | 19 CPU minutes a seed | charge -0.5 points (worst -0.7), least 0.07, 0 flat | promises kept
    solid-peak, ghosts: belt wait p99 7.0 s (5.7, 6.9, 7.4, 6.4, 8.7; dock bound 1.9) | 11,907 an hour | loaded trip 93.3 s | 100.00% delivered, 0 refused, 0 given up | 13 CPU minutes a seed | charge -0.2 points (worst -0.8), least 0.08, 0 flat | promises kept
[5/5] solid-peak: belt wait p99, over central's: 0.894 (met, and the aim: must 1.4, aim 1.1)
    solid-peak: belt wait p99 47.3 s (50.0, 41.6, 43.4, 56.0, 47.0; dock bound 1.9) | 11,583 an hour | loaded trip 102.7 s | 99.93% delivered, 5 refused, 0 given up | 19 CPU minutes a seed | charge -0.5 points (worst -0.7), least 0.07, 0 flat | promises kept
    solid-peak, central: belt wait p99 52.9 s (62.8, 46.0, 45.5, 49.6, 54.5; dock bound 1.9) | 11,637 an hour | loaded trip 102.4 s | 99.83% delivered, 12 refused, 0 given up | 6 CPU minutes a seed | charge -0.3 points (worst -0.6), least 0.15, 0 flat | promises kept
[1/1] shift: with traffic, belt wait p99 (s): 45.069 (every promise must be kept)
    shift, traffic: belt wait p99 45.1 s (45.1; dock bound 0.0) | 807 an hour | loaded trip 35.4 s | 100.00% delivered, 0 refused, 0 given up | 20 CPU minutes a seed | charge +6.1 points (worst +6.1), least 0.15, 0 flat
        BROKEN in seed 14601: promise 7 (long stand) at 20679.099 s: robot-5 had somewhere to go, but stayed within 3 m of one spot, at [0, 20], until 20749 s
        BROKEN in seed 14601: promise 7 (long stand) at 20680.622 s: robot-16 had somewhere to go, but stayed within 3 m of one spot, at [0, 21], until 20749 s
[5/5] narrows: deliveries, over the ghosts': 0.989 (met: must 0.9, aim 0.99)
    narrows: belt wait p99 49.6 s (52.9, 54.0, 18.4, 31.9, 37.4; dock bound 1.8) | 3,732 an hour | loaded trip 59.2 s | 100.00% delivered, 0 refused, 0 given up | 3 CPU minutes a seed | charge -0.7 points (worst -1.3), least 0.06, 0 flat | promises kept
    narrows, ghosts: belt wait p99 6.2 s (6.7, 7.8, 2.7, 4.7, 3.6; dock bound 1.8) | 3,772 an hour | loaded trip 49.5 s | 100.00% delivered, 0 refused, 0 given up | 3 CPU minutes a seed | charge +0.0 points (worst -0.3), least 0.06, 0 flat | promises kept
[1/1] mute: deliveries an hour with every radio mute: 9557.143 (every promise must be kept)
    solid-peak, mute: belt wait p99 inf s (inf; dock bound 2.0) | 9,557 an hour | loaded trip 100.9 s | 86.61% delivered, 189 refused, 0 given up | 10 CPU minutes a seed | charge -6.7 points (worst -6.7), least 0.04, 0 flat | promises kept
[3/3] sort-peak: belt wait p99 (s): 31.469 (met: must 40, aim 12)
    sort-peak: belt wait p99 31.5 s (47.4, 27.8, 25.9; dock bound 1.9) | 11,880 an hour | loaded trip 65.9 s | 99.88% delivered, 5 refused, 0 given up | 16 CPU minutes a seed | charge -0.2 points (worst -0.3), least 0.09, 0 flat | promises kept
[3/3] oversize: their belt wait p99, over the others': 1.283 (met: must 2, aim 1)
    sort-peak, oversize: belt wait p99 41.8 s (46.9, 33.6, 43.4; dock bound 1.9) | 11,791 an hour | loaded trip 67.2 s | 99.95% delivered, 2 refused, 0 given up | 20 CPU minutes a seed | charge -0.3 points (worst -0.4), least 0.07, 0 flat | promises kept
[1/1] fifo: belt wait p99 (s): 60.371 (every promise must be kept)
    sort-peak, fifo: belt wait p99 60.4 s (60.4; dock bound 2.0) | 11,580 an hour | loaded trip 66.5 s | 99.43% delivered, 8 refused, 0 given up | 17 CPU minutes a seed | charge -0.3 points (worst -0.3), least 0.08, 0 flat | promises kept
[3/3] full-chute: deliveries to other chutes meanwhile: 0.995 (met: must 0.95, aim 1)
    full-chute: belt wait p99 231.1 s (240.7, 217.1, 209.3; dock bound 3.9) | 1,137 an hour | loaded trip 35.2 s | 100.00% delivered, 0 refused, 0 given up | 0 CPU minutes a seed | promises kept
    full-chute, no fault: belt wait p99 17.1 s (21.4, 11.9, 12.3; dock bound 3.9) | 1,171 an hour | loaded trip 27.4 s | 100.00% delivered, 0 refused, 0 given up | 0 CPU minutes a seed | promises kept
[10/10] real-peak: belt wait p99, over central's: 1.114 (met: must 1.3, aim 1.1)
    real-peak: belt wait p99 7.9 s (6.5, 6.9, 7.3, 7.6, 9.4, 8.2, 8.2, 6.6, 7.2, 13.0; dock bound 3.9) | 11,877 an hour | loaded trip 94.0 s | 100.00% delivered, 0 refused, 0 given up | 13 CPU minutes a seed | charge -0.1 points (worst -0.8), least 0.07, 0 flat | promises kept
    real-peak, central: belt wait p99 7.1 s (5.6, 6.8, 6.9, 6.4, 8.7, 6.1, 7.2, 5.8, 7.9, 9.1; dock bound 3.9) | 11,877 an hour | loaded trip 94.0 s | 100.00% delivered, 0 refused, 0 given up | 5 CPU minutes a seed | charge -0.1 points (worst -0.6), least 0.15, 0 flat | promises kept
[10/10] flat-fleet: belt wait p99, over central's: 1.030 (met, and the aim: must 1.4, aim 1.1)
    flat-fleet: belt wait p99 60.8 s (69.6, 32.9, 48.8, 37.8, 52.6, 59.5, 45.7, 72.2, 62.0, 61.9; dock bound 4.2) | 1,887 an hour | loaded trip 73.1 s | 100.00% delivered, 0 refused, 0 given up | 1 CPU minutes a seed | charge +1.5 points (worst -0.8), least 0.08, 0 flat | promises kept
    flat-fleet, central: belt wait p99 59.0 s (64.9, 37.0, 29.7, 48.5, 44.1, 64.4, 39.1, 62.3, 58.2, 69.8; dock bound 4.2) | 1,894 an hour | loaded trip 73.2 s | 100.00% delivered, 0 refused, 0 given up | 1 CPU minutes a seed | charge -0.3 points (worst -1.2), least 0.08, 0 flat | promises kept
```

## Against c797c33e
This is `benchmarks/regressions.py` with one seed, and without real-peak and real-burst, which were timed as real processes. It flags overload's allocation p99. That is not traced.

| scenario | belt wait p50, s | belt wait p99, s | allocation p50, s | allocation p99, s | merge, s | s for 1,000 deliveries | a robot's B/s | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| skewed-burst | 8.84 > 8.84 | 57.4 > 57.39 | 0.327 > 0.357 | 0.497 > 0.55 | - > - | 1192 > 1192 | 1944 > 2051 | 0 > 0 |
| hot-docks | 0.011 > 0.011 | 35.77 > 36.08 | 0.008 > 0.008 | 0.302 > 0.383 | - > - | 571.4 > 566 | 1156 > 1191 | 0 > 0 |
| merge | 5.697 > 3.268 | 146.2 > 144.1 | 0.077 > 0.073 | 111.1 > 0.219 | 0.339 > 0.272 | 694.4 > 684.9 | 1203 > 1212 | 0 > 0 |
| poor-radio | 0.011 > 0.011 | 14.17 > 11.9 | 0.008 > 0.008 | 0.249 > 0.33 | - > - | 325.2 > 324.3 | 1361 > 1685 | 0 > 0 |
| low-batteries | 0.011 > 0.011 | 2.963 > 3.134 | 0.008 > 0.008 | 0.142 > 0.164 | - > - | 754.7 > 750 | 549.3 > 567.6 | 0 > 0 |
| overload | inf > inf | inf > inf | 0.134 > 0.135 | **0.501 > 2.863** | - > - | 218.2 > 215.1 | 5265 > 5308 | 0 > 0 |

# 1910. What the fixes cost since 0.3.0

This compares version 0.3.0 (c797c33e) with cd0dfce3, as real processes. Each cell is "0.3.0 > now". These are all 24 runs, and every seed is fresh.

**No run broke a promise, and every task was saved. The fixes cost at least about a tenth more processor time at peak, and a burst was allocated more slowly on all nine seeds.**
The host was short of processors during two of the three turns of cd0dfce3, so those probably overstate the cost. The second turn is the fairest.

## Method
Both commits were built with `make compile`, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. They took three turns each, 0.3.0 first.
In a turn, one real-peak ran on 16 cores, while three skewed-bursts ran one after another on the other 16. For example:

```sh
sed 's/^duration_s.*/duration_s = 380/;s/^warmup_s.*/warmup_s = 160/' scenarios/real-peak.toml > scenarios/cut-p.toml
sed 's/^duration_s.*/duration_s = 65/' scenarios/skewed-burst.toml > scenarios/cut-b.toml
taskset -c 0-15 unshare -rn sh -c 'ip link set lo up; .venv/bin/skerry run scenarios/cut-p.toml --seed 191001 --drain 30 --out runs/p' &
taskset -c 16-31 unshare -rn sh -c 'ip link set lo up; .venv/bin/skerry run scenarios/cut-b.toml --seed 191011 --drain 0 --out runs/b'
```

| the whole machine, in a turn of about 425 s | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| processor time, s | 1,976 > 2,413 | 1,984 > 2,273 | 2,141 > 2,478 |
| its processors' wait for the host's, s | 1 > **270** | 39 > 11 | 10 > **291** |

## Real-peak

| figure | turn 1, seed 191001 | turn 2, seed 191002 | turn 3, seed 191003 |
| --- | --- | --- | --- |
| belt wait p50, ms | 31 > 50 | 32 > 40 | 37 > 63 |
| belt wait p99, s | 5.57 > 6.53 | 11.65 > 11.68 | 13.33 > 14.09 |
| allocation p50, ms | 15 > 28 | 16 > 22 | 20 > 38 |
| allocation p99, s | 0.27 > 0.32 | 0.31 > 0.32 | 0.30 > 0.36 |
| claims kept, % | 77.8 > 82.1 | 79.3 > 80.2 | 86.5 > 89.2 |
| deliveries an hour | 11,684 > 11,782 | 12,305 > 12,256 | 12,305 > 12,240 |
| longest disagreement, s | 0.52 > 0.63 | 0.57 > 0.49 | 0.64 > 0.42 |
| cores | 2.30 > 2.99 | 2.49 > 2.77 | 2.98 > 3.45 |
| of those, induct stations | 0.66 > 0.93 | 0.68 > 0.82 | 0.77 > 0.95 |
| eject stations | 0.06 > 0.12 | 0.06 > 0.11 | 0.07 > 0.12 |
| robots | 1.19 > 1.38 | 1.32 > 1.36 | 1.64 > 1.78 |
| the test bed's world | 0.15 > 0.25 | 0.16 > 0.22 | 0.16 > 0.23 |
| a robot's memory (PSS), MB | 11.9 > 12.3 | 11.9 > 12.2 | 11.9 > 12.2 |
| a robot's B/s | 1,129 > 1,131 | 1,271 > 1,285 | 1,522 > 1,609 |
| emulator's lag p99, ms | 1.7 > 4.1 | 2.1 > 1.9 | 2.1 > 5.0 |

The cores rose by 30, 11 and 16%. The second turn agrees with the 12% of [1702](1702-the-scenarios-after-the-fixes.md), and two thirds of its rise are at the stations. Its median parcel waited 8 ms longer.
Deliveries changed by less than 1%. In 1702 fewer claims were kept on all three seeds, and here more were, so the six seeds show no change.

## Skewed-burst

| turn | seed | allocation p50, s | allocation p99, s | longest disagreement, s | emulator's lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 191011 | 0.45 > 0.57 | 0.58 > **1.10** | 0.63 > 0.57 | 4.5 > 6.0 |
| 1 | 191012 | 0.49 > 0.85 | 0.84 > **1.50** | 0.52 > 0.49 | 5.5 > 11.7 |
| 1 | 191013 | 0.48 > 0.65 | 0.72 > **1.03** | 0.46 > 0.50 | 4.5 > 8.0 |
| 2 | 191021 | 0.46 > 0.57 | 0.85 > **1.05** | 0.52 > 0.46 | 5.5 > 5.5 |
| 2 | 191022 | 0.43 > 0.50 | 0.67 > 0.71 | 0.64 > 0.69 | 3.7 > 5.0 |
| 2 | 191023 | 0.44 > 0.56 | 0.68 > 0.94 | 0.51 > 0.54 | 4.1 > 5.0 |
| 3 | 191031 | 0.40 > 0.50 | 0.77 > 0.87 | 0.48 > 0.35 | 4.1 > 4.5 |
| 3 | 191032 | 0.47 > 1.34 | 0.73 > **2.54** | 0.48 > 0.62 | 5.0 > 30.5 |
| 3 | 191033 | 0.47 > 0.51 | 0.71 > 0.88 | 0.53 > 0.48 | 5.0 > 9.7 |

Five of nine runs miss the target of 1 s, and none of 0.3.0's does. The host does not explain all of that: in the second turn the medians rose by 15 to 29%, and one run missed too.
A run this short says nothing of belt waits or claims kept, and its cores range from 1.7 to 9.1, so we leave those out.

## Not measured
We had no time to repeat the two disturbed turns, or to trace which fixes cost what. The order of the commits never changed. Parcels that were still on their way at the end were not judged.

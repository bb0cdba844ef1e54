# The figures on the real floor, in storms and at scale

Real processes, `skerry run scenarios/NAME.toml --seed N`, unless a row says "simulated". Seeds from 1201 were used for nothing before these runs, and every run is here.
Unless a commit is named, the code was a working commit that the history has not kept. The nearest that it has is ebd966f, which is the same but for what follows. Four changes to `src` came after it, and these runs were not repeated for them: a summary's width was halved, a new ledger
waits for more of its replicas, a replica's choice across a cut wire was mended, and so was a redirect's answer. A "VM" has 8 cores.

## Peak

| real-peak.toml, one VM each, `--drain 60` | 1201 | 1202 | 1203 | together | verdict |
| --- | --- | --- | --- | --- | --- |
| belt wait p99, s | 8.21 | 13.48 | 14.42 | 13.1, and 22.0 at worst | |
| dock bound p99, s | 2.9 | 5.5 | 3.7 | | |
| central, simulated, s | | | | 8.6 | 1.52 times, where 1.5 is the limit: **missed** |
| allocation p99, s | 0.75 | 0.86 | 0.90 | 0.85 | under 1 s |
| claims kept | 89.4% | 85.7% | 88.6% | | over 80% |
| change in the fleet's mean charge, points | +0.7 | -1.9 | -2.2 | -1.1; central -0.2 | a fall of 1 point is the limit: **missed** |
| flat robots, refusals, broken promises | none | none | none | | |

Seeds 11 to 14, on which the policy was tuned, gave 9.8, 21.7, 14.3 and 9.2 s. The fleet ends with less charge than central's, so the ratio flatters the auction a little.
A higher price for charge was tried in the last hour and taken back, because a test of the policy failed with it.

The next table is peak.toml against the first version, 1aefbd7. Each pair ran on one VM, in alternating order, with `--drain 30`. `benchmarks/headline.py` gives the processor time.

| new / first version | 1201 | 1202 | 1203 | together |
| --- | --- | --- | --- | --- |
| processor time, s | 1,446 / 3,061 | 1,678 / 3,232 | 1,616 / 3,103 | 0.504 times: half was **just missed** |
| bytes that a robot sends a second | 776 / 1,403 | 1,032 / 1,680 | 920 / 1,528 | 750 was **missed** |
| belt wait p99, s | 5.59 / 6.58 | 26.94 / 28.30 | 9.14 / 8.45 | 14.3 / 16.3; central 14.5, dock bound 14.2 |
| allocation p99, s | 0.69 / 0.45 | 0.76 / 0.56 | 0.67 / 0.51 | 0.72 / 0.52: the saving **costs 0.2 s** |

## Bursts and storms

| scenario | where | result, by seed |
| --- | --- | --- |
| real-burst, 1201-1203, `--drain 30` | 32 cores | allocation p99 **4.32, 1.57, 2.20 s**; claims kept 92, 94, 95%; no promise broken. Simulated, it is 0.6 to 1.1 s. |
| burst, 1201-1203, `--drain 5` | 16 cores | allocation p99 **1.36, 1.32, 1.04 s**; claims kept 95, 96, 94%; no promise broken |
| merge, 1201-1203, `--drain 0` | one VM each | merges took 1.79, 1.37 and **2.58 s**; **promise 3 was broken 0, 17 and 45 times** |
| storm, 1201-1203 | 16 cores | merges took **3.07, 2.78 and 2.11 s**; **promise 3 was broken 157, 20 and 26 times** |
| flood, 1201-1203 | 16 cores | merges took 1.98, 1.45 and 1.83 s; **promise 3 was broken 116, 26 and 158 times**, at first by the flood itself, before any merge |
| rival-storm with bundles of 14, 1201 alone | 32 cores | 4,572 rival claims settled in 1.80 s; no promise broken |

No other promise was broken in these runs. Seed 4, on which the storms were worked on, looked much better at 68880e8: storm 1.85 s with nothing broken, flood 1.51 s with two breaks of promise 3,
and rival-storm 1.84 s with one. Whether the seeds, the host or the commits between them made the difference has not been found out.

[09a](09a-storms.md) and [09b](09b-bursts.md) say where the time goes. In the stories of merge seed 1202 that were read, a single robot of several hundred was late, by 20 to 80 ms.

## Other loads and floors

| scenario | result |
| --- | --- |
| chaos, 1201 and 1202 | No promise was broken. 100 and 99.9% were saved, and 99.1 and 98.5% of those delivered. |
| overload, 1201, one VM | 16,860 deliveries an hour, and no promise broken. Allocation p99 was 4.2 s, with 7.7 of the 8 cores busy. |
| poor-radio, simulated, 1201-1220 | No promise was broken. On 1201-1207 belt wait p99 was 12.6 s, and central's 9.7. The other two groups of seeds gave 13.1 and 24.5 s; the worst seed, 46.7 s and one refusal. |
| shift, simulated, 1201 | Belt wait p99 was 23.0 s, and no robot ran flat. An earlier commit gave 23.7 s on other seeds, where central gave 19.1. |
| other/dead-station, 1201, at 1caf455, by `benchmarks/dead_station.py` | No task was lost, and the longest wait was 3.9 s. Rows were fully protected again 2.1 s after the retirement. |
| six-halls, 1201, 10 VMs | 42 cores, and no promise broken. Belt wait p99 was 10.8 s over a dock bound of 8.0, and allocation p99 **1.56 s**. |
| sixteen-halls, 1201, 44 VMs | 160 cores. Belt wait p99 was 6.7 s over a dock bound of 5.5, and allocation p99 **1.93 s**. **Promise 4 was broken three times**; see [56](56-sixteen-halls.md). |

## What to do next

1. Promise 3 is missed in storms, and promise 4 has no slack when processors are short. A merge has to cost fewer steps; tuning its timers will not do.
2. Allocation in a burst is two to four times as slow with real processes as simulated, so the time goes to waiting for a processor, not to the protocol's rounds. That is an inference from the difference, and has not been profiled on the last commit.
3. On the real floor the auction should end with the charge that it began with, and only then be compared with central again.

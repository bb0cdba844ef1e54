# 3122. The figures of 0.5.0 as real processes

All runs are on a virtual machine with 32 cores (AMD EPYC), whose memory had been written once. Every run is listed. *Steal* is the time for which its processors waited for their host.

## Season
`benchmarks/side_by_side.py scenarios/season.toml 220 420 50 OLD:SEED:0-31 .:SEED:0-31` ran 747dac76 and 57012377 at the same time, and not in turn.
Both then meet the same host, and share hyperthreads alike. That makes both dearer than they are alone. Each cell is "747dac76; 57012377". No promise was broken, and no parcel refused.

| seed | steal, s | cores | ratio | belt wait p50, s | belt wait p99, s | allocation p99, s | claims kept, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 312101 | 5 | 5.88; 10.73 | 0.55 | 5.2; 4.2 | 29.6; 30.8 | 0.55; 0.37 | 87; 86 |
| 312102 | 13 | 5.96; 10.80 | 0.55 | 5.9; 4.0 | 37.3; 28.6 | 0.61; 0.36 | 88; 89 |
| 312103 | 26 | 5.96; 10.07 | 0.59 | 4.4; 2.0 | 25.8; 27.4 | 0.53; 0.37 | 85; 88 |

The target of 0.6 is met, and the aim of 0.4 is missed. **The median belt wait was 1.0 to 2.4 s longer on every seed,** which was not traced. Rebalancing and lines have changed since 747dac76.

## Skewed bursts
The same script, with `59 65 2`, ran two at a time on 16 cores each. Steal was 1 to 5 s, and no promise was broken.

| seeds | allocation p99 of 747dac76, s | of 57012377, beside the first of those |
| --- | --- | --- |
| 312211 to 312213 | 0.84, 0.80, 0.93 | 0.91 |
| 312221 to 312223 | 0.81, 0.84, 0.69 | 0.95 |
| 312231 to 312233 | 0.72, 0.63, 0.67 | 0.86 |

**The worst of nine is 0.93 s, which misses 0.8 s.**

## Three seasons
Each run is `benchmarks/short_run.py scenarios/three-seasons.toml SEED 240 540 100` at 737cc6ec. Every parcel was saved, allocated and lifted, and none was refused.

| seed | steal, s | cores | allocation p50; p99; worst, s | belt wait p50; p99, s | late, of the parcels | claims kept | promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 312301 | 22 | 21.0 | 0.25; **1.04**; 2.9 | 0.5; 27.1 | 0 of 5,901 | 86% | none broken |
| 312302 | 26 | 22.1 | 0.33; **1.36**; 2.8 | 1.6; 37.2 | 1 of 5,977 | 85% | none broken |
| 312303 | 35 | 21.1 | 0.31; **1.02**; 4.1 | 1.3; 32.2 | 0 of 6,019 | 86% | **4 broken 3 times,** from second 95 |

The targets of 26 cores, a belt wait p99 of 45 s and under 1% refused or late are met. **The allocation p99 misses 1 s on every seed, and one seed broke promise 4.** The aims of 20 cores, 0.6 s and 20 s are missed.
Parcels that were still on their way when the drain ended were not judged.

The breach began in the warm-up, in a minute in which the host took 19 s and the worst allocation was 4.7 s. Its history was not kept, so it is not traced.
The slowest allocations after the warm-up came as the split began or ended. [The rule for a surge](3121-a-rush-between-waves.md) shows no gain in these runs: one seed before it had 1.03 s.

## Stations
Two runs of `benchmarks/stations.py slow` at 737cc6ec.

| figure | each run | target |
| --- | --- | --- |
| tasks saved and cancelled a second, with syncs of 10 ms | 336, 345 | 600, **missed** |
| the same with no delay; with syncs of 50 ms | 409, 492; 145, 136 | |
| a lone acknowledgement, with syncs of 10 ms; of 50 ms | 35.0, 31.0 ms; 114, 112 ms | 30 ms, **missed**; 115 ms |
| the others' worst acknowledgement in a restart, with syncs of 200 ms | 1.6, 2.9 s | 4 s |

## Not run
There was no time for three-seasons.toml with scanners, or for six-halls.toml. [The results](../docs/results.md) have five later runs of season.toml. We gave the first three too few cores. With enough, season kept every promise, and season with scanners still refused parcels and had long stands.

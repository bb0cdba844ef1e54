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

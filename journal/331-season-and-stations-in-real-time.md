# 331. Peak season and the stations in real time

These are all the timed runs. They ran on a virtual machine with 32 cores that ran nothing else, but its host had other tenants.
"Waited" is how long its processors waited for the host's, against the processor time that they used.

## Scenarios
`benchmarks/headline.py o -- skerry run scenarios/NAME.toml --seed N --drain D --out o`, with the run's folder on a disk.

| run | commit | promises broken | allocation p99 | belt wait p99 | cores | tasks not judged | waited; used |
| --- | --- | --- | --- | --- | --- | --- | --- |
| season, seed 13700, D = 150 | 12320f13 | **3, 14 times; 4, 11 times** | **2.92 s** | 34.3 s | 13.5 | 31 of 4,426 | 4,440; 9,222 s |
| season, seed 13701, D = 150 | 36dc2616 | none | **1.08 s** | 43.2 s | 16.5 | 27 of 4,358 | 2,105; 12,620 s |
| solid-peak cut to 330 s, seed 13702, D = 15 | 36dc2616 | none | 0.43 s | cut too short | 4.9 | 331 of 1,117 | 429; 5,628 s, with the next |
| sorter cut to 330 s, seed 13703, D = 15 | 36dc2616 | **3, 146 times** | 0.51 s | overloaded by design | 9.3 | 626 of 2,084 | |

The last two ran side by side, on 16 cores each. There was no time to run them whole, or to run real-peak. Tasks that were not judged were still on their way at the end.

**Neither season meets the target,** which is every promise kept, allocation p99 within 1 s and belt wait p99 within 45 s. They delivered 23,580 and 23,571 parcels an hour.
In both, the report says that the emulator fell behind, with a lag p99 of 65 ms.

- **Season's start broke nothing,** unlike [before](261-an-emulator-that-falls-behind.md). Seed 13700 broke promise 4 from 397 to 500 s, and promise 3 from 472 to 493 s.
  We kept the first and last example of each. In all four, hundreds of nodes named another claimant than the rest, until 0.07 to 0.52 s after the limit. For example, 1,123 nodes disagreed on P003309 from 495.04 to 500.11 s.
  The emulator threw frames away in that run, and in samples 3 s apart at most 15 processes waited for the disk. The host's delays are the likely cause, but we did not record when they came, so that is not shown.
  In the second run the host took 0.4 to 6.5 cores in each 20 s under load, and the same scenario cost a fifth more processor time. We did not separate the host's share of that from the commit's or the seed's.
- **Sorter's breaks are one event.** All 146 are at 212.0 s. In the first and last example, robot-386 alone of 524 nodes named nobody from 210.01 s, until 212.56 and 212.04 s.
  Crashed robots restart at 210 s, so it probably needed over 2 s to learn several hundred open tasks. We did not confirm that it was one of them. The emulator fell behind in this run too, with a lag p99 of 41 ms.

## Stations
At 12320f13. `benchmarks/stations.py slow` ran with `TMPDIR=/dev/shm` on 16 cores, while `benchmarks/stations.py rows` ran once on the other 16, on a disk.

| measure | runs | target |
| --- | --- | --- |
| a lone acknowledgement, with syncs of 10 ms | 32.4, 30.8, 29.1 ms | 30 ms, **missed** twice |
| the same with syncs of 50 ms | 112.2, 112.1, 111.0 ms | 115 ms |
| tasks a second, with syncs of 10 ms | 326, 347, 349 | 400, **missed** |
| the same with no delay; with syncs of 50 ms | 466, 480, 510; 143, 140, 134 | |
| the others' worst acknowledgement in a restart, with syncs of 200 ms | 2.61, 3.29, 3.93 s | 4 s |
| the same at 17,500 rows; at 850 | 0.14, 0.03 s; 0.07, 0.07 s | 0.5 s |
| a list of 100 at 17,500 rows, over one at 850 | 9.4 ms over 7.1 ms, or 1.3 | 2 |
| `skerry keys revoke` reaches 340 stations, from a quarter of a core | 3.7, 3.7, 3.7 s | 5 s |
| the same from a whole core; from a fifth | 1.5, 1.5, 1.5 s; 4.3, 4.6, 4.6 s | |
| `skerry status BARCODE` with three of 12 hosts dark: a dark station's task; a sound one's | 1.3, 1.7, 1.4 s; 1.7, 1.4, 1.5 s | 2 s |

That machine has no `nft`, so the last row is from 8 cores of a busy one, at 36dc2616. With one host dark, one such command took 2.1 s there.

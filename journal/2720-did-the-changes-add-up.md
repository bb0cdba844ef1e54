# 2720. Did the changes of 0.5.0 add up?

**Problem.** About 170 commits followed f3c79fae, and each was measured alone, mostly on one seed. Two single runs hinted that belt waits had grown: from 9.2 to 10.0 s on real-peak.toml, and from 22.8 to 26.3 s in a corner of season.toml.

**Answer.** In simulation, belt waits and deliveries at peak are neither worse nor better. On real-peak.toml one seed's p99 moves by up to 2 s either way, and on sort-peak.toml by 7 s, so both hints are of the size of chance. A robot sends about 4% more bytes.

## Simulated
Each run is `skerry sim COPY --seed N --drain D`. The copy is made by `shortened` in benchmarks/short_run.py. A cell is "f3c79fae > b6002e36". **No promise was broken in any of these runs.**

| scenario; warm-up, end and drain in s | seed | belt wait p99, s | deliveries an hour | allocation p99, s | claims kept, % | longest disagreement, s | a robot's B/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| real-peak; 100, 260, 20 | 272001 | 5.2 > 6.4 | 10665 > 10665 | 0.23 > 0.20 | 76 > 88 | 0.48 > 0.58 | 1028 > 1098 |
| | 272002 | 8.0 > 6.7 | 10912 > 10935 | 0.21 > 0.24 | 78 > 79 | 0.43 > 0.60 | 1110 > 1191 |
| | 272003 | 9.9 > 10.7 | 11002 > 11070 | 0.30 > 0.31 | 89 > 89 | 0.58 > 0.67 | 1267 > 1286 |
| | 272004 | 4.3 > 4.4 | 10598 > 10620 | 0.18 > 0.19 | 82 > 81 | 0.54 > 0.52 | 981 > 1025 |
| | 272005 | 7.9 > 7.7 | 11925 > 11858 | 0.26 > 0.27 | 91 > 90 | 0.55 > 0.72 | 1307 > 1369 |
| | 272006 | 4.7 > 5.1 | 10080 > 10080 | 0.19 > 0.25 | 83 > 76 | 0.43 > 0.53 | 1041 > 1106 |
| | 272007 | 9.8 > 9.3 | 10958 > 11025 | 0.28 > 0.31 | 88 > 83 | 0.43 > 0.49 | 1305 > 1342 |
| | 272008 | 12.4 > 10.4 | 11520 > 11385 | 0.28 > 0.26 | 90 > 88 | 0.54 > 0.66 | 1320 > 1386 |
| sort-peak; 100, 230, 20 | 272001 | 47.9 > 40.6 | 11105 > 11354 | 0.31 > 0.34 | 86 > 85 | 0.50 > 0.60 | 1532 > 1562 |
| | 272002 | 16.1 > 22.1 | 12268 > 11963 | 0.33 > 0.28 | 88 > 81 | 0.60 > 0.50 | 1363 > 1440 |
| | 272003 | 25.5 > 19.4 | 12212 > 12240 | 0.25 > 0.32 | 89 > 87 | 0.67 > 0.58 | 1564 > 1595 |
| sorter; 60, 130, 5 | 272001 | - | 17589 > 17280 | 0.12 > 0.12 | 80 > 83 | 0.31 > 0.29 | 3125 > 3203 |
| solid-overload; 80, 160, 5 | 272001 | - | 11160 > 10980 | - | 93 > 92 | 0.50 > 0.60 | 4792 > 4917 |
| low-batteries; 60, 130, 15 | 272001 | 1.50 > 1.50 | 3497 > 3446 | 0.08 > 0.14 | 100 > 100 | 0.30 > 0.40 | 400 > 429 |
| moving-storm; 0, 135, 5 | 272001 | - | - | - | 91 > 92 | 0.68 > 0.70 | 4407 > 4612 |
| other/flood; 0, 60, 0 | 272001 | - | - | - | - | 0.30 > 0.48 | 1997 > 2110 |
| skewed-burst; 59, 65, 2 | 272001 | - | - | 0.44 > 0.42 | 100 > 95 | 0.60 > 0.50 | 2540 > 2695 |
| | 272002 | - | - | 0.47 > 0.51 | 98 > 98 | 0.40 > 0.46 | 2858 > 2637 |
| real-burst; 59, 65, 2 | 272001 | - | - | 0.35 > 0.38 | 97 > 100 | 0.56 > 0.58 | 2517 > 2658 |
| | 272002 | - | - | 0.39 > 0.36 | 100 > 94 | 0.40 > 0.45 | 2700 > 2652 |
| poor-radio; 60, 160, 20; against 898bc4c7 | 272001 | 6.6 > 6.7 | 7236 > 7200 | 0.30 > 0.41 | 100 > 94 | 0.82 > 0.92 | 919 > 949 |
| merge; 0, 140, 0; against 898bc4c7 | 272001 | - | - | 0.30 > 0.48 | 75 > 73 | 0.50 > 0.55 | 768 > 959 |

A dash is a figure that the short run could not give, since too many parcels were still waiting at its end. The merge of moving-storm took 1.02 > 1.12 s, the flood's 0.29 > 0.48 s, and that of merge.toml 0.07 > 0.27 s.
On real-peak.toml the mean of the differences in belt wait p99 is -0.2 s, with a standard error of 0.4 s. The rows with one seed would show only a large change, and no run is long enough for batteries to run low at peak.

## As real processes
[The results](../docs/results.md#as-real-processes) have the method and the main figures. These are the rest of season.toml's, as "f3c79fae > 898bc4c7", for seconds 60 to 125.

| seed | steal, s | cores of robots | of induct stations | frames a second | allocation p50, s | belt wait p50, s | parcels not lifted by the end | claims kept, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 272051 | 347 > 20 | 7.69 > 3.01 | 2.19 > 1.30 | 24,000 > 9,500 | 0.18 > 0.20 | 2.2 > 2.0 | 10 > 3 of 445 | 85 > 92 |
| 272052 | 227 > 2 | 6.31 > 3.08 | 1.87 > 1.27 | 22,500 > 9,800 | 0.17 > 0.24 | 2.4 > 3.3 | 2 > 11 of 439 | 89 > 86 |
| 272053 | 2 > 2 | 5.64 > 2.87 | 1.72 > 1.20 | 19,600 > 9,100 | 0.15 > 0.17 | 1.3 > 1.2 | 9 > 5 of 423 | 88 > 87 |

The first two runs of f3c79fae had a busy host, which inflates their cores. On the quiet pair, allocation p99 rose from 0.34 to 0.61 s, as [waves](2580-waves.md) did in simulation.
With a drain of 15 s, over 1% of the parcels were still waiting in four of the six runs, so **season's belt wait p99 was not measured.** In all, 21 > 19 parcels were still waiting.

In three-seasons.toml robots took 15.1 cores, induct stations 4.6 and the test bed 2.7. The run ends long before the scenario's split.

**six-halls.toml failed on a quiet host.** Induct stations took 14 cores in the first 10 s and 17.5 later, and 98% of their samples had a thread that was blocked, as had 37% of the robots'. The emulator's lag reached 1.8 s.
It saved none of the 584 parcels after the warm-up, and broke promises 3, 4, 5 and 6. Promise 2 was kept, and 1 and 8 were not judged. We did not keep the history, so the cause was not traced.

## What failed
- We first gave each simulation 200 s, and 99 of 108 ran out of time. With all 32 hyperthreads busy, a second of real-peak.toml takes 1.4 s to simulate, and one of moving-storm.toml 4 s. Nine runs of skewed-burst.toml at f28d64d4 ended. They broke no promise, and had allocation p99s of 0.44 to 0.66 s.
- `shortened` lost the map of a scenario without a `[floor]` table, so poor-radio.toml and merge.toml were refused. It is mended.

# 455. Figures that the results no longer have

These stood in [the results](../docs/results.md) until the final code of version 0.3.0 was measured. Each is from the commit that it names.

## Peak, before robots bid ahead
Real processes in real time, on a machine with 32 cores that ran nothing else, in turn with version 0.2.0. Nothing was tuned on these seeds. Each cell has three runs of `skerry run scenarios/NAME.toml --seed N --drain D`,
so parcels that were still on their way at the end were not judged. In real-peak.toml robots have bodies and batteries, they share the air, and there are none to spare.

| scenario | figure | 0.3.0 | 0.2.0 | target |
| --- | --- | --- | --- | --- |
| real-peak, cut to 380 s with a warm-up of 160 s; seeds 11201 to 11203, D = 30, at c937f603 | **belt wait p99** | **11.1, 9.6, 8.7 s** | 11.1, 11.3, 9.6 s | 1.4 times `central`'s, which was not run again |
| the same | allocation p99 | 0.38, 0.38, 0.42 s | 0.45, 0.38, 0.41 s | 0.5 s |
| the same | claims kept | 89, 92, 89% | 85, 82, 87% | 80% |
| the same | cores | 4.5, 4.2, 4.2 | 4.0, 3.8, 3.9 | |

Version 0.3.0 broke no promise in these.
chaos.toml, with seed 11302 on 26 cores, kept every promise too: it saved 99.7% of the tasks, and delivered 99.4% of those. On an overloaded machine it broke promise 4.
[The journal](150-what-the-sites-path-costs.md) has every run, and [solid robots](426-figures-from-the-manual.md#solid-robots) have figures of their own.

## Chutes, peak season and bids ahead

The table above is from before robots bid ahead. These figures are newer, but each has few seeds. [The journal](228-figures-with-chutes.md) has the other runs.

| scenario | method | result | target |
| --- | --- | --- | --- |
| season: 24,000 an hour, 1,100 solid robots | real, on 32 cores whose host was short of processors, D = 150; seed 13700 at 12320f13, and 13701 at 36dc2616 | belt wait p99 34.3, 43.2 s; allocation p99 2.92, 1.08 s; 13.5, 16.5 cores. The first [broke promises 3 and 4](../docs/known-issues.md#open-bugs), and the second none | 45 s; 1 s, **missed**; every promise kept, **missed** once |
| solid-peak; sorter | real, on 16 of those cores each, cut to 330 s; seeds 13702 and 13703 | no promise broken; promise 3 broken | **missed** for sorter |
| sort-peak | `benchmarks/goals.py sort-peak --seeds 13601-13603`, at d2f7fcaa | belt wait p99 26.7 s (29.0, 29.9, 16.2); all delivered; no promise broken | 40 s |
| season, simulated | likewise | belt wait p99 27.8 s (32.3, 25.7, 27.3); all delivered; each seed [broke promise 8](../docs/known-issues.md#open-bugs) | 45 s; every promise kept, **missed** |
| sort-overload | likewise | 1.30 times solid-overload's deliveries. One seed of solid-overload broke promise 7, with a stand of 62 s | 1.25 |
| real-peak | simulated, four seeds, of which two were tuned on, at 9db93c60 | belt wait p99 8.8 s, which is 1.44 times `central`'s | 1.3, **missed** |
| real-burst: 300 parcels at once | real, on 16 cores, cut to 65 s, seeds 13230 to 13234, D = 0, at 3065bd50 | allocation p99 0.88, 0.63, 0.65, 0.63, 0.62 s | 0.7 s, **missed** once |
| skewed-burst | the same, three seeds | allocation p99 0.89, 0.66, 0.65 s | 1 s |
| moving-storm: 200 working robots rejoin 400 | the same, but whole, on 8 cores, seeds 13240 to 13244 | merge time 2.08, 1.82, 2.04, 1.57, 1.44 s; no promise broken | 2.5 s |
| other/storm | the same | longest disagreement 0.93, 1.82, 1.26, 1.36, 0.95 s; no promise broken | 2 s |
| other/flood: 2,200 tasks at once | the same | longest disagreement 1.32, 1.96, 1.42, 1.49, 1.31 s; no promise broken | 2 s |
| six-halls, on one machine | real, its first 40 s, seeds 13330 to 13332, at b2912dfb | all broke promise 4, and two broke others | **missed** ([bug 730](../docs/known-issues.md#open-bugs)) |

## Not measured again
These are from before the test bed loaded parcels as a site does. The first table is from commit 9e351a4 and seeds 9301 to 9305, and [its journal entry](98-figures-of-the-third-round.md) has the machine behind each row.
peak.toml is real-peak.toml without bodies, batteries or shared air.

| scenario | figure | pooled | each seed | target |
| --- | --- | --- | --- | --- |
| real-peak in full | belt wait p99 | 10.4 s | 10.3, 9.1, 10.8, 10.8, 10.7 | 1.4 times a simulated central's 7.1 s, which is 9.9 s: **missed** |
| real-peak | change in mean charge; no robot ran flat | -0.6 points | -1.0, -0.4, -0.7, -0.6, -0.2 | within 0.5 of central's -0.1 |
| peak | belt wait p99 | 9.1 s | 8.5, 7.7, 9.1, 7.5, 11.7 | |
| peak | allocation p99 | 0.47 s | 0.48, 0.40, 0.42, 0.50, 0.47 | 0.5 s; **the fourth run broke promise 4** as it started |
| hot-docks | allocation p99 | 0.59 s | 0.58, 0.46, 0.50, 0.62, 0.62 | 1 s |
| burst, 16 cores | allocation p99 | 1.20 s | 1.24, 1.03, 0.91, 1.04, 1.00 | 1 s, **missed** |

| also | result |
| --- | --- |
| merge.toml on two machines of 8 cores, and other/storm.toml on 16 cores | the longest disagreements were 1.4 and 1.25 s; no promise broken |
| other/rival-storm.toml: a merge with 4,916 rival claims, in a frozen fleet with bundles of 14 (the default is 2), at 54f2328 | settled in 1.3 s on 32 cores, and in up to 2.0 s on four machines; no promise broken |
| poor-radio.toml, simulated, 40 seeds; a variant that is frozen for 10 s a minute, at 54f2328 | no promise broken on 40 seeds each |
| low-batteries.toml, simulated, three seeds, at 295352a | belt wait p99 4.2 s; no robot ran flat |
| a change of the plan or the keys at peak (`benchmarks/live_change.py`, at cbbd035) | no station restarted; in 2 changes of 12, one refused work for 1.1 s, which **misses** 1 s |
| six-halls.toml, 3,600 robots on 10 machines, one seed | no promise broken; belt wait p99 8.3 s, allocation p99 0.88 s, 50 cores |
| sixteen-halls.toml, 9,600 robots on 40 machines, at a008bdf | **promise 4 broken 72 times**; belt wait p99 6.9 s, allocation p99 2.9 s, which **misses** 2 s; 195 cores |

These are from commit 13cb8e3, and so are the plots. [Its journal entry](08a-second-figures.md) has the details.

| scenario | result |
| --- | --- |
| overload.toml, one seed | 16,860 deliveries an hour; no promise broken |
| a station dies for good at peak (`benchmarks/dead_station.py`) | no task lost; the other stations refused work for 3.9 s at most |
| *first version:* textbook CBBA (commit 23590be) on burst.toml | allocation p99 11.0, 7.1, 1.9 s; it breaks promises 3 and 4 |

![Belt wait at peak](455-belt-wait.svg) ![Allocation time at peak](455-allocation.svg)

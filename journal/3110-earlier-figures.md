# 3110. Earlier figures

This entry has the figures of earlier commits, with their misses. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## Results and limits

The [promises](../docs/promises.md#the-figures) define each figure. `make bench` repeats the main measurements and draws their plots; it wants a quiet machine with 32 cores.

### Results

These runs are simulated, so they show what the nodes decide, and not what a shortage of processors does. Version 0.5.0 at b6002e36 and the earlier commit f3c79fae had the same seeds, on which nothing was tuned.
Each run is `skerry sim COPY --seed N --drain 20`, where the copy has a warm-up of 100 s and ends early, so parcels that were still on their way were not judged.
In real-peak.toml robots have bodies and batteries, they share the air, and there are none to spare. In sort-peak.toml they are solid too.

| scenario | figure | b6002e36 | f3c79fae | target |
| --- | --- | --- | --- | --- |
| real-peak, cut to 260 s; seeds 272001 to 272008 | **belt wait p99**: mean (range) | **7.6 s** (4.4 to 10.7) | 7.8 s (4.3 to 12.4) | 1.3 times `central`'s, [**missed** when last compared](3110-earlier-figures.md#chutes-bursts-and-merges) |
| the same | deliveries an hour, mean | 10,955 | 10,958 | |
| the same | allocation p99, worst | 0.31 s | 0.30 s | 0.5 s |
| the same | claims kept: mean (range) | 84% (76 to 90) | 85% (76 to 91) | 80%, **missed** on two seeds |
| sort-peak, cut to 230 s; seeds 272001 to 272003 | belt wait p99 | 40.6, 22.1, 19.4 s | 47.9, 16.1, 25.5 s | 40 s, **missed** once |
| the same | deliveries an hour, mean | 11,852 | 11,862 | |

No promise was broken in these, and the two commits differ by less than chance. [The journal](2720-did-the-changes-add-up.md) has each seed, and nine more scenarios.

#### As real processes

Each figure is one run of `benchmarks/short_run.py SCENARIO SEED WARMUP END` at 898bc4c7, on a virtual machine with 32 cores (AMD EPYC). The bursts ran two at a time, on 16 cores each.
*Steal* is the time for which the machine's processors waited for their host.

| scenario, seeds, warm-up and end | result | steal | target |
| --- | --- | --- | --- |
| season, 272051 to 272053, 60 and 125 s | 5.3, 5.2, 5.0 cores, of which the nodes took 4.5, 4.5, 4.2. No promise broken | 20, 2, 2 s | |
| the same at f3c79fae, in turn with those | 12.4, 10.2, 9.1 cores, of which the nodes took 10.1, 8.4, 7.5. No promise broken | 347, 227, 2 s | |
| the last pair, which alone had a quiet host | **0.55 times the cores**, or 0.56 for the nodes alone. The new emulator makes robots look 5 to 14% cheaper, and without that the nodes take 0.58 to 0.62 | | 0.6, met only within the error |
| season, the same runs | allocation p99 0.65, 0.65, 0.61 s; at f3c79fae 0.77, 0.42, 0.34 s. The runs are too short for a belt wait p99 | | 1 s |

The next runs are later, on a machine of the same kind, whose memory had been written once beforehand. A fifth argument gives the drain.

| scenario, seeds, warm-up, end and drain | commit | result | steal | target |
| --- | --- | --- | --- | --- |
| **three-seasons, whole:** 292002, 240, 540 and 50 s | 2dac6c17 | **21.0 cores; no promise broken;** belt wait p99 31.6 s; allocation p99 1.03 s; none of 5,901 parcels refused, and none late so far | 6 s | 26 cores and 45 s; 1 s, **missed**. It is one seed |
| six-halls, 272062, 30, 60 and 15 s | 394eaabc | 18.6 cores; no promise broken, and every task saved; allocation p99 0.84 s | 14 s | 1 s |
| the same to 90 s, on a busy host | 5065718e | **148 of 1,215 tasks were saved, and promises 3 to 6 broke** | 1,855 s | **missed** ([bug 730](../docs/known-issues.md#open-bugs)) |
| skewed-burst, 292021 and 292022, 59, 65 and 2 s | 394eaabc | allocation p99 0.72, 0.81 s. No promise broken | 4 s | 0.8 s, **missed** once |
| the same, 292011 to 292016, on a busy host | 5065718e | allocation p99 3.08, 2.91, 1.29, 1.38, 1.30, 1.83 s. No promise broken | 696 s | **missed** in all |
| season with two load positions, 292031, 60, 170 and 40 s, on 10 cores | 394eaabc | 5.3 cores; no promise broken; belt wait p99 10.6 s; allocation p99 0.48 s; 69% of claims kept | 6 s | |
| the same with scanners too, beside it on 22 cores | 394eaabc | 9.9 cores; no promise broken; belt wait p99 32.0 s; allocation p99 0.55 s, and 31 s at worst; 48% of claims kept | | |

The two runs of season end before its peak. Three seasons have not been run with two positions or scanners on this code. [The journal](2920-three-seasons-whole.md) has the runs that failed before, and those with too few processors.

Real runs of real-peak are older. At cd0dfce3, cut to 380 s on 16 cores, seeds 191001 to 191003 had belt wait p99s of 6.5, 11.7 and 14.1 s and allocation p99s of 0.32 to 0.36 s, and broke no promise ([the runs](1910-what-the-fixes-cost-since-0.3.0.md)).
In version 0.3.0, chaos.toml, with seed 11302 on 26 cores, kept every promise too: it saved 99.7% of the tasks, and delivered 99.4% of those. On an overloaded machine it broke promise 4.
[The journal](150-what-the-sites-path-costs.md) has those runs, and [solid robots](3107-the-rules-of-the-road-in-full.md#figures) have figures of their own.

#### The promises at full size

Real runs had a machine of the same kind. Season had all its cores, and sorter had 20, beside real-peak on 12. D was 150, or 200 for sorter. Simulated runs are by `skerry sim`.
Season is 24,000 parcels an hour with 1,100 solid robots, and its targets are a belt wait p99 of 45 s and an allocation p99 of 1 s. A dash is a figure that was not recorded.

| scenario | runs and seeds | commit | promises broken | longest disagreement | belt wait p99 | allocation p99 |
| --- | --- | --- | --- | --- | --- | --- |
| season | real, 170101 | 5e405653 | none | 0.75 s | 28.4 s | 0.35 s |
| season | real, 180101 | 163ac5b5 | none | 0.74 s | - | - |
| season | real, 234001 to 234003, D = 100; figures for seconds 240 to 460 ([where the time goes](2340-where-the-time-goes.md)) | 2a1b71ba | none | - | 28.1, 54.2, 33.8 s, **missed** once | 0.31, 0.33, 0.63 s |
| season | simulated, 170001 to 170003 | 5e405653 | none | 0.68, 0.55, 0.61 s | 28.3, 29.1, 30.4 s | 0.31, 0.28, 0.29 s |
| sorter | real, 170101 and 170102 | 5e405653 | none | 1.69, 0.80 s | overloaded by design | 0.17, 0.17 s |
| sorter | real, 180101 | 163ac5b5 | none | 1.29 s | likewise | - |
| sorter | simulated, 170001 to 170003 | 5e405653 | **promise 3, in the last.** Its cause is fixed | 1.06, 0.78, 2.87 s | likewise | - |
| sorter | simulated, 170003 again | 163ac5b5 | none | 0.69 s | likewise | 0.12 s |
| real-peak | real, 170101 and 170102 | 5e405653 | none | 0.96, 0.72 s | 7.5, 15.5 s | 0.25, 0.37 s |
| real-peak | real, 180101 | 163ac5b5 | none | 0.68 s | - | - |
| narrows | simulated, 170001 to 170003 | 5e405653 | none | 0.74, 0.57, 0.48 s | 34.9, 36.4, 53.2 s | 0.13, 0.12, 0.16 s |
| solid-overload | simulated, 186002 | 163ac5b5 | none | 0.66 s | overloaded by design | 118 s |
| shift | simulated, 186001 | 163ac5b5 | none | 0.90 s | 25.5 s | 0.10 s |

With seed 180101, season, sorter and real-peak kept 87, 81 and 85% of their claims. Each real run ended with up to 100 tasks on their way, which were not judged. [The journal](1702-the-scenarios-after-the-fixes.md) has these runs.
On a host that was short of processors, earlier real runs of season and sorter [broke promises 3 and 4](../docs/known-issues.md#faults-that-have-no-test).

#### Chutes, bursts and merges

These figures are older, and each has few seeds. [The journal](228-figures-with-chutes.md) has the other runs.

| scenario | method | result | target |
| --- | --- | --- | --- |
| sort-peak | `benchmarks/goals.py sort-peak --seeds 13601-13603`, at d2f7fcaa | belt wait p99 26.7 s (29.0, 29.9, 16.2); all delivered; no promise broken | 40 s |
| sort-overload | likewise | 1.30 times solid-overload's deliveries. One seed of solid-overload broke promise 7, with a stand of 62 s | 1.25 |
| cutoffs | simulated, seeds 101 to 105, at 18401a9d | none of 349 tight parcels late, and no other; 4,055 deliveries an hour; no promise broken | 3% late |
| real-peak | simulated, four seeds, of which two were tuned on, at 9db93c60 | belt wait p99 8.8 s, which is 1.44 times `central`'s | 1.3, **missed** |
| real-burst: 300 parcels at once | real, on 16 cores, cut to 65 s, seeds 13230 to 13234, D = 0, at 3065bd50 | allocation p99 0.88, 0.63, 0.65, 0.63, 0.62 s | 0.7 s, **missed** once |
| moving-storm: 200 working robots rejoin 400 | the same, but whole, on 8 cores, seeds 13240 to 13244 | merge time 2.08, 1.82, 2.04, 1.57, 1.44 s; no promise broken | 2.5 s |
| other/storm | the same | longest disagreement 0.93, 1.82, 1.26, 1.36, 0.95 s; no promise broken | 2 s |
| other/flood: 2,200 tasks at once | the same | longest disagreement 1.32, 1.96, 1.42, 1.49, 1.31 s; no promise broken | 2 s |

#### Stations and hardware

The first five rows are from `benchmarks/stations.py`: six real induct stations, whose syncs are made to take the given time. All but the wear ran on a quiet machine, at 12320f13.

| figure | each run | target |
| --- | --- | --- |
| a lone acknowledgement, with syncs of 10 ms; of 50 ms | 32.4, 30.8, 29.1 ms; 112, 112, 111 ms | 30 ms, **missed** twice; 115 ms |
| most tasks saved and cancelled a second, with syncs of 10 ms | 326, 347, 349 | 400, **missed** |
| the others' worst acknowledgement while one restarts, with 17,500 rows in each ledger; with syncs of 200 ms | 0.14, 0.03 s; 2.6, 3.3, 3.9 s | 0.5 s; 4 s |
| a list of 100 at 17,500 rows, over one at 850 | 1.3 | 2 |
| written to the disks for each delivered parcel, at 881d39c7 | 263 kB | 300 kB |
| a revocation reaches 340 stations, from a quarter of a core | 3.7, 3.7, 3.7 s | 5 s |
| a belt's longest refusal in an upgrade of ten nodes, but for its own restart (`python -m benchmarks.upgrade`, on four cores of a busy machine, at 3e7e5914) | 0.45, 0.49, 0.26 s | 2 s |
| acknowledged tasks lost in [seven power losses](312-real-power-losses.md) of separate machines (`benchmarks/power_loss.py`) | 0 of 18,910 | 0 |
| parcels sorted on a LIF layout, by virtual vehicles and Modbus belts and chutes, through 183 kills (`tests/drivers/test_whole_hall.py`, at 4df928d1) | 200 of 200, each as the sensors say | 200 |

#### Not measured again
These are from before the test bed loaded parcels as a site does. The first table is from commit 9e351a4 and seeds 9301 to 9305, and [its journal entry](98-figures-of-the-third-round.md) has the machine behind each row.
peak.toml is real-peak.toml without bodies, batteries or shared air.

| scenario | figure | pooled | each seed | target |
| --- | --- | --- | --- | --- |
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

![Belt wait at peak](3110-belt-wait.svg) ![Allocation time at peak](3110-allocation.svg)

### Limits

[Known issues](../docs/known-issues.md) has every open bug, and what no node can know. These are the other limits.

- **A submission without the two headers of [late copies](3111-the-apis-corners.md#late-copies) can undo a 429 or a 404 once a site's only induct station has lost its disk**. The shipped client and the commands always send them.
- **The promises of agreement, 3 and 4, break when processors are short,** and with far too few [others do too](../docs/known-issues.md#open-bugs). Floods and storms of 600 robots need 8 quiet cores, with little to spare. The promises also broke in the first seconds of one run in fifteen on 8, and at sixteen halls.
  Both promises also lapse while a revocation spreads.
- **Allocation takes over 1 s** at sixteen halls, for one parcel in a hundred of three seasons, and in a flood, whose parcels are listed [a few at a time](3105-the-auction-in-full.md#bidding-bidding-auctioneerpy).
- **Stations prefer being right to being there.** A split of six hosts into three and three stops all saving while it lasts. Full protection takes five hosts, and on three, one dead station stops all saving. A new site on three or four waits for
  all its induct stations, and one on fewer waits for an eject station too ([why](17-how-many-replicas.md)).
- **`central` is still better** on real-peak.toml, where Skerry's belt wait p99 is nearly half as long again. `cbba` never charges, so it is no rival where there are batteries.
- **Robots pass through each other** in these scenarios, except in season and sort-peak. [Solid robots](3107-the-rules-of-the-road-in-full.md#figures) have their own.
- **A captured robot can forge bids until it is revoked,** and stations are trusted: see the [threat model](../docs/threat-model.md). The plan's signing key, the map's size and a station's cell can't be changed.
- An old copy of a station that is cut off the wire, at the same address, is not stopped. An eject station can't see the line of robots in front of it.
- **No real hardware has been driven.** The VDA 5050 adapter has carried parcels with a virtual vehicle; the Modbus driver has met only a simulated controller, and the dock link is a stand-in.
  The systemd unit has been run, but not through a boot. The Kubernetes manifest has not been run.
- Shared air, swap times and batteries are emulated on one machine only, and shared air at full size needs a C compiler.

## Records and shift reports

### Speed and size

These figures are from one run of `python -m benchmarks.archive` at 2a1b71ba, on four cores of a busy virtual machine (AMD EPYC, 32 cores, a load of 40 to 90). It fills a file with 35 million parcels, which is 120 days of Hallbrook's peak.
Each command is timed as a whole process, after the file has been dropped from the page cache. The host may still have cached it, so a slow disk will take longer. The 40 stations are scripted.

| figure | result | target |
| --- | --- | --- |
| the file's size | 7.5 GB | |
| a trace, five times | 0.18 to 0.23 s | 1 s |
| a trace with `--live`, five times | 0.68 to 0.77 s | 1 s |
| a report on a shift of 97,000 deliveries, six times | 0.61 to 0.73 s | 5 s |
| following 1.2 million parcels an hour, for 180 s | at most 680 outcomes behind in six samples, with 12% of a core, in 45 to 46 MB | 720,000 an hour, with flat memory |
| catching up on 200,000 outcomes, five times | 5,900 to 7,500 a second, in 71 to 74 MB | |

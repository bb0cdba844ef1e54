# The figures after the third round

Real processes and the compiled build, `skerry run scenarios/NAME.toml --seed N --drain D`, unless a row says "simulated". A "VM" has 8 cores.
[09c](09c-allocation-within-a-second.md) and [97](97-a-compiled-step.md) say what was changed.

There were two passes. The first was at a008bdf, on seeds from 9101. Both bursts missed their budget, so the naps were shortened, and the second pass was at d230fcb, on new seeds from 9201.
Three mends came after it, none of them to gossip or bidding. Every run of both passes is here.

## Allocation
| p99 in seconds: pooled (each seed) | 13cb8e3 | a008bdf | d230fcb | must |
| --- | --- | --- | --- | --- |
| burst, 16 cores | 1.0 to 1.4 | 1.13 (1.61, 1.02, 0.91, 0.89, 1.04) | lost when the machine restarted | 1 |
| real-burst, 32 cores | 1.6 to 4.3 | 1.13 (0.93, 1.09, 0.82, 1.06, 1.18) | likewise | 1 |
| hot-docks, a VM | up to 2.5 | 0.51 (0.51, 0.47, 0.55, 0.62, 0.48) | 0.70 (0.44, 0.68, 0.53, 0.61, 0.90) | 1 |
| peak, a VM | 0.76 | 0.41 (0.40, 0.42, 0.43, 0.41, 0.41) | 0.44 (0.40, 0.37, 0.40, 0.50, 0.49) | 0.5 |
| peak without a compiler, one seed | | 0.42 | | |
| real-peak, a VM | 0.85 | 0.45 (0.44, 0.48, 0.44, 0.46, 0.44) | 0.50 (0.65, 0.42, 0.46, 0.44, 0.61) | 0.5 |

The VMs were busier in the second pass: the emulator's lag at p99 was 3 to 10 ms, against 2 or 3. We can't tell how much of the rise is due to that, and how much to the shorter naps.
**One of these runs broke a promise.** In hot-docks seed 9202, 14 robots disagreed with the rest about one parcel from 2.05 to 7.11 s, while the fleet was starting. That is 0.06 s more than promise 4 allows. We have not traced it.

## Belt wait and cost
| | 13cb8e3 | a008bdf | d230fcb |
| --- | --- | --- | --- |
| real-peak, belt wait p99 | | 11.5 s; central, simulated, 9.8 | 10.5 s (10.0, 13.3, 10.1, 8.3, 8.8); central 7.8 |
| real-peak, change in mean charge | | -0.9 points; central -0.1 | -0.8; central -0.3 |
| real-peak, simulated, ten seeds: mean belt wait; claims kept | 1.37 s; 88% | 1.30 s; 87% | |
| poor-radio, likewise | 1.36 s; 91% | 1.38 s; 92% | |
| moving-storm, simulated, three seeds: mean and p99 of belt wait | 126 and 333 s | 128 and 338 s | |
| peak, cores; each pair in turn on one VM | 3.45, 3.69, 3.19, 3.15, 4.06 | 2.83, 3.52, 2.75, 2.88, 3.48, or 0.88 times | 3.15, 3.13, 2.94, 3.82, 3.25, not paired |
| peak without a compiler, cores, the first seed | | 3.22 | |
| low-batteries, simulated, three seeds: mean and p99 of belt wait | | 0.15 and 4.2 s | |
| short-batteries, likewise | | 0.11 and 3.5 s | |

The batteries' rows are at 295352a, just after a008bdf. No robot ran flat, and the mean charge rose by 5 and 10 points. The processor time of moving-storm.toml was not compared with 13cb8e3's.

## Agreement
| scenario and machine | code | longest disagreement, s | merge, s | promises |
| --- | --- | --- | --- | --- |
| moving-storm, a VM | a008bdf | 1.50 | 6.11 | **4 broken** |
| moving-storm, simulated | a008bdf | 1.10, 1.00, 1.00 | 2.25, 2.67, 3.32; at 13cb8e3 2.60, 1.40, 1.43 | kept |
| other/storm, two VMs | a008bdf | 1.16, 1.16, 1.20, 1.35 | 1.17, 1.16, 1.09, 1.36 | kept |
| other/flood, two VMs | a008bdf | 2.93, 2.57, 2.93, 2.46 | 0.88, 0.85, 1.08, 1.09 | **3 broken in all four** |
| merge, two VMs | d230fcb | 1.03, 1.07, 1.33 | 0.98, 0.69, 0.65 | kept |
| other/rival-storm with the default bundles of 2, four VMs | d230fcb | 0.90, 0.88 | 0.90, 0.88 | kept |
| poor-radio, simulated, 40 seeds | a008bdf | at most 1.30 | | kept |
| other/poor-radio-frozen, likewise | a008bdf | at most 1.68 | | kept |

The must is 1.5 s for a disagreement, and 2.5 s for moving-storm's merge.

## Many machines
| one seed each | code | allocation p99 | belt wait p99 | cores | promises |
| --- | --- | --- | --- | --- | --- |
| six-halls, 10 VMs | near e0b5990 | 0.72 s (was 1.6) | 8.4 s (10.8) | 42 (42) | kept |
| sixteen-halls, 40 VMs (was 44) | a008bdf | **2.86 s** (1.9) | 6.9 s (6.7) | 195 (160) | **4 broken 72 times** (3) |

Sixteen halls got worse. The machines were 84% busy, the emulator was 54 ms late at p99, and five of the VMs still had a simulation running at the start. The three violations that the report prints are in the first 23 s.

## The fuzzer
Each campaign is `skerry fuzz --first N --seeds 50000`, on seeds that nothing had been mended on. [77](77-needless-refusals.md) has the stories.

| first seed | code | tasks still open at the end | other failures |
| --- | --- | --- | --- |
| 31000000 | d5a82c3 | 20 | Tasks lost once, and `carrier_lost` too soon twice. All three now pass. |
| 32000000 | d230fcb | 29 | Six needless 503s, and a crashed robot named twice after a station's pause, all mended. Promise 3 once. |
| 33000000 | 222c66b | 23 of 50,016 | `unconfirmed` with no cause, a needless 503 and promise 3, once each. All are mended. |

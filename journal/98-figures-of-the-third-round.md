# The figures after the third round

Real processes and the compiled build, `skerry run scenarios/NAME.toml --seed N --drain D`, unless a row says "simulated". A "VM" has 8 cores.
[09c](09c-allocation-within-a-second.md) and [97](97-a-compiled-step.md) say what was changed.

There were three passes. The first was at a008bdf, on seeds from 9101. Both bursts missed their budget, so the naps were shortened, and the second pass was at d230fcb, on new seeds from 9201.
The flood was then paced ([09d](09d-a-flood.md)). [The third pass](#the-third-pass) is the current one. Every run of all three is here.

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

## The third pass
At 9e351a4, on seeds 9301 to 9305. "Quiet" is a machine of 32 cores that ran nothing else, and "shared" is one on whose other cores small tests ran. All 64 VMs were busy at once.

| scenario and machine | figure | pooled (each seed) | must | promises |
| --- | --- | --- | --- | --- |
| burst, 16 cores, quiet | allocation p99, s | **1.20** (1.24, 1.03, 0.91, 1.04, 1.00) | 1 | kept |
| real-burst, 32 cores, quiet | likewise | **1.26** (1.26, 1.32, 0.96, 0.86, 0.75) | 1 | kept |
| hot-docks, a VM | likewise | 0.59 (0.58, 0.46, 0.50, 0.62, 0.62) | 1 | kept |
| peak, a VM | likewise | 0.47 (0.48, 0.40, 0.42, 0.50, 0.47) | 0.5 | **4 broken once** |
| real-peak, a VM | likewise | 0.47 (0.47, 0.46, 0.52, 0.44, 0.46) | 0.5 | kept |
| six-halls, 10 VMs, one seed | likewise; cores; belt wait p99 | 0.88; 50; 8.3 | 1; 60 | kept |
| moving-storm, 16 cores; three quiet, two shared | merge, s | 1.93, 2.12, **2.75**, 1.94, 1.57 | 2.5 | kept |
| other/flood, 16 cores, quiet | longest disagreement, s | 0.92, 1.18, 1.08, 1.29, **1.59** | 1.5 | **3 broken in all five** |
| other/storm, 16 cores, shared | likewise | 1.08, 1.14, 1.00, 1.25, 1.10 | 1.5 | kept |
| merge, two VMs | likewise | 1.34, 1.14, 1.38, 1.43, 1.02 | 1.5 | kept |
| other/rival-storm with bundles of 14, four VMs, four seeds | likewise | 1.23, 1.55, 1.27, 1.28 | 1.5 | **3 broken in all four** |
| poor-radio, simulated, 40 seeds | likewise | at most 1.19 | | kept |
| other/poor-radio-frozen, likewise | likewise | at most 2.10 | | **3 broken once** |
| real-peak, a VM | belt wait p99, s | 10.4 (10.3, 9.1, 10.8, 10.8, 10.7); central, simulated, 7.1 | | kept |
| real-peak, simulated, seeds 9101 to 9110 | mean belt wait, s; claims kept | 1.28; 87% (13cb8e3: 1.37; 88%) | | kept |
| peak, a VM | cores | 3.80, 3.64, 3.61, 3.63, 3.86, not paired | | |

Promises broke in four rows. 54f2328 mended two causes, and the three rows that they touch were run again on the same seeds. No other row was.

- **Rival-storm's island was not at rest 12 s after the split.** In a storm a robot bid only for its first parcel, so filling bundles of 14 took many storms. A halted robot now fills its bundle at once.
  On 32 cores the longest disagreement was then 1.25 s, with 4,916 rival claims. On four VMs it was 1.96, 1.60, 1.53 and 1.78 s, which **misses** 1.5 s. No promise was broken.
- **The flood's island was not at rest either,** 12 s after its split. That clause then held in the first 30 s of all five seeds, at 0642587. But an audit ran beside those runs, and their longest disagreements were 1.05, 1.92, 2.13, 1.29 and 1.23 s.
  So **one still broke promise 3,** in the flood's first seconds. Halted robots now bid more in a storm, which may have cost some of the slack.
- **On the poor radio every frame counted as late,** since its ordinary delay is over the new threshold of 8 ms. Lateness is now measured against the delay outside a rush. The 40 seeds then broke no promise, and the longest disagreement was 1.44 s.
- **Peak seed 9304 broke promise 4 from 2.1 to 7.2 s,** like hot-docks in the second pass. This is not mended. A fleet that starts on a VM of 8 cores keeps them all busy for about five seconds, and frames are then 100 to 200 ms late.

Sixteen halls were not run again, nor was processor time compared with 13cb8e3's. Simulated on seeds 9101 to 9103, moving-storm's belt wait had a mean of 129 s and a p99 of 332 s, against 126 and 333 s at 13cb8e3.

**Both bursts miss their budget, and by more than in the first pass.** Pacing holds the busiest station's parcels back by up to 0.2 s. The quiet machine's processors also waited for its host, for 116, 25 and 36 s in the three batches that had the first nine runs.
We can't tell the two apart. In short trials the slowest parcels were those at the busiest stations, whose first bid came after 0.3 to 0.5 s.

## The fuzzer
Each campaign is `skerry fuzz --first N --seeds 50000`, on seeds that nothing had been mended on. [77](77-needless-refusals.md) has the stories.

| first seed | code | tasks still open at the end | other failures |
| --- | --- | --- | --- |
| 31000000 | d5a82c3 | 20 | Tasks lost once, and `carrier_lost` too soon twice. All three now pass. |
| 32000000 | d230fcb | 29 | Six needless 503s, and a crashed robot named twice after a station's pause, all mended. Promise 3 once. |
| 33000000 | 222c66b | 23 of 50,016 | `unconfirmed` with no cause, a needless 503 and promise 3, once each. All are mended. |
| 34000000 | b34d3c6 | 21 | `unconfirmed` and a needless 503, once each. Both were errors of the checker. |
| 35000000 | 9e351a4 | 7, and 8 that central leaves open too | `eject_down` too soon and a needless 503, both mended. Two more were errors of the checker. |
| 37000000 | 0642587 | 6, and 16 that central leaves open too | **Not mended:** 37015015 reads `unconfirmed` after its carrier ran flat, and 37000877 reads `carrier_lost` after its carrier used the reject lane. |

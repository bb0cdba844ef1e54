# What each mechanism is worth, other ground, and the first full set of runs

[08](08-final-figures.md) has later figures.

All seeds here are 101 and up, which nothing was tuned on. "VM" is a machine of 8 cores; speeds differ between them by up to a factor of 2.

## The runs
`skerry run scenarios/NAME.toml --seed N`, real processes. No promise was broken except where it says so. The auction changed twice after
09c7251: 2ad665b acts only where most of the hall is out of earshot, and the last change repeats unanswered questions (`05`).

| scenario | commit | where | result, by seed |
| --- | --- | --- | --- |
| peak | 09c7251 | 32 cores, otherwise quiet | belt wait p99 9.54, 13.2, 9.18 s: the README's table |
| peak | 2ad665b | one VM each, 80% busy | 9.41, **16.7**, 9.77 s. Seed 102 **broke promise 4 once**, 8 s in, while 940 processes were starting on 8 cores (13,031 frames were over 1 s old when read). |
| peak, central | 88ca6c7, 47acb27 | one VM each | 9.51, 12.2, 7.39 s |
| peak, seed 101 | 88ca6c7; 47acb27 | 4 VMs; one VM | 10.8 s; 10.9 s. Four machines are 1.13 x the 32-core figure. |
| burst, `--drain 120` | 09c7251 | 32 cores, quiet, alternating with `baseline` | allocation p99 0.68, 1.01, 0.92 s; pooled 0.99 s |
| burst, `--drain 120` | `baseline` | the same | 11.0, 7.15, 1.94 s; belt wait p99 55.5, 70.6, 75.4 s against 33.2, 48.2, 45.2 s; twice the processor time. The first run's host was busy. |
| burst, `--drain 50` | 09c7251; 2ad665b | 32 cores, alternating, on a busier host | 0.86, 0.99, **1.09** s; 0.82, **3.25**, 0.82 s. In the two bold runs the machine waited 704 and 418 s for its processors, against under 40 in the others. |
| overload | 88ca6c7, 47acb27 | 4 VMs | 17,130, 16,860, 16,815 an hour; 19 to 22 cores; allocation p99 0.95, 0.93, 1.13 s |
| chaos | 88ca6c7 | 2 VMs | saved 99.7, 99.7, 99.8%; delivered 98.7, 99.2, 98.9% of those; 3 late carriers met a voided token in each |
| merge | 88ca6c7 | 4 VMs | first merge 0.23, 0.31, 0.28 s with 77, 114, 63 conflicting claims; second 0.20, 0.18, 0.29 s; none undeliverable |
| overload; chaos, seed 104 | 2ad665b | 4; 2 VMs | 16,800 an hour; 99.6% saved and 99.0% of those delivered |
| merge, seed 104 | 2ad665b | 4 VMs | **promise 3 broken 4 times**: 2.5 s for 15 nodes behind one link. This led to the last change. |
| merge, seeds 104 and 105 | 535f0a2, the last change | 4 VMs | merges 0.71 and 0.21 s (410 conflicting claims); 0.34 and 0.37 s. Real runs differ, so the evidence for the fix is its test. |
| chaos, seed 105 | 535f0a2 | 2 VMs | 99.9% saved and 99.2% of those delivered |
| burst, seeds 102 and 103, `--drain 50` | 535f0a2 | 3 VMs: only 24 cores | allocation p99 0.77 and **1.33** s |
| six-halls, seed 101 | 88ca6c7 | 16 VMs, MTU 1500 | belt wait p99 7.2 s, allocation p99 0.66 s; 76 cores by the processes' own count; a robot 13.7 ms a second against 7.7 in one-hall.toml |
| peak with four machine faults, seed 101 | 88ca6c7 | 4 VMs | 1,501 saved, 1 `carrier_lost`, none picked up twice; 118 of 1,619 requests got a 503 or no answer |

Virtual time agrees with real processes on peak.toml, seeds 101 to 103: belt wait p99 10.3 against 11.5 s, allocation p99 0.40 against 0.39 s,
1,572 against 1,670 bytes a second. It does not agree on bursts, where the processor matters (`05`).

That each task goes to the best claim that met, within the margin, is shown by a story
(`test_the_better_robot_wins_a_merge_though_the_island_ran_up_rounds`) and by the merge's laws. It was not measured on merge.toml.

## Other ground
`python benchmarks/trials.py scenarios/other/NAME.toml --seeds 101-104 -- "" central`, at 47acb27. No promise was broken.

| | belt wait p99 | central | ratio | allocation p99 |
| --- | --- | --- | --- | --- |
| peak.toml | 10.0 s | 9.2 s | 1.09 | 0.39 s |
| a long shed, stations on one wall | 8.3 | 8.3 | 1.00 | 0.32 |
| an L, stations at its far ends | 9.3 | 6.9 | 1.35 | 0.38 |
| 30% loss, 50% at the edge | 11.7 | 9.2 | 1.27 | 0.82 |
| speeds from 1 to 2 m/s | 11.6 | 9.5 | 1.22 | 0.38 |
| a 90 s split at peak | 12.1 | 9.2 | 1.32 | 0.38 |
| a 10 m radio | 54.3 | 9.2 | **5.9** | 0.54 |
| a 10 m radio, at 2ad665b | 34.1 | 9.2 | **3.7** | 0.54 |
| peak.toml; the split, at 2ad665b | 11.0; 12.1 | 9.2 | 1.20; 1.32 | 0.40; 0.39 |

On a still fleet (`python benchmarks/assignment.py --seeds 101-108 ""`) the sum of pickup times is 1.04 to 1.09 of the best on seven seeds, and
**1.33** on seed 106, where two stations are cut off with eight robots and the best assignment uses robots that can't hear them.

## Switching things off
`benchmarks/trials.py` at 47acb27: peak.toml on seeds 101-104, burst.toml on 101-108. Noise is about 0.7 s in the first column and 0.2 s in the last.

| setting | peak: belt wait p99 | peak: claims kept | burst: allocation p99 |
| --- | --- | --- | --- |
| **as shipped** | 10.0 s | 91% | 0.81 s |
| no calls (two seeds; p50 44 s) | infinite | 98% | |
| no far sight | 11.8 | 92% | |
| no recount by the station | 11.5 | 91% | |
| margin of 6 s | 11.0 | 91% | |
| no trading on the approach | 11.0 | 87% | |
| parcels listed with no bid | 10.6 | 91% | 0.55 |
| no repair: promise 4 breaks | 12.3 | 91% | 5.28 |
| no back-off | | | 1.41 |
| bundle of 1; 3; 4 | 10.3; 10.5; 10.9 | 90; 91; 91% | 0.62; 0.74; 0.52 |
| losing a lot releases the rest | 10.5 | 92% | 0.70 |
| no quiet robots; no hasty beacons; no repeats; no pacing | | | 0.65; 0.57; 0.61; 0.60 |
| no settling time; trading in storms; renewals out of step | | | 0.59; 0.64; 0.52 |

- Calls, repair and back-off are what matter.
- Bundle length is worth nothing here, nor under overload (17,385 to 17,490 an hour in the model): with about as many robots as places on the belts,
  second lots are rare. For the same reason releasing the tail costs only 8% more claims under overload. Two is for small fleets.
- The last two rows show nothing on virtual time, and the shipped row is the worst of them, so we can't claim that each still earns its place.
  Settling, the storm rule and renewing in step were put in for real processors (`05`). The other four were measured before entries were squeezed,
  and should be tried again in real processes, and taken out if they are idle.

## An hour's soak
scenarios/other/soak.toml, seed 101, on 2 VMs, at b552428: **not the final code**, since it had to start an hour before the end. No promise was broken,
and none of 11,650 tasks was refused or undeliverable. `python benchmarks/soak.py DIR`:

| ten minutes from | belt wait p99 | dock bound | robot | induct | eject |
| --- | --- | --- | --- | --- | --- |
| 180 s | 11.1 s | 7.9 s | 9.0 MB | 26.8 MB | 4.7 MB |
| 780 | 17.4 | 16.7 | 10.1 | 28.3 | 4.9 |
| 1,380 | 13.3 | 9.0 | 10.6 | 29.1 | 4.9 |
| 1,980 | 14.1 | 12.7 | 10.9 | 29.6 | 4.9 |
| 2,580 | 11.0 | 7.4 | 11.1 | 30.1 | 5.0 |
| 3,000 | 15.8 | 13.3 | 11.2 | 30.5 | 5.0 |

The wait follows the bound, not the clock. Memory was still rising, ever more slowly, and the largest disk on the first machine was 1.3 MB. Finished tasks are kept
for an hour, so pruning had hardly begun, and the tables' sizes were not sampled: this does not yet show that growth ends.

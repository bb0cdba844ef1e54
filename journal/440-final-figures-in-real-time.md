# 440. The final figures in real time

These are all the timed runs of commit daf8ec38. None was repeated or left out, and nothing was tuned on their seeds.
They ran on Python 3.11.7, compiled, on fresh virtual machines with 32 AMD EPYC cores that ran nothing else, though their hosts had other tenants.
"Waited" is how long a machine's processors waited for the host's, all 32 together. Each run's folder was on the disk, and its command was:

    taskset -c CORES python benchmarks/headline.py o -- skerry run scenarios/NAME.toml --seed N --drain D --out o

A job on those machines may take 15 minutes, which is why the drains are shorter than the scenarios' own. Promise 1 is not judged for a task that is still on its way at the end.

## Peak season
season.toml ran once, whole and unchanged, alone on the 32 cores, with seed 14700 and D = 190. The machine waited 45 s and used 8,706 s.

| figure | result | target |
| --- | --- | --- |
| promises | all eight kept | all eight |
| belt wait p99 (p50; longest) | 31.8 s (4.8; 40.1 s) | 45 s |
| allocation p99 (p50; longest) | 0.39 s (0.17; 0.65 s) | 1 s |
| delivered | 4,370 of 4,375, or 23,769 an hour. The other 5 had been picked up, and were still on their way | 99.8% |
| claims kept | 86% | 80% |
| longest disagreement | 0.79 s | 2 s |
| robots that ran flat; change in mean charge | none; -0.1 points | none; -1 point |
| overlaps; long stands | none; none | |
| cores | 10.3: robots 6.9, induct stations 1.7, emulator 1.2 | |

The [two earlier runs](331-season-and-stations-in-real-time.md) had an allocation p99 of 2.92 and 1.08 s, but their machines waited 4,440 and 2,105 s. So we can't say how much of the gain is the code's and how much the quieter host's.
The emulator's lag p99 was 14 ms, and it did not fall behind. Its longest lag reads 60,000 ms, which we did not trace. A robot's memory was 14.5 MB.
Our time limit of 895 s killed the command after it had printed its verdict and written report.json.

## Against version 0.2.0
real-peak.toml had `duration_s = 380` and `warmup_s = 160`, with D = 30 on cores 0 to 11. For each of the seeds 14711 to 14713, daf8ec38 ran and then 2a90ffed. [Other runs](#what-ran-beside-what) had the other cores.
No run broke a promise or had a flat robot, and every task after the warm-up was saved and picked up.

| figure | daf8ec38 | 2a90ffed | target |
| --- | --- | --- | --- |
| belt wait p99 | 7.77, 6.33, 8.01 s | 12.52, 10.55, 10.87 s | |
| belt wait p50 | 0.034, 0.037, 0.040 s | 0.013, 0.014, 0.012 s | |
| allocation p99 | 0.338, 0.265, 0.324 s | 0.443, 0.413, 0.443 s | 0.35 s |
| cores after the warm-up | 2.69, 2.76, 3.02, which is 0.59, 0.58, **0.74** of the old | 4.58, 4.77, 4.08 | 0.7: met in sum (0.63), **missed** in one pair |
| processor time, with the start and the judging | 1,108, 1,177, 1,186 s, in sum 0.70 of the old | 1,626, 1,833, 1,482 s | |
| bytes that a robot sends each second | 1,363, 1,269, 1,355 | 1,015, 911, 958 | |
| claims kept | 87, 88, 89% | 89, 85, 88% | 80% |
| longest disagreement | 0.50, 0.73, 0.60 s | 0.46, 0.40, 0.50 s | 2 s |
| delivered by the end, of 739, 728 and 735 | 513, 508, 514 | 518, 512, 522 | |
| waited | 35, 9, 4 s | 6, 127, 1 s | |

The third pair had the quietest host and the most nearly equal neighbours, and it has the worst ratio of cores. So the target for cores is met narrowly at best. The median wait and the radio's bytes are worse than before.

`skerry sim` ran real-peak.toml with `duration_s = 100` and `warmup_s = 40`, D = 0 and seeds 14771 to 14773, on two cores, 2a90ffed first in each pair. The machine waited 2 s at most in a run, and no promise was broken.
It took 115, 107 and 102 s of processor time, against 146, 159 and 141 s. That is **1.4 times as fast, which misses** the target of twice. The times include the start and the judging.
At the cut, 11, 10 and 5 parcels counted as never allocated at daf8ec38, and none at 2a90ffed. We did not trace why a cut with no drain leaves so many.
On another machine, with one later mend and D = 15, seed 14771 allocated all its 173 parcels within 0.31 s.

## Solid robots
Both ran whole and unchanged, and kept all eight promises, with no overlap, long stand or flat robot.

| | solid-peak | sorter |
| --- | --- | --- |
| seed; D; cores given | 14721; 170; 12 | 14720; 160; 20 |
| belt wait p99 (p50) | 58.5 s (18.1 s) | overloaded by design |
| allocation p99 | 0.48 s | 0.17 s |
| delivered, of those saved after the warm-up | 1,370 of 1,385 | 1,976 of 1,986 |
| still on their way, of all tasks | 15 | 12 |
| deliveries an hour | 11,949 | 17,254 |
| claims kept | 88% | 81% |
| longest disagreement | 0.60 s | 0.97 s |
| cores used | 5.4 | 6.4 |
| waited | 136 s | 40 s |

## Six halls on one machine
**The one run collapsed, so the target is missed.** six-halls.toml ran alone on 32 cores, with seed 14780 and D = 15. It had `duration_s = 301` in place of 420, since no more time was left.
The host was busy: in 462 s the machine waited 3,646 s and used 8,165 s, which is about 8 cores waiting and 18 working.

We kept only the last progress lines, from 257 to 329 s. In all of them 336 tasks were saved, while the refused ones rose from 4,175 to 5,400, and the fleet was in over 200 groups.
Our time limit killed the command before it wrote a report. So there is no allocation time, no promise was judged, and we don't know when or why saving stopped.
Shorter runs on a quiet host had allocated within 1 s on about 25 cores. The host is therefore the likely trigger, but a fleet that is short of processors should still save every task, and this one did not.

## Bursts and storms
All had D = 0, and saved every task. The bursts had `duration_s = 65` and 16 cores. The others ran whole on 8 cores. There was no room for a fifth moving-storm.

| scenario, seeds | figure | each run | promises broken | waited | target |
| --- | --- | --- | --- | --- | --- |
| real-burst, 14731 to 14733 | allocation p99 | **0.77**, 0.63, **0.71** s | none | 2, 1, 0 s | 0.7 s, **missed** twice |
| | longest disagreement | 0.71, 0.46, 0.44 s | | | |
| skewed-burst, 14734 to 14736 | allocation p99 | 0.60, 0.71, 0.76 s | none | 0, 0, 1 s | 1 s |
| | longest disagreement | 0.52, 0.58, 0.40 s | | | |
| other/flood, 14741 to 14745 | longest disagreement | 1.69, 1.80, 1.70, 1.36, **2.45** s | **3, six times, in the last** | 0, 84, 0, 0, 1 s | no promise broken, **missed** once |
| | merge time | 0.85, 1.15, 1.01, 0.85, 0.80 s | | | |
| moving-storm, 14751 to 14754 | longest disagreement | 0.99, 1.57, 1.03, 1.00 s | none | 2, 26, 1, 0 s | no promise broken |
| | merge time | 1.72, 2.45, 2.16, 1.55 s | | | 2.5 s |
| | claims kept | 90, 87, 87, 89% | | | |
| other/storm, 14761 to 14765 | longest disagreement | 1.17, 1.49, 1.16, 1.02, 1.83 s | none | 3, 5, 1, 0, 1 s | no promise broken |
| | merge time | 1.17, 1.50, 1.16, 1.03, 1.19 s | | | |

The fleet stands still in the flood and in other/storm, so they deliver nothing and judge only promises 3, 4 and 6. The bursts end before any of their parcels arrives, and moving-storm had delivered 21 to 22% of its own.

We kept the flood's first two violations. In both, all but one or two induct stations agreed:
- P000008, from 7.18 to 9.59 s: 625 nodes named robot-75, while induct-9 and induct-35 named nobody.
- P000010, from 7.38 to 9.38 s: 626 nodes named robot-100, while induct-35 named nobody.

The 2,200 tasks come at 5 s, and the host was quiet. A storm had started in the same second on other cores and the same disk, and its emulator was the only one to fall behind, with a lag p99 of 49 ms.
So the two runs may have delayed each other, but that is not shown, and the run counts as a miss.

## What ran beside what
One machine ran three jobs, in which it waited 41, 137 and 5 s, and used 8,810, 10,935 and 8,739 s. Each half of a job took about 425 s. The runs shared one disk.

| job | cores | first half | second half |
| --- | --- | --- | --- |
| each | 0-11 | real-peak at daf8ec38 | real-peak at 2a90ffed |
| 1 | 12-31 | sorter | the rest of sorter, whose load ended halfway; in the last minute flood 14745 on 12-19, beside storm 14765 on 20-27 |
| 2 | 12-23 | solid-peak | the rest of solid-peak, whose load ended after 250 s |
| 2 | 24-31 | flood 14741, moving-storm 14751, storm 14761 | flood 14742, moving-storm 14752, storm 14762 |
| 3 | 12-27 | bursts 14731, 14734, 14732 | bursts 14735, 14733, 14736 |
| 3 | then 12-19 | moving-storm 14753 | moving-storm 14754 |
| 3 | and 20-27 | flood 14743, storm 14763 | flood 14744, storm 14764 |
| 3 | 30-31 | three simulations | three simulations |

# 1702. The shipped scenarios after the bug fixes

Nobody had run season or sorter since most of the fixes. These are all the runs, and every seed is fresh.

## Real processes, at 5e405653
They ran on a virtual machine with 32 cores (AMD EPYC), by `skerry run scenarios/NAME.toml --seed N --drain D`. Season had all the cores. Sorter had 20, and real-peak ran beside it on the other 12.

| run | D | promises broken | longest disagreement | allocation p99 | belt wait p99 | cores | tasks not judged |
| --- | --- | --- | --- | --- | --- | --- | --- |
| season, 170101 | 150 | none | 0.75 s | 0.35 s | 28.4 s | 10.2 | 29 of 4,315 |
| sorter, 170101 | 200 | none | 1.69 s | 0.17 s | overloaded by design | 7.1 | 7 of 3,358 |
| sorter, 170102 | 200 | none | 0.80 s | 0.17 s | likewise | 7.1 | 0 of 3,361 |
| real-peak, 170101 | 150 | none | 0.96 s | 0.25 s | 7.5 s | 2.9 | 13 of 2,178 |
| real-peak, 170102 | 150 | none | 0.72 s | 0.37 s | 15.5 s | 3.5 | 6 of 2,217 |

We wanted three runs of each, and had no time for the other four.

In this season, the machine's processors waited 16 s for the host's, and used 7,994 s. In [the one that broke promises 3 and 4](331-season-and-stations-in-real-time.md), they waited 4,440 s and used 9,222 s.
That points to the host, but doesn't prove it, since the code and the seed differ too.

## Virtual time, at 5e405653
The seeds are 170001 to 170003.

| scenario | promises broken | longest disagreement | belt wait p99 | deliveries an hour |
| --- | --- | --- | --- | --- |
| season | none | 0.68, 0.55, 0.61 s | 28.3, 29.1, 30.4 s | 24,334; 23,597; 23,229 |
| sorter | **promise 3, by the third seed** | 1.06, 0.78, 2.87 s | overloaded by design | 17,871; 17,460; 16,954 |
| narrows | none | 0.74, 0.57, 0.48 s | 34.9, 36.4, 53.2 s | 3,630; 3,720; 3,680 |

Sorter's breach led to [bug 1701](bugs/1701-two-restarted-robots-agree-too-soon.md).
On a busy machine a season took nearly two hours. So we stopped solid-overload's three runs unjudged, at about 240 s, and never started shift.

## Virtual time, at 163ac5b5
Each scenario ran once, with its full drain, and delivered every parcel that it saved after its warm-up. Sorter's seed is the one that failed above. Shift's robots are ghosts, so promise 7 is not judged there.

| scenario | seed | promises broken | longest disagreement | allocation p99 | deliveries an hour | processor time |
| --- | --- | --- | --- | --- | --- | --- |
| sorter | 170003 | none | 0.69 s | 0.12 s | 17,040 | 47 min |
| solid-overload | 186002 | none | 0.66 s | 118 s | 12,669 | 55 min |
| shift | 186001 | none | 0.90 s | 0.10 s | 787 | 32 min |

Solid-overload is offered over twice what its robots can carry, which probably explains its allocation time. We did not trace that.

## What the fixes cost
Version 0.3.0 (c797c33e) and d6a312b0 took turns on the same kind of machine. Real-peak was cut to 380 s, with a warm-up of 160 s and D = 30, and its seeds 170201 to 170203 ran side by side on 10 cores each.
Skewed-burst was cut to 65 s, with D = 0, and its seeds 170201 to 170204 ran two at a time on 16 cores each. No run broke a promise.

| figure | 0.3.0 | d6a312b0 |
| --- | --- | --- |
| real-peak, belt wait p99 | 7.85, 5.91, 8.71 s | 7.55, 7.00, 10.72 s |
| real-peak, allocation p99 | 0.30, 0.24, 0.27 s | 0.30, 0.22, 0.34 s |
| real-peak, claims kept | 82, 85, 83% | 79, 76, 82% |
| real-peak, cores | 2.61, 2.36, 2.52 | 2.91, 2.63, 2.83 |
| of those, induct stations | 0.71, 0.68, 0.70 | 0.86, 0.81, 0.85 |
| skewed-burst, allocation p99 | 0.73, 0.81, 0.81, 1.15 s | 0.90, 0.92, 0.85, 1.10 s |

The fixes cost 12% more processor time, half of it at the induct stations. Fewer claims were kept on all three seeds, and two missed the target of 80%. We did not trace that. The waits differ by less than they do between seeds.

## Real processes, at 163ac5b5
Season, sorter and real-peak each ran once more, with seed 180101, and cores and D as at 5e405653. None broke a promise.
Their longest disagreements were 0.74, 1.29 and 0.68 s, and they kept 86.9, 81.4 and 84.6% of their claims. They left 35, 3 and 14 tasks unjudged.

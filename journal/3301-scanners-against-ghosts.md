# 3301. Vehicles with scanners against ghosts, and what the fuzzer still finds

These figures are from `skerry sim`, after [the changes on tracks](3300-waits-for-good-on-tracks.md). Each is one shortened run, since 600 robots with scanners take five seconds for each that they simulate. No run had a contact or gave up a parcel, but all were cut off without a drain.

| scenario, seed | seconds | deliveries an hour | ghosts | share | goal | stands of a minute |
| --- | --- | --- | --- | --- | --- | --- |
| solid-overload, 33001 | 240 to 480 | 10,785 | 14,370 | 75% | 80% | none |
| the same on a poor radio | 180 to 300 | 11,700 | 14,370 | 81% | 55% | one, of 63 s |
| sorter, 33002 | 180 to 300 | 16,050 | 27,510 | 58% | 60% | one, of 61 s, in the first minute |
| narrows, 33002 | 180 to 600 | 3,583 | 4,123 | 87% | 92% | none |

The ghosts' figure for solid-overload is for seconds 180 to 300, on the usual radio. That window flatters vehicles with scanners, whose first wave of deliveries comes later: on the usual radio they made 85% in it. So about 70% is the better guess for the poor radio.

## Where solid-overload loses
A vehicle with a scanner averaged 1.02 m/s against a ghost's 1.24, and drove 204 m for a delivery against 186. Most of the extra metres were empty, and tasks changed their claimant 4.2 times against 2.4.

| a pilot's time, from 240 s on | share |
| --- | --- |
| driving | 81% |
| of which creeps, mostly for want of a grant | 3% |
| of which steps against a lane | under 1% |
| at rest, mostly on chargers and in berths | 13% |
| braking or standing for a cell that another holds | 4% |
| barred, or stopped by its field | 1% |
| waiting for a grant | under 1% |

**No single rule of the pilot costs more than 4%,** so we found nothing to fix there. Navigators and pilots alone deliver 98% of what they do with holds. The longer empty trips are the next thing to look at, and only a whole simulation shows them.

## Fuzz seeds and random walks
| 97 fresh seeds, from 37350000, 37360000 and 37370000 | passed | only long stands | a parcel given up or left open |
| --- | --- | --- | --- |
| 48 grids | 42 | 6 | 0 |
| 49 layouts of tracks | 34 | 7 | 8 |

None had a contact. An earlier batch from 37340000 was stopped after nine seeds, of which five passed. The seeds that were still running at the end are left out, and those are more often ones that fail.
At least two of the six stands on grids had a robot that [crawled](bugs/2501-an-unconfirmed-robot-crawls.md). In seed 37350004, two vehicles on tracks met head on between two cells, and backed up and came on again until the run ended. One's navigator never saw a blocker. That seed failed in the same way before the changes.
Random walks had no contact in 818 runs of 120 s with the final pilot, 370 with one that lacked only the rule for a passage's mouth, and 728 before the changes. Two thirds were on tracks.

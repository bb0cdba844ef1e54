# 2620. Fewer records for a parcel, and the reach of adverts

**Problem.** A listed parcel cost about five records where two would do, and intents were nearly half of what a radio sent.

## The runs
A season takes most of an hour to simulate, so most runs used a *corner* of it: the first 112 by 62 cells of Hallbrook, with 11 belts, 6,600 parcels an hour, and faults in proportion.
With 230 solid robots the corner has robots to spare, and with 205 it is short of them, as season.toml is. Every figure is from one run of `sim` on seed 1, with 866 parcels in the corner and 1,373 on a whole floor.
**A p99 moves by a fifth for no reason.** Four runs with the same arrivals and nearly the same rules gave 20.7 to 26.8 s.

## Records
While this was measured, a busy site's records began to travel in waves. Since then only a withdrawal, an untied listing and a direct bid wake every robot, and the other records ride along.

| records for a listed parcel, with 205 robots | before | after | by which change |
| --- | --- | --- | --- |
| its listing, with its first tie, and its close | 2.02 | 2.01 | |
| ties that are moved | 1.20 | 1.40 | A claim that was held down is passed on later, and not left for its robot to withdraw. |
| heartbeats, which all leave at one instant | 0.85 | 0.98 | They now renew some leases that an overdue bid used to renew. |
| bids that are made again or corrected | 0.36 | 0.05 | A solid robot's tie allows 10 s for the line. |
| withdrawals | 0.27 | 0.04 | A robot that has been loaded leaves its claim to the station. |
| direct bids | 0.31 | 0.18 | Fewer parcels are left open. |
| **all** | **5.0** | **4.7** | |
| **those that robots write, heartbeats apart** | **0.94** | **0.27** | |
| claims kept; mean belt wait; p99 | 85%; 5.5 s; 22.8 s | 88%; 5.9 s; 26.3 s | The second run also has waves. |

A trace showed that most withdrawals were of the very parcel with which the robot had just been loaded. The robot saw its deck fill before the station's close reached it.
Many of the direct bids that remain come from robots that are cut off, and are for parcels that have left.

**Two records a parcel is not met.** Two ways to get nearer were tried and dropped.

| change | gain | why it was dropped |
| --- | --- | --- |
| A station renames only robots that are within 2 s of the dock, and not 9 s (commit "Write fewer records for a listed parcel"). | Renamings fell from 0.82 to 0.53 with 230 robots. | Claims kept fell from 88 to 75% on real-peak.toml, and from 87 to 85% on sort-peak.toml. In waves a renaming is nearly free. |
| A claim may be 18 s overdue, and not 8 s (the same commit). | Overdue bids fell from 0.39 to 0.11. | A deaf robot's lost withdrawal would linger for 10 s more. Allowing for the line gains as much. |

## The reach of adverts
**The reach stays at 40 stations.** We tried shorter ones, with which a robot also weighs only the stations within reach. A station still compared its stock with 40, by their site-wide adverts.

| real-peak.toml | bytes that a robot sends a second | belt wait: mean; p99, s |
| --- | --- | --- |
| `central` | | 0.56; 7.2 |
| before all of this | 1,269 | 0.93; 9.2 |
| reach 22, and loaded robots choose from 75 s ahead | 1,014 | 1.06; 9.3 |
| reach 20, from 45 s ahead, and a margin of 0.5 for advice | 926 | 1.03; 10.5 |
| reach 12, from 30 s ahead | 886 | 1.11; 10.1 |
| with waves and the new records, reach 40 | 1,324 | 1.04; 10.0 |
| the same with reach 20 | 1,035 | 1.03; 9.3 |

On a connected floor a reach of 20 saves 22% of the bytes at no cost that one seed shows, and 12 saves little more.
**But on poor-radio.toml it took the p99 from 12.6 to 44 s,** the mean from 1.25 to 4.2 s, and the bytes from 1,517 to 2,237. We did not trace that. Robots carry only near stations' adverts between islands, so the others probably seem unheard, and draw searches.
The next thing to try is a reach of 20 for intents alone, or only while a node hears its near stations.
Every later run has a mean that is a tenth above the first one's, and we don't know whether that is chance. With waves and a reach of 40, a listed parcel costs 3.0 records there, and 86% of claims are kept.

## Belt wait
**No change to rebalancing shortened the tail.** In sort-peak.toml, which has robots to spare, the line was never empty during the slowest 2% of waits, and the p99 was still 27 s.
Of those 24 parcels, 17 waited at a bay that ran at full speed, and 7 behind a stopped robot. The same arrivals give a p99 of 28.7 s at an ideal queue of 4 s, and of 16.7 s at 3.5 s. So the bay sets the tail.

| change, in the corner | robots | mean; p99, s | against the same without it |
| --- | --- | --- | --- |
| no advice | 230 | 3.2; 26.8 | 3.1; 20.7 |
| advice needs a margin of 1.2, and loaded robots choose from 60 s ahead | 230 | 2.7; 25.1 | the same |
| that from 45 s ahead, with driving three times as dear, and 8 s for joining a line | 230 | 2.9; 24.7 | the same |
| advice needs a margin of 1.2, and loaded robots choose from 75 s ahead | 205 | 6.5; 29.1 | 5.9; 26.3 |
| driving is 3.4 times as dear, and loaded robots choose from 75 s ahead | 205 | 5.4; 25.5 | the same |

An empty solid robot is advised to turn nearly twice for each parcel. We guessed that those turns were the wasted driving, but halving them helped only the fleet that had robots to spare. A dearer drive may be worth trying on more seeds.
A solid robot's time of arrival is right in the median, and over 15 s late for a tenth of them.

Between c797c33e and 57012377 fewer parcels found a robot in a berth. That was not traced. We read the changes to `auction/rebalancing/` between them, and found none that concerns a busy fleet of running robots.

## A parcel that is passed over
A test of bug 587 failed after these changes, and turned out to fail on two seeds of six before them. A busy fleet traded a near claim for a distant parcel only once that had waited over three minutes longer.
A robot now needs no margin for a parcel that has waited two minutes longer. That was not enough: a trace showed that robots set out for it three times, and turned back since they had not heard its station for 5 s. A robot now keeps its claim on a parcel that had waited two minutes when its station was last heard.

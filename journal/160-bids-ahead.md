# 160. Bids ahead

## The problem
A station could list a parcel with a claimant only if that robot was within ten seconds of it. The others' intents were up to two minutes old, and naming a robot on such word breaks promise 5.
So most of a burst was listed unclaimed and robots scrambled for it, and waits and a pace kept the scramble small. The pace took allocation p99 in skewed-burst.toml to 13 s or more.

## Getting a lease to the station
| option | verdict |
| --- | --- |
| Name robots without fresh word | It invents claims. |
| Flood each intent every 4.5 s | Not built: 2 kB a second from each relay, where a robot sent 0.6. |
| Forward renewals only towards their station | Not built: by estimate, it doubles the adverts that a node merges. |
| Let all heartbeats be background, outside the digest | Not built: a missing bit would end a claim in one view, and nothing would repair that. |
| **A second bitmap that rides on hellos, for bids ahead only** | At peak a robot sent 814 bytes a second instead of 705, and no more frames. |

A bid ahead is in the intent and not in the claim table, since only its station reads it. Both entries name one station, so that no two stations can tie the same entry.
The second is priced by the first parcel's round trip at the robot's speed. A price for an average trip would be out by up to 40 s, and the robot would withdraw it at once.
Intents stay, since rebalancing needs the same fields. Direct bids stay too: an island without the station must still settle its claims.

## What each part gains
All figures are on virtual time. One simulation was warmed up for each seed, and forked for each row. A p99 of a burst rests on three parcels, so differences under 0.1 s mean little.

| skewed-burst, seeds 12000 to 12002 | allocation p50 | p99 of each seed | direct bids | bytes a robot a second |
| --- | --- | --- | --- | --- |
| no ties | 0.47 s | 0.89, 0.69, 0.70 | 645 | 5,600 |
| ties, with leases from the intents' stamps alone | 0.37 s | 0.69, 0.55, 0.53 | 211 | 4,540 |
| the bitmap, and one bid ahead | 0.38 s | 0.78, 0.67, 0.56 | 214 | 4,590 |
| **the bitmap, and two** | 0.34 s | 0.67, 0.50, 0.54 | 121 | 4,130 |
| the same, with naps of 4 ms | 0.33 s | 0.72, 0.47, 0.47 | 110 | 4,260 |

| before and after, with the same rebalancing | 6b640fb8 | with bids ahead |
| --- | --- | --- |
| real-burst, three seeds: allocation p99 | 0.64, 0.64, 0.79 s | 0.38, 0.48, 0.45 s |
| the same: direct bids in 15 s; claims kept | 336; 91% | 190; 96% |
| hot-docks, 80 s of one seed: names for 269 parcels; claims kept; belt wait p99 | 744; 76%; 44.7 s | 389; 90%; 43.8 s |
| real-peak, 100 s of one seed: allocation p99; mean belt wait | 0.36 s; 0.71 s | 0.36 s; 0.74 s |

**Two records a parcel is met only at peak.** In a burst's first 15 s a listed parcel costs about 3.3, heartbeats apart, since near robots outbid the ties to far ones.
We had guessed that bidding was in the tail at peak. It is not: that is all the flood and its last 2% of nodes.

## As real processes
Both bursts ran side by side on 16 cores each, cut to 66 s, at 65e927fe and in turn with 6b640fb8. The host starved the machine in four runs of six, so **these settle nothing**.

| seed | commit | processors' wait for the host | skewed-burst p99 | real-burst p99 | promise 4 broken |
| --- | --- | --- | --- | --- | --- |
| 12101 | old; new | 1 s; 129 s | not all allocated; 0.96 s | 1.14 s; 0.95 s | 0; 0 |
| 12102 | old; new | 1 s; 511 s | the same; 3.09 s | 1.51 s; 2.82 s | 0; 1 |
| 12103 | old; new | 1,105 s; 1,172 s | the same; 5.73 s | 3.48 s; 3.31 s | 5; 3 |

In the starved runs the slowest parcels had got a second name before the first was agreed. So the hold-down now grows with the lateness of frames. That has not been measured.

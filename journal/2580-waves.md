# 2580. Waves from a root

## The problem
Every record was flooded, and every flood woke every robot. A robot of season.toml took 24 steps a second, and one of three-seasons.toml 43, at about 150 µs each. Every robot has to learn every record, but it need not wake for each.
The wire may not carry claims, so stations can't pool their records.

## The options
| way | verdict |
| --- | --- |
| Each writer holds its records until a common tick. | An earlier spike gave 22 steps for 24. Floods from different places reach a node at different times. |
| Quiet nodes sleep until their own beacon. | Not built. Only a third of the nodes are quiet, since shelving makes the mesh sparse. |
| Two sweeps on timers, inward and outward, with each node's phase set by its depth. | Not built. One lost frame at a narrow place would cost a whole period, on each of 30 hops. |
| **Records go to a root along one path, and the root floods them five times a second.** | Built. [The manual](../docs/auction.md#waves) describes it. |

Two things make the path cheap. A *call* names one neighbour, and the radio's filter wakes only that one. And nobody's digest changes before the wave, since carriers don't merge what they carry and the writer hides its record.
So a wave is an ordinary flood, and anti-entropy needed no change.

## Method
A season takes four seconds to simulate for each of its own. So we recorded the positions and the written records of one simulated season.toml, and replayed them to gossip alone on shared air. Three halls were that recording three times, 9 s apart.
Padding stood in for adverts. *Latency* runs from a station's naming of a claimant until the last node of its group has it. Each row is one replay of 10 to 25 s, with 37 to 144 namings, so differences under 0.05 s mean little.
The variants are in commit 4222af9e.

| one hall; bids and withdrawals left out unless said | steps a second | frames heard | latency p50; p90, s |
| --- | --- | --- | --- |
| floods, with bids | 25.2 | 222 | 0.15; 0.23 |
| waves, with repeats and hurrying as before | 14.6 | 149 | 0.28; 0.46 |
| no hurrying | 13.6 | 128 | 0.34; 0.46 |
| no repeats either | 9.4 | 83 | 0.44; 0.63 |
| each wave's frame twice at once | 8.5 | 108 | 0.34; 0.50 |
| a short frame of records, and then the beacon in the same step | 7.6 | 87 | 0.37; 0.63 |
| the same, and missed waves are pushed | 7.5 | 87 | 0.37; 0.49 |
| **beacons keep their own time,** and only a weak link gets two frames | 8.5 | 88 | 0.36; 0.52 |
| the same with bids | 10.8 | 109 | 0.35; 0.54 |

Beacons in the wave's own step save one step a second. But they collide, hellos are lost, and the share of quiet nodes fell from 0.35 to as little as 0.12. Adverts would also move towards the root by only one hop a wave.

| three halls, without bids | steps a second | latency p50; p90, s |
| --- | --- | --- |
| as above | 11.0 | 0.49; 0.70 |
| each call is sent twice | 10.4 | 0.48; 0.65 |
| **and a node whose wave is 40 ms late sends a beacon** | 10.9 | 0.39; 0.55 |

Half of the nodes have a record after 0.25 s, and 99% after 0.31 s. The rest of the latency is the last node's.

## Whole simulations
season.toml from second 40 to 80, on one seed, took 13.1 steps a second, which includes 1.5 for the vehicle and the dock. Allocation p99 was 0.51 s, and 92% of claims were kept. Before, other seeds had 24 steps, 0.44 s and about 90%.

The next table is 400 robots on a third of the hall, with 11,000 parcels an hour, from second 60 to 260, on seeds 11, 12 and 13. Its waves were switched on by a lower `busy_robots`, and come with [the slower reviews](2581-what-a-robot-still-costs.md).

| | floods | waves |
| --- | --- | --- |
| steps a second | 18.3, 16.0, 17.3 | 9.9, 10.7, 9.9 |
| belt wait p99, s | 39.6, 28.5, 26.0 | 39.3, 26.5, 25.2 |
| claims kept, % | 89, 92, 87 | 88, 87, 88 |
| allocation p99, s | 35, 0.19, 0.21 | 30, 0.44, 0.47 |
| longest disagreement, s | 0.53, 0.49, 0.50 | 0.83, 0.65, 1.19 |

Seed 11's slow allocations, with and without waves, were not traced. With waves and the former pace of reviews, seeds 11 and 12 kept 87% and 92% of their claims, so differences of five points are chance.

## What failed
- **The first whole simulation gave 20 steps, and 27 bids a second where there had been 3.** A robot that had just been loaded withdrew from its other parcel before the wave told it that the station had given that to another.
  The withdrawal won, and opened the parcel to bids. An earlier spike had seen withdrawals triple, probably for this reason. Robots now overhear calls about themselves.
  On a third of the hall, with 400 robots, that took bids from 7.9 a second to 2.1, against 1.0 without waves. Claims kept rose from 84% to 92%, against 94%.
- **Falling back to a flood whenever a record reached a node for the second time** flooded one record in ten. A lost acknowledgement forks a path, and forks meet. Only a record that a node's own parent hands back is flooded now.
- **Waves in a storm gain 11% of the steps, and slow a merge.** In moving-storm.toml cut to 50 s, with a split of 18 s, merges took 2.7 and 1.6 s with waves, and 1.6 and 1.2 s without. So periods with a rush don't make a site busy.
- **One threshold for every site** began waves in a hall of 600 robots too, whose allocation p99 would then more than double (0.18 to 0.47 s on the third of a hall). Such a site has processors to spare, so the threshold now counts the robots that news wakes.
- **Writers that flood while they are in a rush** would have done as much. But a large site without waves is always in a rush, and would never have left it.

## What is left
- A withdrawal and a direct bid are still flooded, at about 2.5 steps for each parcel that is opened to bids. So that part still grows with the site. In waves, bids would have to back off for half a second,
  and a withdrawal and its bids would take three crossings of the site, which leaves promise 3 no slack.
- Hallbrook's stations are all on its walls, so the farthest node is 20 hops from the root, and 32 in three halls. A robot in the middle would be nearer, but drives into aisles and out of the group. That was not tried.
- A captured robot can pose as the root and swallow records. Their writers flood them after 0.7 s.

# 426. Figures that stood in the manual's pages

When [the manual was rewritten](425-a-shorter-manual.md), these figures left its pages, since a current figure belongs only in [the results](../docs/results.md).
They were measured at various times on the way to version 0.3.0, and none was measured again for this entry.

## Who chooses a parcel's robot

| the parcel goes to | at peak | in a burst of 300 |
| --- | --- | --- |
| a robot that is already in a berth, with no auction | 81% | 33% |
| a robot to whose bid ahead the station tied it | 17% | 64% |
| a robot that bid for it directly | 0.2% | 1% |
| a robot that reached a berth before the claimant | 2% | 1% |

These are from simulations of real-peak.toml, and of the first 15 s of real-burst.toml's burst. Every report gives the shares of its own run.

## What bundles are worth

Bidding ahead is worth much, and a bundle's length little. At peak, most parcels go to a robot that is already in a berth, and nearly all others to a bid ahead.
These are simulated bursts of 300 parcels on 600 robots ([the method](160-bids-ahead.md)). Textbook CBBA's row is from an even burst on a fleet that stands still, and the others from skewed-burst.toml.

| | bids that robots flood, for each parcel | until 99% are agreed |
| --- | --- | --- |
| textbook CBBA | 146 | 24 s for all |
| direct bids only | 2.2 | 0.79 s |
| one bid ahead | 0.7 | 0.72 s |
| **two bids ahead** | 0.4 | 0.60 s |

Belt wait is the same with bundles of one and of two. A robot carries one parcel, and the dock gives its first to whoever comes, so there is no tour to plan as there is in CBBA. Rebalancing decides the wait.

## Solid robots

Each figure is from `skerry sim`, against the ghosts' run with the same seed and strategy. With so few seeds, differences of a few percent may be noise.
The large runs had `--drain 0`. None had an overlap, a long stand, a parcel given up or a flat robot. `benchmarks/goals.py` repeats them.

| scenario | strategy, seeds | figure | solid | ghosts | ratio | goal |
| --- | --- | --- | --- | --- | --- | --- |
| solid-peak | `central`, 12450, earlier rules | mean loaded trip | 98.5 s | 88.6 s | 1.11 | 1.12 |
| solid-overload | auction, 13003 | deliveries an hour | 12,690 | 14,430 | 88% | 85% |
| sorter | `central`, 12450, earlier rules | deliveries an hour | 18,540 | 28,650 | 65% | 55% |
| narrows | auction, 13001-13002 | deliveries an hour | 3,695 | 3,690 | 100% | 90% |

Promise 7 also held in one run each of solid-peak with every radio mute, and of the League of Robot Runners' long corridors with 400 robots at 3,000 parcels an hour.
[The journal](231-fewer-turns.md) says where a trip loses time.

## Where solid robots fall short

- **An overloaded two-way passage is served only roughly in turn** (bug 700). With 12 robots at one door, or 8 at one dead end, the longest trips take three to five minutes.
- **A crowd can still hold a robot for over a minute** (bug 702). That happened in 4 of about 520 fresh fuzz seeds, for up to 69 s, always to vehicles that accelerate at only 0.5 m/s².
- **Belts wait longer than with ghosts.** Traffic needs about a tenth more robots.
- **A change of the floor has been tested only with navigators,** and not with a whole site, since the test world keeps its own floor. A robot that takes such a plan stands still while it derives the layout, which takes 1 s on sixteen halls.
- **A lost carrier is noticed late:** after about nine minutes, and after half an hour at a chute that is never idle.

## The price of zones

A ledger that is spread wide is more likely to be cut in two. These are the running stations, of 40, that save nothing during an outage (`python -m benchmarks.zones`, on virtual time). Neighbours by number share a zone.

| outage | no zones | 2 zones | 3 zones | 6 zones |
| --- | --- | --- | --- | --- |
| three neighbours, or 7, or 14, are off | 3 | 1 | 0 | 0 |
| three that are seven apart are off | 0 | 0 | 0 | 2 |
| after a power cut, seven neighbours stay off | 4 | 8 | 12 | 0 |
| seven neighbours are cut from the rest | 6 | 4 | 7 | 7 |
| the wire splits in halves | 6 | 0 | 17 | 40 |

So name the zones after what really fails. If one cable joins two halves of the site, make those the zones, or lay a second cable.

## What full tombstones cost

`python -m benchmarks.tombstones FOLDER [COUNT]` ran six induct stations as real processes on three cores of a busy machine, three times each way, alternately. So the times are only a comparison.

| | no tombstones | 262,144 in each of six ledgers |
| --- | --- | --- |
| private memory of a station | 59 MB | 179 MB |
| its disk | 0.6 MB | 35 MB |
| a save and a cancel, median | 104 to 122 ms | 103 to 114 ms |
| a list after a write, median | 4.5 to 6.6 ms | 16 to 21 ms |
| a restart, until every mirror is in step | 1.9 to 2.5 s | 2.1 to 3.6 s |
| the same with an empty disk | 1.8 to 2.1 s | 4.0 to 5.0 s |
| another station's longest save and cancel during either | 0.13 to 0.23 s | 0.6 to 1.4 s |

## The archive

`python -m benchmarks.archive` fills a file with 35 million parcels, which is 120 days of Hallbrook's peak and takes 7.5 GB. These are whole commands, with the file out of the page cache, on an overloaded machine of 32 cores. Its 40 stations are scripted.

| | measured |
| --- | --- |
| a trace from the archive | 0.7 to 0.9 s, most of it Python's start |
| a trace that asks the stations too | 1.0 to 2.1 s |
| a report on a shift of 97,000 parcels | 0.8 to 1.2 s |
| following 100 times the peak, 333 outcomes a second | 13% of a core, a steady 68 MB, about 3 s behind |
| catching up | 7,000 outcomes a second |

While it catches up, its memory levels off at about 100 MB. That was measured on a smaller file.

After later mends, on the same file, and with `benchmarks.archive_live` for 40 real stations:

| | measured |
| --- | --- |
| a trace from the archive | 0.1 to 0.3 s |
| a trace that asks the stations too | 0.5 to 0.8 s, and up to 1.5 s while they take 100 times the peak |
| the same while one of them hangs | 0.8 to 0.9 s, or 2.3 to 2.9 s if it finds nothing |
| a report on a shift of 97,000 parcels | 0.4 to 0.7 s |
| following real stations at 333 outcomes a second | 11% of a core, a steady 45 MB, under 3 s behind |
| catching up with scripted stations | 5,500 to 9,200 outcomes a second, in a steady 85 MB |

## Deriving a layout

The layout takes 0.2 s for Hallbrook and 1 s for 4 by 4 Hallbrooks, and the guidance 1 s and 14 s. That is the processor time of `derive_layout` and `derive_guidance` (`model/layout/`), on one core of a busy machine.
A robot derives the layout when it starts or takes a plan with another floor, and does nothing else meanwhile.
It then works out the guidance in 80 rounds, about one a second, and drives by the layout's own costs until that is done. The test bed does both once, before it starts any robot.

## A LIF layout of Hallbrook

`benchmarks/lif.py scenarios/hallbrook.map` makes a layout of 20,960 nodes and 77,040 edges, in a file of 15 MB. These are processor seconds on one core of a busy machine, with the compiled build.

| | the map | the layout |
| --- | --- | --- |
| Reading the file, for a command | | 3.0 |
| Unpacking the plan's floor and making the tables for bids, at a node's start | 0.1 | 2.0 |
| Lanes and bays; guidance | 0.1; 0.9 | 1.5; 2.0 |
| 1,000 routes of solid robots | 1.6 | 3.0 |

Four simulated minutes of 600 solid robots on it, at 9,000 parcels an hour, broke no promise.
The layout adds 830 kB to the plan, which reaches robots by radio. A plan of over 4 MB has to be copied to each node as a file.

## Single figures

| what | measured |
| --- | --- |
| The console, for 600 robots | 0.13 cores and 70 MB |
| Living robots that are flagged as not heard | Under 0.1% at Hallbrook, and 1% at the worst moment; 2% with radios of 10 m; 9% on poor-radio.toml |
| A plan's size | About 60 bytes a node, or 57 kB for Hallbrook |
| A plan's announcements on the radio | About 14 bytes a second from each robot |
| The induct stations' interruption by a change of plan, with 600 robots on one machine | Mostly 0.5 to 0.9 s, and at times just over 1 s |
| Disagreement while a revocation spreads, with 330 robots | About 3 s |
| The largest robot's private memory in the first 100 s of real-peak.toml | 11.7 MB, against a bound of 12 |
| The mean charge of shift.toml's 30 robots | 80 to 85% in a lull, and 65% after 90 minutes of rush |
| A lost parcel's outcome while its eject station restarts every 20 s | After 281 to 621 s |

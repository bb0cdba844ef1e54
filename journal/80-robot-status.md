# Telling dead robots from quiet ones, in a few bytes a second

**The problem.** A site's console has only the stations' API. It has to flag a killed robot within 60 s, and flag under 1% of 600 living ones.
No robot is on the wire, eject stations have no radio, a trip can take over three minutes, and a robot on a charger docks nowhere. The radio
budget was 30 bytes a second for each robot, relaying included, whatever the size of the fleet. No decision may depend on any of it.

Figures are from `benchmarks/telemetry.py sim`: 5 or 6 minutes on virtual time, with the scenario's own faults and a robot killed for good
every 10 s. A robot is flagged after 50 s of silence. "Flagged" is the share of living robots: the mean, and the worst 2 s round.

## What was tried

| real-peak.toml, seed 1, a report every 5 s | reports that arrive by radio | bytes a second | flagged |
| --- | --- | --- | --- |
| sightings at docks only | | 0 | 45%, 56% |
| flood each report to all (not built: 600 x 12 bytes / 5 s) | | 1,440 | |
| docks, and one send a hop down a gradient to the nearest induct station | 64% | 4.7 | 1.40%, 3.2% |
| the same, and robots in radio shadow copy each other's reports | 62% | 4.1 | 2.18%, 4.3% |
| docks, the gradient, and **up to three sends a hop, until a nearer node is heard to pass it on** | 85% | 14.5 | 0.08%, 0.85% |
| both | 85% | 14.1 | 0.06%, 0.51% |
| both, without the docks | 85% | 14.1 | 0.12%, 1.19% |
| both, every 8 s | 86% | 9.4 | 0.09%, 0.68% |

The second relay also lets a node leave a report to an equally near one that has sent it. With one send that loses more than it saves, which is the fourth row.

**Our guess was wrong.** We expected the false flags to be robots driving long trips in radio shadow, and built data mules for them: out of reach of
a station, robots showed each other their reports, and the first to come back delivered all. But the cause was plain loss. Probably the same few hops lose
report after report, because a fade lasts seconds and the gradient points across the longest links, which are the worst. The hint was there before:
halving the rate of reports doubled the flags (3.5% against 1.6%), which shadow would not do. Acknowledgements cost no frame, since a relay is overheard anyway.

With acknowledgements, a report every 6 s, and without against with the mules: real-peak seed 2, 0.018% against 0.027%; peak seed 2, 0.017% against 0.011%;
short-radio.toml, where they should matter most, 1.88% against 1.85%. So they went. They are in the commit "Relay status reports with passive
acknowledgements, and carry them out of radio shadow". A robot still keeps what it holds until it is back in reach.

6 s is a compromise: 12 to 17 bytes a second, and the worst round on these seeds stayed under 1%. Silence after 30 or 40 s would flag the dead sooner, but
put the worst round at 2.9% and 1.2%.

## A late report must not revive the dead
A report can be held for a long time, and relays don't update it. If it is dated by its arrival, a robot seems alive for as long as its last report was
delayed. In 16 runs that flagged some dead robot as late as 54, 56, 60 and 66 s. Wall clocks can't help, being 30 s apart. So a report carries the robot's own
monotonic clock, and a random byte for its incarnation. Each arrival is an upper bound on when a report was made, and the promptest bounds all the others.
With that, the latest was 52 s. It costs 3 of the report's 10 bytes, and 12 lines (`latest` in `hub/telemetry.py`).

## Docks and eject stations
A first design had a new dock message. The report is now a last field of `Ready` and `Arrived`, which are sent anyway, so it takes no part in the dock's timing.

An eject station pushes its status every 10 s, to one of four induct stations in turn, with the robots that it has seen. Any one of the four is enough.
Asking only when somebody looks would keep an idle site's wire silent, as it was, but a fresh `skerry status` could then not say for how long a station
had been dead. The price is 30 datagrams a second for all of Hallbrook. An induct station takes these out before its failure detectors see them.

## In real processes
`benchmarks/telemetry.py watch` reads a real `skerry console` beside a `skerry run` on one 8-core machine, for 8 minutes. Beside the scenario's faults,
15 robots, 3 eject stations and, at 400 s, an induct station are killed for good.

| run | living robots flagged: mean, worst round | on chargers | dead robots flagged after | dead eject stations |
| --- | --- | --- | --- | --- |
| real-peak, seed 801, still with the mules | 0.019%, 0.17% | 0 of 10,473 sightings | 36 to 50 s | 48 to 50 s |
| real-peak, seed 802 | 0.055%, 0.34% | 0 of 10,243 sightings | 13 to 51 s | 45 to 51 s |
| peak, seed 803 | 0.014%, 0.34% | | 46 to 50 s | 42 to 50 s |

No living eject station was ever flagged. The median age of a robot's news was 4 s, and its p99 19 to 24 s. A time well under 50 s is a robot
that was already unheard when it died. The console took 0.13 cores and 70 MB. What the reports cost a robot's processor was not measured apart.

## Fresh seeds, on virtual time, as shipped

| scenario and seed | bytes a second | flagged | the last dead robot flagged after |
| --- | --- | --- | --- |
| real-peak 811 | 11.5 | 0.04%, 0.34% | 50 s |
| real-peak 812 | 12.2 | 0.065%, **1.01%** | 50 s |
| peak 813 | 15.2 | 0, 0 | 52 s |
| shift 814 | 3.9 | 0, 0 | 50 s |
| poor-radio 815 | 14.5 | **9.1%, 15%** | 50 s |

## What is still weak
The mean is far under 1%, but the flags come in clumps: on seed 812, six living robots were flagged at once.

With a 10 m radio, 2% of the living are flagged (4% at worst), and on poor-radio.toml 9%: a third or more of the reports never arrive, and neither relay that we tried changes that. A shorter silence
for the dead and fewer false flags can't both be had there. Robots that were last seen driving could be given longer, but theirs are the deaths that strand parcels.

`benchmarks/telemetry.py` has since been deleted. Commit 13cb8e3 has it.

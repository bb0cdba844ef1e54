# A flood, on a machine that is short of processors

## The problem
In other/flood.toml, 2,200 tasks arrive at once. As real processes on 16 cores, the longest disagreement was 2.4 to 3.7 s, and promise 3 was broken on every seed. Simulated, it was under 1 s.
[09c](09c-allocation-within-a-second.md) blamed a few robots that anti-entropy could not repair, and tried 35 variants of gossip on that guess. The guess was only a third of the story.

## How we measured
Each trial was one real run of the flood's first 11 s on 16 cores, or of a burst after 21 s of peak load. We read every process's processor clock four times a second, and had nodes count their steps, frames and records.
**Single runs differ by a third,** since the machine was shared, so most rows below show a direction and no more. The switches are in `auction/x.py` at d56d95b. The scripts were not kept.

Our first counts were themselves the fault. All nodes appended to one file, and with the processors full, 200 of them queued for its lock for seconds.

## What we found
**The processors are full, and half of them are saving tasks.** For two seconds the stations take 6 cores, the eject stations 1 and the load 1. A step of a robot costs about 200 µs, a frame sent 100, a frame heard 8, a review 450 and a new record 6.
So a hop takes 50 ms, and a typical name needed 0.6 s to reach half the fleet and 1.3 s to reach 98%. The profile is flat: no function has a tenth of the time.
With listings limited by hand to four a second for each station, the longest disagreement was 1.0 and 1.15 s. So the flood had to be slowed at its source.

**A delay could push logical time ahead.** Both loops read the clock, and then the radio. A process that lost its processor in between saw frames from its own future, and moved its logical clock forward to match, and so did the whole fleet.
They now read the radio first (df04348). We did not measure what this alone was worth.

## Telling a flood from a burst
A burst of 300 must be allocated within a second, so it may not be slowed. Yet its first half second looks like a flood's: the same rate of listings, and frames that are late at the stations. These signals were tried for when to pace a station.

| a station is paced while | flood, longest disagreement | burst, allocation p99 |
| --- | --- | --- |
| never | 2.4 to 3.7 s | 0.8 to 1.2 s |
| its frames are late on average, and its belt has over 20 parcels; or over 12 | 1.9 to 4.5 s; 2.3 to 4.3 s | |
| any recent frame was 40 ms late | 1.8 to 1.9 s | 0.1 to 0.2 s slower, on shared air too |
| the same, for a time in proportion to its backlog | 1.1 to 2.3 s | over 3 s once, when a busy station stayed paced |
| it has a large backlog, counting tasks that are still being saved, and is saving | 1.35 to 1.9 s | 0.8 to 0.9 s |
| **the same, and for 0.2 s after each save** | **1.1 s three times, and 1.6** | up to 0.2 s slower for the busiest station's parcels |

The tasks that are being saved are the earliest signal that there is: in a flood a station has twenty requests in hand before it commits the first. The signal needs no estimate of lateness, so it also acts the same in a simulation.
The 0.2 s matter because saves come in batches, and in each gap the station had listed eight more.

A *large* backlog is over 15 parcels. With 12 the flood took 1.06 to 1.61 s, and with 16 it took 1.01 to 1.65 s. With 18, and `most_unclaimed` at 12, it took 1.4 and 2.6 s. `pace_s` at 1 s instead of 0.5 gave 1.4 s against 1.8; it is 0.8.
The cost is that a lone station that gets dozens of parcels at once lists them slowly, though the fleet could have agreed on them. It can't know that it is alone.

## Less work when processors are short
| change | result |
| --- | --- |
| No second ride for a record, in a rush with late frames | Without any rides the burst's p99 was lower in five pairs of six, by 0.2 s on average. On shared air, simulated, it was 0.09 s higher, so rides stay while frames are on time. |
| Naps grow from a delay of 8 ms instead of 16, and more slowly | Naps of 20 ms gave 0.85 to 0.97 s in the burst, against 0.82 to 1.13. Simulated, they cost 0.2 s, so they too depend on lateness. A fixed 8 ms was wrong for a slow radio, and it is now 4 ms beyond the delay outside a rush (54f2328). |
| The round trip is six delays instead of three | A third fewer summaries in the flood. |
| A station's naps never grow | 1.4 and 1.6 s in the flood, against 1.8 and 1.9. A station is late because it is saving, and it is often the only relay along a wall. |
| In a storm, a robot that has a claim does not review each new listing, and none gives up a new claim because its station is out of touch | 15% fewer steps in a simulated moving storm, and 92% of claims kept instead of 91% (24 seeds). Reviews in the flood fell from 19 a second to 7. Both figures include an early form of pacing. |
| A station begins to watch five more eject stations a second at most | The eject stations took 0.2 cores in the flood instead of 1.0. |

## Tried, and dropped
| idea | result |
| --- | --- |
| Each frame three times, beside a node that hears two relays or fewer (417030f) | The last robot was 0.15 s behind the rest instead of a second. But on shared air it **broke promise 3** in the simulated moving storm, and the median merge went from 1.45 s to 3.05 (24 seeds). |
| Every neighbour answers such a node's summary, and a node with one neighbour does not relay | Within the noise in that storm: 1.18 s against 1.12. |
| Short naps beside a link with no common relay, and asking before the queue is empty | No better in the flood, and twice far worse. |
| Fewer relays (`spare_relays` 2) | Only 1% fewer relays, since shelving decides who is needed. |
| Longer back-off, or one that grows with the square of the cost | 1.5 names a parcel instead of 2.1, and the same p99 (14 simulated bursts). |
| Second bids in a storm, for fresh parcels only (d56d95b); no new back-off after a loss | Within the noise. |
| Trials of the burst on machines of 8 cores | Useless: every variant was saturated, and took as long as the others. |

## What is left
The flood's worst cases are now a name that is followed by a pickup before it has crossed the floor. A robot at the end of one bad link can still be a second behind; numbering each sender's frames is still untried.
Saving a task costs the stations about 6 ms in all, and a quarter of that is the web framework. [98](98-figures-of-the-third-round.md) has the figures on new seeds, which are worse than these trials: both bursts miss 1 s, and one flood in five broke promise 3.

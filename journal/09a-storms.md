# Storms: admission control, and a stall that was not the protocol's

## The problem
On 16 cores, storm.toml broke promise 3 and flood.toml broke 3 and 4. After the new gossip ([09](09-two-speeds.md)) they still did, though on virtual time
no disagreement in a storm lasted over 0.7 s, or 1.4 s with 30 ms a hop. So the cause was processor time, or something that looked like it.

We measured each task's longest disagreement, and for the worst ones, when each name reached half, nine tenths and the last of the group. All figures are single runs as real processes,
on a machine that was shared with other work, so only large differences mean anything.

## A stall in the test bed
In flood.toml, 100 to 400 nodes lacked the first claims for 4 to 9 s, whatever we changed. We blamed, in turn, the size of replies, the pacing, and a fair scheduler starving the busiest nodes, and tried a cure for each.
Then we logged each node's steps, and found nodes with three neighbours that had made one step in a second. Sampling their kernel state showed up to 324 of them blocked in `lookup_open`.
Each node created its file of views at its first view. In a flood all did so at one instant, and queued for the folder's lock while the machine was saturated.
The files are now created at the start. The worst disagreement went from 6.5 s to 4.0 s. The first version's storm figures probably suffered from this too.

**Look at what a late process is waiting for before theorising about the protocol.** This cost us half an hour.

## What was left was too many bids
600 robots with room for 1,200 parcels made 4,400 bids, since each loser bid again at once. flood.toml, 16 cores:

| | longest disagreement | tasks over 2 s |
| --- | --- | --- |
| admission control, and files created at the start | 4.0 s | 583 |
| and an outbid robot backs off anew; a halted one four times as long in a storm; eight unclaimed parcels a belt instead of twelve | 3.0 s | 218 |
| and a halted robot lets six round trips pass first, and is not bid for by its station | 2.1 s | 4 |
| the same with fewer relays and longer naps | 2.1 s | 3 |

For storm.toml cut to 30 s, the phase in which parcels arrive went from 2.7 s at worst to 1.3 s. The machine also became quieter between those runs.

- **Admission control.** A listing is no promise, since all nodes agree on an unclaimed parcel whether they have heard of it or not. So a station may hold listings back, and it does when it has eight unclaimed.
  A trickle keeps every node awake all the time, so a belt with a backlog lists in waves. Our first waves went on for as long as there were robots to answer, which would have broken the promise that a halted fleet
  comes to rest. They now end 6 s after the belt last changed.
- **Back-off in proportion to cost.** The old curve flattened, so in a storm, where all remaining robots are far away, they all bid at the same moment.
- **No trading in the first second after a calm,** for a halted robot. The robots at the seam of a merge saw the other side's parcels before they saw a storm, and traded. Each trade sent a second name after the first.

## Merges
A merge is now bound by the processor alone: about 900 records and 33 ms a node, which is 1.7 s on 13 cores. On virtual time, rival-storm.toml's 4,812 rival claims settle in 1.44 s.
[08a](08a-second-figures.md) has the final figures. There is little slack on 16 cores. To get more, a merge would have to cost fewer steps, or fewer records: for instance, an island could be sent only the belts within its robots' reach at first.

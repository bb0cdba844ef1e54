# 09b. Bursts: 300 parcels at one instant

## The problem
On real-burst.toml allocation p99 was 1.0 to 3.0 s on virtual time and 1.7 s or more in real processes, and one run broke promise 4. The target is 1 s.

For each parcel we printed when its final name set out, and when it reached half, 98% and all of the nodes. The runs have the burst at 30 s instead of 60.
That showed three causes.

1. **The station renamed claims before the first name was agreed.** All of the slowest parcels had been renamed by their station, some three times.
2. **The last node gets a name 0.1 to 0.9 s after 98% have it.** It is mostly a node with one to five neighbours, or one that relays nothing and so repairs slowly.
3. **On 16 cores the processors are saturated** for over a second, and a hop takes twice as long as on virtual time.

## Parcels that came together are tied
The oldest parcel went to the first robot, so when one robot overtook another, the station had to rename both. But the parcels of a burst are equally old.
Now any parcel whose rank is within a second of the first may leave first, with its own claimant. The same robots are loaded at the same times, so no wait grows by more than that second.
No parcel overtakes one whose claimant has stopped. The station also reorders nothing during a storm.

| real-burst, virtual time, seeds 1, 3, 4 and 5 | claims kept | changes of a settled claimant | mean belt wait |
| --- | --- | --- | --- |
| strict order | 81 to 85% | 0.68 to 0.84 | 7.7, 8.4, 8.7, 9.3 s |
| **ties** | 91 to 96% | 0.24 to 0.29 | 7.7, 9.1, 8.7, 9.3 s |

These runs ended 45 s after the burst, and counted a parcel that was still waiting as 200 s, so one such parcel adds 0.5 s.

## Gossip on shared air
One simulation was warmed up for each seed and forked for each option. The figure is the median of six seeds' p99. A p99 rests on three parcels, and any change
gives another draw, so **differences under 0.15 s mean little**. Each group is against its own first row.

| real-burst, virtual time | p99, s | |
| --- | --- | --- |
| ties only (seeds 1-6) | 1.29 | two of the six were over 2 s |
| no adverts on frames with several records | 0.92 | kept; 13% fewer bytes |
| robots that are not inbound wait 0.05 s instead of 0.15 | 0.96 | kept; the station has named the inbound ones already |
| compress from 5 records instead of 20 | 0.99 | kept, from 10; 15% fewer bytes |
| half the back-off; twice the back-off | 0.98; 1.04 | |
| 20 unclaimed parcels a belt instead of 8 | 1.29 | identical runs: the limit is never reached |
| ask over a strong link after 1.5 round trips; after 6 | 1.00; 1.06 | |
| a larger allowance of air after a silence | 1.11 | |
| the three kept, and no reordering in a storm (seeds 1-6) | 0.94 | |
| no summaries while news is arriving | 1.15 | a quarter of the summaries, but they are not waste |
| narrower summaries | 0.90 | several times the records resent, in real processes |
| every record sent in two frames running | 0.99 | |
| repeats for neighbours that hear few relays | 0.94 | |
| the same four (seeds 7-12) | 1.03 | |
| 2 to 3 relays in common; 4 to 6 | 1.28; 0.88 | more relays would cost at peak too |
| every nap 0.4 round trips | 0.81 | so would this |
| **short naps for relays in a burst** | 0.81 | kept; burst.toml goes from 0.61 to 0.50 |
| and reply with buckets that have just changed | 0.77 | kept, if they fit in a frame |
| and narrower summaries, with quicker repair and short naps for quiet nodes | 0.66 | not kept: it would add to every storm |

The nap was the largest part. A relay took a short one only if the step that it had just made brought news. In a burst many steps bring only copies, and each of those
put a relay to sleep for 40 ms. A node now keeps a fading count of the records that it has learnt, and is in a burst while that is eight or more.

## When processors are short
**No setting brought burst.toml under 1 s on 16 cores.** The burst takes about 20 processor-seconds: 12 for the robots, 3.3 for the stations and their six replicas, and the rest for the test bed.
In its busiest second a robot spends 19 ms: 3.7 merging records, 7.7 otherwise hearing 190 frames, 2.9 sending and 1.4 reviewing its plan. Acknowledgements come 0.15 to 0.5 s after the burst.

These are single runs on a shared machine, and like settings differed by up to 0.9 s, so the table shows only that nothing was enough.

| burst.toml, 16 cores, seed 1 unless said | p50, s | p99, s |
| --- | --- | --- |
| ties only | 1.07 | 1.60 |
| short naps in a burst, adverts held back | 1.04 | 1.37 |
| the same, seed 2 | 1.03 | 2.08 |
| relays nap 20 ms and quiet nodes 80 ms | 0.94 | 1.38 |
| and fewer relays and summaries | 1.03 | 1.26 |
| six in ten well-covered relays nap 100 ms, and the rest 12 ms | 0.82 | 1.18 |
| the same with naps that follow the round trip | 1.08 | 1.42 |
| the same only while processors are late; seed 2 | 1.65; 0.90 | 2.21; 1.12 |

Those *spare relays* (commit "Try letting spare relays nap through a burst when processors are late") gave the two best runs and the worst. Always on, they took real-burst on virtual time
from 0.84 to 1.35 s. They showed no steady gain, so they went, but they deserve a trial on a quiet machine. real-burst.toml on 16 cores gave 1.6, 1.6 and 2.7 s under three of these settings,
all on seed 1. In the last two, one robot got many records a second or two after the rest. Seed 2 gave 1.18 s with the rules that were kept.

Short naps in a burst made storm.toml, cut to 30 s, dearer: 371 processor-seconds against 313 and 318, and a merge in 1.37 s against 1.13 and 0.88. So they apply only while the round trip is under 50 ms.
That condition came last, and was not measured in real processes. Before it, flood.toml still broke promise 3 on 16 cores, for four tasks, by up to 0.3 s.

## Where it stands
On twelve fresh seeds (30-41), real-burst's p99 on virtual time is 0.54 to 0.93 s. On twelve others (13-24) nearly the same rules were over 1 s on two or three. The slowest parcels are those that must cross a lone bad link.
At peak a node is in a burst for 0.3% of its steps. Steps a second (12.8 against 12.7), bytes (744 against 745) and mean belt wait (1.05 against 1.00 s; 0.40 against 0.45 s on the real floor) did not change beyond noise, on four seeds.

A test that many claims cost at most a tenth more bytes than few then failed. On other seeds it had already failed one or two times in eight, because summaries grow with the table
and took 9% more. They are now half as wide, which also came after the figures above.

With that last change, twelve fresh seeds (701-706, 711-716) gave 0.63 to 0.98 s. Just before it, the unshortened real-burst.toml gave 0.62 to 1.07 s on eight (641-644, 651-654), three of them 1.00 s or more,
with 90 to 95% of claims kept and 0.25 to 0.33 changes a task. So even on virtual time the target is not met on every seed.

**Wrong guesses:** that summaries in a burst are waste, and that admission control holds a burst back.

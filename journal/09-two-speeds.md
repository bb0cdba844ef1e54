# Gossip at two speeds, with effort only where links are weak

## The problem
At peak a robot woke 71 times a second and sent 1,500 bytes, and the hall took 7 cores. The aim was half of each. A profile of real
processes showed that nine tenths of a step was receiving and sending, and that compiling would gain 14%.

What we had not understood is how little a step's *contents* matter. With 640 processes taking turns, every step starts with cold caches.
A step that takes 40 µs in the simulator takes 200 to 300 µs on a quiet machine and up to 1,000 µs on a saturated one, whether it carries one record or twenty.
So the cost is the number of wake-ups, then the number of frames, and only then bytes.

## What was built
- **Background frames.** Beacons, adverts and status reports wake nobody ([29](29-background-frames.md)). Adverts themselves were redesigned ([64](64-intents.md)).
- **One kind of record.** Heartbeat blocks became records beside the claims. One queue, one digest and one repair replaced two of each.
- **Leases end only where a heartbeat interval does.** That removed a timer and a scan.
- **Weak links.** A hello lists the relays that its sender hears. Two ends that share fewer than two relays may be the only way between two crowds, and only there are records repeated.
  The first version guessed at this from degrees, which misses a single link between two dense crowds.
- **Relays form a dominating set.** The same hellos tell a node whether it is needed. This replaced the rule that three robots on a spot speak, and with it the need to know where one stands.
- **Summaries.** One byte for each four slots replaced 16 buckets, inventories, a table of deltas and three handicaps.

## Options, with numbers
Unless it says otherwise, a burst figure is allocation p99 on virtual time, for single seeds, so differences of 0.2 s are noise.

**How long to nap after a wake-up.**

| | burst.toml | real-burst.toml | steps a second in a burst |
| --- | --- | --- | --- |
| 25 ms for all, fixed ("Wake a node at most every 25 ms") | 0.96 s | **4.48 s**, promise 4 broken | 40 |
| the same, with fewer relays and 80 ms for quiet nodes | 1.07 s | 1.7 to 3.9 s | 29 to 32 |
| 20 ms, give or take a half; 80 ms for quiet nodes | 0.72, 0.85 s | over 4 s on the one seed that ran | 36 |
| 10 ms, give or take a half; 40 ms for quiet nodes | 0.56, 0.71 s | 0.96, 1.04 s | 56 to 62 |

On shared air, 45% of receptions collided under the fixed nap, though the air was busy a seventh of the time. Our explanation is that nodes which hear one
frame wake together, and with equal naps stay together. So naps are drawn at random, and a node chooses its own: long after a lone change, short while changes keep coming.

**How few relays.** real-burst.toml brought forward to 30 s, three seeds:

| a quiet node shares this many relays with each neighbour; it goes quiet at | quiet nodes | allocation p99 |
| --- | --- | --- |
| 2; 3 | 280 | 1.28, 0.90, 1.39 s |
| **3; 5** | 215 | 0.94, 0.90, 0.78 s |
| 4; 6 | 175 | 0.82, 0.77, 0.87 s |

At peak, fewer relays saved nothing (825 against 834 bytes a second): links that had been strong became weak, and their repeats cost what the silence saved.
[05a](05a-the-roll.md) had found the same of a connected cover.

**Compiling.** mypyc on the thirteen hottest modules, in a real storm on 16 cores: robots took 6.9 cores against 7.7, and the merge 2.4 s against 3.1. One run each.
That is not worth a compiler in the set-up, and we did not commit it. We considered the whole relay path in C, which might be five times cheaper. It would have been the system's core in another language, with a second copy in Python.

**At peak.** peak.toml cut to 200 s, seed 1, as real processes, each on a machine of its own. Those machines' speeds differ by a sixth, so the counts say more than processor time does.

| | steps a second | frames heard | bytes sent | allocation p99 |
| --- | --- | --- | --- | --- |
| **as shipped** | 13.4 | 44 | 856 | 0.77 s |
| a parcel that should be loaded within 0.5 s is not listed ("Try leaving unlisted a parcel that is about to be loaded") | 12.5 | 43 | 878 | 1.11 s |
| that, and adverts go only as far as 20 stations, not 40 | 13.5 | 43 | 704 | 0.73 s |
| that, and slower beacons, and more suppression | 14.2 | 42 | 728 | 0.74 s |
| 12 stations, and naps 1.6 times as long | 11.7 | 39 | 634 | 0.98 s |

So a shorter reach is the one thing that brings the bytes under 750, and it is bought with belt wait. real-peak.toml cut to 540 s, real processes, seeds 11 to 14:

| adverts reach | belt wait p99 | mean wait | change of the fleet's charge |
| --- | --- | --- | --- |
| **40 stations** | 9.8, 21.7, 14.3, 9.2 s | 1.90 s | -1.2 points |
| 24 | 9.1, 20.6, 14.5, 9.6 s | 2.03 s | -1.5 |
| 16 | 12.1, 21.9, 19.5, 11.0 s | 2.67 s | -1.9 |

We kept 40, and miss the figure for bytes. Adverts are two fifths of what a robot sends. Not tried: one length for all of a frame's adverts, and passing on far intents only where they change a station's line much.

**At six halls** (six-halls.toml cut to 260 s, ten machines, reach 24), the nap after a lone change decides between two targets. At one round trip the fleet took 40.7 cores and allocation p99 was 1.64 s.
At 0.3 it took 57.4 cores for 1.14 s. No nap meets both 45 cores and 1 s. That needs fewer floods, or fewer nodes that wake for each.

## Wrong guesses
- **"Coarse buckets will do."** With sixteen slots a bucket, changes in flight made every summary differ in dozens of buckets, and each reply was hundreds of records. Some nodes' queues never emptied.
  Buckets now hold four slots, and one that has just changed is left out.
- **"The round trip can be read off frames' ages."** Once naps followed the round trip, the two fed each other up to the limit, and real-burst's allocation went to 3.7 s on an idle machine. A node's own nap is now left out.
- **"A longer rest will save the storm."** At 25 ms it changed nothing, because the machine was saturated either way. See [09a](09a-storms.md).

## The rules of the first version
| rule | now |
| --- | --- |
| release of a bundle's tail; no outbid before a parcel's turn; hasty beacons; lonely sends; the quiet handicap; the table of deltas; inventories; a separate queue for heartbeats; quiet by spot | gone |
| settling time, the storm rule and the halted window | one rule, in `damping.py` |
| trading on the approach | done by the station ([67](67-claims-kept.md)) |
| repeats | only beside weak links |
| pacing by a share of the air | kept. It binds only in a merge, and we have no figure for it alone |
| renewing claim by claim after a start | kept, for promise 5. We found no cheaper rule that is safe for a robot which is heard but deaf |
| back-off, the margin, aging, heartbeats, compression, saying a bid again | kept, on the evidence of [05](05-gossip.md), [05a](05a-the-roll.md), [07](07-what-each-is-worth.md) and [34](34-best-claim.md). They were not measured again one by one |

The protocol has fewer kinds of thing, but not fewer rules: admission control, naps and the halted back-off are new.

# Allocation within a second, on a moving fleet and shared air

## The problem
At 13cb8e3 half the processor time had been bought with the 1 s budget. Allocation p99 was 0.7 to 0.9 s at peak, up to 4.3 s in a burst, and 2.5 s where one belt ran deep.
A merge of a moving fleet (moving-storm.toml) broke promise 3. [97](97-a-compiled-step.md) made a step cheaper. This entry is about the rules. [98](98-figures-of-the-third-round.md) has the figures that came of both.

## How we measured
A *trial* simulated one seed up to just before the event, and then forked once for each variant, so all variants met the same fleet. The trials were:

| trial | what it is | main figure |
| --- | --- | --- |
| burst | real-burst.toml from 58.5 to 64 s | allocation p99, pooled; differences under 0.1 s are noise |
| storm | moving-storm.toml with the burst at 6 s and the split from 12 to 34 s | each seed's longest disagreement, and its merge time |
| poor | other/poor-radio-frozen.toml from 55 to 76 s | each seed's longest disagreement |

Virtual time hides processor time, so the burst and the storm were also run as real processes, on 8 and on 16 cores. The scripts that forked the trials were not kept. `benchmarks/trials.py` takes the same settings, and runs whole scenarios.
The variants that lost are switches in `auction/x.py`, at the commits named below.

## Five causes
**1. Deep belts were listed in waves,** every 3 s. That rule is gone. A station now holds parcels back only while eight of its own are unclaimed.

**2. Naps slowed a lone change.** A frame now wakes a node only if its digest differs, and a node naps only in a *rush* of records. Steps at peak fell from about 12 a second to 8.4.

**3. A quiet node that met another island passed its table on at a quarter of the speed.** With the first two mended, the storm still broke promise 3 on three seeds of four, on virtual time.
We guessed at too many trades, lost heartbeats and the length of naps, and tried sixteen variants of those (8fa1f21). None was safe. Then we printed, for the worst disagreements of 30 seeds, the frames
across the cut between those who knew and those who didn't. Nearly every one showed a quiet node with 100 to 900 records queued, sending eight frames a second, since quiet nodes had a quarter of a relay's share of the air.
Most also showed a node at the edge of a crowd that never said hello, because a frame with a summary had none, and it was always asking. So the crowd didn't know that it was there.

The mend took two rules away: all nodes have the same share, and a hello goes with a summary too. A node with few neighbours says hello in every frame. We should have traced before we tuned.

**4. Every hearer decompressed every frame.** In a simulation one decoding serves all hearers, so its profile showed 9% where real processes spent over a third. Without compression, the burst's median on 8 cores fell from 2.5 s to 1.5 (262e914).
But on shared air the longer frames collided more, and the simulated median rose from 0.34 s to 0.48. So records now travel as differences from the one before, which is as short as deflate and takes a compiled loop to undo. A hearer compares them in place.

**5. A storm fed itself.** For 5 to 13 pickups a second, robots made 160 bids, trades and withdrawals. A storm now begins at 30 changes a second instead of 100, and in one a robot bids only for its first parcel.
Naps grow with the lateness of frames, so a fleet that is short of processors takes fewer and larger steps. On 16 cores the shortened storm went from 2.9 s of disagreement and a merge of 4.8 s to 1.5 and 1.5 (one seed each).

## The halted fleet
Three rules that only made frozen storms cheap are gone: the long wait and the long back-off of a halted robot in a storm, a station's entering only two standing bids in a halt, and a longer hold-down after a calm.
Without them the simulated flood's longest disagreement was 0.84 to 0.97 s. What remains is listed in [docs/auction.md](../docs/auction.md), and makes the fleet come to rest. We did not gather it into one record of a *regime*, since only the margin and the lease are plain values.

## Five fuzz seeds that broke promise 3
In 7060312, 7101590, 7161954 and 7201465 a deaf node greeted its neighbours without end, and used up their ration of answers. When two islands then met, the one that was behind in logical time had to wait seconds for an answer to its own greeting.
Answers now also ride on ordinary frames. In 7131499 a loaded robot ran flat during a halt, and its longer estimate passed for a pickup. Each has a test.

## What each setting is worth
The defaults gave a p99 of 0.65 s in the burst (16 seeds). The longest disagreement was 0.92 s on average in the storm (8 seeds), with a median merge of 1.6 s, and 0.87 s on the poor radio (32 seeds). Rows marked * are from an earlier state of the code, with its own baseline in brackets.

| setting, changed to | result |
| --- | --- |
| `repeats` 0; 2; 4; 6 | poor: 1.29 s and a broken promise; 0.83 s; **0.73 s**; 0.73 s (80 seeds for the last three) |
| `rides` 0 | burst 0.82 s (0.71, 21 seeds); poor 0.96 s, and a broken promise |
| `shared_relays` 0, so that no link is weak | burst 0.86 s; poor 1.13 s |
| `spare_relays` 99, so that nobody is quiet | burst 0.71 s, and 9% more bytes. With 5 and 3 instead of 3 and 2 it is no slower, but sends 10% more frames. |
| `few_senders` 0* | burst 0.92 s (0.75); poor, worst of 32 seeds, 1.43 s (1.35). A later trial of this setting was void, since the fork kept the old table. |
| `few_neighbours` 0 | poor 0.95 s, with 8% fewer frames; on 32 other seeds 0.85 s (0.79) |
| `beacon_s` 0.4 | poor 0.99 s, with 19% fewer frames |
| `rush_records` 9999, so no naps | burst 0.61 s, for twice the steps |
| `nap_s` 0.024 | burst 0.87 s (0.71), for 22% fewer steps |
| `quiet_naps` 1 instead of 3 | no quicker, and 22% more steps. It is now 4. |
| `late_naps` 0* | nothing on virtual time; on 8 cores the storm's longest disagreement was 3.7 and 4.0 s (2.0 and 2.3) |
| `strong_link_patience` 1; 8* | burst 0.68 s, with 18% more bytes; 1.04 s (0.91) |
| `advert_copies` 999 | burst 0.70 s, and 2% more bytes. That is within the noise; it was kept for peak load ([09](09-two-speeds.md)). |
| `summary_share` 1; `airtime_share` 99 | nothing in these trials. They bound a node with a very large table or a slow radio, which no trial had. Half the share* broke promise 3 in the storm. |
| `churn_limit` infinite | storm 1.65 s, a median merge of 3.9 s, and a broken promise |
| `most_unclaimed` 999 | storm 1.08 s, and 86% of claims kept instead of 91% |
| `hold_down_s` 0 | storm 1.15 s |
| `outbid_margin_s` 6 | storm 1.13 s |
| `list_with_bid` off | burst 0.78 s, and 17% more bytes |
| `backoff` 0 | nothing in the burst, where parcels have many good bidders. Not tried at peak. |
| `bundle` 1* | half the storm's changes, but a median allocation of 2.5 s instead of 1.0 |
| `tie_s`, `approach_s`, `aging`, `stale_s`, `margin_share`, `halted_margin_s` | not measured again: they act on belt wait and claims kept, and these trials end too soon ([07](07-what-each-is-worth.md), [67](67-claims-kept.md)) |

Deleted for want of a gain: `patience_s`, `quiet_beacon_s`, `backlog`, `halted_wait` and `halted_backoff`.

## Tried, and dropped
| idea | result |
| --- | --- |
| A quiet node relays again when a stranger appears, or when it has a backlog (eb34f21) | storm 1.45 s with them, and 1.40 and 1.44 s without |
| Not relaying a record that three neighbours have sent (f4f4895) | a quarter fewer frames in the storm, but more repairs: on 8 cores the longest disagreement was 4.6 and 5.4 s instead of 2.5 and 3.0 |
| Trading only the first parcel of a bundle; restating bids less often (8fa1f21) | within the noise |
| A nap after every step of a rush, with or without news (b2a5c84) | within the noise |
| A larger burst of airtime after a silence | storm 1.01 s against 1.05 |
| Running the nodes at a lower priority than the emulator | burst on 16 cores 0.93 s against 0.90 |

## Naps, on a real machine
We first chose long naps for quiet nodes (6), and more patience over strong links (4), from simulated trials in which they cost no time. As real processes, both bursts then had a p99 of 1.13 s (a008bdf), against 0.7 s simulated.
The emulator's own lag, 5 to 14 ms at p99 in a burst, counted as lateness and lengthened every nap. Short real bursts, three seeds each, gave:

| `quiet_naps`, `strong_link_patience`, and the delay from which a frame is late | allocation p99 |
| --- | --- |
| 3, 3, 6 ms | 0.91 s |
| 3, 3, 16 ms | 0.86 s |
| 3, 2, 30 ms, with naps of 16 ms | 0.83 s |

We took 4, 3 and 16 ms (d230fcb), since a storm needs the naps to grow.

## The flood is not mended
[09d](09d-a-flood.md) came later, and mends most of it.
In other/flood.toml, 2,200 tasks arrive at once. On two machines of 8 cores, the longest disagreement is 2.2 to 2.9 s, and promise 3 is broken. Simulated, it is under 1 s.
Most violations name one robot, or a few, that missed some records and got them only when the flood was over. Our reading is that while every bucket of a summary is changing, anti-entropy can't tell an old loss from news on its way.
So a disagreement lasts as long as the flood does, and the flood lasts as long as the stations need to save it, with the processors full. Each row is four or six seeds of the first 14 s.

| tried | longest disagreement |
| --- | --- |
| As it is | 2.2 to 2.9 s |
| About 35 variants of naps, repeats, relays, summaries and `most_unclaimed`, three seeds each | none clearly better |
| Robots at a lower priority than stations | 2.2 to 3.1 s |
| One call to the belt for each parcel, instead of two | 2.3 to 3.0 s |
| In a storm, a station lists at most 8 parcels | 2.2 to 2.6 s |
| The same with 3 | 1.7 to 2.0 s, but it would hold most of a burst back for over a second |

These were patches to a copy, and were not committed. Two designs are untried: a sequence number for each sender, so that a hearer sees a gap at once whatever else is changing, and a cheaper way to save many tasks together.

## What is left
On shared air, a few robots at the end of one link to a crowd are heard about once in ten tries. In a merge they finish last, and about one simulated merge in seven takes over 2.5 s.
On a poor radio, a name can take over a second to cross a group. If a second name follows it by about as much, promise 3 is broken: we saw that once in about 250 freezes, before `repeats` was raised.

Two fuzz seeds broke promise 3 with no random loss at all. Both causes were in anti-entropy, and each now has a test in `tests/auction/test_gossip.py`.
- In 32026855, ten of twelve robots were deaf. Every question put off the questions over strong links, since one answer would do for all of those. The deaf robots were asked without a pause and never answered,
  so a robot and three stations that could hear each other never asked each other. A question to a deaf neighbour now puts nobody off.
- In 33014158, on shared air, two robots heard the same frame of a station that had been paused. Each then asked it every 25 ms, in the same millisecond, and for 2.6 s none of their questions got through.
  That interval is now drawn at random, with the same mean.

# 4550. A late wave is no flood

## The problem
A fleet that was short of processors left its [waves](2580-waves.md) for floods, which cost more, and so stayed short. Four rules did that.

1. A writer flooded any record that had not come back within 0.7 s.
2. A wave showed the way for 0.8 s **from the root's tick.** A node that it reached later than that flooded, and a station there became a root.
3. Nodes followed the newest wave, whoever had begun it. A nearer root's waves are always newer, so **two roots that are more than a tick apart never heard of each other.** Each floods the whole site five times a second.
4. A fleet of up to 2,000 began no waves while it was in a rush, and a backlog is a rush.

## Method
A whole simulation of three-seasons.toml takes 12 s for each of its own. So we recorded its positions and all that its nodes wrote, from second 20 on, and replayed that to gossip alone, on shared air and [scarce processors](4400-scarce-processors-in-the-simulator.md).
The replay has no feedback: a late fleet writes no more than a prompt one. *Latency* runs from a station's naming of a claimant until the last node of its group has it. Each row is one replay with 80 to 230 namings, so differences under 0.05 s mean little.
The variants are in the two commits whose subjects begin with "Try", before "Keep a late fleet in its waves".

## The design
- **The root of highest rank wins,** until no new wave has come from it for a while. That time runs from when a node heard the last.
- **Waves, and not a clock, say that a record is overdue.** It is once a wave comes without it that left the root long enough after it was sent. That time grows with the age of waves on arrival, and with depth times lateness.
- **An overdue record is sent inward again,** which costs one path. It is flooded only if that fails too, if no parent answers, or if the waves end. A call has up to 40 records, and more are no longer flooded.
- **One measure of lateness.** A robot's hello has three bits for how late its alarms and frames are, and a node takes the mean of its neighbours' logarithms. It replaces the strain, which took over 2 s to rise and which a prompt station never had.
- **A late root leaves out one or two ticks,** and beacons slow down with it. That is what sheds the load.
- **Steps have an allowance,** of 50 a second on a prompt fleet and 10 on a late one, of which a second's worth can be saved up. It bounds what floods of bids can cost.
- **A neighbour that is only behind is pushed what it lacks, and is not asked.**

## Under a shortage
Gossip alone takes about 8.3 cores in three seasons, and 2.5 in season.toml.

| three seasons on 6 cores, 3 to 13 s after the onset | roots | quiet nodes | summaries a second | cores | latency p50; p90, s |
| --- | --- | --- | --- | --- | --- |
| before | 5 to 7 | 9 to 13% | 850 to 1,480 | 6.0 | 3.8; many never arrived |
| all but the second call | 1 | 42% | 590 | 6.0 | 2.6; 3.7 |
| **all** | 1 | 43% | 350 to 620 | 5.3 to 5.5 | 1.4 to 1.7; 2.4 |
| all, on 4.8 cores | 1 | 41% | 370 to 440 | 4.8 | 3.5; 5.5 |

Season on 1.8 cores had 1.7 to 1.9 s at p50 before. On 1.5 cores it now has 0.8 to 1.4 s, and takes 1.2 of them.

**So gossip now fits into about two thirds of its usual processors, but does not keep promise 3 there on the largest floor.** A record takes 30 hops to the root, and each waits behind the front of a wave.
With less than that, the cost of learning records and of reading frames is left, which only fewer records can cut.

## The last node
In a prompt fleet, 98% of the nodes had a name after 0.43 s at p90, and the last after 0.62 s. The last nearly always had one to three neighbours, and had lost both the wave and its one beacon that said so.
It now sends up to four, and a neighbour that hears the same old digest twice always pushes. Three seasons' latency went from 0.44, 0.62 and 0.85 s at p50, p90 and p99 to 0.38, 0.54 and 0.72 s. Steps stayed at 11.1 a second.

## Sixteen halls, and nodes that return
**This guess did not hold: [with the new rules sixteen halls still get dearer](4710-where-the-time-goes.md#sixteen-halls-no-and-they-still-get-dearer).** [Sixteen halls](3160-sixteen-halls-again.md) are several ticks across, so rules 2 and 3 applied there. Any hiccup could add a root, and none went away. That fits a cost that rises in steps at a constant load, and agreement that gets later with it.
`test_a_site_that_waves_take_over_a_second_to_cross_has_one_root` shows the lasting second root on a chain of 100 robots. Nothing is bounded in hops below 254, except reports, which need a station within 24.

In a replay of season.toml in which an eighth of the nodes restarted at once, steps doubled for two seconds and were then as before. So a [return](3161-a-floor-machine.md) does not flood the air for long by itself.
**But on nine machines, with the first version of this design, a return still doubled the frames for good.** Listings rose from 17 to 30 a second at that moment. **We did not find the cause.**
Our guess was floods of open listings from the stations that had returned. But in two whole simulations of season.toml, in which 8 stations and 140 robots returned together, frames rose from 9 to 14 or 17 a second and were back within 5 s. Sending open listings by the wave while floods are thick changed nothing on one seed and saved a tenth of those frames on the other, and was not kept.
Nor is it one late machine. With an eighth of the nodes stepping only every 0.5 s, the replay still sent 8 frames a second, though its latency rose to 0.9 s at p50. What the simulator lacks is an air that lags more as it carries more, and that is the next thing to try.

The replay shows what floods cost on a fleet that is not short of processors. With 25 more floods a second, a node of season.toml sent 26 frames a second and not 8, which is within its allowance.

| allowance of a prompt node, with those floods | frames a second | latency p50; p99, s |
| --- | --- | --- |
| **50 steps a second** | 26.5 | 0.29; 0.54 |
| 20 | 19.8 | 0.66; 1.22 |
| 12 | 14.9 | 1.08; 2.04 |

So a tighter allowance buys few frames with much time, and floods have to be rare at their source.

## What failed
- **Patience and pacing without the second call.** Overdue records were still flooded 6 to 11 times a second, which kept the processors full, and so kept records overdue.
- **An allowance that shrank to 7 steps a second.** Nodes napped through calls and waves. Season's slowest latencies rose from 1.5 to 2.5 s.
- **Resting for 30 times the lateness after each question.** With a quick measure that is seconds, and some nodes were never repaired.
- **The beacon in the wave's own frame.** Prompt, the longer frames collide: steps rose from 9.5 to 12, and latency from 0.25 to 0.32 s. Late, it saved a tenth of the frames and no time.
- **A mean of lateness over the last ten frames.** Waves are few when late, so the fleet took itself for late long after. The mean is now over time.
- **No early beacon in a wave's step.** It saved 0.6 steps a second, and cost as much in frames that no longer collided.
- **Slowing every repair by the lateness.** In a flood of tasks, three robots behind a weak link then lacked a claim for 2.4 s. Questions now have an allowance too, and a weak link waits only as long as frames take.
- **Beacons every 0.45 s.** They save one step a second and a quarter of the frames heard. But nearly all then leave in a wave's step, and much of that saving is adverts lost in collisions. We had no time to judge the belt wait, and kept 0.33 s.

## What it costs
Where hops are slow and processors are not short, floods were quicker. With 30 ms a hop, season.toml took 30 steps a second and 1.1 s at p50 before, and now takes 14 steps and 1.3 s, or 2.5 s at p99 where it took 1.5 s.
At protocol level 1 hellos have no marks, so the root leaves out no ticks. Beside 0.5.0's gossip on half of the nodes, a line of eleven that lost 30% of its frames agreed within 0.25 s on eight seeds.

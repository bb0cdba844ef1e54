# 3121. A rush between waves, and strain in a burst

## The problem
The allocation p99 of three-seasons.toml was [1.03 s](2920-three-seasons-whole.md), against a target of 1 s. We believed that the slowest ties had waited their 0.7 s for a wave, and were then flooded.

## The trials
Each is one real run on 32 cores, with seed 312011, from second 25 to 95. The split was moved to second 60 and cut to 20 s. Commit df3de56b has the switches, and a trace of every call. No promise was broken.

| | allocation p90; p97; p99, s | cores | ties that their writer flooded | from a tie to the root: p50; p99, s | claims kept | longest disagreement, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.68; 0.98; 1.41 | 20.6 | 65 of 2,420 | 0.14; 0.51 | 89% | 1.08 |
| **only a surge ends the rules of waves** | 0.64; 0.91; 1.02 | 20.0 | 49 of 2,522 | 0.14; 0.58 | 90% | 0.97 |
| the same, and a tie waits only 0.45 s | 0.71; 1.02; 1.24 | 21.2 | 401 of 2,295 | 0.14; 0.91 | 89% | 0.92 |

A rush is 8 records in a seventh of a second, and a surge is 40. A large site is often in a rush, which brought repeats and naps back. We kept the second row.
The worst allocation around the merge was 2.37 s in the first row, and 1.18 s in the second. Single runs are weak evidence, but an earlier simulation pointed the same way. The runs were too short for a belt wait p99. [Whole runs](3122-the-figures-of-0.5.0.md#three-seasons) with it then had 1.04, 1.36 and 1.02 s, so they do not confirm the gain.

**The shorter wait failed.** Fewer than 1 tie in 200 is lost on its way, and the others are only far from the root. So the wait floods one tie in six, and those floods slow the calls.
Our belief was only half right. In the slowest allocations of the first row, 98% of the nodes had the name after 0.8 to 1.3 s, and the rest of the time was the last node's.
A simulation takes 0.09 and 0.28 s to the root, so about half of that tail is waiting for processors.

## Strain in a burst
A burst makes alarms late for about a second, which was enough to begin strain. Lateness now counts once it has lasted for 2 s. **The gain of that was not measured by itself.**
Nine runs of skewed-burst.toml with it had [allocation p99s](3122-the-figures-of-0.5.0.md) of 0.63 to 0.93 s, where two before it had 0.72 and 0.81 s. So strain is not what makes a burst miss 0.8 s.

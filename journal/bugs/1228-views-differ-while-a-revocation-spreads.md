# 1228 and 721. Views differ while a revocation spreads

These bugs are open. A reader of [the journal](../170-spreading-a-radio-key.md) listed them.

## Cause
A node that has the new key hears none that lacks it, and the plan that carries the key takes about 3 s to cross Hallbrook. Promise 3 allows 2 s.

## What was tried and failed
Each row is one run of the scenario of `test_a_large_fleet_agrees_while_a_revocation_spreads`. The time is that of the longest disagreement that the checker listed. Promise 4 held in all.

| change | robots | seed | promise 3 |
| --- | --- | --- | --- |
| None. | 330 | 12101 | broken, 2.5 s |
| Frames carry a tag under the revoked key too, which their sender no longer accepts. | 330 | 12101 | broken, 2.5 s |
| The plan gets 40% of the air instead of 10%, and is asked for every 30 ms instead of 80. | 330 | 12101 and 12103 | kept |
| The same. | 330 | 12102 and 12104 | broken, 3.8 and 2.5 s |
| The same. | 600 | 12101 | broken, 4.2 s |

The faster spread would pass the test, but fails on other seeds, and would let a stranger draw four times as much of the air. So neither change was kept.
A fix has to make the key's time of travel independent of the plan's size. One way is to send each node only its own wrapped key first, signed by itself. That was not built.

A later trial measured the most that such a fix could gain. The simulator gave a robot the whole plan as soon as it heard the newer stamp.

| plan | robots | seed | the last robot in range had it after | promise 3 |
| --- | --- | --- | --- | --- |
| by radio, 40 kB | 330 | 12101 | 2.0 s | broken |
| with the stamp | 330 | 12101 and 12102 | 0.8 and 1.0 s | kept |
| with the stamp | 600 | 12101 | 0.6 s | kept |

So a key that crossed each hop in one frame would do. But wrapped keys alone are still a quarter of the plan, which gains no more than the fourfold share of the air did.
Each node would have to hand the key to its neighbours itself, under a key for each pair, with a signed note by which they can check it. It would also have to run on a key that its stored plan lacks. That is a new protocol for secrets, and was not built either.

Bug 721's test could be passed by itself, if a node with the new plan closed the removed station's listings for the others. But on a site such a removal is a revocation, so the others would not hear it.

Another way was weighed, and not built. Nodes could keep the revoked key until a common logical time, a few seconds after the plan sets out, and all change it then. A spare bit of the heartbeat bitmap could carry that time.
But a captured robot would be believed for those seconds too, and [the threat model](../../docs/threat-model.md) says that a node stops believing it as soon as the plan arrives.

## Test
Seed 12101 has kept promise 3 since the changes of timing after commit f3c79fae. Seeds 12102 to 12105 all break it, by 0.1 to 0.3 s in the first disagreement listed, so the test now has seed 12103.

# 295. A new floor jams a crowd's radio

Narrowed, and still open.

## How it showed
Fuzz seeds 341000060, 341000091, 341000115 and 341000268 broke promise 3 for 2.4 to 3 s, and the third broke promise 4 too. Each has 41 to 63 nodes in one group, at 1 Mbit/s.
In each, a plan had changed the floor 0.7 to 2.1 s before the disagreement began. Just before the plan the nodes offered 18 to 87% of what one radio can hear, and just after it 230 to 420%.

Sixty parked robots at 1 Mbit/s got a plan that adds a chute, and five tasks a second later. They disagreed for over 6.6 s in six seeds of six. Two were run on, and agreed after 7 and 11.5 s.
With no plan, or one that leaves the floor alone, it was 0.2 s at most, in four seeds each. Commit 7669aca disagreed for over 7 s in two seeds of three, so no later fix brought this in.

## Cause
A node that adopted another floor made its whole `Gossip` anew (`on_plan` of the bidder and the auctioneer), and a crowd adopts a plan within a fraction of a second. So all at once:
- Each greets its neighbours as after a start. Up to 32 echoes ride on every frame, and no node's share of the air pays for them. They alone took up to 180% of the air.
- Each has forgotten its neighbours, so it relays, and takes a quarter of the air for its share.
- Each has emptied its table, so digests differ. A node that hears few senders asks about that every 25 ms, and on a jammed air all hear few.

The last keeps the jam going, as in [bug 60](60-a-crowd-jams-its-own-radio.md), whose two rules end it only slowly. Nodes that have yet to get the plan ask too, since the others differ from them.
The plan's own stamps, requests and pieces, which gossip's shares don't count, then took up to 130% of the air among the sixty robots.

## Fix
A node keeps its `Transceiver` and its `Neighbours` through the plan, which ends the first two. The four fuzz seeds pass. The third is left: the sixty robots break promise 3 in 4 seeds of 12.

## Test
`test_a_crowd_on_a_slow_radio_agrees_just_after_a_plan_has_changed_its_floor` in `tests/sim/test_agreement.py`, an expected failure.
Beside it, `test_no_node_has_to_be_greeted_anew_on_a_new_floor` was seen to fail without the fix.

## Cost
None was seen.

## What was tried and failed
Each row adds to the one above it. The case is that of the sixty robots.

| rule | seeds that broke promise 3 |
| --- | --- |
| keep the `Transceiver` and the `Neighbours` through the plan (the fix) | 4 of 12 |
| ask at the usual pace while over three neighbours differ | 9 of 24 |
| ask nothing for about a second after the plan | 2 of 24 |
| keep the last few senders too | 1 of 24, for over 7 s |

The second rule alone left 6 of 6 broken. So did asking at the usual pace with over 24 neighbours. The second also changes every merge, and was not tried on a large fleet.

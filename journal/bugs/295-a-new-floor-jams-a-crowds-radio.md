# 295. A new floor jams a crowd's radio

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
A first fix kept the `Transceiver` and the `Neighbours`, which left the third cause, and 4 seeds of 12 broken. Now a node keeps its whole `Gossip` and its table, and a station its epoch and its slots.
Only the adverts and a robot's plans are made anew. The robot takes its claims into its new bundle, and corrects them as it would any bid. The records of a removed station go.

With parcels listed at the very moment of the plan, the crowd still jammed in about one seed of six, and far more often if the plan changed the key. Two kinds of frame had no share of the air:
- Every node that lacked the plan asked at once, so that many holders answered together. Requests and hurried stamps now wait a random part of the time in which all neighbours could send one in a tenth of the air.
- On a jammed air every node hears few senders, and asked every 25 ms. All such questions of a neighbourhood now get a quarter of the air.

The plan's share is now reckoned from the radio's own rate, as gossip's is. On a site that is the plan's rate. In simulations the plan said 6 Mbit/s whatever the radio had.

The storm of frames had also kept nodes awake. Without it a plan took 1.5 s to reach thirty robots instead of 0.5 s, since a request waited for the node's next beacon, and the test of bug 215 failed.
So the exchange now says when it is due (`PlanPort.due_at`), and the first stamp of a new plan wakes the neighbours. It takes 0.5 s again (means of 24 seeds).

The sixty robots now keep both promises in 8 seeds of 8 in each of four cases: a new chute with parcels a second later or at once, a removed station, and a new key with parcels at once.

## Test
`test_a_crowd_on_a_slow_radio_agrees_just_after_a_plan_has_changed_its_floor` in `tests/sim/test_agreement.py` was an expected failure. The test after it changes the key.
`tests/auction/test_new_floor.py` holds that no view changes, and what becomes of added and removed stations. Each kind of turn, and the waking, has a test, in `tests/auction/test_gossip.py` and `tests/site_plan/test_exchange.py`.

## Cost
In a crowd of sixty at 1 Mbit/s a request waits up to 0.6 s, and a hurried question about 0.3 s. At Hallbrook a plan spreads no more slowly than before.
A bid that the new floor has made untrue stands until its robot's next review, about half a second later.

## What was tried and failed
Each row adds to the one above it. The case is that of the sixty robots.

| rule | seeds that broke promise 3 |
| --- | --- |
| keep the `Transceiver` and the `Neighbours` through the plan (the fix) | 4 of 12 |
| ask at the usual pace while over three neighbours differ | 9 of 24 |
| ask nothing for about a second after the plan | 2 of 24 |
| keep the last few senders too | 1 of 24, for over 7 s |

The second rule alone left 6 of 6 broken. So did asking at the usual pace with over 24 neighbours. The second also changes every merge, and was not tried on a large fleet.

Those rows are from before the tables were kept. Afterwards, having all who lack the plan ask the holder with the highest number broke 10 seeds of 32.
With the questions paced and the requests not, a change of key broke 3 seeds of 32. With the requests paced and the questions not, it broke 9 of 10, though the plan's share was then reckoned from the wrong rate.

## Attempt to break it
A tester applied about 88 plans to real sites of 8 to 24 robots, whose radio had no limit on airtime. That found bugs 418 and 419.

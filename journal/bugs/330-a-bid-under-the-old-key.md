# 330. A bid under the old key is not believed

Fixed, by the rules in [journal 170](../170-spreading-a-radio-key.md). The rest of this entry is from before that. It is what the fix of [bug 62](62-a-new-radio-key-splits-the-views.md) leaves.

## How it showed
It was found by reasoning, and shown in a story: the robot that is nearest to a parcel lacks the new radio key, bids, and names itself, while the others name another. That lasts until it gets the plan.
It did not show in 14 runs with 330 robots, where some robots lacked the plan for 8 s and more.

## Cause
A node with the new key believes nothing under the old one, which a revoked robot holds too.

## What was mended
A robot makes no new bid at a station that it has heard under a newer key in the last 3 s (`auction/bidding/bundle.py`). It bids as soon as it has the key.

Eight robots and a station were run 60 times in the auction's test rig, with two parcels listed just after the change, and two robots that got the key late. These runs had a disagreement of over 2 s:

| the key is late by | before | after |
| --- | --- | --- |
| 4 s | 24 | 0 |
| 12 s | 36 | 17 |

With 330 parked robots at Hallbrook, the longest disagreement fell in 4 seeds of 12 and was the same in the others. The worst went from 1.40 s to 1.34 s. With 30 robots its mean over 20 seeds went from 0.20 s to 0.16 s. Neither fleet broke a promise before or after.

## What that left
- A claim that the robot already holds lapses among the others, and not in its own view. Nor do they believe it if it changes or withdraws that claim.
- A robot that is out of the station's range still bids.
- The parcels that a station lists while it lacks the key itself are not seen by those that have it.

## Test
In `tests/auction/test_revocation.py`, `test_the_nearest_robot_agrees_with_the_others_though_the_new_key_is_slow_to_reach_it` was the expected failure, and now passes.
`test_a_robot_that_holds_a_claim_agrees_with_the_others_though_the_new_key_is_slow_to_reach_it` passes since the second mend, below.

## Cost
None was measured. The station would not have believed such a bid, and it named a claimant as soon as before. While its best choice waits, the robot bids at no other station either.

## What was tried and failed
At first a robot made no bid while it heard any neighbour under a newer key. That did as well in the table. But a station that lacked the key too then named no claimant until the key came, which took up to 11.8 s instead of 0.3 s.
`test_a_robot_bids_at_once_at_a_station_that_lacks_the_new_key_too` holds that case.

Accepting the old key for a while would end the bug, and was not built. A revoked robot could forge bids for that long, and the threat model says that it can't.

## A test that changed with it
`test_a_node_asks_nothing_of_a_neighbour_whose_key_it_lacks` in `tests/auction/test_gossip.py` relied on such a bid to make two tables differ. It now makes that bid by hand. Its assertions are the same, and it still fails if the node asks.

## The second mend
- A robot whose neighbours all have a newer key writes nothing: no renewal, withdrawal or correction. Nobody would have believed it. Its claims now lapse in its own view when they do in the others'. If the key comes in time, it renews them at once.
- The bitmap of [bug 436](436-forged-parcels-wake-later.md) names the plan that brought the key, and reaches the nodes that lack it from hop to hop. For up to 9 s after such word, a robot makes no new bid at a station that is out of its range.

Each has a test in `tests/auction/test_revocation.py` that was seen to fail without it. The cost is that a parcel may go to a farther robot that has the key, or wait for one.

## What is still left, and why
- Two neighbours that both lack the key go on renewing. Either may be about to get it and carry the renewal across, as happens all along the front of a spreading plan. If they stopped, claims would lapse at each change of key, also in a halt.
  `test_two_neighbours_that_lack_the_new_key_agree_with_the_others_about_their_claims` is expected to fail.
- So does a robot in the quarter of a second before it hears of the newer key.
- A station that lacks the key is not heard, and a robot that lacks it relays nothing to those who have it.

No rule of the auction can end the last. Take two nodes with the new key, and between them one robot without it. All that this robot can make, the revoked one can make too, so nothing of its own may be believed.
It could repeat others' frames unchanged ([bug 420](420-two-new-keys-at-once.md) has that trial), but a station that lacks the key has no such frame to tell of a pickup.
The remaining way is to send the key ahead of the plan, in one frame. A node's wrapped key is already authentic, but says nothing of its age, so a recorded one would bring a revoked key back. It needs the plan's version in the wrapping, and a place on the disk. That was not built.

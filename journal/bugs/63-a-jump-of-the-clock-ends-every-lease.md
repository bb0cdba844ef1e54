# 63. A jump of the logical clock ends every lease

## How it showed
A site of 330 robots was restarted, but for one robot that was out of reach. When that came back, its logical clock was 12 s ahead, and the group disagreed for up to 3.5 s.

## Cause
A lease ends at a logical time, so the jump ended all of them, and every parcel was auctioned again. Nodes on either side of the jump don't listen to each other, and it took over 3 s to cross the floor.
Each hop needs three frames in a row, and a lost one was not repeated until the next beacon.

## Fix
- No time passes in a jump, so a node moves the leases and times of arrival that it holds along with its clock (`ClaimTable.carry_over`). It moves them by whole intervals, so its neighbours write the same records, and no view changes.
- Neighbours are remembered on the node's own clock, so a jump does not make everybody a relay.
- After a jump a node repeats its beacon for 0.3 s. A greeting that asks about a later time says so in one bit of its nonce, and only nodes that are ahead answer it. The jump now crosses that floor in about 2 s.

## Test
`test_the_fleet_agrees_when_a_robot_whose_logical_clock_is_ahead_joins_it` in `tests/sim/test_agreement.py`, which was an expected failure. `tests/auction/test_leases.py` holds that a jump ends no lease, and that a dead robot's
still ends in time. `tests/net/test_transceiver.py` holds the rule for greetings. On 32 seeds of that story, with jumps of 12 to 15 s, the longest disagreement was 1.46 s. On 8 with a moving fleet it was 0.58 s.

## Cost
The rounding may lengthen a lease by 0.8 s, or by 2 s in a halt. Promise 5 has room for two such gains, and [267](267-a-lease-grows-from-island-to-island.md) prevents a third.
A node can't tell a jump from a time in which its own monotonic clock stood still, as in a frozen virtual machine. That is [bug 210](210-a-suspended-node-revives-a-claim.md).

## What was tried and failed
Moving the leases without hurrying the jump left disagreements of up to 2.5 s, since renewals and new bids can't cross it. The bit in the nonce did not speed the jump by itself.
Rounding always down let claims lapse at the far end of the floor, where a jump of 12.1 s had shrunk to under 12 on its way.

## Attempt to break it
A claim that is handed through islands with ever later clocks outlived promise 5 ([267](267-a-lease-grows-from-island-to-island.md)), and the leases at a later plan's stations were not moved ([268](268-a-jump-ends-the-leases-of-a-later-plan.md)). Both are mended.
In 300 fuzz seeds from 300,026,700, of which 125 had clocks far apart, promises 3, 4 and 5 held.

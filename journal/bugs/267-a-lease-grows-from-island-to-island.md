# 267. A lease grows from island to island

## How it showed
In a story, a dead robot's claim is handed from node to node, each with a later logical clock than the last. After three such jumps it was named for up to 12.2 s, and after twenty for 27 s. Promise 5 allows 12.

## Cause
The fix of [63](63-a-jump-of-the-clock-ends-every-lease.md) lets the rounding of a jump lengthen a lease, once in a lease's time. Each node counted only its own jumps, so the next island lengthened it again.

## Fix
A node that moves leases sets one bit in the heartbeat bitmap, which gossip and a station's dock link take along with the claims. While the bit lasts, 6 to 9 s, no jump lengthens a lease, and each sets the bit again.
So a lease gains twice at most. A gain is now 0.8 s and not 1 s, since a node notices the end of a lease only at its next step.

## Test
`test_a_dead_robots_lease_ends_in_time_though_it_passes_through_islands_with_ever_later_clocks` in `tests/auction/test_leases.py`.

## Cost
One more record for 9 s after a jump. An island that has just taken in moved leases rounds its own next jump down. Earlier releases relay the bit, and nothing else comes of it there.
The bit is a record of its own, though it sorts first and so leaves ahead of the claims. A third gain needs a contact that passes on the claim and loses the bit. That was not seen in 180 stories with 40% loss.

## What was tried and failed
Nothing was built in vain. A mark in the claim itself could not be lost, but the record has no bit to spare that leaves its order as it is.

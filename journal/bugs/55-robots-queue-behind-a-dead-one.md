# 55. Two robots wait behind a dead one on a charger until they are flat

## How it showed
A robot died on a charger, and two others queued there until they were flat, with a free charger in reach. The other half of this bug, the carrier at a dead chute, was mended with [bug 21](21-a-carrier-gives-up-or-runs-flat.md).

## Cause
A robot in the queue calls a charger blocked only if no other robot's intent has it there. Each of the two took the other for the holder.

## Fix
An intent has a flag that says that its robot is in the charger's queue, and such a robot is not taken for the holder.

## Test
`test_robots_that_wait_behind_a_dead_one_drive_on_to_a_free_charger`, which was seen to fail without the fix.

## Cost
One more bit in the flags of an intent, which older nodes ignore and pass on, and an advert when a robot joins or leaves a queue.
Belt wait on `small.toml`, simulated with seeds 1 to 3, is the same before and after: p50 0.00, 3.26 and 0.00 s, and p99 19.9, 27.2 and 6.81 s.
With 30 robots on `small-chargers.map`, the batteries of `short-batteries.toml` and 800 parcels an hour, p99 was 9.06, 30.4 and 26.8 s before, and 10.9, 29.4 and 24.0 s after. No robot ran flat.

## What was tried and failed
Nothing. A time-out in the queue was passed over, since it would also send robots away from a living holder.

## Attempt to break it
Twelve runs with three to seven low robots behind a dead one, half of them with a restart in the queue: none ran flat.

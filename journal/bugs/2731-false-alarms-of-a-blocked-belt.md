# 2731. A sound belt was said to be blocked or jammed

## How it showed
With `handling_s = 45`, `skerry status` said "its berths are blocked: clear the floor" towards the end of every loading for which a second robot waited. On a first-in, first-out belt whose head waited for a silent chute, it said that the belt "may be jammed". Both came with the fix of [2052](2052-a-blocked-berth-starves-other-belts.md), and were never released.

## Cause
A belt counted as blocked after 40 s in which a robot waited and no loading began, however long a loading takes. And the auctioneer, which counts that time, does not know of a head that is held back.

## Fix
The limit is at least twice `handling_s`. A station reports no blockage while its head waits for a chute. That belt still draws only one robot, which is right.

## Test
`tests/sim/test_a_fault_stays_where_it_is.py` has both stories.

## Cost
Where a loading takes over 20 s, a real blockage is noticed later.

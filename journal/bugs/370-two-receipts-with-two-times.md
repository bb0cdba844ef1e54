# 370. A told `ended_at` moved when two receipts had different times

## How it showed
A tester who attacked the fix of [287](287-an-upgrade-moves-the-time-of-a-delivery.md) found it on real processes, in two ways. In both, a station that was cut off had numbered a receipt that it never committed, and its mirrors told another time.
One was an upgrade from 17072dd, in which each replica wrote its own time. The other was a bench robot's second drop, after an old disk and an empty one.

## Cause
A delivery with both times took no vote, as if all receipts had one time. But the join prefers the numbered one.

## Fix
Only a delivery that has its cursor too needs no vote.

## Test
`test_nor_does_another_receipt_that_was_numbered_behind_a_cut_change_them` in `tests/model/test_delivery_times.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A delivery that the mirrors commit while its station is down is told three commits later.
A null `picked_up_at` that the earlier release has told can still be filled in after the upgrade, since that release kept no record of having told it.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester ran both scripts again, and checked the times of 841 tasks under random faults. Nothing was found.

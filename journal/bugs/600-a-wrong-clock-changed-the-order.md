# 600. A clock that had been wrong changed the order of parcels at a restart

## How it showed
A tester who attacked the fix of 583 found it, on real processes. A step back of 2.5 s swapped two parcels, and an hour's jump ahead undid a priority.

## Cause
That fix trusted the gaps between the rows' times.

## Fix
It was replaced, as its entry says. Two parcels that both have a lead can still be tied by such a step ([585](585-tied-parcels-leave-in-any-order.md)).

## Test
`test_a_clock_that_was_wrong_for_a_moment_changes_no_order_at_a_restart` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

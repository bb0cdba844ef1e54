# 607. A vehicle that was blocked inside its berth's cell never counted as stalled

## How it showed
A tester who attacked the fix of 586 found it, on real processes. It stood 0.4 m short and kept its claim, and the parcel ended `no_robot`.

## Cause
A vehicle on its goal's cell counted as having arrived.

## Fix
It has arrived only once its order has ended.

## Test
`test_a_vehicle_that_is_blocked_inside_its_goals_cell_counts_as_halted_too` in `tests/runtime/test_vda5050.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

# 347. The console said "is cancelled" of a delivered parcel

## How it showed
The tester of clients and connectors found it, on real processes. A redirect was repeated after the delivery.

## Cause
The console took any task that had ended for cancelled.

## Fix
It says the task's state.

## Test
`test_a_repeated_redirect_of_a_delivered_parcel_is_not_called_a_cancel` in `tests/console/test_visitors.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.

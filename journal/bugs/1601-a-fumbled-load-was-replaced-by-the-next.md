# 1601. A fumbled load was replaced by the next parcel

## How it showed
The tester of the last transfer fixes let a vehicle show its load, drop it and try again. It took the next parcel, and the first read `delivered`.

## Cause
The fix of [1584](1584-a-paused-vehicle-stopped-both-berths.md) took a load that was shown for the end of the pick.

## Fix
That fix was undone.

## Test
`test_a_load_that_was_shown_and_then_fumbled_is_not_replaced_by_the_next`.

## Cost
Bug 1584 was open again.

## What was tried and failed
Nothing failed.

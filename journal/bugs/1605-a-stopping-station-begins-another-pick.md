# 1605. A station that is stopping begins another pick (open)

## How it showed
The tester of the last transfer fixes sent SIGTERM to a busy belt with two berths. It exited in a new pick in 5 of 8 stops. All those parcels were delivered.

## Cause
The stop waits for the pick that is under way ([1588](1588-a-planned-stop-missed-a-pick.md)), but the belt goes on ordering others meanwhile.

## Fix
None yet. A station should order no loading once it is stopping.

## Test
`test_a_planned_stop_cuts_no_pick_short` is expected to fail with two parcels.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried, for lack of time.

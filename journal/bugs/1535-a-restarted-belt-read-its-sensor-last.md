# 1535. A restarted belt read its sensor too late

## How it showed
The second tester of the promises restarted a station in a pick, with a full belt and a slow controller. The carrier reached its chute before the belt had shown the pick, and the task ended `unconfirmed`.

## Cause
At its start, a belt repeated its orders for every waiting parcel before it looked at the one in doubt.

## Fix
It looks at that one first. The same tester's bug 1531, a missed pick that a mirror took for a pickup, has the cause of [1355](1355-evidence-was-lost-with-a-stations-memory.md).

## Test
`test_a_belt_that_restarts_looks_first_at_the_parcel_that_is_in_doubt`.

## Cost
None.

## What was tried and failed
Nothing failed.

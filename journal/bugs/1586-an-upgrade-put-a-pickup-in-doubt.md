# 1586. An upgrade put a pickup in doubt

## How it showed
The tester of the transfer fixes upgraded a site while a parcel read `picked_up`. It ended `unconfirmed`.

## Cause
A pickup that has been shown should stand. The permit kept that rule, and the receipt did not.

## Fix
Both now add their evidence by one function.

## Test
`test_a_pickup_that_has_been_shown_is_not_put_in_doubt_again`.

## Cost
None.

## What was tried and failed
Nothing failed.

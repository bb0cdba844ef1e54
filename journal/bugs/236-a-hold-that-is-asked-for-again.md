# 236. A hold that was asked for again after a restart could not be renewed

## How it showed
On the fake site, the `Held` of a vehicle without a sensor was lost, and its robot restarted. It agreed again, that hold lapsed, and the task ended `unconfirmed` with the parcel on the belt.

## Cause
Since [119](119-a-belts-file-forgets-a-loading.md) the second hold has the name of the first, and such a vehicle says nothing of a hold from before its restart.

## Fix
A hold that a station asks for is no longer one from before: a station asks only for what it has not ordered.

## Test
`test_a_hold_that_is_asked_for_again_after_a_restart_is_renewed_like_any_other` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
None.

## What was tried and failed
Nothing failed.

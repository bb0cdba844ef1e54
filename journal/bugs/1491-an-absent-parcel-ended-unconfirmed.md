# 1491. A parcel that never came ended `unconfirmed`

## How it showed
The fuzzer found it, at a belt whose driver has `is_waiting` and no `has_passed`.

## Cause
Such a belt can't tell a parcel that has not come from one that has been picked. But the ledger can, and was not asked.

## Fix
If mirrors vouch for the row, and no vehicle may still be in a pick, the parcel counts as absent, and ends `no_robot`.

## Test
`test_so_it_does_at_a_belt_that_only_sees_parcels_wait`.

## Cost
None.

## What was tried and failed
Nothing failed.

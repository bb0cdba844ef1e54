# 609. Parcels whose times were lost were tied once they had one priority

## How it showed
A tester who attacked the fix of 600 found it, on real processes. A lone station lost its ledger, and four parcels then got priority 1. They left in any order.

## Cause
The fix of 583 spaces only the span in which the parcels arrived, and a lead takes a rank out of it.

## Fix
A parcel with no `saved_at` arrives `handling_s` before the next, as it did before 583. A clock that is wrong at the restart can still tie such parcels. That is listed under [585](585-tied-parcels-leave-in-any-order.md), and was caused by the fix of 583, which stays since that bug took no fault but a restart.

## Test
`test_parcels_whose_times_are_lost_are_not_tied_once_they_have_one_priority` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

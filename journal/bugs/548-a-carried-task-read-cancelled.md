# 548. After a fork, a task that was being carried turned `cancelled`

## How it showed
A tester who attacked the fix of bug 538 found it, on real processes. The losing side's mirrors committed a cancel that got no answer. The station came back empty on the winning side, adopted the parcel and handed it over. At the heal the task turned `cancelled`, and the parcel went to a reject lane.

## Cause
The fix of 538 raised every offered outcome to the serial of the adopted row.

## Fix
Only a delivery is raised. The tester read that the same could happen to a row whose serial has not changed, and it could: see [549](549-a-cancel-of-the-losing-side-ends-a-trip.md).

## Test
`test_a_cancel_under_an_older_number_does_not_end_a_trip` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

# 553. After a fork, the winning side's cancel hides the losing side's trip (open)

## How it showed
A tester who attacked the fix of bug 549 found it, on real processes. It is older than that fix. After a write-off, a cancel got 200. The station then got a new disk behind the cut, found the task open there, and handed the parcel over.
The task read `delivered`, and after the heal `cancelled`. A parcel that was still on its way went to a reject lane.

## Cause
No outcome but `unconfirmed` is ever corrected (`salvage.corrects`), and no join opens a task again.

## Fix
None.

## Test
`test_a_cancel_of_the_winning_side_does_not_deny_a_trip_of_the_other` in `tests/ledger/test_set_aside_rows.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
A delivery was allowed to correct a cancel. The task then stayed `delivered`, in the test and on real processes. That was undone, since it only moves the broken promise: the clients of the side in service, who were told `cancelled`, would see a final outcome change, and promise 1 rules that out.
Once each side has told its own outcome, no merge can keep both final. Nor did it help a parcel that was still on its way. A real fix has to stop the losing side from handing the parcel over, which is [bug 6](06-stations-written-off-behind-a-cut.md).

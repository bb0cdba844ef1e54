# 552. A cancel that followed a call-off was not taken back from written-off stations

## How it showed
A tester who attacked the fix of [549](549-a-cancel-of-the-losing-side-ends-a-trip.md) found it, on real processes. That fix had caused it. A task's carrier was committed, and two mirrors were cut off. The loading was called off, and a cancel got 200.
The station then lost its disk, and the other mirrors were written off and returned. The task ended `unconfirmed`, or its parcel was picked up and delivered.

## Cause
A later call-off excused the ledger's carrier only if the owner was retired. An owner on a new disk lags in just the same way.

## Fix
It does so for any owner, if the ledger knows of no pickup (`salvage.corrects`).

## Test
`test_a_cancel_ends_a_loading_only_if_that_has_been_called_off` in `tests/ledger/test_set_aside_rows.py`. It had pinned the wrong answer for an owner in service, and that case was seen to fail without the fix. The tester's script passes too.

## Cost
If this side is lifting the parcel just as such a cancel returns, the task ends `cancelled` and the parcel goes to a reject lane, as before 549. That a cancelled parcel can be lifted is part of [bug 6](06-stations-written-off-behind-a-cut.md).

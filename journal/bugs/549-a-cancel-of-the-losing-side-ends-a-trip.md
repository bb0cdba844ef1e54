# 549. After a fork, a cancel of the losing side ended a trip

## How it showed
A tester suspected it on finding [548](548-a-carried-task-read-cancelled.md), and it showed on real processes, with six stations and with seven. A task was saved before the cut, and the losing side's mirrors committed a cancel that got no answer.
The station came back empty on the winning side, and handed the parcel over. At the heal the task turned from `picked_up` to `cancelled`, and the parcel went to a reject lane.

## Cause
An outcome from a written-off station was checked against this side's permits, but not against its carrier.

## Fix
Only a delivery is taken for a task that has another carrier here (`salvage.corrects`), as was already the rule for rows that were set aside.
The exception is a loading that has since been called off. The ledger then merely lags, and the cancel that followed must not be lost. At first that held only for a retired owner, which caused [552](552-a-cancel-after-a-call-off-is-not-taken-back.md).

## Test
`test_a_cancel_of_the_losing_side_does_not_end_a_trip` and the test after it in `tests/ledger/test_set_aside_rows.py`, which were seen to fail without the fix. Both runs on real processes now end `delivered`.

## Cost
A cancel is also dropped if this side's loading is called off afterwards.

## What was tried and failed
Nothing.

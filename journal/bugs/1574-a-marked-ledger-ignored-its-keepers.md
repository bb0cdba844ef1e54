# 1574. A marked ledger ignored its keepers

## How it showed
The tester of the checkpoints found it. Three disks of four were lost, and the fourth was restored. The station said `lost`, but showed a task with its old chute and loaded the parcel.

## Cause
The mark for the lost disks counted as admitting the missing checkpoint, so the proof was never recorded.

## Fix
A checkpoint is now excused only by an earlier proof, or by an operator's acceptance.

## Test
`test_a_ledger_that_is_marked_for_its_lost_disks_still_heeds_its_keepers` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
Nothing, unless a ledger has lost commits.

# 538. A delivery was dropped if its task had first been taken back while open

## How it showed
A tester who attacked the fixes of bugs 500 to 505 found it, on real processes. After a fork a task that had read `delivered` stayed `unconfirmed`, though written-off stations offered the delivery. One of its two stories came with the fix of 503.

## Cause
The task had got a new serial when it was taken back. The correction was written with the old one, and of two rows the one with the higher serial wins whole.

## Fix
A delivery takes the serial that the ledger knows. At first every outcome did, which caused [548](548-a-carried-task-read-cancelled.md).

## Test
`test_a_delivery_corrects_a_task_that_was_taken_back_under_a_new_number` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix. Both stories of the tester's script pass too.

## Cost
None.

## What was tried and failed
Nothing.

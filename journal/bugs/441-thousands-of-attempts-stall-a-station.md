# 441. Thousands of attempts of one barcode behind an open one stall their station (open)

## How it showed
A tester who attacked the fix of [435](435-pruning-falls-behind.md) found it, on real processes. One attempt waited while about 3,500 later ones were saved and cancelled. Its cancel then got 503, and when the rows were pruned, other requests timed out for about 35 s.

## Cause
By reading: since [377](377-a-read-goes-back-to-an-older-attempt.md) those rows all stay, and are then renewed in one step and pruned in another. The index's work for each is linear in the barcode's attempts.

## Fix
None yet. The fix of 377 stays, since an answer that goes back is worse, and a belt moves only some 300 parcels an hour. Renewing and pruning a bounded number in each step is left to try.

## Test
`test_the_end_of_a_task_is_little_work_however_many_later_attempts_have_ended` in `tests/induct/test_identity.py`, expected to fail. It shows the renewals, and not the pruning.

## Cost
None.

## What was tried and failed
Nothing was tried.

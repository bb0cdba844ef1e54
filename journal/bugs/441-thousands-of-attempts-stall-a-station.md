# 441. Thousands of attempts of one barcode behind an open one stalled their station

## How it showed
A tester who attacked the fix of [435](435-pruning-falls-behind.md) found it, on real processes. One attempt waited while about 3,500 later ones were saved and cancelled. Its cancel then got 503, and when the rows were pruned, other requests timed out for about 35 s.

## Cause
Since [377](377-a-read-goes-back-to-an-older-attempt.md) those rows all stayed, and were then renewed in one step and pruned in another. The index's work for each was linear in the barcode's attempts.

## Fix
A read gives a barcode's newest attempt, and a late submission is refused by it, so only that one has to outlast the others. It alone is kept and renewed. Those in between are pruned in their own time.
The index finds an attempt by bisection when it adds or drops one.

## Test
`test_the_end_of_a_task_is_little_work_however_many_later_attempts_have_ended` and the one after it, in `tests/induct/test_identity.py`. Both were seen to fail without the fix.
On the fake site, with 3,500 attempts, the cancel now takes 4 ms of processor time, and the second in which they are pruned 0.14 s. The case has not been run again on real processes.

## Cost
None.

## What was tried and failed
Nothing.

# 34. A repeat after the retention time is carried again

## How it showed

The answer to a submission was lost. The client repeated it after the task had ended and been pruned, and the parcel was saved anew. And a replay left out the rows after `duration_s` without a word.

## Cause

No bounded store can remember a task for ever, and a repeat did not say how old it was.

## Fix

Every answer has the position of the station's ledger, in `Skerry-Position`. The client sends one from before its first try with every try. If the ledger has pruned a row beyond that position, and lacks the task, the answer is 503. No clock is involved. A replay warns of the rows that it leaves out.

What is left is a new client, or a later command. Its repeat is the same request as a barcode's honest return, so only a station that remembered every barcode for ever could refuse it.

## Test

`test_a_repeat_after_the_retention_time_does_not_save_the_parcel_again`, `test_no_repeat_saves_a_forgotten_task_again`, whose case of a new client is expected to fail, `test_a_run_says_that_it_leaves_rows_of_a_replay_out`, and `tests/client/test_old_submissions.py`.

## Cost

Two headers, and a second round trip for a submission after 30 s without an answer from its station. A submission that was in doubt for as long as tasks are kept, and was never saved, has to be made again as the next attempt.

## What was tried and failed

At first the client judged the age itself, by `Skerry-Retention`. A real station still saved a cancelled task anew after `retention_s` had been shortened, and with the ledger at its bound.

## Attempt to break it

Two faults in how the client keeps its position were found: see bug 248. With the check at the station taken out, the three tests with real stations fail.

## Later

[Tombstones](../105-tombstones.md) mended it, but for what that entry says is left.

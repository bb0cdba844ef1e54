# 34. A repeat after the retention time is carried again

## How it showed
The answer to a submission was lost. The client repeated it after the task had ended and been pruned, and the parcel was saved anew. And a replay left out the rows after `duration_s` without a word.

## Cause
No bounded store can remember a task for ever, and the client did not know for how long a station does.

## Fix
Every answer has the header `Skerry-Retention`. The client notes when a submission was first left in doubt. After nine tenths of that time it only looks the task up, and says `Unknown` if it is not there. A replay warns of the rows that it leaves out.

A new client or a later command knows nothing of the first try, and a ledger near its bound forgets sooner. docs/client.md says both.

## Test
`test_a_repeat_after_the_retention_time_does_not_save_the_parcel_again` and `test_a_run_says_that_it_leaves_rows_of_a_replay_out`, which were expected failures until this fix, and `tests/client/test_old_submissions.py`.

## Cost
One header. A submission that was in doubt for 54 minutes, and was never saved, has to be made again as the next attempt.

## What was tried and failed
Nothing.

## Attempt to break it
A real station saved a cancelled task anew in three ways: for a new client, after `retention_s` had been shortened, and with the ledger at its bound. `test_no_repeat_saves_a_forgotten_task_again` shows all three, as an expected failure.
No mend was written. A new client's repeat looks just like a barcode's honest return. The other two need the station to judge the age of a repeat, and so a new field in the request.

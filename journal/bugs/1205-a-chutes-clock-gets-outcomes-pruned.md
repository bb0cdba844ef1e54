# 1205. A chute's clock gets fresh outcomes pruned

## How it showed
The tester of the ledger set a chute's clock two minutes ahead, filled a ledger and restarted its station. A delivery read 410 after 3 s.

## Cause
An age must come from one clock. The sequencer subtracted the chute's time of delivery from its own time.

## Fix
A delivery from before a restart counts as old only if a task that was saved after it is a minute old, by the station's clock. Otherwise it is kept for a minute of serving.

## Test
`test_a_full_ledger_keeps_the_last_minute_s_outcomes_whatever_the_chute_s_clock_says` in `tests/induct/test_bounds_keep_answers_true.py`.

## Cost
One more pass over the rows when some are due to be pruned, beside the sort that was there.

# 285. A ledger that has taken all back says `lost` (open)

## How it showed
A ledger took a cancelled task back (bug 263), and pruned it in time. Then one of the written-off stations was restarted, and the ledger's station said `lost`.

## Cause
After a restart, a station no longer knows that the outcome was committed, and offers the row as open. Its serial is ahead of the ledger's horizon, so nothing shows that it was once taken and pruned.

## Fix
None: it is [open](../../README.md#known-issues).

## Test
`test_a_ledger_that_has_taken_all_back_does_not_say_lost_when_the_written_off_restart` in `tests/ledger/test_open_losses.py`.

## Cost
None.

## What was tried and failed
Nothing was built. Noting the epoch of a row that is taken back would silence the alarm, but also for another task of that epoch that really is lost.

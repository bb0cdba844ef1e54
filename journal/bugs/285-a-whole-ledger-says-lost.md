# 285. A ledger that has taken all back says `lost`

## How it showed
A ledger took a cancelled task back (bug 263), and pruned it in time. Then one of the written-off stations was restarted, and the ledger's station said `lost`.

## Cause
After a restart, a station no longer knows that the outcome was committed, and offers the row as open. Its serial is ahead of the ledger's horizon, so nothing shows that it was once taken and pruned.

## Fix
Once such a row is committed, the sequencer writes a digest of its task to a page of the ledger, and answers the offer when that is committed too. A task whose digest is there is passed over, whoever offers it.

## Test
`test_a_ledger_that_has_taken_all_back_does_not_say_lost_when_the_written_off_restart` in `tests/ledger/test_salvage.py`, which fails without the fix. The test after it shows that another task of the same epoch still raises the alarm.

## Cost
Up to 256 rows that are never pruned, each with 64 digests, in a ledger that has taken tasks back for a living owner. Beyond that the oldest are forgotten, and the false alarm can come again.

## What was tried and failed
Two ways were thought through and not built. Noting the epoch would silence the alarm for a task of that epoch that really is lost. A note at the sender would not cover a station that was off while the others gave their rows back.

## Attempt to break it
A tester ran about 45 real sites against the fixes of 71, 262, 263 and 285. That found bugs 373 to 376. The fix of 285 held, and the race of 262 could not be hit even without its fix.

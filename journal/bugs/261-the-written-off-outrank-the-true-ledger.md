# 261. A generation of written-off stations outranked the true one

## How it showed
Four stations of six were written off behind a cut, where they had restarted a few times. A station in service got a new disk on their side of the cut, and joined them. When the cut healed, a task that another station had saved and cancelled since the write-off read 404, with no warning.
And a ledger that had begun again was deleted, when a new disk heard of its old generation from a latecomer.

## Cause
Both sides count ballots on from the same number, and a ledger that begins again counts from the first. A station that doesn't know of the retirements passed the higher generation on, and everybody took it for the later.

## Fix
Each write-off that a proposer knows of moves its ballot into a higher range of the plan's, of 65,536 ballots each.

## Test
`test_a_new_disk_that_joins_the_written_off_stations_costs_a_station_in_service_no_task` and `test_a_ledger_that_has_begun_again_is_not_dropped_for_the_generation_of_a_latecomer` in `tests/ledger/test_salvage.py`. Both fail without the fix.

## Cost
Ballots jump. No format changes.

## What was tried and failed
Nothing failed. By reading, the far side still outranks the near one if it has a later plan or knows of as many write-offs, or if the ledger has used up a whole range under one plan. None of these was tried. The first became [bug 375](375-a-later-plan-lifts-a-fork.md).
`generations.pml` could not have found this, since its written-off stations are switched off.

## Attempt to break it
In over 200 random stories on 3 to 9 stations, any number were written off, dead or behind a cut, while the rest restarted and one lost its disk. No saved task read 404, and no station that had kept its disk said `lost` after a write-off that its ledger could bear.

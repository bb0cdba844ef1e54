# 284. A task that was taken back replaced one that had been saved since

## How it showed
A station on a new disk saved and cancelled a task with written-off stations, as in bug 263. Back with its true mirrors, it saved the same barcode anew, and answered 201. When the written-off returned, that barcode read `cancelled`, with its parcel on the belt.

## Cause
The row that was taken back got the latest serial, and of two rows for one request the later counts.

## Fix
A row is not taken back if the ledger has one for the same barcode and attempt.

## Test
`test_a_task_that_is_taken_back_does_not_replace_one_that_has_been_saved_since` in `tests/ledger/test_salvage.py`, which fails without the fix.

## Cost
The outcome of the first task is not told again. It had read 404 in between.

## What was tried and failed
Nothing.

## Attempt to break it
The repeat was submitted at 13 moments from 0 to 8 s after the cut healed, and once as a second attempt. Each answer still stood a minute later.

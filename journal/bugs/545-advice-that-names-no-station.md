# 545. The repeat that a command advised could cancel a task at another station

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. After an outage, `skerry cancel` said to repeat it with `--attempt`. That repeat cancelled the tote's new task at another station.

## Cause
Each station counts a barcode's attempts for itself.

## Fix
The advice names `--induct` too.

## Test
`test_a_command_that_could_read_nothing_also_asks_for_the_station` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

# 2301. A parcel that was scanned twice had two tasks on a blind stand

## How it showed
On real processes, A was submitted, and then again with a higher attempt while it still stood on the stand. The pick for the second task got B, and the pick for B got C. B read `delivered` in a wrong chute.

## Cause
Each task was taken to have a parcel of its own.

## Fix
A blind stand answers 409 to a new attempt while an earlier one still waits there, or is being loaded.

## Test
`test_a_parcel_that_still_waits_gets_no_second_task` in `tests/induct/test_blind_stand.py`.

## Cost
Two parcels with one barcode can't stand on a blind stand together. The second is submitted once the first has left.

## What was tried and failed
Nothing else was tried. A station that has not yet learned that its site is real does not know that its stand is blind, and still takes the second task.

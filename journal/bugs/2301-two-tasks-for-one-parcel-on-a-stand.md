# 2301. A parcel that was scanned twice had two tasks on a blind stand

## How it showed
On real processes, A was submitted, and then again with a higher attempt while it still stood on the stand. The pick for the second task got B, and the pick for B got C. B read `delivered` in a wrong chute.

## Cause
Each task was taken to have a parcel of its own.

## Fix
The stand stops before a task that was saved while an earlier attempt of its barcode was still there. If the person then finds no such parcel, they cancel the task. The earlier row is not pruned until then.

## Test
`test_the_second_task_of_a_parcel_that_was_scanned_twice_stops_the_stand` in `tests/induct/test_blind_stand.py`.

## Cost
If two parcels with one barcode do stand there together, the second needs a person's word.

## What was tried and failed
The first fix refused the second task with 409. That broke promise 6 in 9 of 24 stand seeds, whose clients do send two parcels with one barcode.

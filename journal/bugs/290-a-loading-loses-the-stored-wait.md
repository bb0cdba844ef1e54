# 290. A loading loses a parcel's stored wait

## How it showed
A fake belt said after 8 s of each loading that nothing had moved, and the station restarted every 25 s. The task was open after 100 restarts.

## Cause
A record that was written during a loading had no wait on the belt for that parcel, and the wait off the belt began anew at each return.

## Fix
The wait of a parcel that is being loaded is stored too.

## Test
`test_a_task_ends_though_its_station_keeps_restarting_in_loadings_that_come_to_nothing` in `tests/induct/test_every_task_ends.py` fails without the fix.

## Cost
None.

## What was tried and failed
Nothing.

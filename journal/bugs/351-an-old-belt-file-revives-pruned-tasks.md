# 351. One station on an old disk revived pruned tasks, and could lose a saved one

## How it showed
The testers of the core and of the operator's tools each found it, on real processes. One station of six came back on a backup that was older than `retention_s`.
The parcels in its `.belt` file came back as `unconfirmed` though they had been delivered, and the station said `lost`. If a barcode had been used again, the old task hid the new one, which had had its 201.

## Cause
A parcel on the belt with no row was taken for proof that rows had been lost, and was adopted. But the stand-in belt is only a list, which can be old, and a row can have been pruned.

## Fix
The list holds each parcel's serial. A parcel with no row and a serial below the ledger's horizon has been pruned, and is struck from the list. One above it still proves a gap.

## Test
`test_an_old_belt_file_brings_no_pruned_task_back` in `tests/runtime/test_transfers_with_two_faults.py`, which was seen to fail without the fix. The testers' scripts pass too, but for one variant, which objects that the new task has gone from `waiting` to `delivered`, as it should. The test after it shows that a true gap is still noticed.
`test_a_belt_file_from_before_the_oldest_row_gives_no_second_pickup` had asked for the revived `unconfirmed`. It now asks for 404, and still fails on a second pickup.

## Cost
The `.belt` file has a new field, and the `Belt` port has `serial_of`. An entry of the earlier release has no serial, so it proves no gap in a ledger that has been pruned.

## What was tried and failed
Nothing was run. Adopting nothing once a ledger has been pruned would have hidden a true gap on every site that is over an hour old.

## Attempt to break it
A second tester made six restores with reused barcodes on real sites, some from backups taken in a lift. All passed. An entry of the earlier release never got a serial, though, and so hid a later loss beyond the bound.
It now gets one at the first start that finds its row. If the rows are lost before that start, nothing tells the entry from a pruned task's.

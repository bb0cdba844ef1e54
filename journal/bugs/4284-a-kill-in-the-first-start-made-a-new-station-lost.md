# 4284. A kill in the first start made a new station lost

## How it showed
The tester of the ledger killed a new station just after it had written its start note. At its next start it said `lost`.

## Cause
The note was written before the disk's label, so a crash could leave a note beside an empty disk.

## Fix
The note is written after the commit that has the label (bug 4283).

## Test
`test_a_first_start_that_ends_before_its_disk_has_an_entry_leaves_the_station_new`.

## Cost
None.

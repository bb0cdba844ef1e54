# 1343. A station that could not write its belt's file said that nothing was wrong

## How it showed
The tester of the operator's tools filled the disk of a `.belt` file. The station saved tasks, was ready, and loaded none.

## Cause
Status must never say that nothing is wrong while a belt stands. Only the state disk's failure reached the station's health.

## Fix
That failure is a fault of the belt, and the station answers new tasks 503 while it lasts.

## Test
`test_a_station_that_cannot_write_its_belts_file_says_so_and_takes_no_task` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
Each submission asks for the belt's fault, which was not measured.

## What was tried and failed
Nothing failed.

# 4005. A step of the clock hid a second scan at a stand

## Who found it
The tester of limits and clocks.

## How it showed
A parcel was scanned twice, and the station's clock was then set back by a minute. The stand did not stop, so the second task was loaded with the next parcel, and read `delivered`.

## Cause
`_may_repeat` in `induct/loading/blind_stand.py` compared the wall times of one task's pickup and the other's saving.

## Fix
It compares the second task's serial with the first one's cursor. Both come from the ledger's one counter. No other decision at a stand reads a clock.

## Test
`test_no_step_of_the_clock_decides_whether_a_barcode_was_scanned_twice` in `tests/induct/test_blind_stand.py`.

## Cost
The stand now also stops if a barcode is submitted again while its first task is still on a robot.

## What else was weighed
A mark in the new row would keep the old boundary, the pickup. It needs a new field, and so would not protect a site at level 1.

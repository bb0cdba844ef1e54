# 4009. A late cancel with no stamp undid an answer

## How it showed
The tester of the core held up a cancel that had no stamp, and got 200 and `waiting` for a repeat, a priority or a redirect that changed nothing. The cancel then arrived, and acted.

## Cause
The station looked in the row for signs of a later write. A write that changes nothing leaves none.

## Fix
`Stamps` already marks a barcode at every answered write. A bare cancel now acts only while the barcode's last mark is the saving of that task. The look at the row is gone.

## Test
`test_a_cancel_needs_a_stamp_once_a_write_that_changed_nothing_has_been_answered` in `tests/induct/test_bare_writes.py`, and the test after it.

## Cost
The marks are in memory, so after a station's restart a bare cancel of an older task gets 428, and has to be repeated with the stamp.

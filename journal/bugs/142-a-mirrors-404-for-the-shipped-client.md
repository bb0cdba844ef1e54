# 142. A mirror's 404 for the shipped client stops no late copy

## How it showed

A mirror of a station that was cut off answered a read that had a stamp with 404. The cut healed, and a stamped submission from before that read was saved.

## Cause

Only the station can stop a late copy. The shipped client knows that, and hides such a 404 if it has a write in doubt, but it knows only its own writes.

## Fix

None. It is open.

## Test

`test_a_mirrors_404_stops_a_late_copy_at_a_station_that_was_cut_off` in `tests/induct/test_bare_writes.py`, expected to fail.

## Cost

None.

## What was tried and failed

The wait of bug 141 would mend it, and was not applied: a search for a barcode asks about every station, so one dead station would leave every search unanswered. Committing each 404 in the ledger was not tried.

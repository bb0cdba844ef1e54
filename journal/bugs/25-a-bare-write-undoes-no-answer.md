# 25. A bare write undoes no answer

## How it showed

A late copy of a request with no stamp saved a task that had got 429 or 404, undid a redirect or a priority, or cancelled a later attempt.

## Cause

A write with no stamp was taken as new whenever it arrived.

## Fix

It now gets 428, unless it is a submission or a cancel that can undo no answer. To tell, the station keeps the barcodes for which it has answered 429, 404 or 422 (`induct/refusals.py`). A mirror that answers 404 tells the station. A bare cancel must also be of a first attempt or name its attempt, and its task must not have been changed.

## Test

`tests/induct/test_bare_writes.py`, and `tests/client/test_late_and_repeated_requests.py` with a real station.

## Cost

A change of protocol: a bare redirect, change of priority, drain, retirement or acceptance of a loss gets 428, and so does a bare submission after a 429 or a 404. The first such answer about a barcode costs a write to the disk.

## What was tried and failed

At first the refusals were on one disk, so a station that lost it forgot them. That is [bug 108](108-a-station-forgets-its-refusals.md).

## Attempt to break it

Found and mended: a reader could stop bare submissions (139), so could ordinary 404s (140), and a mirror's 404 could be undone (141). What is left of the last is 142. A refusal that a full disk could not take is lost at a restart, which is now part of 108. The tests were seen to fail without the fix.

# 142. A mirror's 404 for the shipped client stops no late copy

## How it showed

A mirror of a station that was cut off answered a read that had a stamp with 404. The cut healed, and a stamped submission from before that read was saved.

## Cause

Only the station can stop a late copy, and a mirror waited for its word only if the read had no stamp.

## Fix

It now waits for every read that names the station, unless the token can only read. Without that word it answers 503, "no such task so far". A search goes on at once after that answer, and counts the station as unanswered only if the barcode is found nowhere.

## Test

`test_a_mirrors_404_stops_a_late_copy_at_a_station_that_was_cut_off` in `tests/induct/test_bare_writes.py`, which was an expected failure, and `test_a_search_goes_on_without_a_dead_station_but_does_not_say_that_there_is_no_task` in `tests/client/test_unknown_writes.py`.

## Cost

While a station is away and not retired, a search takes 1.5 s longer. One that finds nothing ends as unknown, and not with 404.

## What was tried and failed

Nothing failed. An expiry of stamps would not do: the station may already hold the task's row, uncommitted, and commits it when it is back.

## Attempt to break it

The code was read for a way round the word of the station, and none was found. The test of the search fails if the client always passes over a station that is away, and if it never does.

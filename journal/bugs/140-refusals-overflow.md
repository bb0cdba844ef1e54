# 140. Refusals overflow too soon, and a restart gets that wrong

## How it showed

After 4,200 404s in a short time, every bare submission got 428. So it did after one 404 that came an hour after the restart of a station whose table had filled slowly. And a restart just after an overflow let a late copy of a forgotten barcode be saved.

## Cause

The table had room for only seven refusals a second. Those on the disk were dated from the first refusal after a start, and an overflow was noted only in memory.

## Fix

All refusals of the last ten minutes are kept, up to 65,536, and 4,096 however old they are. Those on the disk count from the start, and an overflow is on the disk too.

## Test

`test_thousands_of_404s_stop_no_other_submission_even_after_a_restart` and `test_a_station_still_knows_after_a_restart_that_it_had_no_room` in `tests/induct/test_bare_writes.py`. Both fail without the fix.

## Cost

The table can be sixteen times as large, and the disk has one more key. A token that may submit can still stop bare submissions for ten minutes, with over 65,536 refusals in that time.

## What was tried and failed

Nothing.

## Attempt to break it
Only read, and no way round it was seen.

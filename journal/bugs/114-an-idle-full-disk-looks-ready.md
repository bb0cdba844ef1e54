# 114. An idle station with a full disk looks ready

## How it showed
A station's disk failed every write. It was ready until the first submission, which got 503.

## Cause
A disk is known to be failing only after a write, and an idle station makes none.

## Fix
A station that is asked how it is asks its disk, by the port's new `is_writable`. The SQLite disk goes by its last commit, and tries an empty one if that is 5 s old.

## Test
`test_an_idle_station_with_a_full_disk_is_not_ready` in `tests/induct/test_quorum_read.py`, which was an expected failure until this fix, and `test_an_idle_disk_finds_out_that_it_is_full_with_at_most_one_write_in_five_seconds` in `tests/runtime/test_sqlite_disk.py`.

## Cost
An idle station whose health is polled syncs one page every 5 s. A `Disk` of your own needs one more method.

## What was tried and failed
Nothing failed. A write at each heartbeat was not tried, since an idle station is to write nothing.

## Attempt to break it
A full disk was still missed at a drained station ([167](167-a-drain-hides-other-trouble.md)), and at a mirror that a station needs ([169](169-ready-though-a-mirrors-disk-is-full.md)).

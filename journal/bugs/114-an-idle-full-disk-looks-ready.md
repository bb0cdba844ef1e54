# 114. An idle station with a full disk looks ready

## How it showed
A station's disk failed every write. It was ready until the first submission, which got 503.

## Cause
A disk is known to be failing only after a write, and an idle station makes none.

## Fix
None yet.

## Test
`test_an_idle_station_with_a_full_disk_is_not_ready` in `tests/induct/test_quorum_read.py`, expected to fail.

## Cost
None.

## What was tried and failed
No mend was written. It takes a write at each heartbeat, and a test holds that an idle station writes nothing.

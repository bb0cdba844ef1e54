# 603. A running stream missed a station that came and went between two copies of its file

## How it showed
A tester who attacked the fix of 582 found it, on real processes. The stream ran on with no error, and never brought that station's outcome.

## Cause
It asked the stations which ledgers they hold only at its start.

## Fix
It asks again every 30 s.

## Test
`test_a_stream_follows_a_station_that_no_copy_of_its_file_names` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
One request to each station every 30 s. While a station is silent, that holds the stream up until the request times out.

## What was tried and failed
Nothing.

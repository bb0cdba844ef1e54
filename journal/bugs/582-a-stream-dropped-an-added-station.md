# 582. A stream silently dropped an added station if its `endpoints.json` came late

## How it showed
The tester of clients and connectors found it, on real processes. The site grew twice while the client had its old file. Once it had the new one, it still brought no outcome of the first added station.

## Cause
No station of the old file kept that ledger any more. The stream took that for a removal, and never looked again.

## Fix
It waits for the file to name that station.

## Test
`test_a_stream_follows_a_station_that_its_file_names_only_later` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A stream keeps one sleeping thread for each removed station in its cursor.

## What was tried and failed
Nothing.

# 1400. A planned stop lost the log's backlog

## How it showed
The tester of the ledger's fixes paused a collector, sent its node SIGTERM, and let the collector read on 0.3 s later. The lines that had been waiting were gone.

## Cause
[The log's own thread](1154-an-unread-log-hung-a-station.md) was given time only if the node ended with an error.

## Fix
SIGTERM gives it the same second. A kill, or a collector that stays stalled, still loses the backlog.

## Test
`test_a_planned_stop_lets_the_collector_catch_up` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
Up to 1 s at a stop, and only behind a backlog.

## What was tried and failed
Nothing failed.

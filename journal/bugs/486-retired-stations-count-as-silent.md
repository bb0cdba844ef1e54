# 486. With three of six stations retired, searches ended "unknown" on a healthy site

## How it showed
The tester of clients and connectors found it, on real processes. `skerry cancel P` exited with 3, and `outcomes(follow=False)` raised `Unknown`.

## Cause
The survey of [343](343-a-removed-station-s-outcomes-are-missed.md) counted retired stations among the silent ones that may hide a removed station's ledger.

## Fix
`GET /v1/station` names the stations that are retired. The survey counts them neither as silent, nor as witnesses, nor towards the size of a ledger.

## Test
`test_retired_stations_are_not_taken_for_silent_ones_that_may_hide_a_ledger` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
That answer has a new field.

## What was tried and failed
Nothing.

# 348. A gateway's own 429 made `submit` raise `Full` for a saved task

## How it showed
The tester of clients and connectors found it, on real processes. The 201 was lost, and a proxy answered the repeat with an RFC 9457 problem of its own.

## Cause
The client took any error with a `detail` for a station's.

## Fix
A refusal counts only if it has the station's stamp. One that turns the request away unread, such as 401 or 413, needs none, since it settles no earlier try.

## Test
`test_only_a_station_s_own_refusal_says_that_nothing_changed` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too. The scripted stations in that file now stamp their refusals, as real ones do.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester found that the parser's own 413, which has no stamp, had become `Unknown`, and that the changed fixture no longer caught a refusal with no `detail`. Both are mended.

# 379. `skerry status` said "Nothing is wrong" while a removed station's loss had yet to be accepted

## How it showed
A tester who followed up the others' leads found it, on real processes. Searches and streams failed meanwhile.

## Cause
It knew as retired only the stations that are still in `endpoints.json`.

## Fix
A gap is listed for any ledger whose station is not in service.

## Test
`test_so_is_one_that_has_been_removed` in `tests/client/test_status_poller.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.

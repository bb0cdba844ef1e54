# 528. A client with an old `endpoints.json` said that a saved task did not exist

## How it showed
A tester who attacked the fix of 488 found it, on real processes. The site had grown from three stations to nine, and a retired station's ledger was only on those that the file lacked.

## Cause
`held_ledgers` counted as silent only the stations in the client's file. So it took the retired station for one that had never started. The fix of 488 brought this in.

## Fix
Every replica that an answering station names counts too, unless it is retired.

## Test
`test_replicas_that_the_clients_file_lacks_may_hold_a_retired_stations_ledger` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
With a file that lacks three or four replicas, a search or a stream with `follow=False` ends "unknown" until the file is renewed.

## What was tried and failed
Nothing.

# 1525. A station that never started stayed unreadable

## How it showed
The tester of the operator's tools added a station, never started it, and wrote it off. Every search and `skerry outcomes` then ended with status 3, while `skerry status` said that nothing was wrong.

## Cause
After a write-off, a client can't take a missing ledger for one that never existed, so it waited for it. The stations knew that it never had, so none began it.

## Fix
It now begins like any other ledger of a retired station that has no copy. It is not sealed if at most two of its mirrors are written off and another has kept its history (`would_be_known`).

## Test
The second test of `tests/ledger/test_ledgers_of_the_retired.py`.

## Cost
One empty ledger, with its heartbeat, for each such station.

## What was tried and failed
Nothing. Letting the client trust a missing ledger was rejected: it would say 404 in the time before a lost one begins again.

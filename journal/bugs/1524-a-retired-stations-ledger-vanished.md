# 1524. A retired station's ledger vanished in a write-off

## How it showed
The tester of the operator's tools retired a station in the plain way, and later wrote off every station that still had its ledger. Nobody said `lost` of that ledger, and a read of its tasks got 503 for ever.

## Cause
A loss has to be told. But a ledger with no copy left began again only if its own station was among the written-off.

## Fix
Once any station is written off, that holds for every retired station's ledger (`LocalReplicas._inherit_lost_ledgers`).

## Test
The first test of `tests/ledger/test_ledgers_of_the_retired.py`.

## Cost
None on a site that has no write-off.

## What was tried and failed
Nothing.

# 1348. A ledger with no copy left is held by nobody

## How it showed
The tester of the operator's tools wrote off and removed a station whose only mirror had a new disk. `skerry status` then said 404 of its saved tasks, and `skerry outcomes` told of no gap.

## Cause
A loss has to be told by somebody. A ledger without replicas began again only when a copy was offered, so until then no station had its gap.

## Fix
The station that the plan puts first begins the ledger again at the write-off, sealed and with a gap (`LocalReplicas._inherit_lost_ledgers`). It first asks every station in service, as it does after an offer.

## Test
The last two tests of `tests/ledger/test_only_copy_written_off.py`.

## Cost
One poll of every station for each such ledger, and the operator has to accept that loss too.

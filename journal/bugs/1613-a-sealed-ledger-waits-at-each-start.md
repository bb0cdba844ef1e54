# 1613. A sealed ledger waits for a keeper at each start (open)

## How it showed
The tester of the last ledger fixes restarted such a station while its three keepers were off. They had stored the write-off long before.

## Cause
The fix of [1125](1125-a-new-disk-goes-on-with-the-written-off.md) remembers a keeper's answer only in memory.

## Fix
None has been tried. The header could note it.

## Test
`tests/ledger/test_a_sealed_ledger_restarts.py` is expected to fail.

## Cost
None.

# 1613. A sealed ledger waited for a keeper at each start

## How it showed
The tester of the last ledger fixes restarted such a station while its three keepers were off. They had stored the write-off long before, and yet it answered 503.

## Cause
The fix of [1125](1125-a-new-disk-goes-on-with-the-written-off.md) remembered a keeper's answer only in memory.

## Fix
A replica notes on its disk which keepers have stored the volume. That note stands for a keeper until it answers again, so a station knows after a restart what it knew before. A new volume empties the note.

## Test
`tests/ledger/test_a_sealed_ledger_restarts.py`.

## Cost
One write for each keeper after a seal, and 14 bytes more in each ledger's metadata.

## What was tried and failed
A flag in the ledger's header was begun and dropped. It could never be taken back, though a keeper may lose its disk or be removed from the plan.

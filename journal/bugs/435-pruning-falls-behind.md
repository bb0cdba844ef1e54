# 435. Pruning fell behind if a barcode's attempts kept ending out of order

## How it showed
A tester who attacked the fix of [377](377-a-read-goes-back-to-an-older-attempt.md) found it, on real processes. With `rows_max` at 400 the ledger filled in 150 s, and most submissions got 503.

## Cause
That fix moved a higher attempt behind the lower one only when it was due to be pruned. Each inversion so cost one more `retention_s`, for all later attempts too.

## Fix
The higher attempts that have ended are renewed at once, in their order, when a lower one ends. If the station lost its disk before that was committed, they could still be pruned early, which was [bug 445](445-a-renewal-is-lost-with-a-disk.md).

## Test
`test_pruning_keeps_up_though_a_barcode_s_attempts_keep_ending_out_of_order` in `tests/induct/test_identity.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
One more write for each such attempt.

## What was tried and failed
Nothing.

# 4123. Reads of a much-used barcode held up a station

## How it showed
It was found by the tester of limits. A read with `attempt=` took 600 ms at 16,000 attempts, and 20 such readers stopped the station from saving.

## Cause
To show that its list of earlier attempts was whole, the read looked up each lower attempt, and each look-up scanned all tombstones.

## Fix
One scan finds all of a barcode's tombstones, and NumPy counts them. The scanned array now has whole digests, which also takes away the special case of two that begin alike.

## Test
`tests/induct/test_a_much_used_barcode.py`.

## Cost
4 bytes more for each tombstone, which is 1 MB for a ledger that has all 262,144.

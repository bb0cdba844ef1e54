# 4432. An eject station erased the rolls that it kept

## How it showed
The fixer of grants found it by reading.

## Cause
At a start, the store of receipts deleted every entry that was no receipt, except the chute's own. The keeper still had the rolls in memory, so they were gone only after a second restart.

## Fix
It leaves traffic's entries alone.

## Test
tests/grants/test_eject_keepers.py.

## Cost
None.

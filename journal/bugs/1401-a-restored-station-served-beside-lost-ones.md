# 1401. A restored station served beside lost ones

## How it showed
The tester of the ledger restored six stations of seven. The ledgers that the seventh shared said `lost`. The one that it did not share served on, and said 404 of a saved task.

## Cause and fix
Only a ledger's own replicas could show that it had gone back. Three eject stations now keep its last commit ([bug 1127](1127-a-single-copy-went-back-in-silence.md), which has the cost, what failed and what is left).

## Test
`tests/ledger/test_restores_beyond_the_bound.py`.

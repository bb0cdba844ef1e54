# 449. A 503 during a loading blamed the replicas

## How it showed
A tester saw it. A cancellation, a redirection or a new priority waits while the parcel's loading is in doubt, and then gets 503. That said that too few replicas had answered, though all had.

## Cause
That was the last of the reasons that a station gives for any request that has run out of time.

## Fix
If the task's loading is in doubt, and the ledger can commit as far as the station knows, the 503 says that the parcel is being loaded.

## Test
`test_a_503_during_a_loading_does_not_blame_the_replicas` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

# 563. A follower is not told of outcomes that were pruned before it read them (open)

## How it showed
The entry of 512 recorded it as left over. A follower that never leaves, but falls `retention_s` behind, misses outcomes and gets no error. So does one that is only a minute behind a ledger that is nearly at its bound, though C20 promises it an hour.

## Cause
A cursor that the ledger no longer has gets all that is retained. That is also the cursor of a client that has missed nothing, at a station that has been quiet.

## Fix
None yet. A bounded ledger can't keep every outcome. **A fix is left to try,** which would tell the follower: the ledger could keep the highest cursor that it has pruned in its replicated header, and the stream could have an event for a gap.

## Test
`test_a_follower_is_told_that_outcomes_were_pruned_before_it_read_them` in `tests/induct/test_identity.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried. The fix changes the ledger's header and the stream's protocol, and there was no time left to test that.

# 563. A follower is not told of outcomes that were pruned before it read them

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
A ledger at its bound was made to refuse new tasks, and prune nothing within `retention_s`. That mends the case that C20 promises. But the belt then stops for up to an hour, where docs/bounds.md says a minute, and five older tests failed, such as `test_a_full_ledger_whose_station_keeps_restarting_goes_on_taking_tasks`. It was undone.
The event for a gap was not built. Every client would also need a way to go on after it.

## Later

[Tombstones](../105-tombstones.md) mended it, but for what that entry says is left.

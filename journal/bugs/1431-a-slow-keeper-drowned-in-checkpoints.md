# 1431. A slow keeper drowned in checkpoints

## How it showed
The tester of the checkpoints found it. An eject station with a slow disk could fall ever further behind on a busy site of one station.

## Cause
Each repeat carried the newest checkpoint, so it cost the keeper another sync.

## Fix
A keeper gets a new checkpoint only once it has stored the last. One that no commit waits for gets at most one a second.

## Test
`test_no_backlog_of_syncs_builds_up_at_a_slow_keeper` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
A commit may wait for the sync before its own. A keeper still does nothing else while it syncs.

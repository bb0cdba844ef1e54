# 1575. A restore undid a station's drain

## How it showed
The tester of the checkpoints found it. A lone station was drained, and restored to before that. It saved tasks again, and said nothing.

## Cause
A drain is in the ledger's header, and only rows had checkpoints.

## Fix
A drain's commit has a checkpoint, and every checkpoint carries the version of the drain.

## Test
`test_a_stations_drain_has_a_checkpoint` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
A small site's drain takes one more sync.

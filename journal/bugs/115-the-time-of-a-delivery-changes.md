# 115. The time of a delivery changes

## How it showed
A mirror told a delivered task's `ended_at`. After a split had healed, it was 0.15 s earlier. The outcome was the same.

## Cause
Each replica that gets a receipt writes its own time, and the join keeps the one that the sequencer numbered.

## Fix
None yet.

## Test
`test_a_delivery_keeps_the_time_that_a_client_was_told` in `tests/induct/test_quorum_read.py`, expected to fail.

## Cost
None.

## What was tried and failed
No mend was written. The receipt would have to carry the time, which changes the wire's format.

# 08. A paused station prunes an outcome before its reader gets it

## How it showed
A task ended, and its station was paused for longer than `retention_s`. When it woke, it pruned the outcome before the waiting reader was served.

## Cause
`Sequencer._prune` measured an outcome's age by the clock. A station that was cut off for as long did the same.

## Fix
Outcomes age by a clock of their own. It gains at most 1 s at a step, and stands still while too few mirrors answer.

## Test
`test_an_outcome_ages_only_while_it_can_be_read` in `tests/induct/test_quorum_read.py`, for a pause and for a cut. Both fail without the fix.

## Cost
Rows are kept longer by the length of such faults. `rows_max` still bounds them.

## What was tried and failed
Nothing failed. A station can't tell when only its clients are cut off, and that time still counts.

## Attempt to break it
A lone station has no mirrors to miss, so its outcomes aged while its cable was dead, and its reader lost them. They now stop ageing once nobody has been heard on the wire for 24 s
(`test_an_outcome_does_not_age_at_a_lone_station_whose_cable_is_dead`, which fails without that). An eject station on the same host is still heard, and then the time still counts.

# 115. The time of a delivery changes

## How it showed

A mirror told a delivered task's `ended_at`. After a split had healed, it was 0.15 s earlier. The outcome was the same.

## Cause

Each replica that got a receipt wrote its own time, and the join kept the one that the sequencer had numbered.

## Fix

The eject station keeps the time of the drop with its receipt, and every replica writes that. A carrier's report has no time, and the join keeps a time in place of none.

## Test

`test_a_delivery_keeps_the_time_that_a_client_was_told` in `tests/induct/test_quorum_read.py`, which was an expected failure.

## Cost

One more field in the wire's `Receipt` and in an eject station's store. `ended_at` is null while only the carrier has reported a delivery, and for a receipt of an earlier release.

## What was tried and failed

Nothing.

## Attempt to break it

A mirror that lagged told null for a time that its station had told, and a delivery that its carrier had reported never got its time: see bug 247. A null `ended_at` is within the schema of the API, and the client and the console take it. For `skerry_missed_cutoffs_total`, see bug 286.

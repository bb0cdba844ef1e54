# 1190. A batch's refusals raise no alert

## How it showed

The tester of the operator's tools found it. Five 429s in a batch left the series of `ParcelsRefused` at 0.

## Cause

Every count is to cover all tasks. Only the batch's own 200 was counted.

## Fix

Each task of a batch that fails counts as an answer too. The series of 401 starts at 0 for every method, so that `WrongTokens` sees a first burst of reads.

## Test

`test_the_refusals_in_a_batch_are_counted_for_the_alerts` in `tests/client/test_batches.py`.

## Cost

One increment for each task that fails.

## What was tried and failed

Nothing.

# 1197. One unsendable value makes a batch unknown

## How it showed

The tester of the clients found it. One destination of 150 was NaN, and all 150 results were `Unknown`, with no answer from the station.

## Cause

An error is to tell the true cause. The JSON encoder's `ValueError` was caught as a network error.

## Fix

The client encodes each field before it sends anything, and refuses that task alone with 422. A barcode that is not UTF-8 is left for the station to refuse. `Refused` can now be pickled too, so it crosses a process pool.

## Test

`test_a_value_that_can_t_be_sent_spoils_no_other_task` and `test_a_barcode_that_is_no_text_is_refused` in `tests/client/test_batches.py`.

## Cost

The client encodes a body more than once. That was not measured, since a commit takes far longer.

## What was tried and failed

Nothing.

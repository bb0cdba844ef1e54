# 1184. A correction repeats a whole stream

## How it showed

The tester of the clients found it. A task ended `unconfirmed` between two restarts of its station. When a late receipt corrected it, the reader got all 21 earlier outcomes again.

## Cause

A reader is to get each outcome once. A cursor is known by its nearness to the ledger's numbers. This one was the only number of its epoch, and the correction replaced it, so it looked like that of a lost history.

## Fix

Before a sequencer replaces a row's number by a distant one, it writes the old one on a page of the ledger. The station and its mirrors count those as their own numbers.

## Test

`test_a_correction_repeats_nothing_though_its_cursor_was_the_only_number_of_an_epoch` in `tests/induct/test_mirrored_outcomes.py`.

## Cost

One row of at most 512 bytes, which is written about once for each epoch that has such a row. It holds the last 64.

## What was tried and failed

Nothing.

# 1200. A batch saves a barcode that it names twice

## How it showed

The tester of the commands found it. If one of the two entries had a bad field, the other was saved.

## Cause

Only sound entries were counted.

## Fix

A faulty entry keeps its barcode, and counts.

## Test

`test_a_barcode_is_named_twice_though_one_of_the_two_is_faulty` in `tests/client/test_batches.py`.

## Cost

None.

## What was tried and failed

Nothing.

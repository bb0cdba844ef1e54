# 1354. A batch refuses sound files

## How it showed

The tester of the tools found it. `skerry batch` refused zones written `+01` or `+0100`, and the quoted barcode `"7E+12"`.

## Cause

The fixes of bugs 1117 and 1118 refused more than what has to be guessed.

## Fix

Short offsets are written out before the time is checked, and a quoted barcode is never taken for a rounded number.

## Test

`test_the_command_takes_what_leaves_nothing_to_guess` in `tests/client/test_batches.py`.

## Cost

None.

## What was tried and failed

Nothing.

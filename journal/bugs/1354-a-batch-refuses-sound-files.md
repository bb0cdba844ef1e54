# 1354. A batch refuses sound files

## How it showed

The tester of the tools found it. `skerry batch` refused zones written `+01` or `+0100`, and the quoted barcode `"7E+12"`.

## Cause

The fixes of bugs 1117 and 1118 refused more than what has to be guessed.

## Fix

Short offsets are written out before the time is checked, and a quoted barcode with no fraction is not taken for a rounded number.

## Test

`test_the_command_takes_what_leaves_nothing_to_guess` in `tests/client/test_batches.py`.

## Cost

None.

## What was tried and failed

At first every quoted barcode passed. The tester of the last fixes showed that a spreadsheet with a decimal comma quotes `4,00638E+12` by itself.

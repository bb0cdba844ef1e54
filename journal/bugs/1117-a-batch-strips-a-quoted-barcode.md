# 1117. A batch strips a quoted barcode

## How it showed

The tester of the clients found it. `skerry batch cancel` with the cell `"P-1 "` cancelled `P-1`, and exited with 0.

## Cause

A request is to act on the task that the user named. The CSV reader stripped every cell, though a barcode may end with a space.

## Fix

A quoted barcode is taken as it is written. Spreadsheets don't quote a cell for its spaces, so an unquoted one can be read in two ways. A change then first looks for a task with those spaces, and refuses the line if there is one. A barcode such as `4.00638E+12`, which a spreadsheet has rounded, is refused too.

## Test

`test_the_spaces_of_a_barcode_never_lead_the_command_to_another_task` in `tests/client/test_batches.py`.

## Cost

One more read for each line of a change whose barcode has stray spaces.

## What was tried and failed

Nothing.

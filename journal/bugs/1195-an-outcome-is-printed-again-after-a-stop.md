# 1195. An outcome is printed again after a stop

## How it showed

The tester of the clients found it. `skerry outcomes --cursor-file` printed a few outcomes twice after SIGTERM or Ctrl-C.

## Cause

A signal could end it between a line and its cursor.

## Fix

The signal is put off until the cursor is stored. If the output hangs, it acts after five seconds all the same. A letter that the locale lacks is now printed as an escape, since that outcome had stopped every run.

## Test

`test_a_signal_between_a_line_and_its_cursor_repeats_nothing` and the two tests after it in `tests/client/test_stopped_readers.py`.

## Cost

SIGKILL or a power cut can still repeat one line, since a line and a file can't be written as one.

## What was tried and failed

Nothing.

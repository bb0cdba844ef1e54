# 1110. A new reader stores no cursor

## How it showed

The tester of the commands found it. The first run of `skerry outcomes --cursor-file` saw no outcome. A task then ended and was pruned, and the next run printed nothing and exited with 0.

## Cause

A reader is to miss no outcome in silence. But a cursor was handed out only with an outcome, so this reader stayed new, and a new reader is told of no gap. The same cause gave the false `Gap` of bug 1131: a repeat that the client left out moved no stored cursor.

## Fix

`outcomes` takes `on_cursor`, and calls it whenever the cursor moves without an outcome. The command and the guide's loop store those too.

A gap is also raised only after the other stations have been read for two seconds more. With many stations in a gap, each restart of the stream had ended at the next gap before it had read anything.

## Test

The first three tests of `tests/client/test_stopped_readers.py`.

## Cost

One more write of the cursor file at the start and for each repeat. A `Gap` comes up to two seconds later. A program with a loop of its own has to pass `on_cursor`.

## What was tried and failed

Yielding an outcome with no task was rejected, since it would break every loop that is in use.

# 1154. A station hung while nobody read its log

## How it showed
The tester of overload stopped the reader of a station's standard error. After 369 tasks the station stalled, and stayed so.

## Cause
Every wait must have a bound. Lines were written by whichever thread logged them, and a full pipe blocks.

## Fix
A thread of its own writes the lines. Whoever logs waits for that write for at most 20 ms, and not at all behind a backlog, so a kill loses no line while the collector keeps up. Beyond 1 MiB of backlog, lines are dropped and counted.
A node that has to end gives a stalled log up after a second. Otherwise its last message would keep it from being restarted.

## Test
`test_a_log_that_nobody_reads_holds_nothing_up_and_counts_what_it_drops` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix. The test after it holds the node's end.

## Cost
One more thread, and up to 1 MiB. A line to a file took 81 µs, against 16 before, in a loop of 20,000.

## What was tried and failed
Nothing failed. A descriptor that doesn't block was considered, but that flag is shared with every process that has the same pipe.

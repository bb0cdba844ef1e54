# 547. A call that outlasts its task's retention could change the barcode's next task

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. A cancel with a patience of 60 s took effect, and its link then failed for longer than the retention of 15 s. The tote came again as attempt 1, and the call's own repeat cancelled it.

## Cause
It is what was left of 529. Within one call the write was sent again with no new read, and a write named an attempt and not a `uid`.

## Fix
A write may name the `uid`, and the station answers 404 if it has no such task. The client and the commands name the one that they have read, and take that 404 for "unknown". The console names the one on show.
A command that ends "unknown" advises `--uid` for its repeat.

A new client or command that names no `uid` can't be told from a request for the next task. That is listed with [34](../../docs/known-issues.md).

## Test
`test_a_call_that_outlasts_its_task_leaves_the_next_one_alone` in `tests/client/test_unknown_writes.py`, whose scripted station now heeds the `uid`, and the test after it.
`test_a_write_that_names_a_forgotten_task_leaves_the_barcodes_next_one_alone` in `tests/client/test_late_and_repeated_requests.py` has a real station and console. All were seen to fail without the fix. The tester's script passes too.

## Cost
Three routes have a new parameter, and two commands a new option.

## What was tried and failed
Nothing.

# 547. A call that outlasts its task's retention can change the barcode's next task (open)

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. A cancel with a patience of 60 s took effect, and its link then failed for longer than the retention of 15 s. The tote came again as attempt 1, and the call's own repeat cancelled it.

## Cause
It is what is left of 529. Within one call the write is sent again with no new read, and a write names an attempt and not a `uid`.

## Fix
None yet. **A fix is left to try:** a write could name the `uid`, and the station refuse it for another task. That would also cover a later command.

## Test
`test_a_call_that_outlasts_its_task_leaves_the_next_one_alone` in `tests/client/test_unknown_writes.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.

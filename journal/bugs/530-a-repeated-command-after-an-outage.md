# 530. `skerry cancel` did not say that its repeat after an outage needs `--attempt`

## How it showed
A tester who attacked the fix of 480 found it, on real processes. The command exited with 3, the barcode came again, and the plain repeat cancelled attempt 2.

## Cause
The command gave that advice only after an unanswered write, and this one had ended at its read.

## Fix
`cancel` and `redirect` give it after a failed read too, unless they were given an attempt. A later command can't know of the first, so a repeat that ignores the advice still changes the newest attempt.

## Test
`test_a_command_that_could_read_nothing_says_that_its_repeat_needs_the_attempt` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

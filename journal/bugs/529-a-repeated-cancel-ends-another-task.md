# 529. A repeated cancel ended another task that had the same attempt's number

## How it showed
A tester who attacked the fix of 484 found it, on real processes. The cancel's answer was lost, its task was forgotten, and the barcode came again as attempt 1.

## Cause
The client remembered only the attempt's number of a write that ended `Unknown`.

## Fix
It remembers the task's `uid` too. A repeat that finds another raises `Unknown`, and writes nothing.

The client can compare only a `uid` that it has read, and a request still names its task by number. So this does not cover a first call that read nothing, a later command, or a task that is forgotten and replaced between a call's read and its write.
[547](547-a-call-that-outlasts-its-task.md) has since let a request name the `uid`, and the rest is listed with [34](../../docs/known-issues.md).

## Test
`test_a_repeat_leaves_alone_a_new_task_that_has_its_forgotten_tasks_number` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix.

## Cost
That client can never make the same change to that barcode and attempt at that station, since it can't tell a new call from the repeat. A new client can.

## What was tried and failed
Nothing.

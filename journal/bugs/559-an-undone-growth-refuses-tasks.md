# 559. A site whose growth was undone refused tasks

## How it showed
A tester found it on real processes, in the fix of [442](442-tasks-from-before-a-growth.md). Two stations on one computer got two more while the first chute was off, and both of those were written off.
Every submission then got 503 until the chute was on, and one old disk made a station say `lost`. No task was lost.

## Cause
The move ended on what was left of the new replicas, which was the owner alone. That ledger had to grow again, and waited for the chute.

## Fix
The fix of 442 was undone.

## Test
`test_a_site_whose_growth_is_undone_saves_tasks_though_the_eject_station_is_still_off` in `tests/site_plan/test_held_growth.py`, seen to fail with that fix in. The tester's script was run again.

## Cost
Bug 442 is open again.

## What was tried and failed
Nothing.

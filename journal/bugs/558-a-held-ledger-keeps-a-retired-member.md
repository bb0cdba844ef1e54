# 558. A ledger that waited to end its move kept a retired member

## How it showed
A tester found it on real processes, in the fix of [442](442-tasks-from-before-a-growth.md). One station grew to five while its first chute was off. One added station was retired, and another died.
The first station then saved and handed out nothing until a write-off, even once the chute was on. No task was lost.

## Cause
The replicas of a joint generation can't change, so three of five were left, and it takes four to commit.

## Fix
The fix of 442 was undone.

## Test
`test_a_ledger_that_has_waited_to_move_outlasts_one_retirement_and_one_death` in `tests/site_plan/test_held_growth.py`, seen to fail with that fix in. The tester's script was run again.

## Cost
Bug 442 is open again.

## What was tried and failed
Nothing.

# 606. A stalled robot never took another goal

## How it showed
A tester who attacked the fix of 586 found it, on real processes. An obstacle blocked one berth. That belt's parcel was cancelled, and one at a belt 3 m away was never fetched.

## Cause
That fix stopped a stalled robot from choosing, and only movement ends a stall.

## Fix
It leaves a goal that has nothing to fetch for the nearest that has, or for a charger if it needs one. It still claims nothing until it moves.

## Test
`test_a_stalled_robot_leaves_a_goal_that_has_nothing_to_fetch_and_claims_nothing` in `tests/auction/test_stories.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None. What it left was [bug 616](616-a-stalled-robot-waited-for-a-listed-parcel.md).

## What was tried and failed
Nothing.

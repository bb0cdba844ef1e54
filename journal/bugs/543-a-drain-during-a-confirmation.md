# 543. A station loaded a robot whose drain it had just acknowledged

## How it showed
A tester who attacked the fix of bug 508 found it, on real processes. With 0.45 s of delay each way on the dock link, a drain got 200 while the station's `Confirm` was on its way, and the robot picked the parcel up a second later.

## Cause
A station looked at the drains only for a loading that it had held back for over 3 s.

## Fix
It always looks at those that it knows of, for as long as it can still call the loading off.

## Test
`test_a_robot_that_is_drained_while_it_is_asked_to_confirm_is_not_loaded` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
A tester drained robots at that moment in five ways, and none was loaded. The tester also left a lead, a second pickup after such a call-off at a restored station. It was real, and is [560](560-a-call-off-forgot-an-earlier-pickup.md).

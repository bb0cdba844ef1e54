# 245. A robot that is pushed clear during a pause reports no drop

## How it showed
In fuzz seed 239000017 a delivered parcel ended `unconfirmed`, for good. The seed fails in the same way at commit 7669aca.

## Cause
The robot was paused in the middle of the drop, and pushed out of the berth. The eject station restarted meanwhile. The robot took an empty deck for a drop only while it stood at that station.

## Fix
It is also a drop if the vehicle's last report had it lifting there.

## Test
`test_it_reports_a_drop_though_it_was_paused_during_that_and_pushed_clear` in `tests/robot/test_robot.py` fails without the fix.

## Cost
None.

## What was tried and failed
Nothing.

# 4580. A paused station loaded a robot that was already in its berth

## How it showed
It was found in the work on speed. Fewer turns moved a test's course, and a task that was saved just after a pause was delivered.

## Cause
A station loads no robot during a pause, since one with no radio may ignore the order. But it looked at the pause only when a robot said `Ready`, which is once a second. A drain was checked at every turn.

## Fix
One function says whether a robot may be loaded, and both places ask it.

## Test
`tests/sim/test_pauses_under_faults.py::test_a_paused_station_loads_no_robot_that_ignores_the_pause`, which now tries four moments between two of the robot's words.

## Cost
None.
